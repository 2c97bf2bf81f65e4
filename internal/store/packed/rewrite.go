package packed

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A re-key changes a few bytes of nearly every row. Such a row goes into its tail like any other,
// but the log has only a patch for it. So the disk takes it whole just once, when it is written back.

// isPatch reports whether a change's bytes are a revision and its patch. It has the form of a delete of no
// row, because store version 4 replays the log before it learns that it is below the floor, and says so.
func (ch *change) isPatch() bool { return ch.kind == rowChanged && ch.row.Revision == 0 }

// noRevision comes first in a patch whose owner may have a root of a new form. Store version 6 then passes
// over it, where it would take that root for damage before it has learned that it is below the floor.
const noRevision = 0

// knowsPatches begins the record of a Job. One of store version 4 has passed over its owners' patches.
var knowsPatches = record(codec.Append(nil, &change{kind: tailWritten}))

// writtenUpTo has the indexes of the log before which an owner's changes of either sort are on disk.
type writtenUpTo struct{ rows, patches uint64 }

func (w writtenUpTo) after(before uint64, withPatches bool) writtenUpTo {
	if w.rows = max(w.rows, before); withPatches {
		w.patches = max(w.patches, before)
	}
	return w
}

// rewrittenTail is how long the tail of an owner may grow while it is being rewritten. Each
// fold of a large owner also writes its head and much of its index, so those should be few.
func (s sizes) rewrittenTail() int { return max(s.tail, min(8*s.tail, int(s.tails/8))) }

var spareRewrites = sync.Pool{New: func() any { return new([]byte) }}

func (b *batch) RewriteRow(place memory.Hash, was Row, bytes []byte) {
	if b.rewritten == nil {
		b.rewritten = spareRewrites.Get().(*[]byte)
		*b.rewritten = (*b.rewritten)[:0]
	}
	start := len(*b.rewritten)
	end := start + len(bytes)
	both := append(*b.rewritten, bytes...)
	if b.source.store.newForms.Load() {
		both = binary.AppendUvarint(both, noRevision)
	}
	both = appendPatch(binary.AppendUvarint(both, was.Revision), was.Bytes, bytes)
	b.record.add(&change{kind: rowChanged, place: place, row: Row{Bytes: both[end:]}})
	*b.rewritten = both[:end]
	b.addWrite(rowWrite{place: place, start: start, end: end, rewritten: true}, Row{was.Revision, was.Lapses, bytes})
}

func (b *batch) Passing() { b.source.passing = true }

// Rewritten sorts them into a run now, since reads wait for the commit.
func (b *batch) Rewritten(place memory.Hash, last bool) {
	if last {
		b.hurried = append(b.hurried, place)
	}
	first, below := len(b.rows), uint64(0)
	for ; first > b.kept.rows && b.rows[first-1].place == place && b.rows[first-1].Revision > below && b.rows[first-1].inRun == nil; first-- {
		below = b.rows[first-1].Revision
	}
	r := b.runOf(b.rows[first:])
	for i := first; i < len(b.rows); i++ {
		b.rows[i].inRun = &r
	}
}

// runOf takes writes by falling revision.
func (b *batch) runOf(writes []rowWrite) (r run) {
	size := 0
	for i := range writes {
		size += writes[i].end - writes[i].start
	}
	r.grow(len(writes), size)
	for i := range slices.Backward(writes) {
		e := b.entryOf(&writes[i])
		r.append(&e)
	}
	return r
}

// replayPatch finds the row as the patch did, in the tail so far or on disk, since no write-back
// has taken any of the owner's later changes. Only a pass may have dropped it, as lapsed.
func (s *Store) replayPatch(ch *change, mustFit bool) error {
	var revision uint64
	c, b := codec.Decoder(ch.row.Bytes), s.batch()
	if codec.Uint(&c, &revision); revision == noRevision {
		codec.Uint(&c, &revision)
	}
	was, found := b.Newest(Query{Place: ch.place, From: revision, Above: revision - 1})
	if err := b.Discard(); err != nil || !found {
		return err
	}
	if bytes, fits := patched(was.Bytes, c.Buffer()); fits {
		s.replayRow(ch.place, Row{revision, was.Lapses, bytes})
	} else if mustFit {
		return fmt.Errorf("%w: the log of tails has a patch that does not fit revision %d of place %s", kv.ErrCorrupt, revision, ch.place)
	}
	return nil
}

// Rewriting returns the bytes of the tails that are due to be written back at once.
func (s *Store) Rewriting() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, place := range s.writeBack.long {
		bytes += int64(s.tails.get(place).size())
	}
	return bytes
}

// PauseRewrites holds those back while some are a re-key's, or lets them go on. The budget of the tails still holds.
func (s *Store) PauseRewrites(paused bool) { s.writeBack.resting = paused }

// SetRekeying says whether one owner after another is being rewritten. That empties the old segments by
// itself, so meanwhile none is copied for its garbage, unless the disk needs the room.
func (s *Store) SetRekeying(rekeying bool) {
	if s.passes.rekeying && !rekeying {
		s.passes.censusIn = 0
	}
	s.passes.rekeying = rekeying
}
