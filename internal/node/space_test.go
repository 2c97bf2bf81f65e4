package node_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	nearlyFull = 20 << 20 // less than a node keeps back
	endless    = math.MaxUint64
)

// setFree returns once the leaders have heard.
func (c *cluster) setFree(bytes uint64, members ...*member) {
	for _, m := range members {
		m.disk.SetFree(bytes)
	}
	c.wait(4 * time.Second)
}

func TestPutsAreRefusedOnlyWhileAMajorityLacksSpace(t *testing.T) {
	for roomy := range 3 {
		c := newCurrentCluster(t, 3, nil)
		leader, earlier := c.awaitLead(), c.request(put("k", time.Hour))
		leader.exchange(earlier)
		first, second := c.members[(roomy+1)%3], c.members[(roomy+2)%3]
		c.setFree(nearlyFull, first)
		if err := leader.refusalOf(c.request(put("other", time.Hour))); err != nil {
			t.Fatalf("with only node %d full, a put gets %v", first.id, err)
		}

		c.setFree(nearlyFull, second)
		leader.expectOnlyNewPutsRefused(earlier, "disks")
		c.expect("k", 1)
		c.do(wire.Op{Kind: wire.EraseKey, Key: "k"})
		if c.expect("k", 0); first.vitals().SpareBytes != 0 || c.members[roomy].vitals().SpareBytes == 0 {
			t.Error("the vitals do not show who is full")
		}

		c.setFree(endless, second)
		c.expect("new", 0)
		c.do(put("new", time.Hour))
	}
}

func TestAFullNodeThatWasCutOffRefusesNothing(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	leader := c.awaitLead()
	c.severed = func(from, to wire.NodeID) bool { return from == 3 || to == 3 }
	c.setFree(nearlyFull, c.members[2])
	c.severed = nil
	for range 100 {
		c.wait(node.TickEvery)
		if err := leader.refusalOf(c.request(put("k", time.Hour))); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFullDiskBesideADeadNodeRefusesPuts(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	leader, earlier := c.awaitLead(), c.request(put("k", time.Hour))
	leader.exchange(earlier)
	c.members[2].kill()
	c.setFree(nearlyFull, c.members[1])
	leader.expectOnlyNewPutsRefused(earlier, "disks")
}

// The last may be about to free as much as the others have, and would not survive their refill.
func TestReplicasThatFilledTogetherWaitAWhileForTheLast(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	leader, earlier := c.awaitLead(), c.request(put("k", time.Hour))
	leader.exchange(earlier)
	c.setFree(nearlyFull, c.members...)
	c.setFree(endless, c.members[:2]...)
	leader.expectOnlyNewPutsRefused(earlier, "disks")
	c.do(put("new", time.Hour))
}

func TestABurstBesideOneFullNodeHoldsUpNoLaterPut(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.CacheBytes = 1 << 30 })
	leader := c.awaitLead()
	c.setFree(100<<20, c.members...)
	c.setFree(nearlyFull, c.members[leader.id%3])
	c.severed = func(_, to wire.NodeID) bool { return to == leader.id } // so that the puts stay in hand, past a measurement
	for i := range 40 {
		c.owner = fmt.Sprint(i)
		leader.submit(c.request(putOfSize("k", 500<<10)))
	}
	c.wait(200 * time.Millisecond)
	c.severed = nil
	c.wait(3 * time.Second)
	if err := c.leader().refusalOf(c.request(put("small", time.Hour))); err != nil {
		t.Errorf("two disks of three have room, and a put gets %v", err)
	}
}

func TestABurstOfPutsCannotOutrunTheNewsOfAFullDisk(t *testing.T) {
	const free, each = 100 << 20, 500 << 10
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.CacheBytes = 1 << 30 })
	leader := c.awaitLead()
	c.setFree(free, c.members...)
	var answers []*wire.Response
	for i := range free / each {
		c.owner = fmt.Sprint(i)
		answers = append(answers, leader.submit(c.request(putOfSize("k", each))))
	}
	c.wait(time.Second)
	taken := len(slices.DeleteFunc(answers, func(resp *wire.Response) bool { return resp.Err != nil })) * each
	if taken == 0 || taken > free/4 {
		t.Errorf("with %d bytes free, %d were taken at once", free, taken)
	}
}

func (m *member) storedBytes() uint64 {
	segments, err := m.disk.ListSegments()
	if err != nil {
		m.Fatal(err)
	}
	bytes := m.disk.Size(kv.Under(kv.In(layout.OwnerSpace)))
	for _, size := range segments {
		bytes += uint64(size)
	}
	return bytes
}

// The purges' deadline is a day away, and no write moves the logged time.
func TestAFullNodeFreesWhatHasExpiredAtOnce(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	for i := range 1000 {
		c.do(wire.Op{Kind: wire.Put, Key: fmt.Sprint(i), Value: putOfSize("", 4000).Value, Lifetime: memory.Lifetime{TTL: time.Minute}})
	}
	full := c.members[2]
	c.setFree(nearlyFull, full)
	c.wait(45 * time.Second)
	before := full.storedBytes()
	c.wait(50 * time.Second)
	if c.wait(50 * time.Second); before < 4_000_000 || full.storedBytes() > before/10 {
		t.Errorf("of %d bytes, %d are left", before, full.storedBytes())
	}
}

