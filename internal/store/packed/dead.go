package packed

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// One dead value would condemn a whole segment to be copied. So a Job notes the values that it drops, in the
// batch with their owners' new roots, and a Scrub wipes just those. Nothing rests on the notes being
// complete: a segment whose live, noted and wiped bytes do not add up to its size is emptied instead.

// A note is some dead values of one segment, in order.
type note []extent

// Code is the binary form.
func (n *note) Code(c *codec.Coder) { codec.Each(c, (*[]extent)(n), (*extent).Code) }

func (n note) key() []byte { return layout.DeadValues(n[0].segment, n[0].offset) }

func byPosition(a, b extent) int { return cmp.Compare(a.id(), b.id()) }

// notesOf returns one for each segment that the results have left.
func notesOf(results []result) (notes []note) {
	var dropped []extent
	for i := range results {
		dropped = append(dropped, results[i].dropped...)
	}
	slices.SortFunc(dropped, byPosition)
	for len(dropped) > 0 {
		n := 1
		for n < len(dropped) && dropped[n].segment == dropped[0].segment {
			n++
		}
		notes, dropped = append(notes, dropped[:n]), dropped[n:]
	}
	return notes
}

// wipedKey has the count of a segment's wiped bytes, after its notes.
func wipedKey(segment uint32) []byte { return layout.DeadValues(segment, math.MaxUint32) }

type byteCount int64

// Code is the binary form.
func (n *byteCount) Code(c *codec.Coder) { codec.Int(c, n) }

// wipedIn takes a count that it cannot read for zero.
func wipedIn(keys kv.Reader, segment uint32) int64 {
	var count byteCount
	if codec.Decode(keys.Get(wipedKey(segment)), &count) != nil {
		return 0
	}
	return int64(count)
}

// A wipe is what a census has found dead in a segment.
type wipe struct {
	segment uint32
	notes   [][]byte // their keys
	values  []extent // in order
	total   int64    // the segment's wiped bytes afterwards
	pins    uint64   // so many had been opened by then; no later one can read the values
}

// accountFor returns nil unless the notes and the earlier wipes cover all of a segment that is not live.
func accountFor(keys kv.Reader, segment uint32, size, live int64) *wipe {
	w := &wipe{segment: segment, total: wipedIn(keys, segment)}
	for key, value := range keys.Scan(kv.Span{Start: layout.DeadValues(segment, 0), End: wipedKey(segment)}) {
		var n note
		if codec.Decode(value, &n) != nil {
			return nil
		}
		w.notes, w.values = append(w.notes, slices.Clone(key)), append(w.values, n...)
	}
	slices.SortFunc(w.values, byPosition)
	var end int64
	for _, at := range w.values {
		if at.segment != segment || int64(at.offset) < end || at.size <= checksumBytes {
			return nil
		}
		end, w.total = int64(at.offset)+int64(at.size), w.total+int64(at.size)
	}
	if end > size || live+w.total != size {
		return nil
	}
	return w
}

// stretches joins the values that lie side by side.
func (w *wipe) stretches() (joined []kv.Stretch) {
	for _, at := range w.values {
		if n := len(joined) - 1; n >= 0 && joined[n].Offset+joined[n].Size == at.offset {
			joined[n].Size += at.size
		} else {
			joined = append(joined, kv.Stretch{Offset: at.offset, Size: at.size})
		}
	}
	return joined
}

// areWhole reports whether each noted extent is exactly one value, by its checksum. That fails after a wipe that was cut short.
func (w *wipe) areWhole(segments kv.Segments) (bool, error) {
	var stored []byte
	for some := range slices.Chunk(w.values, expectedAtOnce) {
		for _, at := range some {
			segments.ExpectRead(at.segment, at.offset, at.size)
		}
		for _, at := range some {
			stored = slices.Grow(stored[:0], int(at.size))[:at.size]
			if err := segments.ReadSegment(at.segment, at.offset, stored); err != nil || !at.isWhole(stored) {
				return false, err
			}
		}
	}
	return true, nil
}

// wipe needs the commits that have dropped the values to be durable. It gives up the account of a segment that fails its check.
func (s *Store) wipe(w *wipe) (wiped bool, err error) {
	whole, err := w.areWhole(s.keys)
	if whole {
		err = s.keys.WipeSegment(w.segment, w.stretches())
	}
	if err != nil {
		return false, err
	}
	b := s.keys.Batch()
	for _, key := range w.notes {
		b.Delete(key)
	}
	if whole {
		b.Set(wipedKey(w.segment), codec.Append(nil, new(byteCount(w.total))))
	}
	return whole, b.Commit()
}

// dropAccounts comes before segments are removed, since a start can give their numbers out again.
func (s *Store) dropAccounts(segments []uint32) error {
	b := s.keys.Batch()
	for _, segment := range segments {
		for range b.Scan(layout.DeadValuesOf(segment)) {
			b.DeleteSpan(layout.DeadValuesOf(segment))
			break
		}
	}
	return b.Commit()
}
