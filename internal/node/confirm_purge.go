package node

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// askAboutPurges has a leader ask the nodes that owe its shard a confirmation.
func (s *shardGroup) askAboutPurges(now time.Duration) {
	n := s.node
	if now < s.askAboutPurgesAt || !s.state.Founded() {
		return
	}
	s.askAboutPurgesAt = now + min(n.cfg.PurgeWithin/100, 10*time.Second)
	for _, id := range s.state.OwedPurges() {
		if id == n.cfg.ID {
			s.confirmPurge(id, n.purger.done.claim(s.state.Range()), now)
		} else {
			s.Send(id, wire.PurgeAskTopic, &wire.PurgeAsk{Range: s.state.Range()})
		}
	}
}

// purgeClaimed takes an answer, which may come from a node that is no replica any more.
func (n *Node) purgeClaimed(from wire.NodeID, id wire.GroupID, claim *wire.PurgeClaim, now time.Duration) {
	if s := (*n.shards.Load())[id]; s != nil && s.replica.Ready() {
		s.confirmPurge(from, claim, now)
	}
}

func (s *shardGroup) confirmPurge(from wire.NodeID, claim *wire.PurgeClaim, now time.Duration) {
	claim.Node = from
	s.chore(s.state.NextPurge(claim), now, new(bool), func(*applied) {})
}
