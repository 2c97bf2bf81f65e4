package replica_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// An entry is on nodes 1 and 2 alone, node 2 forgets it, and node 1 goes away.
// Nodes 2 and 3 are a majority, but must not act as one.
func TestForgetfulDiskElectsNobody(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		for _, heardFromLeader := range []bool{false, true} {
			g := newGroup(t)
			forgetful := map[string]*memkv.Store{"old": g.members[2].disk.Copy(), "empty": memkv.New()}[disk]
			g.isolate(3)
			if !g.write(1, "acknowledged") {
				t.Fatal("the write failed")
			}
			g.heal()
			g.sever(1, 3)

			g.intercept = func(m *raftpb.Message) bool { return m.GetFrom() == 1 }
			g.start(2, forgetful, false)
			if heardFromLeader {
				g.run(200 * time.Millisecond)
			}
			g.isolate(1)
			g.run(10 * time.Second)
			g.wantServing()

			g.intercept = nil
			g.heal()
			g.wantConverged()
		}
	}
}

// The old copy is longer than what the leader believes it has, but ends in
// entries that were never committed. A heartbeat would commit them.
func TestOldDiskWithADeposedLeadersTail(t *testing.T) {
	g := newGroup(t)
	g.isolate(1)
	for range 10 {
		g.write(1, "never committed")
	}
	old := g.members[1].disk.Copy()
	g.run(3 * time.Second)
	leader := g.serving()[0]
	g.write(leader, "first")
	g.heal()
	g.run(time.Second)
	if !g.write(leader, "second") || g.members[1].Log().Last() != g.members[leader].Log().Last() {
		t.Fatal("node 1 has not caught up")
	}
	g.start(1, old, false)
	g.wantConverged()
}

// Node 2 forgets an entry that the leader has yet to sync, and hears from node 3
// before that has it. If the leader then tells node 3 that it is committed, and
// dies, no answer that node 2 has knows of it.
func TestOldDiskBesideALeaderThatHasNotSynced(t *testing.T) {
	g := newGroup(t)
	synced, old := g.members[1].disk.Copy(), g.members[2].disk.Copy()
	g.members[1].slowDisk = true
	g.sever(1, 3)
	g.write(1, "not synced by the leader")

	g.heal()
	g.sever(1, 2)
	g.start(2, old, false)
	g.run(500 * time.Millisecond)

	g.heal()
	g.isolate(3)
	g.start(1, synced, true)
	g.run(3 * time.Second)
	g.heal()
	g.wantConverged()
}

// Node 2 is emptied, and all but the leader answer it in the leader's term. They then
// remove the leader, whose heartbeat still counts on what node 2 has forgotten.
func TestAnswersFromBeforeALeaderLeftDoNotCount(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 3, 4, 5)
	g.finish()
	g.wantConverged()
	deposed := g.members[1]
	heartbeat := &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(deposed.Term()), Commit: new(deposed.Log().Applied()),
	}

	g.isolate(1)
	g.start(2, memkv.New(), false)
	g.run(3 * replica.BeatEvery)
	if _, waitsFor := g.members[2].Rejoining(); !slices.Equal(waitsFor, []wire.NodeID{1}) || g.members[3].Term() != deposed.Term() {
		t.Fatalf("node 2 waits for %v, and node 3 is in term %d", waitsFor, g.members[3].Term())
	}

	g.isolate(2)
	g.order(3, 2, 4, 5)
	g.until("node 1 is removed", func() bool { return !g.members[3].Has(1) })
	g.must(g.members[2].Adopt(g.members[3].Roster))
	g.run(replica.BeatEvery)
	g.members[2].receive(heartbeat)

	g.members[1] = nil
	g.heal()
	g.wantConverged()
}

// The best log that nodes 2 and 3 were told of then vanishes with node 1's disk.
func TestUnreachableBoundIsAskedAgain(t *testing.T) {
	g := newGroup(t)
	old := g.members[1].disk.Copy()
	g.intercept = func(*raftpb.Message) bool { return true }
	g.write(1, "never committed")
	for _, id := range voters {
		g.start(id, g.members[id].disk, false)
	}
	g.run(300 * time.Millisecond)
	g.start(1, old, false)
	g.intercept = nil
	g.wantConverged()
}

// The best log that nodes 2 and 3 were told of dies with node 1. Only an operator
// can end their wait, so they must say whom it is for.
func TestUnreachableBoundNamesTheDeadNode(t *testing.T) {
	g := newGroup(t)
	g.intercept = func(*raftpb.Message) bool { return true }
	g.write(1, "never committed")
	for _, id := range voters {
		g.start(id, g.members[id].disk, false)
	}
	g.run(300 * time.Millisecond)
	g.members[1].paused, g.intercept = true, nil
	g.run(3 * time.Second)
	g.wantServing()
	for _, id := range voters[1:] {
		if _, waitsFor := g.members[id].Rejoining(); !slices.Equal(waitsFor, []wire.NodeID{1}) {
			t.Errorf("node %d waits for %v", id, waitsFor)
		}
	}

	g.lost = []wire.NodeID{1}
	if g.run(5 * time.Second); len(g.serving()) != 1 {
		t.Fatal("declaring node 1 lost did not end the wait")
	}
}

func TestWaitEndsWithAWitnessOrADeclaredLoss(t *testing.T) {
	g := newGroup(t)
	g.members[3].paused = true

	g.start(2, g.members[2].disk, true)
	if g.run(2 * time.Second); !g.write(1, "after a crash") {
		t.Fatal("a disk that is known to be current has to wait")
	}

	g.start(2, g.members[2].disk, false)
	g.run(2 * time.Second)
	g.start(2, g.members[2].disk, true) // a witness vouches for nothing that was in doubt
	g.run(5 * time.Second)
	if _, waitsFor := g.members[2].Rejoining(); !slices.Equal(waitsFor, []wire.NodeID{3}) {
		t.Fatalf("node 2 waits for %v", waitsFor)
	}
	g.wantServing()

	g.lost = []wire.NodeID{3}
	if g.run(3 * time.Second); !g.write(1, "after the loss") {
		t.Fatal("declaring node 3 lost did not end the wait")
	}
}