func TestANodeWithLittleToSpareFreesWhatIsErasedAtOnce(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	for i := range 1000 {
		c.do(putOfSize(fmt.Sprint(i), 4000))
	}
	m := c.members[2]
	c.setFree(50<<20, m)
	before := m.storedBytes()
	c.do(wire.Op{Kind: wire.EraseOwner})
	c.wait(50 * time.Second)
	if c.wait(50 * time.Second); m.vitals().SpareBytes == 0 || before < 4_000_000 || m.storedBytes() > before/10 {
		t.Errorf("with %d bytes to spare, %d of %d are left", m.vitals().SpareBytes, m.storedBytes(), before)
	}
}

func TestARekeyWaitsForSpaceOnEveryReplica(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	op := put("k", time.Hour)
	op.Namespace = memory.NewNamespace("notes")
	c.do(op)
	c.setFree(nearlyFull, c.members[2])
	start := wire.Call{Verb: wire.StartMigration, Migration: &wire.Migration{
		Name: "prefs", Version: 2, From: wire.Pattern{Namespace: &[]string{"notes"}}, To: wire.Pattern{Namespace: &[]string{"prefs"}},
	}}
	c.call(start)
	if c.wait(20 * time.Second); c.call(start).Migration.State == wire.Moved {
		t.Fatal("the rows have been moved")
	}
	if status := c.status(); status.Release.Signal != wire.Wait || !status.Nodes[2].DiskFull || status.Nodes[0].DiskFull {
		t.Errorf("the status says %+v of %+v", status.Release, status.Nodes)
	}
	c.setFree(endless, c.members[2])
	c.reach(wire.Moved, start)
}

func TestAMoveWaitsForSpaceOnTheNewcomer(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	newcomer := c.joinAs(memory.StoreVersion)
	c.setFree(nearlyFull, newcomer)
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: 3}})
	if c.wait(30 * time.Second); newcomer.shard().Applied != 0 {
		t.Fatal("it has taken the shard")
	}
	c.do(put("meanwhile", time.Hour))
	c.setFree(endless, newcomer)
	c.members[2].drain()
}

func TestAFullReplicaStillCatchesUpByASnapshot(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	away := c.members[2]
	away.kill()
	c.outrun()
	away.disk.SetFree(nearlyFull)
	away.start()
	c.until("it has installed one", func() bool { return away.shard().Snapshots > 0 })
}

func TestARestoreWaitsForSpace(t *testing.T) {
	lost := newCurrentCluster(t, 1, nil)
	lost.do(put("k", time.Hour))
	target := lost.setTarget()
	lost.until("the backup is complete", func() bool { return lost.backups()[0].Complete })

	c := newCurrentCluster(t, 3, nil)
	c.bucket = target
	c.wait(lost.now)
	c.setFree(nearlyFull, c.members...)
	c.call(wire.Call{Verb: wire.RestoreBackup, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}, Rehearsal: true}})
	state := func() wire.RestoreState { return c.call(wire.Call{Verb: wire.GetBackups}).Backups.Restore.State }
	if c.wait(30 * time.Second); state() != wire.RestoreLoading {
		t.Fatalf("the restore is %s", state())
	}
	c.setFree(endless, c.members...)
	c.until("it has ended", func() bool { return state() == wire.Restored })
	c.expect("k", 1)
}

func TestAFloodBesideANodeThatStaysFullHoldsUpNoLaterPut(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.awaitLead()
	c.setFree(nearlyFull, c.members[2])
	c.wait(time.Minute)
	c.setFree(nearlyFull, c.members[:2]...)
	c.setFree(endless, c.members[:2]...)
	if err := c.awaitLead().refusalOf(c.request(put("k", time.Hour))); err != nil {
		t.Fatalf("two disks of three have room again, and a put gets %v", err)
	}

	c.setFree(nearlyFull, c.members...)
	c.setFree(endless, c.members[0], c.members[2])
	if c.awaitLead().refusalOf(c.request(put("k", time.Hour))) == nil {
		t.Error("a put does not wait for a node that has only just filled")
	}
}

func TestAReplicaWithoutRoomForItsSnapshotIsReplaced(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.ReplaceAfter = 20 * time.Second })
	const free = 8 << 20
	for i := range 10 {
		c.do(putOfSize(fmt.Sprint("large", i), free/40))
	}
	away := c.members[2]
	away.kill()
	c.outrun()
	away.disk.SetFree(free)
	away.start()
	spare := c.joinAs(memory.StoreVersion)
	c.wait(time.Minute)
	shard := c.status().Shards[0]
	if !slices.Contains(shard.Replicas, spare.id) || slices.Contains(shard.Replicas, away.id) || len(shard.NotCurrent) > 0 {
		t.Errorf("the shard is %+v", shard)
	}
	if slices.ContainsFunc(away.groups(), func(g wire.GroupState) bool { return g.Group == shard.ID }) {
		t.Error("the full node keeps its stale replica, for which receipts wait")
	}
}

func TestANearlyFullReplicaTakesASnapshotOfAQuarterOfItsFreeSpace(t *testing.T) {
	if openbug.Reproduces(t, "it stays behind") {
		return
	}
	c := newCurrentCluster(t, 3, nil)
	const free = 8 << 20
	for i := range 10 {
		c.do(putOfSize(fmt.Sprint("large", i), free/40))
	}
	away := c.members[2]
	away.kill()
	c.outrun()
	away.disk.SetFree(free)
	away.start()
	if c.wait(time.Minute); away.shard().Snapshots == 0 {
		away.disk.SetFree(endless)
		c.until("it has installed one", func() bool { return away.shard().Snapshots > 0 })
		t.Error("it stays behind until it gets more room")
	}
}
