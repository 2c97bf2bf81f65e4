package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Role is one kind of thing that a key may do. None implies another.
type Role string

// The roles.
const (
	ReadRole  Role = "read"
	WriteRole Role = "write"
	EraseRole Role = "erase"
	AdminRole Role = "admin"
)

// Roles lists them all.
var Roles = []Role{ReadRole, WriteRole, EraseRole, AdminRole}

// A KeyID names an API key, and is no secret. It is the first half of a Credential's text.
type KeyID string

// A Credential is an API key as its holder has it: an id, then a secret. The zero
// Credential is no key.
type Credential [credentialIDBytes + 16]byte

const (
	credentialIDBytes = 8
	credentialPrefix  = "lethe_"
)

// ParseCredential returns zero for a text that is not a key of Lethe's.
func ParseCredential(text string) (c Credential) {
	digits, ok := strings.CutPrefix(strings.TrimSpace(text), credentialPrefix)
	if raw, err := hex.DecodeString(strings.Replace(digits, "_", "", 1)); ok && err == nil && len(raw) == len(c) {
		copy(c[:], raw)
	}
	return c
}

// Text is the form that users see. It is no String method, so that no log prints it by chance.
func (c *Credential) Text() string {
	return fmt.Sprintf("%s%s_%x", credentialPrefix, c.ID(), c[credentialIDBytes:])
}

// ID returns the key's id.
func (c *Credential) ID() KeyID { return KeyID(hex.EncodeToString(c[:credentialIDBytes])) }

// Digest is all that a cluster keeps. The secret is random, so a slow hash would add nothing.
func (c *Credential) Digest() memory.Hash {
	sum := sha256.Sum256(c[:])
	return memory.Hash(sum[:])
}

// Keyed wraps a frame. The key stays outside the frame's body, which may be logged.
func Keyed(c *Credential, frame []byte) []byte {
	return append(AppendKey(make([]byte, 0, 1+len(c)+len(frame)), c), frame...)
}

// AppendKey appends what Keyed puts before a frame.
func AppendKey(buf []byte, c *Credential) []byte {
	return append(append(buf, byte(KeyedFrame)), c[:]...)
}

// Unkeyed undoes Keyed. The key is nil if the frame is not wrapped.
func Unkeyed(frame []byte) (c *Credential, inner []byte) {
	if len(frame) <= len(c) || Kind(frame[0]) != KeyedFrame {
		return nil, frame
	}
	return (*Credential)(frame[1:]), frame[1+len(c):]
}

// A KeySpec says what a key may do.
type KeySpec struct {
	Name  string `json:"name"`
	Roles []Role `json:"roles"`
	// At most one of these confines the key.
	Owner       string `json:"owner,omitempty"`
	OwnerPrefix string `json:"owner_prefix,omitempty"`
	// Rate is the operations a second that each node takes from it. Zero asks for the default.
	Rate int `json:"rate,omitempty"`
	// BytesPerSecond is the same for the bytes of its requests that save records. Zero asks for the
	// default. A key that was made below store floor 7 keeps zero, and has no such limit.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
}

// ErrByteRateNeedsFloor refuses a limit that an older node would drop.
var ErrByteRateNeedsFloor = memory.Errorf(memory.NeedsFloor,
	"a key has a rate in bytes only from store floor %d; raise the floor, or leave that rate out", memory.ByteRates)

// A Key is what the cluster keeps of an API key.
type Key struct {
	ID KeyID `json:"id"`
	KeySpec
	CreatedAt memory.Time `json:"created_at,omitzero"`
	Digest    memory.Hash `json:"digest,omitzero"`
}

// Keys is the whole set of live keys. It is never changed in place.
type Keys struct {
	Revision uint64 `json:"revision"` // rises with each change; zero until the first key
	Live     []Key  `json:"live,omitempty"`
}

// SavedKeys are the keys at a backup target.
type SavedKeys struct {
	Keys
	Lost bool `json:"lost,omitzero"` // there were some, but the target cannot show which of them were revoked
}

// KeyState is how far a change of a key has come.
type KeyState string

// The states of a key.
const (
	KeyWaiting KeyState = "waiting" // for shards or the backup target to learn that it was made, or revoked
	KeyActive  KeyState = "active"
	KeyRevoked KeyState = "revoked"
)

// KeyStatus is a key without its digest. Of one that is revoked, only the id is left.
type KeyStatus struct {
	Key
	State      KeyState `json:"state"`
	WaitingFor []string `json:"waiting_for"`
}

// An Actor is who made a call. The node that takes the call fills it in.
type Actor struct {
	Key KeyID `json:"key,omitempty"`
	// Name is the key's, or says what stood in for a key.
	Name string `json:"name"`
}

// An AuditEntry is one admin action.
type AuditEntry struct {
	Seq     uint64          `json:"seq"`
	At      memory.Time     `json:"at"`
	By      Actor           `json:"by"`
	Action  Verb            `json:"action"`
	Details json.RawMessage `json:"details"`
	Outcome string          `json:"outcome"` // "ok", or an error's code
}

// The verbs for keys and the audit trail.
const (
	CreateKey Verb = "keys/create" // Key → Key
	RevokeKey Verb = "keys/revoke" // Key.ID → Key
	GetKey    Verb = "keys/get"    // Key.ID → Key
	ListKeys  Verb = "keys/list"   // → Keys
	ListAudit Verb = "audit/list"  // After → Audit
)

// Reaches reports whether the key may use an owner's name.
func (k *Key) Reaches(owner string) bool {
	return (k.Owner == "" || owner == k.Owner) && strings.HasPrefix(owner, k.OwnerPrefix)
}
