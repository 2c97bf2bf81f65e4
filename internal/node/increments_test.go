package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A parcelTarget counts the writes of increments, and may refuse them.
type parcelTarget struct {
	*failingTarget
	refuses bool
	writes  int

	beforeGet func(name string)
}

func (p *parcelTarget) Get(names ...string) ([][]byte, error) {
	for _, name := range names {
		if p.beforeGet != nil {
			p.beforeGet(name)
		}
	}
	return p.failingTarget.Get(names...)
}

func (p *parcelTarget) Swap(name string, old, data []byte) error {
	if strings.Contains(name, "/increments-") {
		if p.writes++; p.refuses && old != nil {
			return errors.New("the target is full")
		}
	}
	return p.failingTarget.Swap(name, old, data)
}

func (p *parcelTarget) count(kind string) (objects int) {
	for name := range p.Bucket {
		if strings.Contains(name, kind) {
			objects++
		}
	}
	return objects
}

func newClusterWithIncrements(t *testing.T, nodes int) (*cluster, *parcelTarget) {
	return withIncrements(newCluster(t, nodes))
}

func withIncrements(c *cluster) (*cluster, *parcelTarget) {
	target := &parcelTarget{failingTarget: c.setTarget()}
	c.bucket = target
	c.until("the first backup is complete", func() bool { return c.backups()[0].Complete })
	c.wait(time.Second) // until its shard knows
	return c, target
}

func (c *cluster) restores(target *parcelTarget, records uint64) {
	c.Helper()
	var tally wire.Tally
	plan, _, err := backup.NewPlan(target.Bucket, 0)
	if err == nil {
		tally, err = backup.Verify(target.Bucket, plan, dawn.Add(c.now), func(wire.Tally) {})
	}
	if err != nil || tally.Restored != records || plan.Lacks != nil {
		c.Fatalf("a restore has %d records, want %d: %v, %s", tally.Restored, records, err, wire.JSON(plan))
	}
}

func (c *cluster) neededNoPatch(target *parcelTarget, backups int) {
	if c.Helper(); len(c.backups()) != backups || target.count("/patch-") > 0 || c.problem() != "" {
		c.Fatalf("the backups are %+v, with %d patches and the problem %q; want %d backups", c.backups(), target.count("/patch-"), c.problem(), backups)
	}
}

func TestAWriteReachesTheTargetWithinTwoSecondsAndAnIdleClusterSendsNothing(t *testing.T) {
	c, target := newClusterWithIncrements(t, 3)
	c.do(put("a", time.Hour))
	c.wait(200 * time.Millisecond)
	c.do(put("b", time.Hour)) // just after a parcel
	c.wait(2 * time.Second)
	c.restores(target, 2)
	if c.wait(20 * time.Second); target.writes != 4 {
		t.Errorf("two parcels took %d writes", target.writes)
	}

	c.upgrade() // a restart at rest leaves no gap
	c.do(put("c", time.Hour))
	c.wait(15 * time.Second)
	c.restores(target, 3)
	c.neededNoPatch(target, 1)
}

func TestIncrementsTakeNoEntries(t *testing.T) {
	entries := func(lag int64) uint64 {
		c, _ := newClusterWithIncrements(t, 3)
		c.setLag(lag)
		before := c.leader().shard().Applied
		for i := range 10 {
			c.do(put(fmt.Sprint(i), time.Hour))
			c.wait(3 * time.Second)
		}
		return c.leader().shard().Applied - before
	}
	if with, without := entries(wire.DefaultLagSeconds), entries(wire.NoIncrements); with != without {
		t.Errorf("ten puts take %d entries with increments, and %d without", with, without)
	}
}

func (c *cluster) setLag(seconds int64) {
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", LagSeconds: seconds}}})
	c.wait(time.Second)
}

func TestARestoreUntilATimeSaysThatItHasNoIncrements(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	c.setLag(wire.NoIncrements)
	c.do(put("a", time.Hour))
	c.wait(5 * time.Second)
	plan, _, err := backup.NewPlanUntil(target.Bucket, 0, dawn.Add(c.now))
	if err != nil || !strings.Contains(fmt.Sprint(plan.Lacks), "the target has no increments of it") {
		t.Errorf("the plan is %s: %v", wire.JSON(plan), err)
	}
}

