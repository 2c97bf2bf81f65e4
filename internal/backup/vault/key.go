package vault

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/backup"
)

// A Key is an operator's, or one of a target's data keys.
type Key struct {
	secret [keyBytes]byte
	id     keyID
}

const keyBytes = 32

// A keyID names a key, and gives nothing of it away.
type keyID [8]byte

func (id keyID) String() string { return hex.EncodeToString(id[:]) }

// NewKey draws a key.
func NewKey(random func([]byte)) Key {
	var secret [keyBytes]byte
	random(secret[:])
	return keyOf(secret[:])
}

func keyOf(secret []byte) Key {
	k := Key{secret: [keyBytes]byte(secret)}
	k.id = keyID(k.derive(nil, "lethe backup key id"))
	return k
}

func (k Key) derive(salt []byte, purpose string) []byte {
	return must(hkdf.Key(sha256.New, k.secret[:], salt, purpose, keyBytes))
}

// String returns the key's id, so that no message can show the key.
func (k Key) String() string { return k.id.String() }

// File returns the text that ParseKey reads.
func (k Key) File() string { return fmt.Sprintf("# Lethe backup key %s\n%x\n", k, k.secret) }

// ParseKey reads 32 bytes in hex or base64. It passes over white space, quotes and comments.
func ParseKey(file string) (Key, error) {
	var lines []string
	for _, line := range strings.FieldsFunc(file, func(r rune) bool { return r == '\n' || r == '\r' }) {
		line, _, _ = strings.Cut(line, "#")
		lines = append(lines, strings.TrimSpace(line))
	}
	text := strings.Trim(strings.Join(lines, ""), `"'=`)
	for _, decode := range []func(string) ([]byte, error){hex.DecodeString, base64.RawStdEncoding.DecodeString, base64.RawURLEncoding.DecodeString} {
		if secret, err := decode(text); err == nil && len(secret) == keyBytes {
			return keyOf(secret), nil
		}
	}
	return Key{}, errors.New("it must hold one key, as 64 hex digits or as 32 bytes in base64; `lethe backup keygen FILE` makes one")
}

// Keys are all that one process holds, or all of a target's data keys.
type Keys []Key

// IDs returns the keys' ids, in order.
func (keys Keys) IDs() (ids []string) {
	for _, k := range keys {
		ids = append(ids, k.String())
	}
	return ids
}

func (keys Keys) find(id keyID) (Key, bool) {
	if i := slices.IndexFunc(keys, func(k Key) bool { return k.id == id }); i >= 0 {
		return keys[i], true
	}
	return Key{}, false
}

// The ways in which a process can lack a target's key. Neither is damage.
var (
	ErrNoKey    = errors.New("the backup key is missing")
	ErrWrongKey = backup.ErrWrongKey
)

func (keys Keys) lack(id string) error {
	if len(keys) == 0 {
		return fmt.Errorf("%w: the target is encrypted with key %s; give its file with --backup-key", ErrNoKey, id)
	}
	return fmt.Errorf("%w: the target is encrypted with key %s, not %s; give its file with --backup-key", ErrWrongKey, id, strings.Join(keys.IDs(), " or "))
}

// must is for calls that fail only on a size, and get a constant one.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
