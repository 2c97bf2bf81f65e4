package replica_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	thirdSidelined = wire.Sidelines{Map: 2, Orders: []wire.Sideline{{Node: 3, Order: 2}}}
	thirdLifted    = wire.Sidelines{Map: 3}
)

func (g *group) publish(standing wire.Sidelines) {
	for _, m := range g.running() {
		m.sidelines = standing
	}
}

// sidelineThird stops node 3, and returns its disk.
func (g *group) sidelineThird() *memkv.Store {
	disk := g.members[3].disk
	g.members[3] = nil
	g.publish(thirdSidelined)
	g.run(time.Second)
	return disk
}

// rebootWith starts a node that has heard this much from the control group.
func (g *group) rebootWith(id wire.NodeID, disk *memkv.Store, ruling wire.Sidelines) {
	g.start(id, disk, false)
	g.members[id].sidelines, g.members[id].ruling = ruling, &ruling
}

func (g *group) wantStuck(id wire.NodeID, silent ...wire.NodeID) {
	g.t.Helper()
	g.run(3 * time.Second)
	if rejoining, waitsFor := g.members[id].Rejoining(); !rejoining || !slices.Equal(waitsFor, silent) {
		g.t.Fatalf("node %d is rejoining: %v, and waits for %v; want it to wait for %v", id, rejoining, waitsFor, silent)
	}
}

func (g *group) settled(id wire.NodeID) bool { return g.members[id].Log().Header.Settled.Order != 0 }

func TestEitherVoterRejoinsBesideASidelinedNode(t *testing.T) {
	g := newGroup(t)
	g.sidelineThird()
	for _, id := range []wire.NodeID{1, 2, 1} {
		old := g.members[id].disk.Copy()
		g.wantConverged()
		g.rebootWith(id, old, thirdSidelined)
		g.wantConverged()
	}
}

func TestASettlementIsRelearnedWithAnOldDisk(t *testing.T) {
	g := newGroup(t)
	old := g.members[2].disk.Copy()
	g.sidelineThird()
	g.rebootWith(2, old, thirdSidelined)
	g.wantConverged()
	g.rebootWith(1, g.members[1].disk, thirdSidelined)
	g.wantConverged()
}

func TestARejoinNeedsARulingInWhichTheOrderStands(t *testing.T) {
	for _, ruling := range []*wire.Sidelines{nil, &thirdLifted} {
		g := newGroup(t)
		g.sidelineThird()
		g.rebootWith(2, g.members[2].disk, thirdSidelined)
		g.members[2].ruling = ruling
		g.wantStuck(2, 3)
	}
}

func TestASidelinedNodeMakesNoMajority(t *testing.T) {
	g := newGroup(t)
	g.publish(thirdSidelined)
	g.isolate(2)
	if g.write(1, "with the sidelined node") {
		t.Fatal("it was committed")
	}
	g.run(3 * time.Second)
	g.wantServing()
	g.publish(thirdLifted)
	g.members[2] = nil
	g.wantConverged()
}

func TestASidelineIsSettledOnlyWithTheWholeLog(t *testing.T) {
	g := newGroup(t)
	g.intercept = func(m *raftpb.Message) bool { return m.GetTo() == 2 && m.GetType() == raftpb.MsgApp }
	if !g.write(1, "on nodes 1 and 3") {
		t.Fatal("it was not committed")
	}
	g.sidelineThird()
	if g.settled(1) || g.settled(2) {
		t.Fatal("the order is settled, and node 2 lacks a committed entry")
	}
	g.intercept = nil
	g.run(time.Second)
	if !g.settled(1) || !g.settled(2) {
		t.Fatal("the order is not settled")
	}
}

