package packed

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

type snapshot struct {
	kv.Snapshot
	source source
	era    uint64              // that it has pinned
	tails  *[stripes]*tailTree // nil in the snapshot of one place
	owner  *owner              // the last that was read
}

// Snapshot returns the state as of now. It is for work that passes over many owners, and
// so leaves the caches alone.
func (s *Store) Snapshot() Snapshot {
	s.committing.RLock()
	defer s.committing.RUnlock()
	snap := &snapshot{Snapshot: s.keys.Snapshot(), era: s.retired.pin(), tails: new([stripes]*tailTree)}
	snap.source = source{store: s, keys: snap.Snapshot}
	for i := range snap.tails {
		snap.tails[i] = s.tails.snapshot(i)
	}
	return snap
}

// SnapshotOf is Snapshot for a reader that keeps to one place. What it reads is cached.
func (s *Store) SnapshotOf(place memory.Hash) Snapshot { return s.snapshotOf(place) }

func (s *Store) snapshotOf(place memory.Hash) *snapshot {
	s.committing.RLock()
	defer s.committing.RUnlock()
	snap := &snapshot{Snapshot: s.keys.SnapshotOf(kv.Place(place)), era: s.retired.pin()}
	snap.source = source{store: s, keys: snap.Snapshot, states: s.states.version(place), values: s.values.version(place)}
	snap.owner = &owner{source: &snap.source, place: place, tail: s.tails.get(place).runs}
	return snap
}

func (s *snapshot) ownerAt(place memory.Hash) *owner {
	switch {
	case s.owner != nil && s.owner.place == place:
	case s.tails == nil:
		s.source.err = fmt.Errorf("a read of place %s has strayed to %s", s.owner.place, place)
	default:
		s.owner = &owner{source: &s.source, place: place, tail: tailIn(s.tails[stripeOf(place)], place).runs}
	}
	return s.owner
}

func (s *snapshot) Get(key []byte) []byte {
	if place, ok := stateKey(key); ok && s.tails == nil && place == s.owner.place {
		return s.source.state(place)
	}
	return s.Snapshot.Get(key)
}

func (s *snapshot) Rows(q Query, yield func(Row) bool) { s.ownerAt(q.Place).each(&q, nil, yield) }

func (s *snapshot) Newest(q Query) (Row, bool) { return s.ownerAt(q.Place).newest(&q, nil) }

func (s *snapshot) Close() error {
	s.source.store.retired.unpin(s.era)
	return s.source.end(s.Snapshot.Close())
}
