package memkv

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// SnapshotOf implements kv.Store. It panics at a read of another place, to which a
// real store could give an old answer.
func (s *Store) SnapshotOf(place kv.Place) kv.Snapshot { return confined{s.Snapshot(), place} }

type confined struct {
	kv.Snapshot
	place kv.Place
}

func (c confined) check(key []byte) {
	place, ok := layout.PlaceOf(key)
	embeddings, largeValues := layout.Annexes(memory.Hash(c.place))
	if !ok || kv.Place(place) != c.place && place != embeddings && place != largeValues {
		panic("memkv: a read has left the place of its snapshot")
	}
}

func (c confined) Get(key []byte) []byte {
	c.check(key)
	return c.Snapshot.Get(key)
}

func (c confined) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	c.check(span.Start)
	c.check(span.End)
	return c.Snapshot.Scan(span)
}
