package read

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// LookCached is shard.State.Look on memory alone, so it never waits for the disk.
func (s *Shard) LookCached(req *wire.Request) (look wire.Look, hit bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lookCached(req)
}

// TryLookCached is LookCached, unless a commit is under way.
func (s *Shard) TryLookCached(req *wire.Request) (look wire.Look, hit, looked bool) {
	if !s.mu.TryRLock() {
		return look, false, false
	}
	defer s.mu.RUnlock()
	look, hit = s.lookCached(req)
	return look, hit, true
}

func (s *Shard) lookCached(req *wire.Request) (look wire.Look, hit bool) {
	if !s.state.WantsLook(req) {
		return look, true
	}
	place := s.state.Place(req.Owner)
	if !s.state.Range().Contains(place) {
		return look, true
	}
	r := spareReads.Get().(*cachedRead)
	defer r.release()
	r.rows.Open(s.server.store, place, nil)
	if r.rows.Borrow(); r.rows.Missed() {
		return wire.Look{}, false
	}
	look = s.state.Look(&r.rows, place, req)
	if r.rows.Missed() {
		// An overwrite in a thread always misses, for its lifetime's key. Each replica must
		// read that and the thread's rows anyway, so a look in a lane would only delay it.
		return wire.Look{}, slices.ContainsFunc(req.Ops, joinsThread)
	}
	return look, true
}

func joinsThread(op wire.Op) bool { return op.ExpiresWith != nil }

// viewOf returns no snapshot if the shard does not hold the owner.
func (s *Shard) viewOf(owner string) (*shard.State, packed.Snapshot) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.state.MayLookAt(owner) {
		return nil, nil
	}
	return s.state, s.server.store.SnapshotOf(s.state.Place(owner))
}

// Look does it in a lane, for requests of one owner. An error only means that the replicas will look for themselves.
func (s *Shard) Look(owner string, requests []*wire.Request, done func([]wire.Look)) {
	s.server.inLane(s.server.lanes[short], forWrite(owner), func(*admit.Ticket) {
		found := make([]wire.Look, len(requests))
		if state, snapshot := s.viewOf(owner); snapshot != nil {
			for i, req := range requests {
				found[i] = state.Look(snapshot, state.Place(owner), req)
			}
			if snapshot.Close() != nil {
				clear(found)
			}
		}
		done(found)
	}, nil)
}
