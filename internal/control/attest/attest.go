// Package attest signs and verifies the proofs of erases. A proof is a compact JSON Web
// Signature, with Ed25519, of a wire.Statement.
package attest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const proofType = "lethe-receipt"

// A Signer is safe for concurrent use. It signs the same statement alike each time.
type Signer struct {
	Public  wire.ReceiptKey
	private ed25519.PrivateKey
}

// NewSigner takes about as long as a signature.
func NewSigner(key wire.SigningKey) *Signer {
	private := ed25519.NewKeyFromSeed(key[:])
	public := private.Public().(ed25519.PublicKey)
	id := sha256.Sum256(public)
	return &Signer{wire.ReceiptKey{ID: hex.EncodeToString(id[:8]), Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(public)}, private}
}

// Sign returns a proof.
func (s *Signer) Sign(statement *wire.Statement) (string, error) {
	header := new(jose.SignerOptions).WithType(proofType).WithHeader("kid", s.Public.ID)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: s.private}, header)
	if err != nil {
		return "", err
	}
	signed, err := signer.Sign(wire.JSON(statement))
	if err != nil {
		return "", err
	}
	return signed.CompactSerialize()
}

// Verify returns what a proof says, if a key of a JSON Web Key Set has signed it. Unless erased is nil,
// it must also be the proof of just that erase.
func Verify(proof string, keySet []byte, erased *memory.Name) (*wire.Statement, error) {
	var keys jose.JSONWebKeySet
	if err := json.Unmarshal(keySet, &keys); err != nil || len(keys.Keys) == 0 {
		return nil, invalid("the keys are not a JSON Web Key Set; give what `lethe status --receipt-keys` prints")
	}
	proof = strings.TrimSpace(proof)
	signed, err := jose.ParseSignedCompact(proof, []jose.SignatureAlgorithm{jose.EdDSA})
	if err != nil || signed.Signatures[0].Protected.ExtraHeaders[jose.HeaderType] != proofType {
		return nil, invalid("this is not a proof; give the field proof of an erase or of its receipt")
	}
	id := signed.Signatures[0].Protected.KeyID
	if len(keys.Key(id)) == 0 {
		return nil, invalid("the proof names the key %.40q, which is not among these; check the cluster, and list its keys again after a restore", id)
	}
	statement := new(wire.Statement)
	asSigned, _ := signed.CompactSerialize() // base64 has several texts for the same bytes
	if payload, err := signed.Verify(keys); err != nil || proof != asSigned || json.Unmarshal(payload, statement) != nil {
		return nil, invalid("the signature does not hold, so the proof was altered or forged")
	}
	if erased == nil {
		return statement, nil
	}
	switch scope, subject := wire.Subject(statement.Salt, *erased); {
	case statement.Subject == memory.Hash{}:
		return nil, invalid("the proof does not say what was erased; name the erase when you ask for its receipt")
	case scope != statement.Scope || subject != statement.Subject:
		return nil, invalid("the proof is that of another erase; give the owner, namespace and key exactly as the erase did")
	}
	return statement, nil
}

func invalid(format string, args ...any) error {
	return memory.Errorf(memory.InvalidProof, format, args...)
}
