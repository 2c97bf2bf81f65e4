// Package tamper damages the store of a stopped node, as an operator's accident
// would. The drill uses it to show that a rollback notices.
//
// Replicas compare their state, so damage that is meant to reach a rollback must
// be done alike to every replica of the shard, at the same point in its log.
package tamper

import (
	"errors"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrAbsent reports that the store does not hold what was to be damaged.
var ErrAbsent = errors.New("this store does not hold it")

// Place returns the place of an owner whose shard has a replica in the store.
func Place(store kv.Store, owner string) (place memory.Hash, err error) {
	snapshot := store.Snapshot()
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	var last wire.GroupID
	for key := range snapshot.Scan(layout.Shards()) {
		if id := layout.ShardIn(key); id != last {
			last = id
			state, err := shard.Load(snapshot, id, memory.StoreVersion)
			if err != nil {
				return place, err
			}
			if place := state.Place(owner); state.Founded() && state.Report().Range.Contains(place) {
				return place, nil
			}
		}
	}
	return place, ErrAbsent
}

// RemoveEvidence deletes the evidence of the erase that raised an owner to this
// epoch, and returns it so that it can be put back.
func RemoveEvidence(store kv.Store, place memory.Hash, epoch uint64) (Saved, error) {
	saved, err := save(store, layout.Evidence(place, epoch))
	if err != nil {
		return saved, err
	}
	return saved, edit(store, func(b kv.Batch) { b.Delete(saved.Key) })
}

// SaveQuarantined copies a row out of the quarantine of a migration that began below store floor 5.
// Its revision is that of the record when the migration moved it.
func SaveQuarantined(store kv.Store, row wire.RowRef) (Saved, error) {
	return save(store, layout.QuarantinePart.Key(row.Place, row.Revision))
}

// SaveRow copies a packed row as it is stored.
func SaveRow(store kv.Store, ref wire.RowRef) (saved SavedRow, err error) {
	rows, err := packed.Open(store, packed.Options{})
	if err != nil {
		return saved, err
	}
	snapshot := rows.SnapshotOf(ref.Place)
	row, found := snapshot.Newest(packed.Query{Place: ref.Place, From: ref.Revision, Above: ref.Revision - 1})
	if err = snapshot.Close(); err == nil && !found {
		err = ErrAbsent
	}
	return SavedRow{ref.Place, row}, err
}

// A SavedRow is an owner's.
type SavedRow struct {
	place memory.Hash
	row   packed.Row
}

// Plant writes it back, whatever has happened since.
func (s SavedRow) Plant(store kv.Store) error {
	rows, err := packed.Open(store, packed.Options{})
	if err != nil {
		return err
	}
	b := rows.Batch()
	b.SetRow(s.place, s.row)
	return errors.Join(b.Commit(), store.Sync())
}

// Saved is a key and its value as they were stored.
type Saved struct{ Key, Value []byte }

// Plant writes it back, whatever has happened since.
func (s Saved) Plant(store kv.Store) error {
	return edit(store, func(b kv.Batch) { b.Set(s.Key, s.Value) })
}

// In reports whether the store holds the key.
func (s Saved) In(store kv.Store) (bool, error) {
	_, err := save(store, s.Key)
	if errors.Is(err, ErrAbsent) {
		return false, nil
	}
	return err == nil, err
}

func save(store kv.Store, key []byte) (Saved, error) {
	snapshot := store.Snapshot()
	saved := Saved{key, snapshot.Get(key)}
	if err := snapshot.Close(); err != nil || saved.Value != nil {
		return saved, err
	}
	return saved, ErrAbsent
}

func edit(store kv.Store, change func(kv.Batch)) error {
	b := store.Batch()
	change(b)
	if err := b.Commit(); err != nil {
		return err
	}
	return store.Sync()
}