func TestASidelineIsSettledOnlyOnceBothHaveSynced(t *testing.T) {
	for _, slow := range []wire.NodeID{1, 2} {
		g := newGroup(t)
		g.members[slow].slowDisk = true
		g.sidelineThird()
		if g.settled(1) || g.settled(2) {
			t.Fatalf("the order is settled, and node %d has not synced it", slow)
		}
		g.members[slow].finishSync()
		g.run(time.Second)
		if !g.settled(1) || !g.settled(2) {
			t.Fatal("the order is not settled")
		}
	}
}

// With every answer a rejoin needs no ruling. But it must not go on to count the sidelined node.
func TestAnOldDiskLearnsASidelineBeforeItRejoins(t *testing.T) {
	g := newGroup(t)
	old := g.members[2].disk.Copy()
	g.start(3, g.sidelineThird(), true)
	g.start(2, old, false)
	g.wantStuck(2)
	g.publish(thirdSidelined)
	g.run(3 * time.Second)
	if rejoining, _ := g.members[2].Rejoining(); rejoining {
		t.Fatal("it has the map, and is still rejoining")
	}
}

func TestASidelinedNodeRejoinsFromOneVoter(t *testing.T) {
	for _, dead := range []wire.NodeID{1, 2} {
		g := newGroup(t)
		old := g.members[3].disk.Copy()
		g.write(1, "that node 3 forgets")
		g.sidelineThird()
		g.members[dead] = nil
		g.rebootWith(3, old, thirdSidelined)
		g.publish(thirdLifted)
		g.wantConverged()
	}
}

func TestASidelinedNodeNeedsAVoterThatIsNotRejoining(t *testing.T) {
	g := newGroup(t)
	disk := g.sidelineThird()
	g.members[1] = nil
	g.rebootWith(2, g.members[2].disk, thirdSidelined)
	g.rebootWith(3, disk, thirdSidelined)
	g.wantStuck(3, 1)
}

func TestASidelinedNodesRebootCostsNoElection(t *testing.T) {
	g := newGroup(t)
	term := g.members[1].Term()
	g.rebootWith(3, g.sidelineThird(), thirdSidelined)
	g.members[1].hearsAfter, g.members[1].underWay = 200*time.Millisecond, map[time.Duration][]func(){}
	g.publish(thirdLifted)
	g.run(2 * time.Second)
	g.members[1].hearsAfter = 0
	if g.wantConverged(); g.members[1].Term() != term {
		t.Fatal("there was an election")
	}
}

// settleBesideALearner begins to replace the sidelined node by one that never catches up, and returns the former's disk.
func (g *group) settleBesideALearner() *memkv.Store {
	disk := g.sidelineThird()
	g.order(1, 2, 4)
	g.members[4].paused = true
	g.until("the order is settled in the new roster", func() bool {
		m := g.members[2]
		return m.Joining(4) && m.Log().Header.Settled.Roster == m.Version
	})
	return disk
}

// The learner may have become a voter, in a roster that the third has yet to hear of.
func TestASidelineExcusesNoLearner(t *testing.T) {
	g := newGroup(t)
	g.settleBesideALearner()
	g.rebootWith(2, g.members[2].disk, thirdSidelined)
	g.wantStuck(2, 4)
}

func TestASidelinedNodeNeedsBothVotersBesideALearner(t *testing.T) {
	g := newGroup(t)
	disk := g.settleBesideALearner()
	g.members[1], g.members[4].paused = nil, false
	g.rebootWith(3, disk, thirdSidelined)
	g.wantStuck(3, 1)
}

func TestTheVoterThatHasStayedUpLeadsFirstAfterAReboot(t *testing.T) {
	for away := time.Second; away < 3*time.Second; away += 100 * time.Millisecond {
		g := newGroup(t)
		g.sidelineThird()
		disk := g.members[1].disk
		g.members[1] = nil
		g.run(away)
		g.now -= time.Second // its forgotten promise has run while its store opened
		g.rebootWith(1, disk, thirdSidelined)
		g.now += time.Second
		g.run(400 * time.Millisecond)
		g.wantServing(2)
	}
}
