package packed

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/outcomes"
	"github.com/lanternway/lethe/internal/wire"
)

type snapshot struct {
	kv.Snapshot
	source   source
	outcomes *outcomes.View
	pin      pin
	opened   opened
	tails    *[stripes]*tailTree // nil in the snapshot of one place, which has the next two
	place    memory.Hash
	ownTails [3]tail // with those of its annexes
}

// Snapshot returns the state as of now. It is for work that passes over many owners, and
// so leaves the caches alone.
func (s *Store) Snapshot() Snapshot { return s.SnapshotOfRange(wire.Everywhere) }

// SnapshotOfRange is Snapshot for a reader that keeps to the rows of some places. It holds on
// to no segment for the others.
func (s *Store) SnapshotOfRange(places wire.Range) Snapshot { return s.snapshotOfRange(places) }

func (s *Store) snapshotOfRange(places wire.Range) *snapshot {
	s.committing.lock(allStripes)
	defer s.committing.unlock(allStripes)
	snap := &snapshot{outcomes: s.outcomes.View(), tails: new([stripes]*tailTree)}
	snap.Snapshot = s.keys.Snapshot()
	s.retired.pin(&snap.pin, places)
	snap.source = source{store: s, keys: snap.Snapshot, passing: true}
	for i := range snap.tails {
		snap.tails[i] = s.tails.snapshot(i)
	}
	return snap
}

// SnapshotOf is Snapshot for a reader that keeps to one place and its annexes. What it reads is cached.
func (s *Store) SnapshotOf(place memory.Hash) Snapshot { return s.snapshotOf(place) }

func (s *Store) snapshotOf(place memory.Hash) *snapshot {
	s.committing.of(place).RLock()
	defer s.committing.of(place).RUnlock()
	snap := &snapshot{Snapshot: s.keys.SnapshotOf(kv.Place(place)), place: place}
	s.retired.pin(&snap.pin, wire.Range{First: place.Point(), Last: place.Point()})
	snap.source = source{store: s, keys: snap.Snapshot, states: s.states.version(place), roots: s.roots.version(place)}
	embeddings, largeValues := layout.Annexes(place)
	snap.ownTails = [...]tail{s.tails.get(place), s.tails.get(embeddings), s.tails.get(largeValues)}
	return snap
}

func (s *snapshot) ownerAt(place memory.Hash) *owner {
	if o := s.opened.find(place); o != nil {
		return o
	}
	return s.opened.add(&owner{source: &s.source, place: place, tail: s.tailOf(place).runs})
}

func (s *snapshot) tailOf(place memory.Hash) tail {
	if s.tails != nil {
		if !s.pin.places.Contains(place) {
			s.source.err = fmt.Errorf("a read of places %v has strayed to %s", s.pin.places, place)
		}
		return tailIn(s.tails[stripeOf(place)], place)
	}
	for _, t := range s.ownTails {
		if t.place == place {
			return t
		}
	}
	s.source.err = fmt.Errorf("a read of place %s has strayed to %s", s.place, place)
	return tail{}
}

func (s *snapshot) Get(key []byte) []byte {
	if place, ok := stateKey(key); ok && s.tails == nil && place == s.place {
		return s.source.state(place)
	}
	if _, dated := layout.DatedWindowIn(key); dated {
		return s.source.outcome(s.Snapshot, key)
	}
	return s.Snapshot.Get(key)
}

func (s *snapshot) Rows(q Query, yield func(Row) bool) { s.ownerAt(q.Place).each(&q, nil, yield) }

func (s *snapshot) Newest(q Query) (Row, bool) { return s.ownerAt(q.Place).newest(&q, nil) }

func (s *snapshot) Rest() { s.opened = opened{} }

func (s *snapshot) Close() error {
	s.source.store.retired.unpin(&s.pin)
	return s.source.end(s.Snapshot.Close())
}
