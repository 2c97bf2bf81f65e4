package layout

import "github.com/lanternway/lethe/internal/base/memory"

// These take apart a key that PlaceOf has accepted, for those who follow an owner's writes.

// Has reports whether an owner's key is one of the part's.
func (p RevisionPart) Has(key []byte) bool {
	return len(key) == placeEnd+1+numberBytes && key[placeEnd] == byte(p)
}

// NameOf returns the hash in a Name key. For an owner's other keys it reports false.
func NameOf(key []byte) (_ memory.Hash, ok bool) {
	if len(key) != placeEnd+1+hashBytes || key[placeEnd] != namePart {
		return memory.Hash{}, false
	}
	return memory.Hash(key[placeEnd+1:]), true
}
