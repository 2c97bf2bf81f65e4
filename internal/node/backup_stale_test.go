package node_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// newClusterAfter returns an empty cluster whose clocks are some time past another's.
func newClusterAfter(lost *cluster, d time.Duration) *cluster {
	c := newCluster(lost.TB, 1)
	c.stopFor(lost.now + d - c.now)
	return c
}

// refusalOfRestore returns "" once the cluster has been restored.
func (c *cluster) refusalOfRestore(target backup.Bucket, call wire.BackupCall) string {
	c.bucket, call.Location = target, "/backups"
	c.call(wire.Call{Verb: wire.RestoreBackup, Backup: &call})
	var status *wire.RestoreStatus
	c.until("the restore has ended", func() bool {
		status = c.call(wire.Call{Verb: wire.GetBackups}).Backups.Restore
		return !status.Running()
	})
	if status.Refusal == nil {
		return ""
	}
	return *status.Refusal
}

func lostAt(at memory.Time) wire.BackupCall {
	return wire.BackupCall{Answers: &wire.RestoreAnswers{LostAt: at}}
}

func TestNoEraseIsUndoneThoughAllRunningNodesSeeOneClone(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	clone := target.cloned()
	lost.bucket = clone
	lost.stopFor(20 * time.Minute)
	if !lost.confirms(wire.Op{Kind: wire.EraseOwner}) {
		t.Fatal("no node can tell the clone from the target, and yet the erase waits")
	}
	loss := dawn.Add(lost.now)

	c := newClusterAfter(lost, time.Minute)
	if refusal := c.refusalOfRestore(target, wire.BackupCall{}); !strings.Contains(refusal, "last write") || !strings.Contains(refusal, "--lost-at") {
		t.Fatalf("a restore from the target that was left behind gets %q", refusal)
	}
	if refusal := c.refusalOfRestore(target, lostAt(loss)); !strings.Contains(refusal, "restore from that copy") {
		t.Fatalf("with the time of the loss it gets %q", refusal)
	}
	if refusal := c.refusalOfRestore(clone, lostAt(loss)); refusal != "" {
		t.Fatalf("a restore from the clone gets %q", refusal)
	}
	c.expect("drink", 0)
}

func TestALateRestoreNeedsTheTimeOfTheLoss(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	loss := dawn.Add(lost.now)
	c := newClusterAfter(lost, 30*time.Minute)
	for _, wrong := range []wire.BackupCall{{}, lostAt(loss.Add(6 * time.Second)), lostAt(loss.Add(-8 * time.Second))} {
		if refusal := c.refusalOfRestore(target, wrong); !strings.Contains(refusal, "--lost-at") {
			t.Fatalf("a restore with %s gets %q", wire.JSON(wrong.Answers), refusal)
		}
	}
	if !lost.confirms(eraseKey("other")) {
		t.Error("a refused restore has kept its claim")
	}
	if refusal := newClusterAfter(lost, 30*time.Minute).refusalOfRestore(target, wire.BackupCall{Rehearsal: true}); refusal != "" {
		t.Errorf("a rehearsal gets %q", refusal)
	}
	if refusal := c.refusalOfRestore(target, lostAt(loss)); refusal != "" {
		t.Fatalf("the right time gets %q", refusal)
	}
	c.expect("drink", 1)
}

func TestTheTrueTimeOfAnIdleClustersLossPassesWhateverTheClocks(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	for range 32 {
		lost.wait(30 * time.Second)
	}
	plan := lost.restorePlan()
	for range 50 {
		lost.wait(100 * time.Millisecond)
		for _, off := range []time.Duration{-time.Second, time.Second} {
			restore := &wire.Task{Answers: wire.RestoreAnswers{LostAt: dawn.Add(lost.now + off)}}
			if asked, err := backup.Questions(target, plan, restore, dawn.Add(lost.now+time.Minute)); err != nil || len(asked) > 0 {
				t.Fatalf("with a clock that is %v off, a restore asks %q: %v", off, asked, err)
			}
		}
	}
}

func TestTheTimeThatARefusalShowsIsAWayOut(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	lost.bucket = unreadable{target}
	lost.wait(time.Minute)
	c := newClusterAfter(lost, time.Minute)
	refusal := c.refusalOfRestore(target, lostAt(dawn.Add(lost.now)))
	shown := regexp.MustCompile(`this target was at (\S+Z)`).FindStringSubmatch(refusal)
	if shown == nil {
		t.Fatalf("a minute into an outage of the target, the restore gets %q", refusal)
	}
	written, err := time.Parse(time.RFC3339, shown[1])
	if err != nil {
		t.Fatal(err)
	}
	if refusal := c.refusalOfRestore(target, lostAt(memory.TimeOf(written))); refusal != "" {
		t.Fatal(refusal)
	}
	c.expect("drink", 1)
}
