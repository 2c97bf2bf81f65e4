package backup_test

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/wire"
)

const lostStream, nextStream = 7, 9

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func ownedTarget(t *testing.T) membucket.Bucket {
	b := membucket.Bucket{}
	_, err := backup.Run(b, &wire.Task{Kind: wire.OwnTask, Stream: lostStream}, 1, 1)
	must(t, err)
	return b
}

// An interrupted target lets something else happen before one of its calls.
type interrupted struct {
	membucket.Bucket
	before int
	by     func()
}

func (b *interrupted) count() {
	if b.before--; b.before == -1 {
		b.by()
	}
}

func (b *interrupted) Get(names ...string) ([][]byte, error) {
	b.count()
	return b.Bucket.Get(names...)
}

func (b *interrupted) List(folder string) ([]string, error) {
	b.count()
	return b.Bucket.List(folder)
}

func (b *interrupted) Swap(name string, old, data []byte) error {
	b.count()
	return b.Bucket.Swap(name, old, data)
}

// The leader may see a clone, so the notes may come to the voter's target only by a former leader's late write.
func TestAVoterVouchesOnlyForNotesThatARestoreFinds(t *testing.T) {
	journal := backup.Journal{Stream: wire.Stream{ID: lostStream}, Last: backup.Position{Shard: 1, Note: 1}}
	first, voter := backup.Watch{Journal: journal}, backup.Watch{Journal: journal}
	voter.Shipped, voter.Last.Note = 1, 2
	begun := func() membucket.Bucket {
		b := ownedTarget(t)
		must(t, (&backup.Shipment{Watch: first, Notes: []json.RawMessage{[]byte("{}")}}).Ship(b))
		return b
	}
	sent := begun()
	must(t, (&backup.Shipment{Watch: voter, Hurried: true}).Send(sent))
	must(t, voter.Sees(sent, 2, 2))

	for name, takeAway := range map[string]func(backup.Bucket) error{
		"claim": func(b backup.Bucket) error { return backup.Claim(b, nextStream) },
		"repair": func(b backup.Bucket) error {
			_, err := first.Reclaim(b, 1)
			return err
		},
	} {
		for call := range 4 {
			b := begun()
			late := func() {
				must(t, takeAway(b))
				const run = "evidence/0000000000000007/1/notes/00000000000000000002-00000000000000000002"
				b[run] = sent[run]
			}
			if voter.Sees(&interrupted{b, call, late}, 2, 2) == nil {
				t.Errorf("it vouches for notes that came after a %s, before its call %d", name, call)
			}
		}
	}
}

func keysOf(revision uint64, ids ...wire.KeyID) *wire.Keys {
	keys := &wire.Keys{Revision: revision}
	for _, id := range ids {
		keys.Live = append(keys.Live, wire.Key{ID: id})
	}
	return keys
}

func save(b backup.Bucket, keys *wire.Keys, saved uint64) uint64 {
	result, _ := backup.Run(b, &wire.Task{Kind: wire.PulseTask, Stream: lostStream, APIKeys: keys, KeysSaved: saved}, 1, 1)
	return result.KeysSaved
}

func takeOver(t *testing.T, b backup.Bucket, stream, after uint64) (ids []wire.KeyID, lost bool) {
	must(t, backup.Claim(b, stream))
	task := &wire.Task{Kind: wire.OwnTask, Stream: stream, After: after, Floor: 7}
	_, err := backup.Run(b, task, 1, 1)
	result, again := backup.Run(b, task, 1, 1) // as a new leader would
	must(t, errors.Join(err, again))
	for _, k := range result.APIKeys.Live {
		ids = append(ids, k.ID)
	}
	return ids, result.APIKeys.Lost
}

func TestARevocationIsInTheRestoreOrIsNotConfirmed(t *testing.T) {
	for call := range 5 {
		b := ownedTarget(t)
		save(b, keysOf(2, "kept", "revoked"), 0)
		var restored []wire.KeyID
		restore := func() { restored, _ = takeOver(t, b, nextStream, lostStream) }
		confirmed := save(&interrupted{b, call, restore}, keysOf(3, "kept"), 2) == 3
		if restored == nil {
			save(b, keysOf(2, "kept", "revoked"), 0) // by a former leader
			restore()
		}
		if !slices.Contains(restored, "kept") || confirmed && slices.Contains(restored, "revoked") {
			t.Errorf("a restore before call %d has %v (the revocation was confirmed: %v)", call, restored, confirmed)
		}
	}
}

func TestKeysOutlastTwoRestoresButNoDoubt(t *testing.T) {
	const object = "evidence/0000000000000007/api-keys"
	b := ownedTarget(t)
	save(b, keysOf(2, "kept", "revoked"), 0)
	outdated := b[object]
	for _, stored := range [][]byte{outdated, []byte("damaged"), nil} {
		b = ownedTarget(t)
		save(b, keysOf(3, "kept"), 3)
		b[object] = stored
		if ids, lost := takeOver(t, b, nextStream, lostStream); ids != nil || !lost {
			t.Errorf("from %.20q a restore takes %v", stored, ids)
		}
	}
	b = ownedTarget(t)
	b[object] = []byte("damaged")
	save(b, keysOf(3, "kept"), 0)
	takeOver(t, b, nextStream, lostStream)
	if ids, _ := takeOver(t, b, 11, nextStream); !slices.Equal(ids, []wire.KeyID{"kept"}) {
		t.Errorf("after a cluster that was lost at once, a restore has %v", ids)
	}
}

// A tardy target fails the first creation. That lands just before the last swap, and after a deleter has come by.
type tardy struct {
	membucket.Bucket
	late []byte
}

func (b *tardy) Swap(name string, old, data []byte) error {
	if b.late == nil {
		b.late = data
		return backup.ErrPassing
	}
	if old != nil {
		b.Bucket[name] = b.late
	}
	return b.Bucket.Swap(name, old, data)
}

func TestAFailedPlaceholderThatLandsLateUndoesNoDeletion(t *testing.T) {
	b := &tardy{Bucket: ownedTarget(t)}
	if err := backup.CreateIn(b, lostStream, "backups/1/chunk", []byte("rows")); !errors.Is(err, backup.ErrChanged) || string(b.Bucket["backups/1/chunk"]) == "rows" {
		t.Errorf("the write gives %v, and leaves %q", err, b.Bucket["backups/1/chunk"])
	}
}
