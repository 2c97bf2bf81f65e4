package layout

import (
	"bytes"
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

// On disk the rows lie in segments. How they do is each node's own affair.

// Root leads to an owner's rows there.
func Root(place memory.Hash) []byte { return kv.In(RootSpace).Bytes(place[:]) }

// Latch is the Root of a place that no owner has. It is the node's own, and keeps older binaries from writing rows.
func Latch() []byte { return Root(memory.Hash(bytes.Repeat([]byte{0xff}, len(memory.Hash{})))) }

// Annexes are the places of an owner's embeddings and large values. They differ from the owner's only in
// a byte by which no range, stripe or slot is chosen, so the three move, lock and snapshot as one.
func Annexes(place memory.Hash) (embeddings, largeValues memory.Hash) {
	embeddings, largeValues = place, place
	embeddings[7] ^= 1
	largeValues[7] ^= 2
	return embeddings, largeValues
}

// RootsFrom spans the Root keys from a place on.
func RootsFrom(place memory.Hash) kv.Span {
	return kv.Span{Start: Root(place), End: kv.Under(kv.In(RootSpace)).End}
}

// Roots spans those of the owners in a range.
func Roots(r wire.Range) kv.Span { return places(kv.In(RootSpace), r) }

// DeadValues lists some of a segment's, from an offset on.
func DeadValues(segment, offset uint32) []byte {
	return kv.In(DeadSpace).Uint32(segment).Uint32(offset)
}

// DeadValuesOf spans those keys of one segment.
func DeadValuesOf(segment uint32) kv.Span { return kv.Under(kv.In(DeadSpace).Uint32(segment)) }

// SegmentPart is where a store without files keeps one append to a segment.
func SegmentPart(id, offset uint32) []byte { return kv.In(SegmentSpace).Uint32(id).Uint32(offset) }

// SegmentParts spans them all.
func SegmentParts() kv.Span { return kv.Under(kv.In(SegmentSpace)) }

// SegmentPartIn takes such a key apart.
func SegmentPartIn(key []byte) (id, offset uint32) {
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint32(key[5:])
}

// TailLog is the log in which rows wait to be written back. No group has its id.
const TailLog wire.GroupID = 1 << 62
