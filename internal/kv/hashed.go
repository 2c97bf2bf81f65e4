package kv

const hashBytes = 16

// A Place is the hash under which an owner's keys lie in OwnerSpace.
type Place [hashBytes]byte

// PlaceOf returns the place of a key, if it has one.
func PlaceOf(key []byte) (_ Place, ok bool) {
	if len(key) <= hashBytes || key[0] != OwnerSpace {
		return Place{}, false
	}
	return Place(key[1:]), true
}

// Family returns what comes before the hash in a key that ends with one: an
// owner's names, or its request ids in one window. For other keys it returns nil.
// Writes mostly look for such keys in vain, which a Store may prepare for.
func Family(key []byte) []byte {
	const name, requestID = 1 + hashBytes + 1 + hashBytes, 1 + 8 + hashBytes + hashBytes
	if len(key) == name && key[0] == OwnerSpace || len(key) == requestID && key[0] == RequestSpace {
		return key[:len(key)-hashBytes]
	}
	return nil
}