func TestAnotherReplicaSendsWhatALeaderHadNot(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, target := newClusterWithIncrements(t, 3)
		target.refuses = true
		c.do(put("a", time.Hour))
		first := c.leader()
		if first.kill(); restarts { // then only its followers have that write
			c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool { return from != first.id && asksForVotes(letter) }
			first.start()
			c.until("it leads again", func() bool { return c.leader() == first })
		}
		target.refuses = false
		c.do(put("b", time.Hour))
		c.wait(6 * time.Second)
		c.restores(target, 2)
		c.wait(10 * time.Second)
		c.neededNoPatch(target, 1)
	}
}

func TestTheChildOfASplitSendsWhatItsParentHadNot(t *testing.T) {
	c, target := newClusterWithIncrements(t, 3)
	target.refuses = true
	for range 5 {
		c.do(wire.Op{Kind: wire.EraseKey, Key: "a"})
	}
	c.do(put("a", time.Hour))
	c.split()
	target.refuses = false
	c.do(put("b", time.Hour))
	c.wait(4 * time.Second)
	c.restores(target, 2)
	c.neededNoPatch(target, 1)
}

func TestAGapIsReportedAndMendedByAPatch(t *testing.T) {
	for name, lose := range map[string]func(*cluster){
		"every node restarts": (*cluster).upgrade,
		"the backlog outgrows its memory": func(c *cluster) {
			large := put("a", time.Hour)
			large.Value = fmt.Appendf(nil, "%q", strings.Repeat("x", 1e6))
			for range 40 {
				c.do(large)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, target := newClusterWithIncrements(t, 1)
			target.refuses = true
			c.do(put("a", time.Hour))
			objects := func() int { return len(target.Bucket) - target.count("reserve/") } // the reserve is still growing
			before := objects()
			if c.wait(12 * time.Second); !strings.Contains(c.problem(), "would lack its latest writes") || objects() > before {
				t.Fatalf("in the outage the problem is %q, and the target has got %d objects", c.problem(), objects()-before)
			}
			lose(c)
			c.wait(3 * time.Second)
			target.refuses = false
			c.wait(5 * time.Second)
			c.do(put("b", time.Hour))
			c.wait(5 * time.Second)
			c.restores(target, 2)
			if plan, _, _ := backup.NewPlan(target.Bucket, 0); len(c.backups()) != 1 || c.problem() != "" || plan.Rows != 0 {
				t.Errorf("the backups are %+v, and the problem is %q", c.backups(), c.problem())
			}
		})
	}
}

// A disk's failure looks like the end of the rows, until the snapshot is closed.
func TestAPatchThatAFailedReadHasCutShortIsNotPublished(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	target.refuses = true
	c.do(put("a", time.Hour))
	c.upgrade() // which leaves a gap
	c.wait(3 * time.Second)

	m, errDisk, before := c.members[0], errors.New("injected"), target.writes
	m.mayStop, target.refuses = true, false
	target.beforeGet = func(name string) {
		if strings.Contains(name, "reserve/") {
			m.disk.Fail(memkv.Reads, errDisk)
		}
	}
	c.until("the node stops", func() bool { return errors.Is(m.stopped, errDisk) })
	target.beforeGet = nil
	if target.writes > before {
		t.Fatal("the node has published a patch")
	}

	m.mayStop = false
	m.start()
	c.wait(8 * time.Second)
	c.restores(target, 1)
}

func TestNoRestoreTakesTheWritesThatARepairHasLost(t *testing.T) {
	w := newWreck(t, saving("kept"))
	var lostAt memory.Time
	w.loseAfter(func() {
		w.do(put("lost", time.Hour))
		w.wait(3 * time.Second) // so the target has it
		lostAt = dawn.Add(w.now)
	})
	w.repair()
	w.wait(wire.DefaultNotAfter)
	w.do(put("lost", time.Second)) // which leaves no note, since it replaces nothing there
	w.do(put("later", time.Hour))
	w.wait(15 * time.Second)
	w.restores(&parcelTarget{failingTarget: w.objects}, 2)

	plan, _, err := backup.NewPlanUntil(w.objects.Bucket, 0, lostAt)
	if err != nil {
		t.Fatal(err)
	}
	tally, err := backup.Verify(w.objects.Bucket, plan, dawn.Add(w.now), func(wire.Tally) {})
	if err != nil || tally.Restored != 1 || !strings.Contains(fmt.Sprint(plan.Lacks), "was repaired") {
		t.Errorf("a restore until the loss has %d records, and lacks %q: %v", tally.Restored, plan.Lacks, err)
	}
}

