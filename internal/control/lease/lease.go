// Package lease keeps the leases of reader/writer processes, and lease time.
//
// Lease time is a counter, not a clock: it moves only when the control group
// logs a tick. A granted lease never shrinks, and a lapsed one never renews.
package lease

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Limits on what a Table keeps. Names are only for showing, so excess is cut
// off: one caller's long name must not cost a gateway its lease.
const (
	MaxLeases    = 100_000
	MaxCallers   = 32
	MaxNameBytes = 200
)

// A Lease lets one process act at one pair of versions.
type Lease struct {
	wire.Token
	Nonce   uint64     `json:"nonce"`
	Key     wire.KeyID `json:"key,omitempty"` // that took it
	Process string     `json:"process"`
	Callers []string   `json:"callers"`
}

// A Clock is the part of a Table that is not in its leases.
type Clock struct {
	Now    wire.Tick    `json:"now"`
	Period wire.Tick    `json:"period"`
	LastID wire.LeaseID `json:"last_id"`
}

// A Table is the live leases. A tick costs only as much as the leases that were
// due to lapse at it.
type Table struct {
	Clock
	live    map[wire.LeaseID]*Lease
	granted map[origin]*Lease
	due     map[wire.Tick][]wire.LeaseID // by last tick; renewals and releases leave stale ids
	perApp  map[memory.Version]int
	all     use
	byKey   map[wire.KeyID]use
}

// An origin tells a repeated grant from a new one.
type origin struct {
	nonce    uint64
	process  string
	versions memory.Versions
}

func (l *Lease) origin() origin { return origin{l.Nonce, l.Process, l.Versions} }

func originOf(req *wire.LeaseRequest) origin {
	return origin{req.Nonce, clip(req.Process), req.Versions}
}

// NewTable returns a table with no leases.
func NewTable() *Table {
	return &Table{
		live:    map[wire.LeaseID]*Lease{},
		granted: map[origin]*Lease{},
		due:     map[wire.Tick][]wire.LeaseID{},
		perApp:  map[memory.Version]int{},
		byKey:   map[wire.KeyID]use{},
	}
}

// Add takes in a lease that was granted earlier.
func (t *Table) Add(l *Lease) {
	t.live[l.ID] = l
	if l.Nonce != 0 {
		t.granted[l.origin()] = l
	}
	t.due[l.LastTick] = append(t.due[l.LastTick], l.ID)
	t.perApp[l.Versions.App]++
	t.count(l, 1)
}

// Get returns a live lease, or nil.
func (t *Table) Get(id wire.LeaseID) *Lease { return t.live[id] }

// Granted returns the live lease that an earlier copy of this request got, or nil.
func (t *Table) Granted(req *wire.LeaseRequest) *Lease { return t.granted[originOf(req)] }

// Grant makes a lease that lasts one period.
func (t *Table) Grant(req *wire.LeaseRequest, key wire.KeyID) (*Lease, *memory.Error) {
	if len(t.live) >= MaxLeases {
		return nil, memory.Errorf(memory.Overloaded, "the cluster has %d live leases, which is its limit; close clients that are not in use", MaxLeases)
	}
	t.LastID++
	l := &Lease{
		Token:   wire.Token{ID: t.LastID, Versions: req.Versions, LastTick: t.Now + t.Period},
		Nonce:   req.Nonce,
		Key:     key,
		Process: clip(req.Process),
		Callers: clipAll(req.Callers),
	}
	t.Add(l)
	return l, nil
}

// Renew makes a live lease last one period from now.
func (t *Table) Renew(l *Lease, callers []string) {
	if callers = clipAll(callers); !slices.Equal(callers, l.Callers) {
		t.count(l, -1)
		l.Callers = callers
		t.count(l, 1)
	}
	if last := t.Now + t.Period; last > l.LastTick {
		l.LastTick = last
		t.due[last] = append(t.due[last], l.ID)
	}
}

// End takes a live lease out of the table for good.
func (t *Table) End(l *Lease) {
	t.count(l, -1)
	delete(t.live, l.ID)
	delete(t.granted, l.origin())
	if t.perApp[l.Versions.App]--; t.perApp[l.Versions.App] == 0 {
		delete(t.perApp, l.Versions.App)
	}
}

// Tick advances lease time by one. It ends and returns the leases that lapse, by id.
func (t *Table) Tick() (lapsed []*Lease) {
	for _, id := range t.due[t.Now] {
		if l := t.live[id]; l != nil && l.LastTick == t.Now {
			t.End(l)
			lapsed = append(lapsed, l)
		}
	}
	delete(t.due, t.Now)
	t.Now++
	return byID(lapsed)
}

// Where returns the live leases whose versions match, by id.
func (t *Table) Where(match func(memory.Versions) bool) (some []*Lease) {
	for _, l := range t.live {
		if match(l.Versions) {
			some = append(some, l)
		}
	}
	return byID(some)
}

// AnyFrom reports whether a live lease has this app version or a higher one.
func (t *Table) AnyFrom(app memory.Version) bool {
	for version := range t.perApp {
		if version >= app {
			return true
		}
	}
	return false
}

// Holder describes a live lease to an operator.
func (t *Table) Holder(l *Lease, evicted bool) wire.Holder {
	return wire.Holder{
		Lease:     l.ID,
		Process:   l.Process,
		Callers:   l.Callers,
		Versions:  l.Versions,
		LapsesIn:  float64(l.LastTick+1-t.Now) * wire.TickPeriod.Seconds(),
		IsEvicted: evicted,
	}
}

func byID(leases []*Lease) []*Lease {
	slices.SortFunc(leases, func(a, b *Lease) int { return cmp.Compare(a.ID, b.ID) })
	return leases
}

func clip(name string) string {
	return strings.Clone(strings.ToValidUTF8(name[:min(len(name), MaxNameBytes)], ""))
}

func clipAll(names []string) []string {
	clipped := make([]string, min(len(names), MaxCallers))
	for i := range clipped {
		clipped[i] = clip(names[i])
	}
	return clipped
}
