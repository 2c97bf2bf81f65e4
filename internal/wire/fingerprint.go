package wire

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A request's fingerprint is odd if it leaves out the models of its embeddings, as all did below the floor of
// memory.FingerprintedModels. An even one has them in its upper half, and the lower half of the odd one.
// So a repeat is still known if only one of the attempts came from a process that knew of that floor.
const sharedBits = 1<<32 - 2

// Fingerprint returns that of a request whose operations have this hash without their models.
func Fingerprint(ops memory.Hash) uint64 {
	return binary.LittleEndian.Uint64(ops[:]) | 1 // zero would mean none
}

// FingerprintWithModels is also given a hash that takes in the models.
func FingerprintWithModels(ops, withModels memory.Hash) uint64 {
	return Fingerprint(ops)&sharedBits | Fingerprint(withModels)<<32
}

// SameButForModels reports whether two fingerprints are of one request, with its models and without.
func SameButForModels(a, b uint64) bool { return a&1 != b&1 && a&sharedBits == b&sharedBits }
