package shard_test

import (
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// A silent bucket hangs from its first write on, and counts the calls that would each have to be waited out.
type silent struct {
	backup.Bucket
	waits int
}

func (s *silent) Swap(string, []byte, []byte) error {
	s.waits++
	return backup.ErrSilent
}

func (s *silent) List(folder string) ([]string, error) {
	if s.waits == 0 {
		return s.Bucket.List(folder)
	}
	s.waits++
	return nil, backup.ErrSilent
}

func TestADeletionWaitsOnceForAHungTarget(t *testing.T) {
	for _, deletion := range []wire.TaskKind{wire.VacateTask, wire.PruneTask} {
		k := newKept(t)
		target := &silent{Bucket: k.target}
		if _, err := k.tryTask(target, wire.Task{Kind: deletion, Stream: 1, Backup: k.backUp()}); !errors.Is(err, backup.ErrSilent) || target.waits != 1 {
			t.Errorf("a %s waited for %d calls, and got %v", deletion, target.waits, err)
		}
	}
}
