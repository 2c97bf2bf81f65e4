package layout

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// These tell a store how keys are looked up, so that it can prepare for that.

// Run returns the length of the prefix that a key shares with those that are
// scanned with it: an owner's rows, one of its namespaces, or an expiry bucket.
// Any other key is a run by itself. A store may index runs in place of keys.
func Run(key []byte) int {
	switch n := len(key); {
	case n > placeEnd && key[0] == OwnerSpace && key[placeEnd] == byte(RowPart):
		return placeEnd + 1
	case n > placeEnd && key[0] == OwnerSpace && key[placeEnd] == namespacePart:
		return min(n, placeEnd+1+hashBytes)
	case n > 0 && key[0] == ExpirySpace:
		return min(n, bucketEnd)
	default:
		return n
	}
}

// Family returns the prefix of a key that writes mostly look for in vain: that of an owner's
// names, or of a part of one window's request ids. For other keys it returns nil. Each part has
// many owners, because most write too seldom to earn a family of their own.
func Family(key []byte) []byte {
	const name, window = placeEnd + 1 + hashBytes, 1 + numberBytes
	switch {
	case len(key) == name && key[0] == OwnerSpace:
		return key[:name-hashBytes]
	case len(key) >= window+2*hashBytes && key[0] == RequestSpace:
		return key[:window+1]
	}
	return nil
}

// HeadsOfPlace returns the keys with which the reads of a place and its Annexes begin.
func HeadsOfPlace(place kv.Place) [4][]byte {
	embeddings, largeValues := Annexes(memory.Hash(place))
	return [...][]byte{Root(memory.Hash(place)), EraseState(memory.Hash(place)), Root(embeddings), Root(largeValues)}
}

// IsHeadOfPlace picks them among the keys that have a place.
func IsHeadOfPlace(key []byte) bool {
	return len(key) == placeEnd && key[0] == RootSpace || IsEraseState(key) && key[placeEnd] == eraseStatePart
}
