package node_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// claimOf returns what a restore until a time would say of itself.
func (c *cluster) claimOf(target backup.Bucket, until memory.Time) wire.Extent {
	c.Helper()
	plan, _, err := backup.NewPlanUntil(target, 0, until)
	if err == nil {
		_, err = backup.Verify(target, plan, dawn.Add(c.now), func(wire.Tally) {})
	}
	if err != nil {
		c.Fatal(err)
	}
	return plan.Extent
}

// expectClaim wants a time of the 3 s up to one, and just one lack with a cause, unless that is empty.
func (c *cluster) expectClaim(claim wire.Extent, upTo memory.Time, cause string) {
	c.Helper()
	inTime := claim.LastWrite <= upTo && claim.LastWrite >= upTo.Add(-3*time.Second)
	named := len(claim.Lacks) == 1 && cause != "" && strings.Contains(claim.Lacks[0], cause)
	if !inTime || !named && (cause != "" || claim.Lacks != nil) {
		c.Errorf("the restore says %s; want a time just before %s, and the cause %q", wire.JSON(claim), upTo, cause)
	}
}

func without(target membucket.Bucket, drops func(name string) bool) membucket.Bucket {
	left := maps.Clone(target)
	maps.DeleteFunc(left, func(name string, _ []byte) bool { return drops(name) })
	return left
}

func newClusterOfTwoShards(t *testing.T) (*cluster, *parcelTarget) {
	c, target := newClusterWithIncrements(t, 3)
	c.split()
	c.wait(5 * time.Second)
	return c, target
}

func (c *cluster) present() memory.Time { return dawn.Add(c.now) }

func TestARestoreOfIdleShardsReportsTheTimeOfTheLoss(t *testing.T) {
	c, target := newClusterOfTwoShards(t)
	c.do(put("a", time.Hour))
	c.wait(20 * time.Second)
	earlier := c.present()
	c.wait(20 * time.Second)
	c.expectClaim(c.claimOf(target, 0), c.present(), "")
	c.expectClaim(c.claimOf(target, earlier), earlier, "")
}

func TestARestoreReportsTheTimeOfAShardWhoseWritesWait(t *testing.T) {
	c, target := newClusterOfTwoShards(t)
	c.bucket = withoutNotes{target}
	c.leader().try(eraseKey("other"))
	c.do(put("behind the erase", time.Hour))
	stalled := c.present()
	c.inParent(func() { c.putEachSecond("note", 20) })
	c.expectClaim(c.claimOf(target, 0), stalled, "nothing at the target shows")
	c.expectClaim(c.claimOf(target, stalled.Add(15*time.Second)), stalled, "nothing at the target shows")
}

// withoutNotes is a target that takes all but evidence.
type withoutNotes struct{ backup.Bucket }

func (w withoutNotes) Put(name string, data []byte) error {
	if strings.Contains(name, "/notes/") {
		return backup.ErrSilent
	}
	return w.Bucket.Put(name, data)
}

func TestARestoreReportsTheTimeOfAShardThatHasLostItsMajority(t *testing.T) {
	c, target := newClusterOfTwoShards(t)
	c.do(put("a", time.Hour))
	c.wait(20 * time.Second)
	c.members[0].kill()
	c.members[1].kill()
	lost := c.present()
	c.wait(20 * time.Second)
	c.expectClaim(c.claimOf(target, 0), lost.Add(time.Second), "")
}

func TestARestoreNoticesThatTheLastIncrementsAreGone(t *testing.T) {
	c, target := newClusterOfTwoShards(t)
	c.do(put("kept", time.Hour))
	kept := c.present()
	c.inParent(func() { c.putEachSecond("other", 3) })
	c.wait(2 * time.Second)
	before := maps.Clone(target.Bucket)
	c.putEachSecond("lost", 1)
	c.wait(3 * time.Second)

	left := without(target.Bucket, func(name string) bool {
		return strings.Contains(name, "/node-") && before[name] == nil
	})
	c.expectClaim(c.claimOf(left, 0), kept, "the target has lost them")
}

// That is how the first release of store version 7 leaves a target.
func TestARestoreWithoutWatermarksClaimsOnlyWhatItsIncrementsProve(t *testing.T) {
	c, target := newClusterOfTwoShards(t)
	c.do(put("a", time.Hour))
	written := c.present()
	c.inParent(func() { c.putEachSecond("note", 20) })
	older := without(target.Bucket, func(name string) bool { return strings.Contains(name, "/watermarks-") })
	c.expectClaim(c.claimOf(older, 0), written, "nothing at the target shows")
}

