package read

import (
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// LookCached is shard.State.Look on memory alone, so it never waits for the disk.
func (s *Shard) LookCached(req *wire.Request) (look wire.Look, hit bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.state.WantsLook(req) {
		return look, true
	}
	place := s.state.Place(req.Owner)
	if s.state.Range().Contains(place) && !s.onCached(place, func(r packed.Reader) { look = s.state.Look(r, place, req) }) {
		return wire.Look{}, false
	}
	return look, true
}

// Look does it in a lane. An error only means that the replicas will look for themselves.
func (s *Shard) Look(req *wire.Request, done func(wire.Look)) {
	s.server.inLane(s.server.lanes[short], forWrite(req.Owner), func(*admit.Ticket) {
		var found wire.Look
		if state, snapshot := s.viewOf(req.Owner); snapshot != nil {
			if result := state.Look(snapshot, state.Place(req.Owner), req); snapshot.Close() == nil {
				found = result
			}
		}
		done(found)
	}, nil)
}

// viewOf returns no snapshot if the shard does not hold the owner.
func (s *Shard) viewOf(owner string) (*shard.State, packed.Snapshot) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.state.MayLookAt(owner) {
		return nil, nil
	}
	return s.state, s.server.store.SnapshotOf(s.state.Place(owner))
}
