package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A shard commits at the pace of its faster majority, and a node applies the batches of all the
// leaders that it follows. So a migration or a conversion could keep it behind to the end.
// It tells them when it lags, and they slow that work down, but never stop it.
const (
	laggardsRest = time.Second // between batches
	// At full speed at once, the work would put the node far behind again before it could say so.
	restHalvesEvery = time.Second
	lagLasts        = 5 * restHalvesEvery
)

// lags leaves out a node whose disk is stalled or full, since waiting would not help it.
func (n *Node) lags(now time.Duration) bool {
	return !n.syncer.stalled && !n.space.full() && slices.ContainsFunc(n.groups, func(g *group) bool {
		return g.id != wire.ControlGroup && g.replica.Lags(now)
	})
}

// restForLaggards is zero unless a voter has lately lagged.
func (s *shardGroup) restForLaggards(now time.Duration) (rest time.Duration) {
	for _, id := range s.replica.Peers() {
		if at := s.node.peer(id).laggedAt; at != 0 && now-at < lagLasts && s.replica.Votes(id) {
			rest = max(rest, laggardsRest>>((now-at)/restHalvesEvery))
		}
	}
	return rest
}

// admits reports whether a shard may log a batch of such work now, and takes it that it will.
// All of the node's shards that have a laggard share one rest.
func (r *roundRobin) admits(s *shardGroup, now time.Duration) bool {
	rest := s.restForLaggards(now)
	if rest == 0 {
		return true
	}
	if now < r.laggardsRestUntil {
		return false
	}
	r.laggardsRestUntil = now + rest
	return true
}
