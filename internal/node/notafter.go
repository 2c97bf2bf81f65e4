package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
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

// isAheadOf reports whether the log would call a write late that has only just been sent.
func (s *shardGroup) isAheadOf(req *request) bool {
	return s.Shown().Time() > max(req.NotAfter, req.Present.Add(wire.DefaultNotAfter))
}

func errLogAhead(logged, present memory.Time) *memory.Error {
	return memory.Errorf(memory.Unavailable, "the nodes' clocks say %s, but the shard has run with clocks that said %s, and takes no write before then. "+
		"If the clocks are behind now, set them right. If they were ahead, stop this cluster, and restore a backup from before that into a new one: "+
		"`lethe backup list TARGET`, then `lethe restore TARGET --backup TIME --clocks-were-ahead`. Without a backup, export what is left and import it there", present, logged)
}
