package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// No leader logs a request whose not-after time may have passed by the clock of any read so far.
// Package write says why, and this file does the same for admin calls.

var errCallIsDue = memory.Errorf(memory.Unavailable, "an admin call waits in the control group's log beyond its not-after time; check the disks of that group's nodes")

// keepTime updates the agreed present, and notes how far it has been.
func (n *Node) keepTime(now time.Duration) {
	before := n.clock.Present(now)
	if n.updateClock(); before != 0 {
		n.latestPresent = max(n.latestPresent, before.Add(n.host.Elapsed()-now))
	}
}

// MayHavePassed reports whether a read may have been served after a time, here or by an earlier leader.
func (g *group) MayHavePassed(t memory.Time) bool {
	n, now := g.node, g.node.host.Elapsed()
	present := n.clock.Present(now)
	return present == 0 || t < max(present, n.latestPresent, n.clock.Latest(g.tookOver+clock.MaxSpread))
}

// mayBeLate reports whether an admin call must not be logged. One that is plainly late may be a repeat, which only the log can answer.
func (c *controlGroup) mayBeLate(call *wire.Call, now time.Duration) bool {
	c.noteTerm(now)
	present := c.node.clock.Present(now)
	return present != 0 && call.NotAfter >= present && c.MayHavePassed(call.NotAfter)
}

// date keeps track of an admin call with a not-after time, until the reply that it returns is called.
func (c *controlGroup) date(call *wire.Call, reply func(wire.Reply)) func(wire.Reply) {
	if !call.Verb.Administers() || call.ID == 0 {
		return reply
	}
	c.dated[call] = struct{}{}
	return func(r wire.Reply) {
		delete(c.dated, call)
		reply(r)
	}
}

func (c *controlGroup) callIsDue(now time.Duration) bool {
	for call := range c.dated {
		if call.NotAfter < c.node.clock.Present(now) {
			return true
		}
	}
	return false
}

// An ownerTally counts by owner. Owners may share a count.
type ownerTally [256]int

func (t *ownerTally) of(place memory.Hash) *int { return &t[place[len(place)-1]] }
