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
	s.askAboutPurgesAt = now + min(n.cfg.PurgeWithin/100, 5*time.Second)
	for _, id := range s.state.OwedPurges() {
		switch member := n.view.Load().Map.Member(id); {
		case id == n.cfg.ID:
			s.confirmPurge(id, n.purger.done.claim(s.state.Range()), now)
		case member != nil && member.Destroyed:
			s.confirmPurge(id, &wire.PurgeClaim{Destroyed: true}, now)
		default:
			s.Send(id, wire.PurgeAskTopic, &wire.PurgeAsk{Range: s.state.Range()})
		}
	}
}

// answerPurgeAsk also hurries a node that has given up all its shards. Its pass is
// cheap, and it may be about to be removed.
func (n *Node) answerPurgeAsk(to wire.NodeID, id wire.GroupID, ask *wire.PurgeAsk) {
	n.send(to, wire.PurgeClaimTopic, id, n.purger.done.claim(ask.Range))
	if p := &n.purger; len(*n.shards.Load()) == 0 && p.dueAt != 0 {
		p.dueAt = 1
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
