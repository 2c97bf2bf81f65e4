package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Statement is what the signed proof of an erase says. Its JSON is public, and holds no name.
type Statement struct {
	State    string      `json:"state"`          // "erased" or "purged"
	Scope    string      `json:"scope,omitzero"` // "owner", "namespace" or "key", if that is known
	OwnerID  memory.Hash `json:"owner_id"`
	Epoch    uint64      `json:"epoch"`
	ErasedAt memory.Time `json:"erased_at"`

	// As in a Purge, if it answers a receipt.
	PurgedAt     memory.Time `json:"purged_at,omitzero"`
	Vouched      bool        `json:"vouched,omitzero"` // for any replica, or for a lost cluster
	BackupsUntil memory.Time `json:"backups_until,omitzero"`

	Salt    memory.Hash `json:"salt,omitzero"`
	Subject memory.Hash `json:"subject,omitzero"` // zero if the name is not known
}

// Subject hashes what an erase has aimed at, and names its scope. That of a namespace has no key,
// and that of an owner no namespace either.
func Subject(salt memory.Hash, erased memory.Name) (scope string, subject memory.Hash) {
	scope, parts := "owner", append([]string{erased.Owner}, erased.Namespace.Labels()...)
	if erased.Key != "" {
		scope, parts = "key", append(parts, erased.Key)
	} else if !erased.Namespace.IsRoot() {
		scope = "namespace"
	}
	text := salt[:]
	for _, part := range parts {
		text = append(binary.BigEndian.AppendUint32(text, uint32(len(part))), part...)
	}
	sum := sha256.Sum256(text)
	return scope, memory.Hash(sum[:])
}

// Proof is the signed Statement of an erase or a GetPurge, or empty.
func (r *Result) Proof() string { return string(r.Cursor) }

// SetProof uses the Cursor, which those lack.
func (r *Result) SetProof(proof string) { r.Cursor = []byte(proof) }

// A ReceiptKey is a public Ed25519 key, as a JSON Web Key.
type ReceiptKey struct {
	ID    string `json:"kid"`
	Type  string `json:"kty"`
	Curve string `json:"crv"`
	X     string `json:"x"`
}

// ReceiptKeys verify a cluster's proofs, and those of the clusters that it was restored from.
// They are never changed in place.
type ReceiptKeys []ReceiptKey

// With returns these and some more, each once.
func (keys ReceiptKeys) With(more ...ReceiptKey) ReceiptKeys {
	for _, key := range more {
		if !slices.Contains(keys, key) {
			keys = append(slices.Clip(keys), key)
		}
	}
	return keys
}

// A SigningKey is the seed of a private Ed25519 key. It never leaves the nodes.
type SigningKey [32]byte
