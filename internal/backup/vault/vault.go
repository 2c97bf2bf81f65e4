// Package vault encrypts a backup target.
//
// Objects are encrypted with the target's own data keys. Those lie in the lineage, which alone is
// encrypted with the operator's key. So one swap of one object encrypts a new target or changes its key,
// and whoever can see that it owns the target can read all of it. Each change of key adds a data key,
// so that the former key opens nothing that is written later.
package vault

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// A Keeper holds the operator's keys for one process. One without any is needed too, to keep out of an encrypted target.
type Keeper struct {
	Keys   Keys // the one that the target should have comes first
	Random func([]byte)

	latest atomic.Pointer[ring] // saves each piece of work a read of the lineage
}

// Wrap returns a target for one piece of work. It goes by what the cluster knows, so nobody can make an encrypted
// target pass for plain. If the cluster knows of no keys, the target is plain until its lineage shows otherwise.
func (k *Keeper) Wrap(b backup.Bucket, known wire.TargetIdentity) backup.Vault {
	v := &vault{Bucket: b, keeper: k, dataKey: known.DataKey}
	v.encrypted.Store(known.Encrypted)
	if latest := k.latest.Load(); !known.Encrypted {
		v.ring.Store(&ring{})
	} else if latest != nil && latest.ids().Data == known.DataKey {
		v.ring.Store(latest)
	}
	return v
}

type vault struct {
	backup.Bucket
	keeper  *Keeper
	dataKey string // that the target must have, if the cluster knows one

	encrypted atomic.Bool          // by the cluster's word, or as has been seen
	ring      atomic.Pointer[ring] // nil until the lineage has been read
}

func (v *vault) Unwrap() backup.Bucket { return v.Bucket }

func (v *vault) Keys() wire.TargetKeys { return v.ring.Load().ids() }

func (v *vault) Put(name string, data []byte) error {
	r, err := v.knownRing()
	if err != nil {
		return err
	}
	return v.Bucket.Put(name, r.seal(name, data, v.keeper.Random))
}

func (v *vault) Swap(name string, old, data []byte) error {
	if name != backup.LineageName && !v.encrypted.Load() {
		return v.Bucket.Swap(name, old, data)
	}
	return v.swap(name, old, data, func(r *ring) *ring { return r })
}

func (v *vault) ChangeKey(id string, old, lineage []byte) error {
	keys := v.keeper.Keys
	i := slices.Index(keys.IDs(), id)
	if i < 0 {
		return keys.lack(id)
	}
	return v.swap(backup.LineageName, old, lineage, func(r *ring) *ring {
		return &ring{operator: keys[i], data: append(slices.Clip(r.data), NewKey(v.keeper.Random))}
	})
}

// swap compares the content itself, and has the target compare the box that held it.
func (v *vault) swap(name string, old, data []byte, next func(*ring) *ring) error {
	stored := old
	if old != nil && v.encrypted.Load() {
		boxes, contents, err := v.get(name)
		if err != nil {
			return err
		}
		if stored = boxes[0]; stored == nil || !bytes.Equal(contents[0], old) {
			return backup.ErrChanged
		}
	}
	r, err := v.knownRing()
	if err != nil {
		return err
	}
	r = next(r)
	err = v.Bucket.Swap(name, stored, r.seal(name, data, v.keeper.Random))
	if err == nil && name == backup.LineageName {
		v.learn(r)
	}
	return err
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
	case !r.encrypts() && intact:
		return nil, fmt.Errorf("%s is encrypted, but the object %q, which holds the target's keys, is missing or has been replaced", name, backup.LineageName)
	case !r.encrypts():
		return b, nil
	case intact && known:
		if content, authentic := b.open(name, k); authentic {
			return content, nil
		}
	}
	return []byte{}, nil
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
	if r.encrypts() {
		v.encrypted.Store(true)
		v.keeper.latest.Store(r)
	}
	v.ring.Store(r)
}

var errDamagedLineage = fmt.Errorf("%s %w", backup.LineageName, backup.ErrDamaged)

// openLineage also takes in the ring.
func (v *vault) openLineage(b box) ([]byte, error) {
	id, intact := b.keyID()
	operator, held := v.keeper.Keys.find(id)
	switch {
	case !b.isEncrypted() && !v.encrypted.Load():
		return b, nil
	case b == nil:
		return nil, backup.ErrNoLineage
	case !b.isEncrypted():
		return nil, fmt.Errorf("%w: it is not encrypted, and the target is", errDamagedLineage)
	case !intact:
		return nil, errDamagedLineage
	case !held:
		return nil, v.keeper.Keys.lack(id.String())
	}
	content, authentic := b.open(backup.LineageName, operator)
	if !authentic {
		return nil, errDamagedLineage
	}
	r, lineage := splitRing(operator, content)
	// Evidence under a key that the target has lost is of no use, so whoever would confirm it must fail here.
	if v.dataKey != "" && !slices.Contains(r.data.IDs(), v.dataKey) {
		return nil, fmt.Errorf("the object %q lacks the latest data key: %w", backup.LineageName, backup.ErrBehind)
	}
	v.learn(r)
	return lineage, nil
}
