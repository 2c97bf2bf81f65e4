package outcomes

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

const keyBytes = layout.DatedRequestBytes

// pairs are keys, each followed by its value's length and the value. Logs, tables and blocks all have this form.
type pairs []byte

func (p pairs) with(key, value []byte) pairs {
	return append(binary.AppendUvarint(append(p, key...), uint64(len(value))), value...)
}

// cut returns a nil key if they do not begin with a whole pair.
func (p pairs) cut() (key, value []byte, rest pairs) {
	size, n := binary.Uvarint(p[min(keyBytes, len(p)):])
	if n <= 0 || size > uint64(len(p)-keyBytes-n) {
		return nil, nil, nil
	}
	rest = p[keyBytes+n:]
	return p[:keyBytes:keyBytes], rest[:size:size], rest[size:]
}

func (p pairs) each(visit func(key, value []byte)) error {
	for len(p) > 0 {
		key, value, rest := p.cut()
		if key == nil {
			return errDamaged
		}
		visit(key, value)
		p = rest
	}
	return nil
}

// A table has the outcomes of some entries of a window's log, in their order. It only grows.
type table struct {
	pairs pairs
	index index
	dates dates
	end   uint64 // the index that follows those entries
}

func (t *table) size() int { return len(t.pairs) + indexBytes*t.index.keys }

// makeRoomLike spares an empty table its growth.
func (t *table) makeRoomLike(full *table) {
	t.pairs, t.index.slots = make(pairs, 0, len(full.pairs)*9/8), make([]slot, len(full.index.slots))
}

func (t *table) add(key, value []byte) {
	if size := len(key) + binary.MaxVarintLen64 + len(value); cap(t.pairs)-len(t.pairs) < size {
		t.pairs = slices.Grow(t.pairs, max(size, len(t.pairs))) // append would copy it all five times
	}
	t.index.add(tagOf(key), len(t.pairs))
	t.pairs = t.pairs.with(key, value)
	_, _, notAfter := layout.DatedRequestIn(key)
	t.dates = dates{min(cmp.Or(t.dates.first, notAfter), notAfter), max(t.dates.last, notAfter)}
}

func (t *table) get(key []byte) []byte {
	for at := range t.index.leads(tagOf(key)) {
		if found, value, _ := t.pairs[at:].cut(); bytes.Equal(found, key) {
			return value
		}
	}
	return nil
}

// dates are the first and the last of some not-after times.
type dates struct{ first, last memory.Time }

func (d dates) contain(t memory.Time) bool { return d.first <= t && t <= d.last }

// Code is the binary form.
func (d *dates) Code(c *codec.Coder) {
	codec.Word(c, &d.first)
	codec.Word(c, &d.last)
}

// sorted yields the pairs of a table that lie in a span.
func (p pairs) sorted(span kv.Span) iter.Seq2[[]byte, []byte] {
	type item struct {
		head [3]uint64 // the place, and enough of the id to decide nearly all comparisons
		at   int
	}
	items := make([]item, 0, len(p)/(2*keyBytes))
	for rest := p; len(rest) > 0; _, _, rest = rest.cut() {
		if key := rest[:keyBytes]; span.Contains(key) {
			place, id, _ := layout.DatedRequestIn(key)
			word := binary.BigEndian.Uint64
			items = append(items, item{[...]uint64{word(place[:]), word(place[8:]), word(id[:])}, len(p) - len(rest)})
		}
	}
	slices.SortFunc(items, func(a, b item) int {
		for i := range a.head {
			if a.head[i] != b.head[i] {
				return cmp.Compare(a.head[i], b.head[i])
			}
		}
		return bytes.Compare(p[a.at:][:keyBytes], p[b.at:][:keyBytes])
	})
	return func(yield func(key, value []byte) bool) {
		for _, it := range items {
			if key, value, _ := p[it.at:].cut(); !yield(key, value) {
				return
			}
		}
	}
}
