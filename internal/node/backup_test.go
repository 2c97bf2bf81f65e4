package node_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A smallTarget has room for so many objects. Like a directory, it needs room to replace one.
type smallTarget struct {
	membucket.Bucket
	room int
}

var errFull = errors.New("no space left on device")

func (s *smallTarget) Put(name string, data []byte) error {
	if len(s.Bucket) >= s.room {
		return errFull
	}
	return s.Bucket.Put(name, data)
}

func (s *smallTarget) Swap(name string, old, data []byte) error {
	if len(s.Bucket) >= s.room {
		return errFull
	}
	return s.Bucket.Swap(name, old, data)
}

// A chunklessTarget has room for placeholders and evidence, but not for rows.
type chunklessTarget struct{ *smallTarget }

func (c chunklessTarget) Swap(name string, old, data []byte) error {
	if bytes.HasPrefix(old, []byte("lethe placeholder")) {
		return errFull
	}
	return c.smallTarget.Swap(name, old, data)
}

func (c *cluster) backups() []wire.Backup {
	return c.call(wire.Call{Verb: wire.GetBackups}).Backups.Kept
}

func newClusterWithBackup(t *testing.T) (*cluster, *smallTarget) {
	c, target := newClusterWithTarget(t)
	c.until("the first backup is complete", func() bool { return c.backups()[0].Complete })
	small := &smallTarget{target.Bucket, len(target.Bucket)}
	c.bucket = small
	return c, small
}

func TestFailedTriesOfABackupLeaveEvidenceItsRoom(t *testing.T) {
	c, target := newClusterWithBackup(t)
	target.room += 10
	c.bucket = chunklessTarget{target}
	c.call(wire.Call{Verb: wire.TakeBackup})
	c.wait(30 * time.Second)
	if _, acknowledged := c.leader().try(wire.Op{Kind: wire.EraseOwner}); !acknowledged || c.problem() == "" {
		t.Errorf("an erase is acknowledged: %t; the problem is %q", acknowledged, c.problem())
	}
	c.bucket = target
	c.until("the backup is complete", func() bool { return c.backups()[1].Complete })
}

func TestAFullTargetIsFreedByItsRetention(t *testing.T) {
	c, target := newClusterWithBackup(t)
	first := c.backups()[0].Time
	c.bucket = target.Bucket
	c.wait(5 * time.Second)
	c.call(wire.Call{Verb: wire.TakeBackup})
	c.until("the second backup is complete", func() bool { return c.backups()[1].Complete })
	c.bucket, target.room = target, len(target.Bucket)
	c.keepBackupsFor10s()
	c.until("the first backup is deleted", func() bool { return c.backups()[0].Time != first })
}

func (c *cluster) keepBackupsFor10s() {
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: 5, RetentionSeconds: 10}}})
}

// failFurtherBackups returns the time of the only one, whose retention soon ends.
func (c *cluster) failFurtherBackups(target *smallTarget, failing backup.Bucket) memory.Time {
	only := c.backups()[0].Time
	target.room += 1000
	c.bucket = failing
	c.keepBackupsFor10s()
	return only
}

func TestTheLastBackupOutlastsItsRetentionUntilAnotherIsComplete(t *testing.T) {
	c, target := newClusterWithBackup(t)
	last := c.failFurtherBackups(target, chunklessTarget{target})
	c.wait(40 * time.Second)
	if listed := c.backups()[0]; listed.Time != last || listed.Complete || !strings.Contains(c.problem(), "passed its retention") {
		t.Fatalf("the status lists %+v, with the problem %q", listed, c.problem())
	}
	if plan := c.restorePlan(); plan.Backup != last {
		t.Fatalf("a restore would take backup %s", plan.Backup)
	}

	c.bucket = target
	c.until("the old backup is deleted", func() bool {
		listed, err := backup.List(target)
		if err != nil || !slices.ContainsFunc(listed, func(b wire.Backup) bool { return b.Complete }) {
			t.Fatalf("the target has %+v: %v", listed, err)
		}
		return listed[0].Time > last
	})
	c.until("the status has the new one", func() bool { return c.backups()[0].Time > last && c.backups()[0].Complete && c.problem() == "" })
}

