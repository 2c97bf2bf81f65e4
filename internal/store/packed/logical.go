package packed

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Replicas pack their rows differently, so state hashes below store floor 7, and snapshots below floor 5, are of
// a shard's logical state: its keys, and a pair for each row that has not lapsed. The pair's key is
// a layout.PackedRow, and its value is when the row lapses, followed by its bytes.
// Bodies count among their owner's rows, where their revisions put them first.

// Logical returns a snapshot whose scans of layout.PackedRows yield those pairs, as of a logged time.
func Logical(s Snapshot, now memory.Time) kv.Snapshot { return logical{s, now} }

// SnapshotToScrub is SnapshotOfRange for a reader in no hurry, who must not drive callers' rows out of the kernel's cache.
func (s *Store) SnapshotToScrub(places wire.Range) Snapshot {
	snap := s.snapshotOfRange(places)
	snap.source.scrubber = s.keys.NewScrubber()
	return snap
}

type logical struct {
	Snapshot
	now memory.Time
}

func (l logical) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	places, ofRows := layout.RangeOfRows(span)
	if !ofRows {
		return l.Snapshot.Scan(span)
	}
	return func(yield func(key, value []byte) bool) {
		first, from, _ := layout.PackedRowIn(span.Start)
		var value []byte
		more := true
		for place := range Places(l.Snapshot, kv.Span{Start: layout.Owner(first).Start, End: layout.Owners(places).End}) {
			if place != first {
				from = math.MaxUint64
			}
			for _, annex := range [...]Annex{LargeValues, Embeddings, 0} {
				l.Rows(Query{Place: annex.beside(place), Now: l.now, From: from, Above: uint64(annex)}, func(row Row) bool {
					value = append(binary.BigEndian.AppendUint64(value[:0], uint64(row.Lapses)), row.Bytes...)
					more = yield(layout.PackedRow(place, row.Revision), value)
					return more
				})
				if !more {
					return
				}
			}
		}
	}
}

// SetLogical stores one pair of a logical state.
func SetLogical(b Batch, key, value []byte) {
	if place, revision, ok := layout.PackedRowIn(key); ok && len(value) >= 8 {
		b.SetRow(annexOf(revision).beside(place), Row{revision, memory.Time(binary.BigEndian.Uint64(value)), value[8:]})
	} else {
		b.Set(key, value)
	}
}
