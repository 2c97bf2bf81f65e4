package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
)

// No leader logs a request whose not-after time may have passed by the clock of any read so far.
// Package write says why, and package controller does the same for admin calls.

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
