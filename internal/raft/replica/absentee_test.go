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

// newGroupOfFive returns one that node 1 leads, at a store floor where rejoins may spare a member.
func newGroupOfFive(t *testing.T) *group {
	g := newGroup(t)
	g.order(1, 2, 3, 4, 5)
	g.finish()
	g.wantConverged()
	g.fenced = true
	return g
}

// leaderReaches leaves node 1 its links to those others alone.
func (g *group) leaderReaches(others ...wire.NodeID) {
	const id = 1
	g.isolate(id)
	for _, other := range others {
		delete(g.cut, [2]wire.NodeID{id, other})
		delete(g.cut, [2]wire.NodeID{other, id})
	}
}

func (g *group) wantWaiting(id wire.NodeID, waitsFor ...wire.NodeID) {
	g.t.Helper()
	rejoining, got := g.members[id].Rejoining()
	if rejoining != (len(waitsFor) > 0) || !slices.Equal(got, waitsFor) {
		g.t.Fatalf("node %d: rejoining %v, and waits for %v; want %v", id, rejoining, got, waitsFor)
	}
}

func TestFourOfFiveVotersRecoverFromAPowerLoss(t *testing.T) {
	for absent := wire.NodeID(1); absent <= 5; absent++ {
		g := newGroupOfFive(t)
		g.members[absent] = nil
		for _, m := range g.running() {
			g.start(m.Self, m.disk, false)
		}
		g.wantConverged()
	}
}

func TestARebootBesideADeadVoterCostsNoElection(t *testing.T) {
	g := newGroupOfFive(t)
	term := g.members[1].Term()
	g.members[5] = nil
	g.start(2, g.members[2].disk, false)
	g.wantConverged()
	if g.members[1].Term() != term {
		t.Fatal("the leader was deposed")
	}
}

func TestBelowItsFloorARejoinSparesNobody(t *testing.T) {
	g := newGroupOfFive(t)
	g.fenced, g.members[5] = false, nil
	g.start(2, g.members[2].disk, false)
	g.run(5 * time.Second)
	g.wantWaiting(2, 5)
}

// An entry is on nodes 1, 2 and 3 alone, and node 2 forgets it. Nodes 2, 4 and 5 are a majority.
func TestTwoOfFourAnswersEndNoRejoin(t *testing.T) {
	for _, lost := range []wire.NodeID{0, 1} {
		g := newGroupOfFive(t)
		g.leaderReaches(2, 3)
		if !g.write(1, "acknowledged") {
			t.Fatal("the write failed")
		}
		g.isolate(1)
		g.isolate(3)
		g.lost = []wire.NodeID{lost}
		g.start(2, memkv.New(), false)
		g.run(10 * time.Second)
		g.wantServing()

		g.heal()
		g.lost = nil
		g.wantConverged()
	}
}

// Node 2 acknowledges an entry, forgets it, and rejoins by nodes that do not have it yet.
func TestAnAbsenteeCountsNoForgottenAcknowledgement(t *testing.T) {
	g := newGroupOfFive(t)
	old := g.members[2].disk.Copy()
	var late *raftpb.Message
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgApp && m.GetTo() == 3 {
			late = m
		}
		return m.GetType() == raftpb.MsgApp && m.GetTo() != 2
	}
	g.write(1, "on two of five")
	g.intercept = nil
	g.isolate(1)
	g.start(2, old, false)
	g.run(5 * replica.BeatEvery)
	g.wantWaiting(2)

	g.leaderReaches(3)
	g.members[1].Discount(2, g.now) // node 3's mail begins with that news
	g.members[3].receive(late)
	g.settle()
	g.isolate(1)
	g.isolate(3)
	g.run(5 * time.Second) // fails if node 1 has applied the entry, and the other three apply another
	if serving := g.serving(); len(serving) != 1 || !g.write(serving[0], "in its place") {
		t.Fatalf("nodes %v serve", serving)
	}
}

// Node 2 votes for node 3, and forgets it. It may then vote for another in that term.
func TestAnAbsenteeCountsNoForgottenVote(t *testing.T) {
	g := newGroupOfFive(t)
	var late *raftpb.Message
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgVote && m.GetTo() == 4 {
			late = m
		}
		return m.GetType() == raftpb.MsgPreVote && m.GetFrom() != 3 || m.GetType() == raftpb.MsgVote && m.GetTo() != 2
	}
	g.isolate(1)
	g.until("node 3 asks for votes", func() bool { return late != nil })

	g.members[3].Discount(2, g.now)
	g.members[4].receive(late)
	if g.settle(); g.members[3].Leading() {
		t.Fatal("node 3 has won by a vote that is forgotten")
	}
	g.intercept = nil
	g.heal()
	g.wantConverged()
}

// The absent leader's heartbeat would commit entries that node 2 no longer has.
func TestARejoinWithoutTheLeaderEndsItsTerm(t *testing.T) {
	g := newGroupOfFive(t)
	leader := g.members[1]
	g.leaderReaches(3, 4, 5)
	g.start(2, memkv.New(), false)
	g.run(time.Second)
	g.members[2].receive(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(leader.Term()), Commit: new(leader.Log().Applied()),
	})
	g.heal()
	g.wantConverged()
}
