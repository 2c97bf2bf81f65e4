// Package vault encrypts a backup target.
//
// Objects are encrypted with the target's own data keys. Those lie in the lineage, which alone is
// encrypted with the operator's key. So one swap of one object encrypts a new target or changes its key,
// and whoever can see that it owns the target can read all of it. Each change of key adds a data key,
// so that the former key opens nothing that is written later.
package vault

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/backup"
)

// The ways in which a process can lack a target's key. Neither is damage.
var (
	ErrNoKey    = errors.New("the backup key is missing")
	ErrWrongKey = errors.New("the backup key is wrong")
)

// A ring is the keys of a target. A plain target's is empty.
type ring struct {
	outer Key  // the operator's
	data  Keys // the last encrypts
}

func (r *ring) encrypts() bool { return len(r.data) > 0 }

// A vault is a target for one piece of work. It reads the lineage before any other object.
type vault struct {
	backup.Bucket
	keys   Keys
	random func([]byte)

	encrypted atomic.Bool // by the cluster's word, or as has been seen
	ring      atomic.Pointer[ring]
}

// Wrap returns a backup.Vault for one piece of work. A process without keys needs one too, to keep out of an encrypted target.
func Wrap(b backup.Bucket, keys Keys, random func([]byte)) backup.Vault {
	return &vault{Bucket: b, keys: keys, random: random}
}

func (v *vault) Unwrap() backup.Bucket { return v.Bucket }

func (v *vault) Expect(encrypted bool) {
	if v.encrypted.Store(encrypted); !encrypted {
		v.ring.Store(&ring{})
	}
}

func (v *vault) Key() string {
	if r := v.ring.Load(); r != nil && r.encrypts() {
		return r.outer.String()
	}
	return ""
}

func (v *vault) Put(name string, data []byte) error {
	r, err := v.knownRing()
	if err == nil {
		data, err = v.seal(r, name, data)
	}
	if err != nil {
		return err
	}
	return v.Bucket.Put(name, data)
}

func (v *vault) Swap(name string, old, data []byte) error {
	return v.swap(name, old, data, func(r *ring) *ring { return r })
}

func (v *vault) ChangeKey(id string, old, lineage []byte) error {
	i := slices.Index(v.keys.IDs(), id)
	if i < 0 {
		return v.lacks(id)
	}
	return v.swap(backup.LineageName, old, lineage, func(r *ring) *ring {
		return &ring{outer: v.keys[i], data: append(slices.Clip(r.data), NewKey(v.random))}
	})
}

// swap compares the content itself, and has the target compare the box that held it.
func (v *vault) swap(name string, old, data []byte, next func(*ring) *ring) error {
	var stored []byte
	if old != nil {
		boxes, contents, err := v.get(name)
		if err != nil {
			return err
		}
		if stored = boxes[0]; !bytes.Equal(contents[0], old) {
			return backup.ErrChanged
		}
	}
	r, err := v.knownRing()
	if errors.Is(err, backup.ErrNoLineage) && name == backup.LineageName && !v.encrypted.Load() {
		r, err = &ring{}, nil // this founds the target
	}
	if err != nil {
		return err
	}
	r = next(r)
	if data, err = v.seal(r, name, data); err == nil {
		err = v.Bucket.Swap(name, stored, data)
	}
	if err == nil && name == backup.LineageName {
		v.learn(r)
	}
	return err
}

func (v *vault) seal(r *ring, name string, content []byte) ([]byte, error) {
	switch {
	case !r.encrypts() && len(v.keys) > 0 && backup.HoldsRows(name): // evidence goes on, for the backups that are there
		return nil, backup.ErrPlainTarget
	case !r.encrypts():
		return content, nil
	case name != backup.LineageName:
		return r.data[len(r.data)-1].seal(name, content, v.random), nil
	}
	keys := binary.BigEndian.AppendUint32(nil, uint32(len(r.data)))
	for _, k := range r.data {
		keys = append(keys, k.secret[:]...)
	}
	return r.outer.seal(name, append(keys, content...), v.random), nil
}

func (v *vault) Get(names ...string) ([][]byte, error) {
	_, contents, err := v.get(names...)
	return contents, err
}

func (v *vault) get(names ...string) (boxes, contents [][]byte, err error) {
	boxes, err = v.Bucket.Get(names...)
	contents = make([][]byte, len(names))
	for i := 0; i < len(names) && err == nil; i++ {
		if names[i] == backup.LineageName {
			contents[i], err = v.openLineage(boxes[i])
		} else if boxes[i] != nil {
			contents[i], err = v.open(names[i], boxes[i])
		}
	}
	return boxes, contents, err
}

func (v *vault) open(name string, b box) ([]byte, error) {
	id, intact := b.keyID()
	r, err := v.knownRing()
	if err != nil {
		return nil, err
	}
	if _, known := r.data.find(id); intact && !known { // the key may just have been changed
		if r, err = v.readRing(); err != nil {
			return nil, err
		}
	}
	switch k, known := r.data.find(id); {
	case !r.encrypts() && !b.isEncrypted():
		return b, nil
	case !r.encrypts():
		return nil, fmt.Errorf("%s is encrypted, but the object %q, which holds the target's keys, is missing or has been replaced", name, backup.LineageName)
	case !b.isEncrypted():
		return nil, notEncrypted(name)
	case intact && known:
		if content, authentic := b.open(name, k); authentic {
			return content, nil
		}
	}
	return nil, damaged(name)
}

func (v *vault) knownRing() (*ring, error) {
	if r := v.ring.Load(); r != nil {
		return r, nil
	}
	return v.readRing()
}

func (v *vault) readRing() (*ring, error) {
	_, err := v.Get(backup.LineageName)
	return v.ring.Load(), err
}

func (v *vault) learn(r *ring) {
	v.encrypted.CompareAndSwap(false, r.encrypts())
	v.ring.Store(r)
}

// openLineage also takes in the ring.
func (v *vault) openLineage(b box) ([]byte, error) {
	const name = backup.LineageName
	id, intact := b.keyID()
	outer, held := v.keys.find(id)
	switch {
	case !b.isEncrypted() && !v.encrypted.Load():
		v.learn(&ring{})
		return b, nil
	case b == nil:
		return nil, backup.ErrNoLineage
	case !b.isEncrypted():
		return nil, notEncrypted(name)
	case !intact:
		return nil, damaged(name)
	case !held:
		return nil, v.lacks(id.String())
	}
	content, authentic := b.open(name, outer)
	if !authentic {
		return nil, damaged(name)
	}
	r, end := &ring{outer: outer}, 4+keyBytes*int(binary.BigEndian.Uint32(content))
	for secret := range slices.Chunk(content[4:end], keyBytes) {
		r.data = append(r.data, keyOf(secret))
	}
	v.learn(r)
	return content[end:], nil
}

func (v *vault) lacks(id string) error {
	if len(v.keys) == 0 {
		return fmt.Errorf("%w: the target is encrypted with key %s; give its file with --backup-key", ErrNoKey, id)
	}
	return fmt.Errorf("%w: the target is encrypted with key %s, not %s; give its file with --backup-key", ErrWrongKey, id, strings.Join(v.keys.IDs(), " or "))
}

func damaged(name string) error { return fmt.Errorf("%s %w", name, backup.ErrDamaged) }

func notEncrypted(name string) error {
	return fmt.Errorf("%w: it is not encrypted, and the target is", damaged(name))
}
