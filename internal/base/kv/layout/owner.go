package layout

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An owner's key is OwnerSpace, its place, one of these parts, and what the
// comment lists before the colon. Revisions are inverted, so the newest comes
// first. The rows lie next to the erase state, which every read needs.
const (
	eraseStatePart                = 'a' // : epochs, the last revision, pending erases
	RowPart          RevisionPart = 'b' // revision: the row
	evidencePart                  = 'e' // epoch: the evidence of one erase
	cascadePart                   = 'f' // epoch: how many derived records went with that erase
	auditPart                     = 'g' // epoch, hash of a scope: its last erase since, as a rollback's audit has found it
	namePart                      = 'i' // hash of the stored name: its revision
	namespacePart                 = 'n' // hash of a prefix of the stored namespace, revision: nothing
	QuarantinePart   RevisionPart = 'q' // revision: the row as it was before it moved
	descendantPart                = 'r' // hash of an ancestor, revision: nothing
	lifetimePart                  = 't' // hash of a namespace's origin: the lifetime that some rows share
	ValuePart        RevisionPart = 'v' // revision: a value too large to lie in its row
	EmbeddingPart    RevisionPart = 'w' // revision: the embedding
	lastErasePart                 = 'x' // hash of a scope: when it was last erased
	importedPart                  = 'y' // hash of a name: the last line that was imported under it
	formerOwnersPart              = 'z' // zero: the owner's names in other clusters, sealed
)

// placeEnd is where the part lies.
const placeEnd = 1 + hashBytes

func owner(place memory.Hash) kv.Key { return kv.In(OwnerSpace).Bytes(place[:]) }

// A RevisionPart is a part that has at most one key for each row.
type RevisionPart byte

// Key returns the part's key for one row.
func (p RevisionPart) Key(place memory.Hash, revision uint64) []byte {
	return owner(place).Byte(byte(p)).Uint64(^revision)
}

// EraseState sorts before every other key of its place.
func EraseState(place memory.Hash) []byte { return owner(place).Byte(eraseStatePart) }

// Evidence is the key of the erase that raised an owner to an epoch.
func Evidence(place memory.Hash, epoch uint64) []byte {
	return owner(place).Byte(evidencePart).Uint64(epoch)
}

// AllEvidence spans an owner's evidence, oldest first.
func AllEvidence(place memory.Hash) kv.Span { return kv.Under(owner(place).Byte(evidencePart)) }

// CascadeCount is the key that counts the derived records which went with an erase.
func CascadeCount(place memory.Hash, epoch uint64) []byte {
	return owner(place).Byte(cascadePart).Uint64(epoch)
}

// EpochOfCascadeCount undoes CascadeCount.
func EpochOfCascadeCount(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// Name leads from a name to its row.
func Name(place, name memory.Hash) []byte { return owner(place).Byte(namePart).Bytes(name[:]) }

// Namespace lists a row under one prefix of its namespace.
func Namespace(place, prefix memory.Hash, revision uint64) []byte {
	return owner(place).Byte(namespacePart).Bytes(prefix[:]).Uint64(^revision)
}

// Descendant lists a derived row under one of its ancestors.
func Descendant(place, ancestor memory.Hash, revision uint64) []byte {
	return owner(place).Byte(descendantPart).Bytes(ancestor[:]).Uint64(^revision)
}

// Lifetime holds one that rows share.
func Lifetime(place, scope memory.Hash) []byte {
	return owner(place).Byte(lifetimePart).Bytes(scope[:])
}

// LastErase leads from a scope to the time of its last erase.
func LastErase(place, scope memory.Hash) []byte {
	return owner(place).Byte(lastErasePart).Bytes(scope[:])
}

// ErasesIndexed holds the epoch up to which LastErase is complete.
func ErasesIndexed(place memory.Hash) []byte { return owner(place).Byte(lastErasePart).Byte(0) }

// Imported leads from the scope of a name to what was last imported under it.
func Imported(place, scope memory.Hash) []byte {
	return owner(place).Byte(importedPart).Bytes(scope[:])
}

// ImportedFrom spans an owner's Imported keys from a scope on.
func ImportedFrom(place, scope memory.Hash) kv.Span {
	return kv.Span{Start: Imported(place, scope), End: kv.Under(owner(place).Byte(importedPart)).End}
}

// Imports holds the times of an owner's first and last import.
func Imports(place memory.Hash) []byte { return owner(place).Byte(importedPart).Byte(0) }

// FormerOwners holds the former names that an owner's imports have brought.
func FormerOwners(place memory.Hash) []byte { return owner(place).Byte(formerOwnersPart).Byte(0) }

// Owners spans all keys of the owners in a range.
func Owners(r wire.Range) kv.Span { return places(kv.In(OwnerSpace), r) }

// Owner spans all keys of one owner.
func Owner(place memory.Hash) kv.Span { return kv.Under(owner(place)) }

// MayHoldOwners is false only for a span without any owner's keys.
func MayHoldOwners(span kv.Span) bool {
	return span.Start[0] <= OwnerSpace && span.End[0] >= OwnerSpace
}

// PlaceOf returns the place of an owner's key or packed rows, or of a bound among such keys.
// For any other key it reports false.
func PlaceOf(key []byte) (_ memory.Hash, ok bool) {
	if len(key) < placeEnd || key[0] != OwnerSpace && key[0] != RootSpace {
		return memory.Hash{}, false
	}
	return memory.Hash(key[1:]), true
}

// PlaceIn returns the place in a key from Owners, PendingOwners or RootsFrom.
func PlaceIn(key []byte) memory.Hash { return hashAt(key, 1) }

// IsEraseState picks the EraseState among the keys that have a place.
func IsEraseState(key []byte) bool { return len(key) == placeEnd+1 && key[0] == OwnerSpace }

// IsAboutImports picks the Imports and Imported keys among all others.
func IsAboutImports(key []byte) bool {
	return len(key) > placeEnd && key[0] == OwnerSpace && key[placeEnd] == importedPart
}

// RevisionIn returns the revision in a key of a RevisionPart, Namespace, Descendant or Expiry.
func RevisionIn(key []byte) uint64 { return ^lastNumber(key) }

// EpochIn returns the epoch in an Evidence key.
func EpochIn(key []byte) uint64 { return lastNumber(key) }

// ScopeIn returns the scope in an Imported key.
func ScopeIn(key []byte) memory.Hash { return memory.Hash(key[len(key)-hashBytes:]) }
