package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Some runs encrypt their target, and change its key in the storm. Those with API keys revoke some.

const (
	backupKeyChanged  Case = "changes of the backup key"
	revocationChecked Case = "restores tried just after an API key was revoked"
)

// nodeKeys are what a node gets at its next start.
func (w *world) nodeKeys() vault.Keys {
	if w.Encrypted && w.backupKeys == nil {
		w.backupKeys = vault.Keys{vault.NewKey(w.fill)}
	}
	return w.backupKeys
}

// unlocked returns a target as an operator sees it who has just those keys, and any that are given.
func (w *world) unlocked(b backup.Bucket, more ...vault.Key) backup.Bucket {
	if !w.Encrypted {
		return b
	}
	return (&vault.Keeper{Keys: slices.Concat(w.nodeKeys(), more), Random: w.fill}).Wrap(b, wire.TargetIdentity{})
}

func (w *world) checkEncrypted(name string, data []byte) {
	if w.Encrypted && !bytes.HasPrefix(data, []byte("lethe encrypted")) {
		w.fail("backup: %s is written in plain text", name)
	}
}

// changeBackupKey goes on with a change that an earlier turn has left unfinished. It drops the old key once the status allows that.
func (w *world) changeBackupKey() {
	if len(w.nodeKeys()) == 1 {
		w.backupKeys = vault.Keys{vault.NewKey(w.fill), w.backupKeys[0]}
	}
	wanted := w.backupKeys[0]
	for _, m := range w.machines {
		if s := m.server; s != nil && s.backupKeys[0] != wanted && w.now < w.calmAt {
			w.during(plannedRestart, func() bool { return w.restartGently(m) })
		}
	}
	if w.awaitInStorm(5*time.Second, func() bool {
		w.sleep(pollEvery)
		status := w.askBackups(wire.Call{Verb: wire.GetBackups})
		return status != nil && status.Key == wanted.String()
	}) {
		w.formerKeys = append(w.formerKeys, w.backupKeys[1:]...)
		w.backupKeys = vault.Keys{wanted}
		w.count(backupKeyChanged)
	}
}

// revokeAPIKey wants a restore to lack a key from the moment at which that is called revoked, and to have the one made before.
func (w *world) revokeAPIKey() {
	spec := wire.KeySpec{Roles: []wire.Role{wire.AdminRole}}
	if w.FoundedAt >= memory.ByteRates {
		spec.BytesPerSecond = 123_456
	}
	kept := w.createKey(spec)
	key := w.createKey(wire.KeySpec{Roles: []wire.Role{wire.ReadRole}})
	w.sleep(w.withinStorm(w.between(0, time.Second)))
	w.insist(wire.Call{Verb: wire.RevokeKey, Key: key})
	if !w.awaitInStorm(10*time.Second, func() bool {
		status := w.insist(wire.Call{Verb: wire.GetKey, Key: key}).Key
		return status != nil && status.State == wire.KeyRevoked
	}) {
		return
	}
	r := w.restoreNow()
	if r == nil {
		return
	}
	saved, err := backup.APIKeys(w.unlocked(w.objects), r.plan)
	if err != nil {
		w.fail("restore: its API keys cannot be read: %w", err)
		return
	}
	has := func(key *wire.Key) bool {
		return slices.ContainsFunc(saved.Live, func(k wire.Key) bool { return k.ID == key.ID && k.Digest == key.Digest })
	}
	if has(key) {
		w.fail("restore: it brings back the revoked key %s", key.ID)
	}
	if w.StoreFloor >= memory.RestoredKeys && w.FoundedAt == w.StoreFloor && !has(kept) {
		w.fail("restore: it lacks the live key %s", kept.ID)
	}
	for _, k := range saved.Live {
		if k.ID == kept.ID && spec.BytesPerSecond != 0 && k.BytesPerSecond != spec.BytesPerSecond {
			w.fail("restore: key %s has lost its rate in bytes", k.ID)
		}
	}
	w.count(revocationChecked)
}
