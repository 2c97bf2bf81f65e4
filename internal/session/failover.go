package session

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A follower whose leader seems gone holds an attempt until the election is over, and then names the winner.

// failover is a Call's.
type failover struct {
	broken   string // the last address to which a connection failed
	wentBack bool   // to a node that it had tried in this round

	leaderless []string // the addresses that have known of no leader
	toldOfOne  bool     // by some replica, in this round
	patient    bool     // the latest attempt is
}

// followWinner lets the call go straight to a leader that it had tried before that one won. It does so
// once in a round, since two nodes may each name the other.
func (c *Call) followWinner(g *group, leader wire.NodeID) {
	at := slices.Index(g.nodes, leader)
	if at < 0 || c.failover.wentBack || g.addresses[at] == c.failover.broken || c.awaits(g, leader) {
		return
	}
	if i := slices.Index(c.tried, g.addresses[at]); i >= 0 {
		c.tried, c.failover.wentBack = slices.Delete(c.tried, i, i+1), true
	}
}

// leaveSeatIfHeld is for an attempt that may be held, as it is patient, or the leader's connection has failed.
// It is no work for the follower, and must not keep calls from the shards which that one leads.
func (c *Call) leaveSeatIfHeld(g *group, address string) {
	if broken := c.failover.broken; c.failover.patient || broken != "" && address != broken && g.addresses[g.leader.Load()] == broken {
		c.seat.leave()
	}
}

// silentIn returns when a node that has been answering other calls will have been silent for too long, if it stays so.
func (l *lane) silentIn(now time.Duration) time.Duration {
	if left := patience - l.heard.ago(now); left > 0 {
		return min(left, patience)
	}
	return patience
}
