package layout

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

// Family returns what comes before the hash in a key that ends with one: an
// owner's names, or its request ids in one window. For other keys it returns nil.
// Writes mostly look for such keys in vain.
func Family(key []byte) []byte {
	const name, requestID = placeEnd + 1 + hashBytes, 1 + numberBytes + hashBytes + hashBytes
	if len(key) == name && key[0] == OwnerSpace || len(key) == requestID && key[0] == RequestSpace {
		return key[:len(key)-hashBytes]
	}
	return nil
}