func TestAnIncrementOfAMuchLaterBackupProvesThatAShardWasIdle(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	c.putEachSecond("early", 1)
	c.wait(20 * time.Second)
	until := c.present()
	for range 3 {
		c.wait(5 * time.Second)
		c.call(wire.Call{Verb: wire.TakeBackup})
	}
	c.wait(5 * time.Second)
	c.putEachSecond("late", 5)
	c.expectClaim(c.claimOf(target, until), until, "")
}

func TestARestoreThatFindsABundleDamagedClaimsOnlyItsBackup(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	for i := range 20 {
		large := put(fmt.Sprint(i), time.Hour)
		large.Value = fmt.Appendf(nil, "%q", strings.Repeat("x", 1e6))
		c.do(large)
		c.wait(2 * time.Second)
	}
	for name := range target.Bucket {
		if strings.Contains(name, "/range-") {
			target.Bucket[name] = []byte("damaged")
		}
	}
	base := c.backups()[0].Time
	c.expectClaim(c.claimOf(target, 0), base, "is damaged")

	anew := newCluster(t, 1)
	anew.bucket = target.Bucket
	anew.call(wire.Call{Verb: wire.RestoreBackup, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}, Rehearsal: true}})
	var status *wire.RestoreStatus
	anew.until("it is restored", func() bool {
		status = anew.call(wire.Call{Verb: wire.GetBackups}).Backups.Restore
		return status.State == wire.Restored
	})
	c.expectClaim(status.Extent, base, "is damaged")
}

func TestATargetThatLosesTheLastParcelOfAQuietNodeGetsANewBackup(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		c, target, _ := newClusterWithMounts(t, nodes)
		c.putEachSecond("before", 1)
		c.wait(time.Second)
		earlier := target.cloned()
		c.putEachSecond("lost", 1)
		c.bucket = earlier
		c.mendsItself(earlier, 3)
	}
}

// mendsItself wants every record back at the target, with no call of an operator.
func (c *cluster) mendsItself(target backup.Bucket, records uint64) {
	c.Helper()
	c.wait(30 * time.Second)
	if has, lacks := c.restoreOf(target); has != records || lacks != "" || c.problem() != "" {
		c.Errorf("a restore has %d of %d records and lacks %q, and the problem is %q", has, records, lacks, c.problem())
	}
}

func TestALapseThatLastsTakesFewBackups(t *testing.T) {
	c, target, _ := newClusterWithMounts(t, 1)
	for i := range 60 {
		earlier := target.cloned()
		c.putEachSecond(fmt.Sprint("lost", i), 5)
		target, c.bucket = earlier, earlier
	}
	if taken := len(c.backups()) - 1; taken < 2 || taken > 6 {
		t.Errorf("it has taken %d backups in five minutes", taken)
	}
}

func TestALeaderThatSeesACloneGivesWayUntilItSeesTheTarget(t *testing.T) {
	for _, erases := range []bool{true, false} {
		for id := range wire.NodeID(3) { // so that the control group's leader has its turn too
			c, target, mounts := newClusterWithMounts(t, 3)
			misled := c.members[id]
			c.giveLeadTo(misled)
			mounts[misled.id] = target.cloned()
			records := uint64(16)
			if erases {
				c.confirms(eraseKey("drink"))
				records--
			}
			c.putEachSecond("note", 15)
			for range 200 {
				if c.wait(200 * time.Millisecond); c.leader() == misled || c.controlLeader() == misled {
					t.Fatalf("node %d leads at the clone: %s", misled.id, c.problem())
				}
			}
			if has, lacks := c.restoreOf(target); has != records || lacks != "" || !c.confirms(eraseKey("note0")) {
				t.Errorf("erases wait, or a restore has %d of %d records and lacks %q", has, records, lacks)
			}

			clear(mounts)
			c.wait(10 * time.Second)
			if verdict := string(wire.JSON(c.call(wire.Call{Verb: wire.GetStatus}).Status.Release)); strings.Contains(verdict, "backup target") {
				t.Errorf("afterwards the status says %s", verdict)
			}
		}
	}
}

// giveLeadTo restarts the shard's leader, and lets only one member follow it.
func (c *cluster) giveLeadTo(m *member) {
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool { return from != m.id && asksForVotes(letter) }
	if former := c.leader(); former != m {
		former.kill()
		c.until("it leads", func() bool { return c.leader() == m })
		former.start()
		c.wait(time.Second)
	}
	c.loses = nil
}
