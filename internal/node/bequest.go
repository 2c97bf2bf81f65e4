package node

import (
	"github.com/lanternway/lethe/internal/wire"
)

// This file passes a shard's reply horizon from one leader to the next.

// bequeath tells the voters, this one too, what remains of the term that has just ended here.
func (s *shardGroup) bequeath() {
	n, now := s.node, s.node.host.Elapsed()
	bequest := s.reads.Horizon.Bequeath(s.ledTerm, now)
	s.reads.Horizon.Inherit(bequest, now)
	for _, id := range s.replica.Peers() {
		if n.speaksPlain(id) {
			s.Send(id, wire.BequestTopic, bequest)
		}
	}
}

// followTerm outlasts a leader's loss of touch, after which it may serve in the same term again.
func (s *shardGroup) followTerm() {
	term, since, follows := s.replica.Mandate()
	if term == s.ledTerm {
		return
	}
	if s.ledTerm != 0 {
		s.bequeath()
	}
	if s.ledTerm = term; term != 0 {
		s.reads.Horizon.TakeOver(since, follows)
	}
}

func (g *group) inherit(bequest *wire.Bequest) {
	if s, ok := g.machine.(*shardGroup); ok {
		s.reads.Horizon.Inherit(bequest, g.node.host.Elapsed()) // the turn may have begun before it was sent
	}
}
