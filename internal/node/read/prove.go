package read

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
)

// Prove makes the next slice of a proof in a lane, unless it no longer stands.
func (s *Shard) Prove(owner string, p *shard.Proof, present memory.Time, done func(error)) {
	host, lanes := s.server.host, s.server.lanes[short]
	lanes.add(party{owner: owner}, host.Elapsed(), func(in *line) {
		err := s.prove(p, present)
		lanes.leave(in, host.Elapsed())
		done(err)
	})
}

func (s *Shard) prove(p *shard.Proof, present memory.Time) error {
	s.mu.RLock()
	state := s.state
	if !p.Stands(state) {
		s.mu.RUnlock()
		return nil
	}
	snapshot := s.server.store.Snapshot()
	s.mu.RUnlock()
	err := state.Prove(snapshot, p, present)
	return cmp.Or(snapshot.Close(), err)
}
