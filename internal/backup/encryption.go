package backup

import (
	"errors"

	"github.com/lanternway/lethe/internal/wire"
)

// A Vault is a Bucket that encrypts, if its target is an encrypted one. Nothing else tells it from the
// target itself: an object that does not decrypt reads as an empty one, and so as damaged.
type Vault interface {
	Bucket
	Unwrap() Bucket
	// Keys returns those of the lineage as it was last read or written, or none for a plain target.
	Keys() wire.TargetKeys
	// ChangeKey is a Swap of the lineage, after which only the operator's key with that id opens the target.
	ChangeKey(id string, old, lineage []byte) error
}

// as returns what the target itself can do, under any Vault.
func as[Ability any](b Bucket) (Ability, bool) {
	if v, ok := b.(Vault); ok {
		b = v.Unwrap()
	}
	able, ok := b.(Ability)
	return able, ok
}

// KeysOf returns the keys of a target whose lineage has been read.
func KeysOf(b Bucket) wire.TargetKeys {
	if v, ok := b.(Vault); ok {
		return v.Keys()
	}
	return wire.TargetKeys{}
}

// ErrWrongKey means that none of the given keys opens the lineage.
var ErrWrongKey = errors.New("the backup key is wrong")

var errPlain = errors.New("the target is not encrypted, though a backup key was given, so anyone who can write there could have put it in place of yours; " +
	"if you know that yours is plain, start the nodes, or run the command, without --backup-key")

// Unlock comes first where no cluster says whether a target is encrypted. Whoever has a key trusts no plain one.
func Unlock(b Bucket, needsEncryption bool) error {
	if _, ok := b.(Vault); !ok {
		return nil
	}
	found, err := b.Get(LineageName)
	switch {
	case err != nil && !errors.Is(err, ErrNoLineage):
		return err
	case !needsEncryption || KeysOf(b).Operator != "":
		return nil
	case err != nil || found[0] == nil:
		return ErrNoLineage
	}
	return errPlain
}

var errTakenPlain = errors.New("an earlier try has taken it up without encryption; empty it, or choose another")

// encryptUnused leaves a plain target that is in use as it is, since plain evidence may be on its way there at any time.
func encryptUnused(b Bucket, e *wire.Task) error {
	if e.Key == "" {
		return nil
	}
	return changeKey(b, e.Key, func(l lineage, keys wire.TargetKeys) (bool, error) {
		if l.last() == e.Stream && keys.Operator == "" {
			return false, errTakenPlain
		}
		return len(l.Streams) == 0 && !l.isFormer(e.Stream), nil
	})
}

// followKey changes only the keys that the task knew of, so that a late one cannot take a later change back.
func followKey(b Bucket, e *wire.Task) error {
	if e.Key == "" || e.Key == KeysOf(b).Operator {
		return nil
	}
	return changeKey(b, e.Key, func(l lineage, keys wire.TargetKeys) (bool, error) {
		return keys.Data == e.Identity.DataKey, l.owned(e.Stream)
	})
}

func changeKey(b Bucket, id string, due func(lineage, wire.TargetKeys) (bool, error)) error {
	v, ok := b.(Vault)
	if !ok {
		return errors.New("the target cannot be encrypted")
	}
	var old []byte
	var l lineage
	found, err := v.Get(LineageName)
	if err == nil && found[0] != nil {
		old, err = found[0], unpackJSON(LineageName, found[0], &l)
	}
	if err != nil && !errors.Is(err, ErrNoLineage) {
		return err
	}
	if change, err := due(l, v.Keys()); err != nil || !change || id == v.Keys().Operator {
		return err
	}
	return v.ChangeKey(id, old, pack(LineageName, wire.JSON(l)))
}
