package backup_test

import (
	"errors"
	"path"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A pausingBucket runs a function once, just before the next manifest is begun.
type pausingBucket struct {
	membucket.Bucket
	before    string
	meanwhile func()
}

func (p *pausingBucket) Swap(name string, old, data []byte) error {
	if meanwhile := p.meanwhile; name == p.before && meanwhile != nil {
		p.meanwhile = nil
		meanwhile()
	}
	return p.Bucket.Swap(name, old, data)
}

func TestALateSealOfABackupThatWasGivenUpDeletesNoOther(t *testing.T) {
	const stream, first, second = 7, memory.Time(1e15), memory.Time(2e15)
	b := &pausingBucket{Bucket: membucket.Bucket{}, before: backup.ManifestOf(second)}
	run := func(e *wire.Task) error {
		e.Stream = stream
		_, err := backup.Run(b, e, second, 1)
		return err
	}
	written := func(at memory.Time) *wire.Task {
		part := wire.Part{Backup: at, Range: wire.Everywhere}
		if err := backup.PutEmptyPart(b, part); err != nil {
			t.Fatal(err)
		}
		return &wire.Task{Kind: wire.SealTask, Stream: stream, Backup: at, Parts: []wire.Part{part}}
	}
	if err := errors.Join(run(&wire.Task{Kind: wire.OwnTask}), run(written(first))); err != nil {
		t.Fatal(err)
	}

	giveUpSecond := func() { _ = run(&wire.Task{Kind: wire.PruneTask, Backup: second, Last: first}) } // which says that it has spared the first
	b.meanwhile = giveUpSecond
	if err := run(&wire.Task{Kind: wire.PruneTask, Backup: first, Last: first, Successor: written(second)}); !errors.Is(err, backup.ErrDeleted) {
		t.Errorf("the paused leader's task gets %v", err)
	}
	if listed, err := backup.List(b); err != nil || len(listed) != 2 || listed[1].Complete {
		t.Errorf("with its manifest, the target has %+v: %v", listed, err)
	}
	giveUpSecond()
	if listed, err := backup.List(b); err != nil || len(listed) != 1 || listed[0].Time != first || !listed[0].Complete {
		t.Errorf("the target has %+v: %v", listed, err)
	}
}

// A quotaBucket takes no write while it holds the object that has reached its quota.
type quotaBucket struct {
	membucket.Bucket
	filledBy string
}

func (q *quotaBucket) Swap(name string, old, data []byte) error {
	if found, _ := q.Get(q.filledBy); found[0] != nil {
		return errors.New("QuotaExceeded")
	}
	return q.Bucket.Swap(name, old, data)
}

func TestABackupThatWasGivenUpIsDeletedThoughItHasFilledTheTarget(t *testing.T) {
	const stream, first, second = 7, memory.Time(1e15), memory.Time(2e15)
	b := &quotaBucket{membucket.Bucket{}, path.Dir(backup.ManifestOf(second)) + "/2-0/000000"}
	run := func(e *wire.Task) error {
		e.Stream = stream
		_, err := backup.Run(b, e, second, 1)
		return err
	}
	whole, finished := wire.Part{Backup: first, Range: wire.Everywhere}, wire.Part{Backup: second, Shard: 1}
	if err := errors.Join(run(&wire.Task{Kind: wire.OwnTask}), backup.PutEmptyPart(b, whole), run(&wire.Task{Kind: wire.SealTask, Backup: first, Parts: []wire.Part{whole}}),
		backup.PutEmptyPart(b, finished), b.Swap(b.filledBy, nil, []byte("rows"))); err != nil {
		t.Fatal(err)
	}

	_ = run(&wire.Task{Kind: wire.PruneTask, Backup: second, Last: first}) // which says that it has spared the first
	if listed, err := backup.List(b); err != nil || len(listed) != 1 || listed[0].Time != first || !listed[0].Complete {
		t.Errorf("the target has %+v: %v", listed, err)
	}
}

// A marklessBucket has no room for the mark of a backup that was given up.
type marklessBucket struct{ *pausingBucket }

func (m marklessBucket) Swap(name string, old, data []byte) error {
	if strings.HasSuffix(name, "/abandoned") {
		return errors.New("QuotaExceeded")
	}
	return m.pausingBucket.Swap(name, old, data)
}

func TestALateSealDeletesNoOtherBackupThoughNoMarkCouldBeWritten(t *testing.T) {
	const stream, first, second = 7, memory.Time(1e15), memory.Time(2e15)
	b := marklessBucket{&pausingBucket{Bucket: membucket.Bucket{}, before: backup.ManifestOf(second)}}
	run := func(e *wire.Task) error {
		e.Stream = stream
		_, err := backup.Run(b, e, second, 1)
		return err
	}
	sealed, late := wire.Part{Backup: first, Range: wire.Everywhere}, wire.Part{Backup: second, Range: wire.Everywhere}
	if err := errors.Join(run(&wire.Task{Kind: wire.OwnTask}), backup.PutWantedPart(b, sealed), backup.PutWantedPart(b, late),
		run(&wire.Task{Kind: wire.SealTask, Backup: first, Parts: []wire.Part{sealed}})); err != nil {
		t.Fatal(err)
	}

	b.meanwhile = func() { _ = run(&wire.Task{Kind: wire.PruneTask, Backup: second, Last: first}) }
	seal := &wire.Task{Kind: wire.SealTask, Stream: stream, Backup: second, Parts: []wire.Part{late}}
	if err := run(&wire.Task{Kind: wire.PruneTask, Backup: first, Last: first, Successor: seal}); !errors.Is(err, backup.ErrMissing) {
		t.Errorf("the paused leader's task gets %v", err)
	}
	if listed, err := backup.List(b); err != nil || listed[0].Time != first || !listed[0].Complete {
		t.Errorf("the target has %+v: %v", listed, err)
	}
}

func TestAManifestWithoutItsPartsIsNotTakenForTheLastBackup(t *testing.T) {
	const stream, first, second = 7, memory.Time(1e15), memory.Time(2e15)
	b := membucket.Bucket{}
	run := func(e *wire.Task) error {
		e.Stream = stream
		_, err := backup.Run(b, e, second, 1)
		return err
	}
	err := run(&wire.Task{Kind: wire.OwnTask})
	for _, at := range []memory.Time{first, second} {
		part := wire.Part{Backup: at, Range: wire.Everywhere}
		err = errors.Join(err, backup.PutEmptyPart(b, part), run(&wire.Task{Kind: wire.SealTask, Backup: at, Parts: []wire.Part{part}}))
	}
	if err != nil {
		t.Fatal(err)
	}
	for name := range b { // as a late seal leaves an emptied folder
		if manifest := backup.ManifestOf(second); strings.HasPrefix(name, path.Dir(manifest)) && name != manifest {
			delete(b, name)
		}
	}
	_ = run(&wire.Task{Kind: wire.PruneTask, Backup: second, NoneKnown: true})
	if listed, err := backup.List(b); err != nil || len(listed) != 1 || listed[0].Time != first || !listed[0].Complete {
		t.Errorf("the target has %+v: %v", listed, err)
	}
}
