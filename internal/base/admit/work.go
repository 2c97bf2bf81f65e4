// Package admit decides which work goes ahead when there is more than fits. It starts
// no goroutine and has no clock of its own, so the simulator can run it.
package admit

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Class is a kind of work. Classes share a Gate by weight, so none starves.
type Class uint8

// The classes.
const (
	Control Class = iota // erases, admin calls and small renewals
	Read                 // gets, lists and short searches
	Write                // puts and touches
	Bulk                 // whatever is large, long or in the background
	Classes              // how many there are
)

// BulkBytes is the size above which a read or a write is Bulk.
const BulkBytes = 64 << 10

var weights = [Classes]int64{Control: 8, Read: 4, Write: 4, Bulk: 1}

func (c Class) String() string { return [Classes]string{"control", "read", "write", "bulk"}[c] }

// sheds reports whether such work is better refused than done late.
func (c Class) sheds() bool { return c == Read || c == Write }

// Work asks to enter a Gate.
type Work struct {
	Class  Class
	Tenant wire.KeyID
	Owner  memory.Hash
	// Cost is in the gate's unit, and at least 1. What costs more than the limit enters alone.
	Cost int64
	// Deadline is when it stops waiting, on the gate's clock, or zero for never.
	Deadline time.Duration
	// Impatient work joins no long queue, since its caller may give up at any moment.
	Impatient bool
	// Stalls, if set, give it a gate's Grace only in the time after one.
	Stalls *Stalls
	// Window, if set, is the most that its owner may hold with it. The gate is then idle only below that.
	Window int64
	// Reserve is the part of Cost that it holds only in case, and so need not wait longer for.
	Reserve int64
}

func (w *Work) asked() int64 { return w.Cost - w.Reserve }

func (w *Work) fitsWindow(held int64) bool { return w.Window == 0 || held <= w.Window }

// A Ticket is what work holds of a Gate. The zero Ticket holds nothing.
type Ticket struct {
	gate  *Gate
	owner *party // nil if the gate was idle
	cost  int64
}

// Cost returns how much the ticket holds.
func (t *Ticket) Cost() int64 { return t.cost }

// Leave gives back what the ticket holds, and may run the callbacks of those who waited for it.
// A second call does nothing.
func (t *Ticket) Leave() { t.Keep(0) }

// Keep is like Leave, but gives back only what the ticket holds beyond cost.
func (t *Ticket) Keep(cost int64) {
	if spare := t.cost - cost; spare > 0 {
		t.cost = cost
		t.gate.release(t.owner, spare)
	}
}

// A Refusal says why work did not enter.
type Refusal struct {
	Scope      memory.Scope // whose share is full
	RetryAfter time.Duration
	Late       bool // it waited until its deadline
}

var causes = map[memory.Scope]string{
	memory.OwnerShare:  " gets more calls for this owner than it keeps up with; slow down and try again",
	memory.TenantShare: " gets more calls with this API key than it keeps up with; slow down and try again",
	memory.NodeShare:   " has more calls in hand than it has room for; slow down and try again",
	memory.ServerShare: " gets more calls than it keeps up with; slow down and try again",
}

// Err returns the refusal for a caller. The subject is what has refused, such as "this gateway".
func (r *Refusal) Err(subject string) *memory.Error {
	return &memory.Error{Code: memory.Overloaded, Message: subject + causes[r.Scope], Scope: r.Scope, RetryAfter: r.RetryAfter}
}
