package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// leapAhead starts a lone node with its clock a month ahead, and returns the backup from before.
func (c *cluster) leapAhead() memory.Time {
	before := c.backups()[0].Time
	c.configure = trustClocks
	c.setClocks(month)
	c.members[0].restart()
	c.until("a later backup is complete", func() bool {
		latest := c.backups()[len(c.backups())-1]
		return latest.Complete && latest.Time > before
	})
	return before
}

func TestTheBackupFromBeforeALeapStaysForOneRetentionOfRunning(t *testing.T) {
	c, _ := newClusterWithDirectory(t)
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: 20, RetentionSeconds: 40}}})
	before := c.leapAhead()
	c.wait(15 * time.Second)
	c.setClocks(year)
	c.members[0].restart()
	if c.wait(15 * time.Second); c.backups()[0].Time != before || !c.backups()[0].Complete || c.problem() != "" {
		t.Fatalf("the status lists %+v, with the problem %q", c.backups(), c.problem())
	}
	if c.wait(15 * time.Second); c.backups()[0].Time == before {
		t.Error("it stays for longer")
	}
}

func TestAWriteBehindALeapIsToldOfTheClocks(t *testing.T) {
	c, _ := newClusterWithDirectory(t)
	c.leapAhead()
	c.setClocks(0)
	c.members[0].restart()
	c.wait(5 * time.Second)
	var resp wire.Response
	err := codec.Decode(c.leader().exchange(c.request(put("new", time.Hour))), &resp)
	if err != nil || resp.Err == nil || !strings.Contains(resp.Err.Message, "clocks") || !strings.Contains(resp.Err.Message, "lethe restore") {
		t.Errorf("a put gets %v, %v", resp.Err, err)
	}
}

func (c *cluster) restoreFrom(target backup.Bucket, at, loss memory.Time) (status *wire.RestoreStatus) {
	c.bucket = target
	call := lostAt(loss)
	call.Location, call.Time, call.UndoLeap = "/backups", at, at != 0
	c.call(wire.Call{Verb: wire.RestoreBackup, Backup: &call})
	c.until("the restore has ended", func() bool {
		status = c.call(wire.Call{Verb: wire.GetBackups}).Backups.Restore
		return !status.Running()
	})
	return status
}

func TestARestoreUndoesALeapButNotItsErases(t *testing.T) {
	lost := newCluster(t, 1)
	lost.do(put("secret", time.Hour))
	target := lost.backUpToDirectory()
	before := lost.leapAhead()
	lost.members[0].kill()
	lost.now += month // so that requests are of its time
	lost.setClocks(0)
	lost.members[0].start()
	lost.do(eraseKey("secret"))
	lost.wait(5 * time.Second)

	c := newCluster(t, 1)
	c.wait(time.Minute)
	if refusal := c.restoreFrom(target, 0, dawn.Add(lost.now)).Refusal; refusal == nil || !strings.Contains(*refusal, "--backup "+before.String()) {
		t.Fatalf("the restore of the newest gets %s", wire.JSON(refusal))
	}
	if refusal := c.restoreFrom(target, before, 0).Refusal; refusal == nil || !strings.Contains(*refusal, "--lost-at") {
		t.Fatalf("a restore without the time of the loss gets %s", wire.JSON(refusal))
	}
	if status := c.restoreFrom(target, before, dawn.Add(lost.now)); status.Tally != (wire.Tally{Restored: 1, Erased: 1}) {
		t.Fatalf("the restore ends with %s", wire.JSON(status))
	}
	c.wait(5 * time.Second)
	if kept := c.backups(); len(kept) != 2 || kept[1].Time > dawn.Add(c.now) || c.restorePlan().Backup != kept[1].Time {
		t.Errorf("the new cluster has the backups %+v", kept)
	}
	if plan, _, err := backup.NewPlan(target, before); err != nil || plan.Time > dawn.Add(c.now) {
		t.Errorf("another restore of the same backup would have the plan %+v: %v", plan, err)
	}
}

func TestWhatWasShortenedAndRanOutAfterALeapStaysOut(t *testing.T) {
	lost := newCluster(t, 1)
	lost.do(put("ended", year))
	lost.do(put("shortened", year))
	target := lost.backUpToDirectory()
	before := lost.backups()[0].Time
	lost.stopFor(month)
	lost.do(put("ended", time.Second))
	lost.do(put("shortened", time.Hour))
	lost.wait(5 * time.Second)

	c := newCluster(t, 1)
	c.wait(time.Minute)
	c.restoreFrom(target, before, dawn.Add(lost.now))
	c.expect("ended", 0)
	c.expect("shortened", 1)
	c.stopFor(time.Hour)
	c.expect("shortened", 0)
}

