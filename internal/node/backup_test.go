package node_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup/membucket"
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
	c, _ := newClusterWithBackup(t)
	first := c.backups()[0].Time
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: 5, RetentionSeconds: 10}}})
	c.until("the backup is deleted", func() bool { return c.backups()[0].Time != first })
}
