package node_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/wire"
)

// A directory is a target as one machine sees it.
type directory struct {
	membucket.Bucket
	identity wire.TargetIdentity
}

func (d directory) Identity() (wire.TargetIdentity, error) { return d.identity, nil }

func (d directory) copied() directory {
	return directory{maps.Clone(d.Bucket), wire.TargetIdentity{Inode: d.identity.Inode + 1}}
}

func newClusterWithDirectory(t *testing.T) (*cluster, directory) {
	c := newCluster(t, 1)
	return c, c.backUpToDirectory()
}

func (c *cluster) backUpToDirectory() directory {
	target := directory{membucket.Bucket{}, wire.TargetIdentity{Inode: 1, Born: 1}}
	c.bucket = target
	c.do(put("drink", time.Hour))
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}})
	c.until("the first backup is complete", func() bool { return len(c.backups()) > 0 && c.backups()[0].Complete })
	return target
}

func (c *cluster) restorable(target backup.Bucket) uint64 {
	tally, err := backup.Verify(target, c.restorePlan(), dawn.Add(c.now), func(wire.Tally) {})
	if err != nil {
		c.Fatal(err)
	}
	return tally.Restored
}

// A copy names the stream as the target does.
func TestNoEraseIsConfirmedAtAStaleCopyOfTheTarget(t *testing.T) {
	c, target := newClusterWithDirectory(t)
	c.bucket = target.copied()
	c.wait(time.Minute)
	if c.confirms(wire.Op{Kind: wire.EraseOwner}) || !strings.Contains(c.problem(), "lethe backup adopt") {
		t.Errorf("an erase is confirmed, or the status does not say why not: %q", c.problem())
	}

	c.bucket = target
	c.wait(time.Minute)
	if restored := c.restorable(target); restored > 0 || c.problem() != "" {
		t.Errorf("a restore brings back %d erased records, and the status has the problem %q", restored, c.problem())
	}
}

func TestTheChildOfASplitKnowsTheTarget(t *testing.T) {
	c, target := newClusterWithDirectory(t)
	c.split()
	c.wait(5 * time.Second)
	if c.bucket = target.copied(); c.confirms(wire.Op{Kind: wire.EraseOwner}) {
		t.Error("it confirms an erase at a copy")
	}
}

func TestAMachineThatKnowsLessOfTheTargetUsesIt(t *testing.T) {
	c, target := newClusterWithDirectory(t)
	for _, seen := range []wire.TargetIdentity{{Inode: 1}, {Born: 1}, {}} {
		if c.bucket = (directory{target.Bucket, seen}); !c.confirms(wire.Op{Kind: wire.EraseOwner}) {
			t.Errorf("one that sees %+v confirms no erase", seen)
		}
	}
}

func (c *cluster) adopt(target directory) {
	c.bucket = target
	before := c.backups()
	c.call(wire.Call{Verb: wire.AdoptTarget})
	c.until("it has a new backup", func() bool {
		latest := c.backups()[len(c.backups())-1]
		return latest.Complete && latest.Time > before[len(before)-1].Time
	})
	c.wait(5 * time.Second)
}

func TestAnAdoptedCopyBringsBackNothingThatItHasMissed(t *testing.T) {
	for name, story := range map[string]struct{ rolledBack, split, atOnce bool }{
		"a copy": {}, "a copy at once": {atOnce: true}, "the target, rolled back": {rolledBack: true}, "a copy from before a split": {split: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, original := newClusterWithDirectory(t)
			settle := func() {
				if !story.atOnce {
					c.wait(5 * time.Second)
				}
			}
			settle()
			moved := original.copied()
			if story.rolledBack {
				moved.identity = original.identity
			}
			if story.split {
				c.split()
				c.wait(5 * time.Second)
			}
			c.do(wire.Op{Kind: wire.EraseOwner})
			c.do(put("later", time.Hour))

			settle()
			if c.adopt(moved); c.restorable(moved) != 1 || c.problem() != "" {
				t.Errorf("a restore has %d records, and the problem is %q", c.restorable(moved), c.problem())
			}
			older := &wire.Task{Kind: wire.PlanTask, Backup: c.backups()[0].Time, Rehearsal: true}
			if _, err := backup.Run(moved, older, dawn.Add(c.now), 1); err == nil {
				t.Error("the older backup can be restored without the erase")
			}
			if c.backups()[0].Complete {
				t.Error("the status calls the older backup complete")
			}
			if !c.confirms(eraseKey("later")) {
				t.Error("no erase is confirmed at the adopted directory")
			}
			if c.bucket = original; !story.rolledBack && c.confirms(eraseKey("later")) {
				t.Error("an erase is confirmed at the former directory")
			}
		})
	}
}

// Receipts say that its bytes have left the target.
func TestAnAdoptedCopyKeepsNoBackupThatHadBeenDeleted(t *testing.T) {
	c, original := newClusterWithDirectory(t)
	moved, first := original.copied(), c.backups()[0].Time
	keepFor := func(seconds int64) {
		c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: seconds / 2, RetentionSeconds: seconds}}})
	}
	keepFor(10)
	c.until("the first backup is deleted", func() bool { return c.backups()[0].Time > first })
	keepFor(3600)
	stale := slices.DeleteFunc(slices.Collect(maps.Keys(moved.Bucket)), func(name string) bool { return !backup.HoldsRows(name) })
	c.wait(5 * time.Second)
	if c.adopt(moved); len(stale) == 0 || moved.Bucket[stale[0]] != nil {
		t.Errorf("the target still has %v", stale)
	}
}

func TestTheBackupsOfAnAdoptedCopyThatHasMissedNothingStayComplete(t *testing.T) {
	c, original := newClusterWithDirectory(t)
	c.do(eraseKey("drink"))
	if c.adopt(original.copied()); !c.backups()[0].Complete {
		t.Errorf("the status lists %+v", c.backups())
	}
}
