package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestWhatWaitsForTheTargetSaysSo(t *testing.T) {
	c, target := newClusterWithTarget(t)
	target.down = true
	c.wait(5 * time.Second)
	if release := c.status().Release; release.Signal != wire.Wait || !strings.Contains(release.Findings[0].Fact, "backup target") {
		t.Errorf("the status says %+v", release)
	}
	c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2})
	c.wait(5 * time.Second)
	waits := c.call(wire.Call{Verb: wire.GetFloor, Fleet: memory.AppFleet}).Floor.WaitingFor
	if len(waits) != 1 || !strings.Contains(waits[0], "backup target") {
		t.Errorf("the raise waits for %q", waits)
	}
	target.down = false
	c.until("the release can go on", func() bool { return c.status().Release.Signal == wire.Go })
}

// A sizedTarget has room for so many bytes.
type sizedTarget struct {
	membucket.Bucket
	size int
}

func (s *sizedTarget) used() (bytes int) {
	for _, object := range s.Bucket {
		bytes += len(object)
	}
	return bytes
}

func (s *sizedTarget) Put(name string, data []byte) error {
	if s.used()+len(data) > s.size {
		return errFull
	}
	return s.Bucket.Put(name, data)
}

func (s *sizedTarget) Swap(name string, old, data []byte) error {
	if s.used()+len(data) > s.size {
		return errFull
	}
	return s.Bucket.Swap(name, old, data)
}

// newClusterWithFullTarget returns one that has just spent its reserve.
func newClusterWithFullTarget(t *testing.T) (*cluster, *sizedTarget) {
	c, target := newClusterWithIncrements(t, 1)
	c.do(putOfSize("large", 500_000))
	c.wait(15 * time.Second)
	full := &sizedTarget{Bucket: target.Bucket}
	c.bucket, full.size = full, full.used()
	c.do(eraseKey("other"))
	return c, full
}

func TestABackupLeavesTheReserveToErases(t *testing.T) {
	c, full := newClusterWithFullTarget(t)
	c.call(wire.Call{Verb: wire.TakeBackup})
	c.wait(20 * time.Second)
	if c.backups()[1].Complete || !strings.Contains(c.problem(), "kept for erases") {
		t.Fatalf("the backups are %+v, and the problem is %q", c.backups(), c.problem())
	}
	full.size *= 3
	c.until("the backup is complete", func() bool { return c.backups()[1].Complete })
}

func TestASpentReserveStopsNoBackupWithoutIncrements(t *testing.T) {
	c, _ := newClusterWithFullTarget(t)
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", LagSeconds: wire.NoIncrements}}})
	c.call(wire.Call{Verb: wire.TakeBackup})
	c.until("the backup is complete", func() bool { return c.backups()[1].Complete })
}

// A receipt's date for the backups, which a proof signs, is the time of the erase and one retention.
func TestALongerRetentionProlongsNoEarlierBackup(t *testing.T) {
	c, _ := newClusterWithIncrements(t, 1)
	first := c.backups()[0].Time
	c.keepBackupsFor10s()
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", RetentionSeconds: 3600}}})
	if c.wait(time.Minute); c.backups()[0].Time == first {
		t.Error("the backup outlasts the retention under which it was taken")
	}
}