func TestWhatWrongClocksHadHiddenHasTheDeadlineOfItsOverwrite(t *testing.T) {
	if openbug.Reproduces(t, `a get of "k" finds 1 records`) {
		return
	}
	lost := newCluster(t, 1)
	lost.do(put("k", time.Hour))
	target := lost.backUpToDirectory()
	before := lost.backups()[0].Time
	lost.stopFor(month)
	lost.do(put("k", time.Second))
	lost.wait(5 * time.Second)

	c := newCluster(t, 1)
	c.wait(time.Minute)
	c.restoreFrom(target, before, dawn.Add(lost.now))
	c.expect("k", 0)
}

func TestARestoreSoonAfterALeapKeepsOutWhatWasShortenedSince(t *testing.T) {
	lost := newCluster(t, 1)
	lost.do(put("ended", year))
	target := lost.backUpToDirectory()
	before := lost.backups()[0].Time
	lost.do(put("since", year))
	lost.wait(3 * time.Second)
	stopped := lost.now
	lost.stopFor(month)
	lost.do(put("ended", time.Second))
	lost.wait(5 * time.Second)

	c := newCluster(t, 1)
	c.wait(stopped - c.now)
	c.restoreFrom(target, before, dawn.Add(lost.now))
	c.expect("since", 1)
	c.expect("ended", 0)
}

func TestARestoreHasTheIncrementsThoughTheTargetHasHeardOfNoLeap(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	lost.do(put("since", year))
	lost.wait(3 * time.Second)

	c := newCluster(t, 1)
	c.wait(time.Minute)
	c.restoreFrom(target, lost.backups()[0].Time, dawn.Add(lost.now))
	c.expect("since", 1)
}

// An unsealedTarget lets no backup end.
type unsealedTarget struct{ directory }

func (u unsealedTarget) Swap(name string, old, data []byte) error {
	if strings.HasSuffix(name, "/manifest") {
		return errors.New("the target is down")
	}
	return u.directory.Swap(name, old, data)
}

func TestARestoreAfterALeapHasTheIncrementsOfAnUnfinishedBackup(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	before := lost.backups()[0].Time
	lost.bucket = unsealedTarget{target}
	lost.call(wire.Call{Verb: wire.TakeBackup})
	lost.wait(5 * time.Second)
	lost.do(put("since", year))
	lost.wait(3 * time.Second)
	if kept := lost.backups(); len(kept) != 2 || kept[1].Complete {
		t.Fatalf("the backups are %+v", kept)
	}
	lost.stopFor(month)
	lost.wait(5 * time.Second)

	c := newCluster(t, 1)
	c.wait(time.Minute)
	c.restoreFrom(target, before, dawn.Add(lost.now))
	c.expect("since", 1)
}

func (c *cluster) stopFor(d time.Duration) {
	c.members[0].kill()
	c.now += d
	c.members[0].start()
	c.acceptTime()
}

func TestAStopBeforeTheBackupExcusesNoClockThatIsBehind(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	lost.stopFor(time.Hour)
	lost.do(put("turn", 20*time.Second))
	lost.call(wire.Call{Verb: wire.TakeBackup})
	lost.wait(40 * time.Second)
	lost.do(eraseKey("other"))

	at := lost.backups()[1].Time
	restore := &wire.Task{Kind: wire.PlanTask, Stream: 7, Backup: at, Floor: memory.WholeVersion, UndoLeap: true}
	if _, err := backup.Run(target, restore, at.Add(10*time.Second), 1); err == nil || !strings.Contains(err.Error(), "set them right") {
		t.Errorf("the restore gets %v", err)
	}
}

func TestNamingABackupExcusesNoClockThatIsBehind(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	at := lost.backups()[0].Time
	lost.stopFor(2 * time.Hour)
	lost.expect("drink", 0)
	lost.do(eraseKey("other"))
	lost.wait(5 * time.Second)

	restore := &wire.Task{Kind: wire.PlanTask, Stream: 7, Backup: at, Floor: memory.WholeVersion}
	if _, err := backup.Run(target, restore, at.Add(30*time.Minute), 1); err == nil || !strings.Contains(err.Error(), "set them right") {
		t.Errorf("a restore for which the drink has yet to expire gets %v", err)
	}
}