func TestAWriteIsNotSentAheadOfTheEvidenceBeforeIt(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	target.down = true // for evidence
	c.leader().try(wire.Op{Kind: wire.EraseOwner})
	c.leader().try(put("of the next epoch", time.Hour))
	c.wait(3 * time.Second)
	c.restores(target, 0)
	c.upgrade() // nor is a patch
	c.wait(3 * time.Second)
	c.restores(target, 0)
	target.down = false
	c.wait(5 * time.Second)
	c.restores(target, 1)
}

func TestParcelsAreBundled(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	const writes = 20
	for i := range writes {
		large := put(fmt.Sprint(i), time.Hour)
		large.Value = fmt.Appendf(nil, "%q", strings.Repeat("x", 1e6))
		c.do(large)
		c.wait(2 * time.Second)
	}
	if c.restores(target, writes); target.count("/range-") != 1 || target.count("/node-") > writes/4 {
		t.Errorf("the target has %d bundles and %d parcels", target.count("/range-"), target.count("/node-"))
	}
}

func TestAnErasedWriteLeavesTheTargetByTheDateOfItsReceipt(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	c.keepBackupsFor10s()
	c.wait(7 * time.Second)
	secret := put("a", time.Hour)
	secret.Value = []byte(`"Zq8xVw3kLm0pRt5y"`) // too short and too random to be compressed
	holds := func() bool {
		for _, object := range target.Bucket {
			if strings.Contains(string(object), string(secret.Value)) {
				return true
			}
		}
		return false
	}
	c.do(secret)
	c.do(wire.Op{Kind: wire.EraseKey, Key: "a"})
	erased := dawn.Add(c.now)
	c.until("an increment has it", holds)
	c.wait(wire.Keeping{Oldest: 1, Retention: 10 * time.Second}.Until(erased, erased).Sub(dawn.Add(c.now)))
	if holds() {
		t.Error("the target still holds the value")
	}
}

func TestIncrementsLeaveEvidenceItsRoom(t *testing.T) {
	c, target := newClusterWithBackup(t)
	target.room += 10
	for i := range 20 {
		c.do(put(fmt.Sprint(i), time.Hour))
		c.wait(2 * time.Second)
	}
	if _, acknowledged := c.leader().try(wire.Op{Kind: wire.EraseOwner}); !acknowledged {
		t.Error("no erase is acknowledged")
	}
	c.until("the status gives the cause", func() bool { return strings.Contains(c.problem(), "its last room is kept for erases") })

	target.room += 1000
	c.do(put("later", time.Hour))
	c.until("increments go on", func() bool { return c.problem() == "" })
	c.wait(3 * time.Second)
	c.restores(&parcelTarget{failingTarget: &failingTarget{Bucket: target.Bucket}}, 1)
}

func TestIncrementsCanBeSwitchedOffAndOn(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	c.setLag(wire.NoIncrements)
	c.setLag(0)
	c.do(put("a", time.Hour))
	c.wait(15 * time.Second)
	c.restores(target, 0)
	c.setLag(1)
	c.do(put("b", time.Hour))
	c.wait(3 * time.Second)
	c.restores(target, 2)
	c.neededNoPatch(target, 2)
}

func TestIncrementsBeginWithTheRaiseToTheirFloor(t *testing.T) {
	c := newClusterAt(t, memory.Increments-1)
	target := &parcelTarget{failingTarget: c.setTarget()}
	c.bucket = target
	c.do(put("a", time.Hour))
	c.wait(5 * time.Second)
	lag := wire.Call{Verb: wire.SetTarget, Cluster: c.id, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", LagSeconds: 5}}}
	if reply := ask[wire.Reply](c.leader(), wire.ControlFrame, lag); target.writes != 0 || reply.Err == nil || reply.Err.Code != memory.NeedsFloor {
		t.Fatalf("below that floor it has made %d writes, and a lag gets %v", target.writes, reply.Err)
	}
	c.upgrade()
	c.until("the store floor has risen", func() bool { return c.storeFloor().Floor == memory.StoreVersion })
	c.wait(3 * time.Second)
	c.do(put("b", time.Hour))
	c.wait(3 * time.Second)
	c.restores(target, 2)
	c.neededNoPatch(target, 2)
}
