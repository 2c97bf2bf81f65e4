package rekey

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A migration is kept for ever, and an owner's name must not outlast their erase.
// So an owner that a pattern spells out is sealed: the pattern keeps a hash of the
// name, and the other pattern's owner encrypted under that name. Whoever has either
// name can match it and find its twin, which is all that this package ever does.

// Neither text parses as a template, so no binary takes one for a name or a variable.
const (
	sealedPrefix = "{sealed:"
	// OneOwner is shown in place of an owner that a pattern spells out.
	OneOwner = "{one owner}"
)

// padTo hides the length of most names.
const padTo = 64

// A seal stands for one owner's name in a pattern.
type seal struct {
	hasher memory.Hasher
	hash   memory.Hash
	hint   byte   // spares nearly all other names the hash
	twin   []byte // encrypted, or empty if the migration leaves the owner alone
	// opaque stands in for the name where there is none at hand, as in an example.
	opaque string
}

// Seal returns a valid migration without the owners that it spells out. A cluster must
// always give the same hasher, so that equal names get equal seals.
func Seal(m wire.Migration, places memory.Hasher) wire.Migration {
	from, isLiteral := literalOf(m.From.Owner)
	if !isLiteral {
		return m
	}
	hasher := memory.Hasher{Key: places.Text("sealed owners")}
	to, given := literalOf(m.To.Owner)
	if !given {
		to = from
	}
	if m.From.Owner = sealText(hasher, from, to); given {
		m.To.Owner = sealText(hasher, to, from)
	}
	return m
}

// SealAll is Seal for a history. It reports whether there was anything to seal.
func SealAll(renames []wire.Rename, places memory.Hasher) (_ []wire.Rename, changed bool) {
	if !slices.ContainsFunc(renames, func(r wire.Rename) bool { return SpellsOwner(r.Migration) }) {
		return renames, false
	}
	renames = slices.Clone(renames)
	for i := range renames {
		renames[i].Migration = Seal(renames[i].Migration, places)
	}
	return renames, true
}

// SpellsOwner reports whether a valid migration has an owner for Seal to take out.
func SpellsOwner(m wire.Migration) bool {
	_, isLiteral := literalOf(m.From.Owner)
	return isLiteral
}

// Sealed reports whether a migration has a sealed owner.
func Sealed(m wire.Migration) bool { return isSealed(m.From.Owner) || isSealed(m.To.Owner) }

// Redact returns a migration to be shown, with OneOwner for each owner that is
// spelled out or sealed.
func Redact(m wire.Migration) wire.Migration {
	for _, p := range []*wire.Pattern{&m.From, &m.To} {
		if _, isLiteral := literalOf(p.Owner); isLiteral || isSealed(p.Owner) {
			p.Owner = new(OneOwner)
		}
	}
	return m
}

func isSealed(owner *string) bool { return owner != nil && strings.HasPrefix(*owner, sealedPrefix) }

func literalOf(owner *string) (name string, isLiteral bool) {
	if owner == nil {
		return "", false
	}
	t, err := parseTemplate(*owner, new(variables))
	return t.prefix, err == nil && len(t.holes) == 0
}

func sealText(hasher memory.Hasher, name, twin string) *string {
	s := seal{hasher: hasher, hash: hasher.Owner(name)}
	if twin != name {
		padding := bytes.Repeat([]byte{0xff}, padTo-len(twin)%padTo) // which is in no UTF-8
		s.twin = crypt(hasher, name, hasher.Owner(twin), append([]byte(twin), padding...))
	}
	packed := slices.Concat(hasher.Key[:], s.hash[:], []byte{s.hintOf(name)}, s.twin)
	return new(sealedPrefix + base64.RawURLEncoding.EncodeToString(packed) + "}")
}

var errBadSeal = errors.New("it is neither a template nor a sealed name; write {{ and }} for literal braces")

func parseSeal(text string) (*seal, error) {
	const size = len(memory.Hash{})
	text, closed := strings.CutSuffix(strings.TrimPrefix(text, sealedPrefix), "}")
	packed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || !closed || len(packed) <= 2*size {
		return nil, errBadSeal
	}
	s := &seal{hasher: memory.Hasher{Key: memory.Hash(packed)}, hash: memory.Hash(packed[size:]), hint: packed[2*size], twin: packed[2*size+1:]}
	for _, b := range s.hash {
		s.opaque += string([]rune{'\ufde0' + rune(b>>4), '\ufde0' + rune(b&15)}) // noncharacters
	}
	return s, nil
}

// hintOf is a byte of FNV-1a, begun from the key.
func (s *seal) hintOf(name string) byte {
	sum := s.hasher.Key.Point()
	for i := range len(name) {
		sum = (sum ^ uint32(name[i])) * 16777619
	}
	return byte(sum >> 24)
}

func (s *seal) matches(name string) bool {
	return s.hintOf(name) == s.hint && s.hasher.Owner(name) == s.hash || name == s.opaque
}

// crypt encrypts or decrypts. The plain text's hash is the nonce, so that no two texts
// share a key stream, and yet sealing needs no randomness.
func crypt(hasher memory.Hasher, name string, nonce memory.Hash, text []byte) []byte {
	key := hasher.Text(name)
	block, _ := aes.NewCipher(key[:]) // a hash has the size of a key
	out := make([]byte, len(text))
	cipher.NewCTR(block, nonce[:]).XORKeyStream(out, text)
	return out
}

// open returns the name that the seal stands for, given one that matches the other
// pattern's. Without that it returns the opaque name.
func (s *seal) open(other *template, name string) string {
	switch {
	case other == nil || name == other.seal.opaque:
		return s.opaque
	case other.seal.hash == s.hash:
		return name
	}
	twin, _, _ := bytes.Cut(crypt(other.seal.hasher, name, s.hash, other.seal.twin), []byte{0xff})
	return string(twin)
}

// sealed reports whether the pattern is for one owner, whom it does not name.
func (p *pattern) sealed() bool { return p.owner != nil && p.owner.seal != nil }

// SealUnder encrypts a text, so that it takes an owner's name to read it.
func SealUnder(places memory.Hasher, owner string, text []byte) []byte {
	hasher := textHasher(places)
	nonce := hasher.Text(owner + "\xff" + string(text))
	return append(nonce[:], crypt(hasher, owner, nonce, text)...)
}

// OpenUnder undoes SealUnder, and reports false for another name or for damage.
func OpenUnder(places memory.Hasher, owner string, sealed []byte) (text []byte, ok bool) {
	const size = len(memory.Hash{})
	if len(sealed) < size {
		return nil, false
	}
	text = crypt(textHasher(places), owner, memory.Hash(sealed), sealed[size:])
	return text, bytes.Equal(SealUnder(places, owner, text), sealed)
}

func textHasher(places memory.Hasher) memory.Hasher {
	return memory.Hasher{Key: places.Text("sealed texts")}
}
