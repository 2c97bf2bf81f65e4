package layout

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// From store version 3 on, a row has a key only in a snapshot or a state hash.

// PackedRow is that key.
func PackedRow(place memory.Hash, revision uint64) []byte {
	return kv.In(RowSpace).Bytes(place[:]).Uint64(^revision)
}

// PackedRows spans those of the owners in a range.
func PackedRows(r wire.Range) kv.Span { return places(kv.In(RowSpace), r) }

// PackedRowIn takes a PackedRow key apart, or the start of a span of them. For any
// other key it reports false.
func PackedRowIn(key []byte) (place memory.Hash, revision uint64, ok bool) {
	if len(key) == 0 || key[0] != RowSpace {
		return place, 0, false
	}
	var inverted [numberBytes]byte
	copy(inverted[:], key[min(placeEnd, len(key)):])
	return hashAt(key, 1), ^binary.BigEndian.Uint64(inverted[:]), true
}

// RangeOfRows returns the places in a span of PackedRows. For any other span it reports false.
func RangeOfRows(span kv.Span) (_ wire.Range, ok bool) {
	first, _, ok := PackedRowIn(span.Start)
	past, _, _ := PackedRowIn(span.End) // zero after the last place
	return wire.Range{First: first.Point(), Last: past.Point() - 1}, ok
}

// On disk the rows lie under the keys below, which are each node's own affair. The three
// kinds are rewritten at very different rates, so each has a space to itself.

// Recent holds an owner's latest rows, and leads to its Head.
func Recent(place memory.Hash) []byte { return kv.In(RecentSpace).Bytes(place[:]) }

// RecentFrom spans the Recent keys from a place on.
func RecentFrom(place memory.Hash) kv.Span {
	return kv.Span{Start: Recent(place), End: kv.Under(kv.In(RecentSpace)).End}
}

// Head holds the newest rows of each of an owner's namespaces, and leads to its pages.
func Head(place memory.Hash) []byte { return kv.In(HeadSpace).Bytes(place[:]) }

// Page holds older rows of an owner, or a part of their index.
func Page(place memory.Hash, id uint64) []byte { return kv.In(PageSpace).Bytes(place[:]).Uint64(id) }

// Packs spans all three kinds for the owners in a range.
func Packs(r wire.Range) []kv.Span {
	return []kv.Span{places(kv.In(RecentSpace), r), places(kv.In(PageSpace), r), places(kv.In(HeadSpace), r)}
}

// TailLog is the log in which rows wait to be written back. No group has its id.
const TailLog wire.GroupID = 1 << 62
