package read

import (
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// LookCached is shard.State.Look on memory alone, for the node's loop.
func (s *Shard) LookCached(req *wire.Request) (fresh *wire.Fresh, hit bool) {
	if !s.onCached(s.state.Place(req.Owner), func(r packed.Reader) { fresh = s.state.Look(r, req) }) {
		return nil, false
	}
	return fresh, true
}

// Look does it in a lane. An error only means that the replicas will look for themselves.
func (s *Shard) Look(req *wire.Request, done func(*wire.Fresh)) {
	host, lanes := s.server.host, s.server.lanes[short]
	lanes.add(party{owner: req.Owner}, host.Elapsed(), func(in *line) {
		fresh := s.look(req)
		lanes.leave(in, host.Elapsed())
		done(fresh)
	})
}

func (s *Shard) look(req *wire.Request) *wire.Fresh {
	s.mu.RLock()
	state := s.state
	if !state.WantsLook(req) {
		s.mu.RUnlock()
		return nil
	}
	snapshot := s.server.store.SnapshotOf(state.Place(req.Owner))
	s.mu.RUnlock()
	if fresh := state.Look(snapshot, req); snapshot.Close() == nil {
		return fresh
	}
	return nil
}
