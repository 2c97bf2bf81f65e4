package barrier

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/erase"
	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The parts of a place that this package owns. Revisions are inverted in keys,
// so the newest comes first.
const (
	rowPart        = kv.RowPart       // revision → row; next to the erase state, which every read needs
	namePart       = 'i'              // hash of the stored name → revision
	namespacePart  = kv.NamespacePart // hash of each prefix of the stored namespace, revision → nothing
	quarantinePart = 'q'              // revision → the row as it was before it moved
	descendantPart = 'r'              // hash of an ancestor's origin, revision → nothing
	valuePart      = 'v'              // revision → a value too large to lie inline
	embeddingPart  = 'w'              // revision → embedding
)

// Newest is above every revision.
const Newest uint64 = math.MaxUint64

func revisionKey(place memory.Hash, part byte, revision uint64) kv.Key {
	return erase.Key(place, part).Uint64(^revision)
}

func (o *Owner) key(part byte, revision uint64) kv.Key { return revisionKey(o.place, part, revision) }

func (o *Owner) nameKey(name memory.Name) kv.Key {
	hash := o.Hasher.Name(name)
	return erase.Key(o.place, namePart).Bytes(hash[:])
}

func (o *Owner) namespaceKey(ns memory.Namespace, revision uint64) kv.Key {
	hash := o.Hasher.Namespace(o.place, ns)
	return erase.Key(o.place, namespacePart).Bytes(hash[:]).Uint64(^revision)
}

// revisionIn returns the revision at the end of a key.
func revisionIn(key []byte) uint64 { return ^binary.BigEndian.Uint64(key[len(key)-8:]) }

// placeAt returns the place at the start of the rest of a key.
func placeAt(rest []byte) (place memory.Hash) {
	copy(place[:], rest)
	return place
}

// Places returns the keys that are the prefix followed by a place in the range.
func Places(prefix kv.Key, r wire.Range) kv.Span {
	prefix = slices.Clip(prefix)
	return kv.Span{Start: prefix.Uint32(r.First), End: kv.Under(prefix.Uint32(r.Last)).End}
}

// QuarantineKey is where the row of this revision is kept while in quarantine.
func QuarantineKey(row wire.RowRef) kv.Key {
	return revisionKey(row.Place, quarantinePart, row.Revision)
}

// RowsAndNames is the part of a place that lists and gets need, newest row first.
func RowsAndNames(place memory.Hash) kv.Span {
	return kv.Span{Start: erase.Key(place, rowPart), End: erase.Key(place, namespacePart)}
}
