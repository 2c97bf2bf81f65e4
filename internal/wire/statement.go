package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Statement is what the proof of an erase says. It holds no name.
type Statement struct {
	State    string      `json:"state"` // "erased" or "purged"
	OwnerID  memory.Hash `json:"owner_id"`
	Epoch    uint64      `json:"epoch"`
	ErasedAt time.Time   `json:"erased_at"`

	PurgedAt     time.Time `json:"purged_at,omitzero"`
	Vouched      bool      `json:"vouched,omitzero"` // the purge of some disk rests on an operator's word
	BackupsUntil time.Time `json:"backups_until,omitzero"`
	// Restored says that the erase was made by a lost cluster, on whose disks the signer cannot report.
	Restored bool `json:"restored,omitzero"`

	// These are absent unless the erase was named when the proof was asked for.
	Scope   EraseScope  `json:"scope,omitzero"`
	Salt    memory.Hash `json:"salt,omitzero"`
	Subject memory.Hash `json:"subject,omitzero"`
	// FormerHolder says that a re-key has since given the name to another owner, whom this erase did not touch.
	FormerHolder bool `json:"former_holder,omitzero"`
}

// Subject hashes what an erase has aimed at. Anyone can, since it takes no key.
func Subject(salt memory.Hash, erased memory.Name) (_ EraseScope, subject memory.Hash) {
	scope, texts := OwnerScope, append([]string{erased.Owner}, erased.Namespace.Labels()...)
	if erased.Key != "" {
		scope, texts = KeyScope, append(texts, erased.Key)
	} else if !erased.Namespace.IsRoot() {
		scope = NamespaceScope
	}
	data := salt[:]
	for _, text := range texts {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(text))), text...)
	}
	sum := sha256.Sum256(data)
	return scope, memory.Hash(sum[:len(subject)])
}

// A SigningKey is the seed of the Ed25519 key with which a cluster signs. It never leaves the nodes.
type SigningKey []byte

// SigningKeyBytes is the size of one.
const SigningKeyBytes = 32

// A ProofKey is the public half of a SigningKey, as a JSON Web Key.
type ProofKey struct {
	ID    string `json:"kid"`
	Type  string `json:"kty"`
	Curve string `json:"crv"`
	X     string `json:"x"`
}

// ProofKeys are those of a cluster, and of the ones that it was restored from.
type ProofKeys []ProofKey

// With returns them with those of the others that they lack.
func (keys ProofKeys) With(others ...ProofKey) ProofKeys {
	for _, key := range others {
		if !slices.Contains(keys, key) {
			keys = append(slices.Clip(keys), key)
		}
	}
	return keys
}

// A ProofKeySet is a JSON Web Key Set.
type ProofKeySet struct {
	Keys ProofKeys `json:"keys"`
}
