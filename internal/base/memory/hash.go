package memory

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// A Hash stands in for a name wherever names must not appear: in storage keys,
// erase evidence, receipts and logs. An owner's hash is its place.
type Hash [16]byte

// Compare orders hashes as storage does.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// Point is where a place lies in the space that shards divide.
func (h Hash) Point() uint32 { return binary.BigEndian.Uint32(h[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("a hash has %d hexadecimal digits, not %d", hex.EncodedLen(len(h)), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// A Hasher makes the keyed hashes of one cluster. The key is drawn when the
// cluster is founded and never changes.
type Hasher struct {
	Key Hash `json:"key"`
}

// Owner hashes an owner's name.
func (h Hasher) Owner(owner string) Hash { return h.sum('o', owner) }

// Namespace hashes a namespace within one place.
func (h Hasher) Namespace(place Hash, ns Namespace) Hash {
	return h.sum('n', string(place[:]), ns.packed)
}

// Name hashes a whole name.
func (h Hasher) Name(n Name) Hash { return h.sum('k', n.Owner, n.Namespace.packed, n.Key) }

// Text hashes any other text, such as an idempotency key.
func (h Hasher) Text(text string) Hash { return h.sum('t', text) }

// sum is SHA-256 over the key and the framed parts. Cutting it to half leaves
// nothing to extend.
func (h Hasher) sum(domain byte, parts ...string) Hash {
	input := append(append(make([]byte, 0, 256), h.Key[:]...), domain)
	for _, part := range parts {
		input = append(binary.AppendUvarint(input, uint64(len(part))), part...)
	}
	digest := sha256.Sum256(input)
	return Hash(digest[:len(Hash{})])
}
