package backup

import (
	"errors"

	"github.com/lanternway/lethe/internal/wire"
)

// A Vault is a Bucket that encrypts, if its target is an encrypted one. Keys go by their ids.
type Vault interface {
	Bucket
	Unwrap() Bucket
	// Expect gives the cluster's word on the target, so that none can make an encrypted one pass for plain.
	// It spares a plain one the look at its lineage.
	Expect(encrypted bool)
	// Key returns the key that opened the lineage when it was last read or written, or nothing for a plain target.
	Key() string
	// ChangeKey is a Swap of the lineage, after which only that key opens the target.
	ChangeKey(key string, old, lineage []byte) error
}

// ErrPlainTarget refuses a backup, and no evidence.
var ErrPlainTarget = errors.New("the target is not encrypted, and a node with a backup key writes no memory in plain text; " +
	"once every node has the key, run `lethe backup stop --delete-backups` and set the target again")

// KeyOf returns the id of the key of a target whose lineage has been read, or nothing for a plain one.
func KeyOf(b Bucket) string {
	if v, ok := b.(Vault); ok {
		return v.Key()
	}
	return ""
}

// applyKey gives the task's key to an unused target, or to the stream's own if that is encrypted.
// A plain target that is in use stays plain: its evidence may be on the way at any time.
func applyKey(b Bucket, e *wire.Task) error {
	v, ok := b.(Vault)
	if !ok || e.Key == "" || e.Key == v.Key() {
		return nil
	}
	var old []byte
	var l lineage
	found, err := b.Get(LineageName)
	if err == nil && found[0] != nil {
		old, err = found[0], unpackJSON(LineageName, found[0], &l)
	}
	if err != nil && !errors.Is(err, ErrNoLineage) {
		return err
	}
	unused, ours := len(l.Streams) == 0 && !l.isFormer(e.Stream), v.Key() != "" && l.owned(e.Stream) == nil
	if e.Key == v.Key() || !unused && !ours {
		return nil
	}
	return v.ChangeKey(e.Key, old, pack(LineageName, wire.JSON(l)))
}
