package kv

// The parts of a place whose keys end with a revision, and are read by scans.
const (
	RowPart       = 'b'
	NamespacePart = 'n'
)

// Run returns the length of the prefix that a key shares with those that are
// scanned with it: an owner's rows, one of its namespaces, or an expiry bucket.
// Any other key is a run by itself. A Store may index runs in place of keys.
func Run(key []byte) int {
	const part = 1 + hashBytes
	switch n := len(key); {
	case n > part && key[0] == OwnerSpace && key[part] == RowPart:
		return part + 1
	case n > part && key[0] == OwnerSpace && key[part] == NamespacePart:
		return min(n, part+1+hashBytes)
	case n > 0 && key[0] == ExpirySpace:
		return min(n, 1+8)
	default:
		return n
	}
}
