package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// From store floor 7 the backup target has the API keys, so that a restored cluster can serve. See backup/api_keys.go.

// keysToSave returns nil if the target is to have none.
func (m *Machine) keysToSave() *wire.Keys {
	if m.floors.Store.Version < memory.RestoredKeys || m.keys.Revision == 0 {
		return nil
	}
	return new(m.keys)
}

// owesKeys reports whether a restore could still lack a new key, or bring back one that has been revoked.
func (m *Machine) owesKeys() bool {
	b := &m.backups
	return b.Order.Stream.ID != 0 && b.State != "" && m.keysToSave() != nil && b.KeysSaved < m.keys.Revision
}

// KeysWanted returns what each voter is to have saved, which may be nothing, and whether a change waits for that.
func (m *Machine) KeysWanted() (_ wire.KeysSaved, owed bool) {
	b := &m.backups
	if b.State != wire.TargetActive || m.floors.Store.Version < memory.RestoredKeys {
		return wire.KeysSaved{}, false
	}
	return wire.KeysSaved{Stream: b.Stream, Adoptions: b.Order.Adoptions, Revision: m.keys.Revision}, b.KeysSaved < m.keys.Revision
}

// KeysTask returns the work of saving that.
func (m *Machine) KeysTask() *wire.Task {
	b := &m.backups
	return &wire.Task{Target: b.Target, Stream: b.Stream, Identity: b.Order.Identity, APIKeys: m.keysToSave()}
}

// inheritKeys adds the lost cluster's keys to this one's own.
func (m *Machine) inheritKeys(saved *wire.SavedKeys) {
	if saved == nil {
		return
	}
	r := m.backups.Restore
	r.APIKeys, r.APIKeysLost = len(saved.Live), saved.Lost
	if len(saved.Live) == 0 {
		return
	}
	live := slices.Clone(m.keys.Live)
	for _, k := range saved.Live {
		if at, exists := keyAmong(live, k.ID); !exists {
			live = slices.Insert(live, at, k)
			m.save(layout.APIKey(k.ID), k)
		}
	}
	m.reviseKeys(live)
}

func (m *Machine) hasKeys(s *wire.ShardReport) bool { return s.Keys >= m.keys.Revision }

// opened reports whether a shard serves after a restore, also those who have the lost cluster's keys.
func (m *Machine) opened(s *wire.ShardReport) bool {
	return m.backups.obeyed(s) && (m.backups.Restore.APIKeys == 0 || m.hasKeys(s))
}
