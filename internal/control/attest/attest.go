// Package attest signs and verifies the proofs of erases. A proof is a compact JSON Web
// Signature, with Ed25519, of a wire.Statement.
package attest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"regexp"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var base64url = base64.RawURLEncoding.Strict()

// PublicKey returns the one that verifies what a key signs.
func PublicKey(key wire.SigningKey) wire.ProofKey { return publicKey(ed25519.NewKeyFromSeed(key)) }

func publicKey(private ed25519.PrivateKey) wire.ProofKey {
	public := private[ed25519.SeedSize:]
	id := sha256.Sum256(public)
	return wire.ProofKey{ID: hex.EncodeToString(id[:8]), Type: "OKP", Curve: "Ed25519", X: base64url.EncodeToString(public)}
}

// header is the only one that a key's proofs have, so a verifier need not parse it.
func header(key wire.ProofKey) string {
	return base64url.EncodeToString([]byte(`{"alg":"EdDSA","kid":"` + key.ID + `","typ":"lethe-erase"}`))
}

// Sign returns the proof of a wire.Statement in JSON.
func Sign(key wire.SigningKey, statement []byte) string {
	private := ed25519.NewKeyFromSeed(key)
	signed := header(publicKey(private)) + "." + base64url.EncodeToString(statement)
	return signed + "." + base64url.EncodeToString(ed25519.Sign(private, []byte(signed)))
}

// Every proof begins with headerStart, and ends with a signature of 86 characters.
var (
	headerStart = base64url.EncodeToString([]byte(`{"alg":"EdDSA","kid":`))
	proofForm   = regexp.MustCompile(`(` + headerStart + `[\w-]+)\.([\w-]+)\.([\w-]{86})`)
	headerForm  = regexp.MustCompile(`^\{"alg":"EdDSA","kid":"[0-9a-f]{16}","typ":"lethe-erase"\}$`)
	// mailMarks are what a mail adds where it wraps or quotes a line, and what quoted-printable adds at its end.
	mailMarks = regexp.MustCompile(`[\s\pZ\p{Cf}>|=]+`)
)

// partsOf finds the one proof in a text, such as a mail or JSON.
func partsOf(text string) ([]string, error) {
	text = mailMarks.ReplaceAllString(text, "")
	switch count := strings.Count(text, headerStart); {
	case count == 0:
		return nil, invalid("this is not a proof; give what `lethe receipt --proof` prints")
	case count > 1:
		return nil, invalid("the text has several proofs; give one at a time")
	}
	found := proofForm.FindStringSubmatch(text)
	if found == nil {
		return nil, invalid("the proof is cut short, or has other text within it; copy it again")
	}
	return found[1:], nil
}

// Unverified returns what a proof says, for one that has just come from the cluster.
func Unverified(proof string) (*wire.Statement, error) {
	parts, err := partsOf(proof)
	if err != nil {
		return nil, err
	}
	return statementIn(parts[1])
}

func statementIn(part string) (*wire.Statement, error) {
	statement := new(wire.Statement)
	payload, err := base64url.DecodeString(part)
	if err != nil || json.Unmarshal(payload, statement) != nil {
		return nil, invalid("the proof is signed, but this version cannot read it")
	}
	return statement, nil
}

// Verify returns what a proof says, if one of the keys has signed it. Unless erased is nil,
// it must also be the proof of just that erase.
func Verify(proof string, keys wire.ProofKeys, erased *memory.Name) (*wire.Statement, error) {
	parts, err := partsOf(proof)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if parts[0] == header(key) {
			return verify(parts, key, erased)
		}
	}
	if text, err := base64url.DecodeString(parts[0]); err != nil || !headerForm.Match(text) {
		return nil, invalid("the proof's first part is damaged; copy it again")
	}
	return nil, invalid("none of these keys has signed the proof; check the cluster, and fetch its keys again after a restore")
}

func verify(parts []string, key wire.ProofKey, erased *memory.Name) (*wire.Statement, error) {
	public, err := base64url.DecodeString(key.X)
	if err != nil || len(public) != ed25519.PublicKeySize {
		return nil, invalid("the proof's key is damaged; fetch the keys again")
	}
	signature, err := base64url.DecodeString(parts[2])
	if err != nil || !ed25519.Verify(public, []byte(parts[0]+"."+parts[1]), signature) {
		return nil, invalid("the signature does not hold, so the proof was damaged on its way, altered or forged")
	}
	statement, err := statementIn(parts[1])
	if err != nil || erased == nil {
		return statement, err
	}
	if statement.Scope == "" {
		return nil, invalid("the proof does not say what was erased; name the erase when you ask for its proof")
	}
	if scope, subject := wire.Subject(statement.Salt, *erased); scope != statement.Scope || subject != statement.Subject {
		return nil, invalid("the proof is that of another erase; give the owner, namespace and key exactly as the erase did")
	}
	return statement, nil
}

func invalid(message string) error { return memory.Errorf(memory.InvalidRequest, "%s", message) }
