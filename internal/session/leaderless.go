package session

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A shard that has no majority may lack a leader for many seconds, while a whole fleet's calls pile up. Once a
// replica has said so, only the asker makes attempts. It does not poll either: it has those replicas hold
// a patient attempt until they can name a leader.

var errNoLeader = memory.Errorf(memory.Unavailable, "the owner's shard has no leader")

// A vacancy is what the latest answer has said of a shard's leader.
type vacancy struct {
	open   atomic.Bool
	toldAt lately
}

func (v *vacancy) fill() {
	if v.open.Load() {
		v.open.Store(false)
	}
}

// noteLeader takes in whom a replica has named.
func (c *Call) noteLeader(f flight, leader wire.NodeID) {
	switch p := f.group.pulse; {
	case p == nil:
	case leader != 0:
		c.failover.toldOfOne = true
		if p.vacancy.fill(); f.patient && c.now-f.sent >= minBackoff { // what this round has found is out of date
			c.tried = c.tried[:0]
		}
	case !c.failover.toldOfOne: // or this replica may be merely cut off
		p.vacancy.toldAt.note(c.now)
		if p.vacancy.open.Store(true); !slices.Contains(c.failover.leaderless, f.address) {
			c.failover.leaderless = append(c.failover.leaderless, f.address)
		}
	}
}

// noteRefuser ends the others' wait if a leader has shed the asker, since only that call may be too much for it.
func (c *Call) noteRefuser(f flight, err *memory.Error) {
	if err.Code == memory.Overloaded && c.lacksLeader(f.group) {
		f.group.answeredBy(f.address)
		c.noteAnswer(f.group)
	}
}

// lacksLeader is false for a call that never leaves the asking to another.
func (c *Call) lacksLeader(g *group) bool {
	return c.mayDefer(g) && g.pulse.vacancy.open.Load() && g.pulse.vacancy.toldAt.ago(c.now) < 2*wire.PatientHold
}

// mayBeHeld reports whether an attempt should be patient. The node must have answered, or it might be dead.
func (c *Call) mayBeHeld(g *group, address string) bool {
	return c.lacksLeader(g) && slices.Contains(c.failover.leaderless, address) && c.session.StoreFloor() >= memory.PatientAttempts
}

// isHeld reports whether the call has ended a round, and a replica will tell it when another is worth making.
func (c *Call) isHeld() bool {
	return len(c.tried) == 0 && slices.ContainsFunc(c.flights, func(f flight) bool { return f.patient && c.now < f.resendAt })
}

// awaitLeader is for each look of a call at a shard that lacks one.
func (c *Call) awaitLeader() {
	c.leaveBacklog()
	c.arrears.delayed, c.arrears.due = true, true
	if c.obstacle == nil {
		c.obstacle = errNoLeader
	}
}

// lateValidity is for a read that may meet a queue: at the intake, or of others that have waited for a leader as it has.
func (c *Call) lateValidity() time.Duration {
	if c.session.intake.narrow.Load() || c.arrears.delayed && c.spent >= backlogAfter {
		return wire.MaxValidity
	}
	return 0
}