func TestABackupThatAPruneHasSealedIsSparedToo(t *testing.T) {
	c, target := newClusterWithBackup(t)
	first := c.failFurtherBackups(target, chunklessTarget{target})
	c.wait(15 * time.Second)
	c.bucket = &onceSealingTarget{chunklessTarget: chunklessTarget{target}}
	c.until("the first backup is deleted", func() bool { return c.backups()[0].Time != first })
	c.wait(40 * time.Second)
	if listed, err := backup.List(target); err != nil || !slices.ContainsFunc(listed, func(b wire.Backup) bool { return b.Complete }) {
		t.Fatalf("the target has %+v: %v", listed, err)
	}
}

// A manifestlessTarget takes all of a backup but its seal.
type manifestlessTarget struct{ *smallTarget }

func (m manifestlessTarget) Swap(name string, old, data []byte) error {
	if strings.HasSuffix(name, "/manifest") {
		return errors.New("no space left on device")
	}
	return m.smallTarget.Swap(name, old, data)
}

func TestBackupsThatWereGivenUpDoNotPileUpBehindTheSparedOne(t *testing.T) {
	c, target := newClusterWithBackup(t)
	last := c.failFurtherBackups(target, manifestlessTarget{target})
	for range 3 {
		c.wait(30 * time.Second)
		if listed, err := backup.List(target); err != nil || len(listed) > 3 || listed[0].Time != last || !listed[0].Complete {
			t.Fatalf("the target has %+v: %v", listed, err)
		}
	}
	c.bucket = target
	c.until("a new one is complete", func() bool { return c.backups()[0].Time > last && c.backups()[0].Complete })
}

// A onceSealingTarget takes one backup. After that it takes no rows, and the repeat of the seal fails.
type onceSealingTarget struct {
	chunklessTarget
	manifest string
	reads    int // of its indexes since
}

func (o *onceSealingTarget) Swap(name string, old, data []byte) error {
	if o.manifest != "" {
		return o.chunklessTarget.Swap(name, old, data)
	}
	if old != nil && strings.HasSuffix(name, "/manifest") {
		o.manifest = name
	}
	return o.smallTarget.Swap(name, old, data)
}

func (o *onceSealingTarget) Get(names ...string) ([][]byte, error) {
	if o.manifest != "" && len(names) > 0 && strings.HasSuffix(names[0], "/index") {
		if o.reads++; o.reads > 1 { // the first is the prune's
			return nil, errors.New("input/output error")
		}
	}
	return o.smallTarget.Get(names...)
}

func TestAReceiptGivesNoPastDateForABackupThatIsLeft(t *testing.T) {
	kept, erased := wire.Keeping{Oldest: dawn, Retention: time.Hour}, dawn.Add(time.Minute)
	if until := kept.Until(erased, erased); until != erased.Add(time.Hour+wire.ClockSlack) {
		t.Errorf("at first the date is %s", until)
	}
	if late := dawn.Add(2 * time.Hour); kept.Until(erased, late) <= late {
		t.Errorf("at %s the date is %s", late, kept.Until(erased, late))
	}
}

// A crowdedTarget takes a backup's parts, but then another program has taken all room.
type crowdedTarget struct{ manifestlessTarget }

func (c crowdedTarget) Swap(name string, old, data []byte) error {
	if !backup.HoldsRows(name) {
		return errFull
	}
	return c.manifestlessTarget.Swap(name, old, data)
}

func TestAnUnfinishedBackupLeavesATargetThatStaysFull(t *testing.T) {
	c, target := newClusterWithBackup(t)
	target.room += 1000
	c.bucket = crowdedTarget{manifestlessTarget{target}}
	c.call(wire.Call{Verb: wire.TakeBackup})
	last, unfinished := c.backups()[0].Time, c.backups()[1].Time
	c.keepBackupsFor10s()
	c.wait(15 * time.Second)
	if listed, err := backup.List(target); err != nil || c.restorePlan().Backup != last || len(listed) > 1 && listed[1].Time == unfinished {
		t.Errorf("the target has %+v: %v", listed, err)
	}
}
