package control_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func withOneBackup(t *testing.T) *cluster {
	c := withBackups(t, memory.WholeVersion, wire.Call{Verb: wire.SetTarget, Backup: atTarget})
	c.endTask(wire.OwnTask, wire.TaskResult{})
	c.endTask(wire.AdoptTask, wire.TaskResult{})
	c.obeyBackups()
	c.endTask(wire.SealTask, wire.TaskResult{})
	return c
}

func TestAThousandFailedBackupsDoNotStopTheNext(t *testing.T) {
	c := withOneBackup(t)
	first := c.backups().Kept[0].Time
	for range 5 * 1005 {
		c.time = c.time.Add(wire.DefaultRetention / 5)
		c.ticks(1)
	}
	want(t, "that one is under way", c.time.Sub(c.View().Orders.Backup.Take) < wire.DefaultRetention, true)
	want(t, "the oldest that receipts know of", c.View().Orders.Backup.Kept.Oldest, first)
	want(t, "the one that a prune spares", c.Task().Last, first)
}

func TestReceiptsGiveTheDateOfABackupThatALeapHasSpared(t *testing.T) {
	c := withOneBackup(t)
	erased := c.time.Add(time.Minute)
	c.time = erased
	c.ticks(1)
	c.time = c.time.Add(wire.DefaultRetention / 2)
	c.ticks(1)
	want(t, "the date", c.View().Orders.Backup.Kept.Until(erased, c.time), c.time.Add(wire.DefaultRetention))
}

func TestTheFirstTryIsRememberedUntilABackupIsComplete(t *testing.T) {
	c := withBackups(t, memory.WholeVersion, wire.Call{Verb: wire.SetTarget, Backup: atTarget})
	c.endTask(wire.OwnTask, wire.TaskResult{})
	c.endTask(wire.AdoptTask, wire.TaskResult{})
	first := c.backups().Kept[0].Time
	for range 2 {
		c.time = c.time.Add(2 * wire.DefaultRetention)
		c.ticks(2)
		c.endTask(wire.PruneTask, wire.TaskResult{})
	}
	want(t, "that it has been deleted", c.backups().Kept[0].Time > first, true)
	want(t, "the first try", c.backups().FirstTry, first)
	c.obeyBackups()
	c.endTask(wire.SealTask, wire.TaskResult{})
	want(t, "after a complete one", c.backups().FirstTry, 0)
}
