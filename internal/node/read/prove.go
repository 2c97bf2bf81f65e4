package read

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
)

// Prove makes the next slice of a proof in a lane, unless it no longer stands.
func (s *Shard) Prove(owner string, p *shard.Proof, present memory.Time, done func(error)) {
	s.server.inLane(s.server.lanes[short], forWrite(owner), func(*admit.Ticket) { done(s.prove(p, present)) }, nil)
}

func (s *Shard) prove(p *shard.Proof, present memory.Time) error {
	s.mu.RLock()
	state := s.state
	s.mu.RUnlock()
	if !p.Stands(state) || p.ByPatterns(state.Rules()) {
		return nil
	}

	s.mu.RLock()
	if state = s.state; !p.Stands(state) {
		s.mu.RUnlock()
		return nil
	}
	snapshot := s.server.store.Snapshot()
	s.mu.RUnlock()
	err := state.Prove(snapshot, p, present)
	return cmp.Or(snapshot.Close(), err)
}
