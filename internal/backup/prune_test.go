package backup_test

import (
	"errors"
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
	giveUpSecond()
	if listed, err := backup.List(b); err != nil || len(listed) != 1 || listed[0].Time != first || !listed[0].Complete {
		t.Errorf("the target has %+v: %v", listed, err)
	}
}
