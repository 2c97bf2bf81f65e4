package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// order begins a move, and gives each newcomer an empty replica.
func (g *group) order(to ...wire.NodeID) {
	next := &wire.Relocation{ID: 1, Voters: to}
	if g.move != nil {
		next.ID += g.move.ID
	}
	g.move = next
	for _, id := range to {
		if g.members[id] == nil {
			g.start(id, memkv.New(), false)
		}
	}
	for _, m := range g.running() {
		m.Preferred, m.Destined = to[0], to
	}
}

func (g *group) until(what string, holds func() bool) {
	g.t.Helper()
	for deadline := g.now + time.Minute; !holds(); g.run(replica.BeatEvery) {
		if g.now > deadline {
			g.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// finish waits for the move to end, and deletes the replicas that have left.
func (g *group) finish() {
	g.t.Helper()
	g.until("the move is over", func() bool {
		return !slices.ContainsFunc(g.move.Voters, func(id wire.NodeID) bool { return g.members[id].Version != wire.After(g.move.ID) })
	})
	for _, m := range g.running() {
		if !slices.Contains(g.move.Voters, m.Self) {
			g.members[m.Self] = nil
		}
	}
}

func TestEveryVoterIsReplaced(t *testing.T) {
	g := newGroup(t)
	for _, to := range [][]wire.NodeID{{4, 5, 3}, {1, 2, 3, 4, 5}, {2, 4, 5}} {
		g.order(to...)
		g.finish()
		g.wantConverged()
		g.wantServing(to[0])
	}
}

func TestDeadVoterDoesNotHoldUpItsReplacement(t *testing.T) {
	g := newGroup(t)
	g.members[3].paused = true
	g.order(1, 2, 4)
	g.finish()
	g.members[1] = nil
	g.wantConverged()
}

func TestANewcomerThatReachesOnlyTheLeaderReplacesADeadVoter(t *testing.T) {
	g := newGroup(t)
	g.members[3].paused = true
	g.sever(2, 4)
	g.order(1, 2, 4)
	g.finish()
	g.wantConverged()
}

// Node 4 votes under a later leader, forgets, and reaches only the one that has it for a learner.
func TestADeposedLeaderConfirmsNoNewcomer(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 4)
	g.members[4].paused = true
	g.until("node 4 is a learner", func() bool { return g.members[1].Joining(4) })
	g.isolate(1)
	g.members[4].paused = false
	g.until("node 4 votes", func() bool { return g.members[4].Votes(4) })
	g.heal()
	for _, id := range []wire.NodeID{2, 3} {
		g.sever(1, id)
		g.sever(4, id)
	}
	g.start(4, memkv.New(), false)
	g.run(3 * time.Second)
	if _, waitsFor := g.members[4].Rejoining(); !g.members[4].Joining(4) || len(waitsFor) != 2 || g.members[4].Term() > 0 {
		t.Fatalf("in term %d with the roster %v, node 4 waits for %v", g.members[4].Term(), g.members[4].Roster, waitsFor)
	}
}

// The leader still has its lease, and has yet to notice the cut.
func TestALeaderConfirmsANewcomerOnlyByLaterHeartbeats(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 4)
	g.members[4].paused = true
	g.until("node 4 is a learner", func() bool { return g.members[1].Joining(4) })
	g.isolate(2)
	g.isolate(3)
	g.members[4].paused = false
	g.run(5 * replica.BeatEvery)
	if _, waitsFor := g.members[4].Rejoining(); !g.members[1].Ready() || len(waitsFor) != 2 {
		t.Fatalf("node 4 waits for %v", waitsFor)
	}
}

// The newcomer's word that it has the whole log is lost, and no write follows.
func TestMoveOfAnIdleGroupOutlastsALostAcknowledgement(t *testing.T) {
	g := newGroup(t)
	g.intercept = func(m *raftpb.Message) bool {
		return m.GetFrom() == 4 && m.GetType() == raftpb.MsgAppResp && !m.GetReject()
	}
	g.order(1, 2, 4)
	g.until("the newcomer has caught up", func() bool { return g.members[4].Log().Applied() >= g.members[1].Log().Last().Index })
	g.members[1].SnapshotSent(4, true)
	g.run(time.Second)
	g.intercept = nil
	g.finish()
}

func TestLeaderThatLeavesHoldsUpNoWrite(t *testing.T) {
	g := newGroup(t)
	g.order(4, 2, 3)
	g.members[2].Leave(g.now)
	g.members[3].Leave(g.now) // so that the newcomer has to take over
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgTimeoutNow && !g.members[4].Votes(4) {
			t.Fatal("node 4 is asked to lead before it knows that it votes")
		}
		return false
	}
	g.finish()
	g.wantConverged()
}

func TestMoveToADeadNewcomerIsTakenBack(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 4)
	g.members[4].paused = true
	if g.run(5 * time.Second); g.members[1].Learner != 4 || !g.write(1, "meanwhile") {
		t.Fatalf("the roster is %v", g.members[1].Roster)
	}
	g.order(1, 2, 3)
	g.finish()
	g.wantConverged()
}

// Node 2's old disk remembers nodes 1 and 3, and neither has what it forgot.
func TestOldDiskAsksTheNewRoster(t *testing.T) {
	g := newGroup(t)
	old, left := g.members[2].disk.Copy(), g.members[3]
	g.order(4, 1, 2)
	g.finish()
	g.wantConverged()
	g.isolate(1)
	if !g.write(4, "acknowledged") {
		t.Fatal("the write failed")
	}
	g.heal()
	g.isolate(4)
	g.members[3], g.deaf = left, 2 // so that only the answers can tell it
	g.start(2, old, false)
	g.run(10 * time.Second)
	g.wantServing()

	g.heal()
	g.members[3], g.deaf = nil, 0
	g.wantConverged()
}

// Node 4 votes, forgets, and is told that it is a learner by all who can be reached.
func TestForgetfulNewcomerWaitsIfItMayHaveVoted(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 4)
	g.until("node 4 has its snapshot", func() bool { return g.members[4].Log().Applied() > 0 })
	promotion := g.members[1].Log().Last().Index + 1
	g.intercept = func(m *raftpb.Message) bool { return m.GetFrom() == 2 || m.GetFrom() == 3 }
	g.until("its promotion is logged", func() bool { return g.members[1].Log().Last().Index >= promotion })
	g.isolate(3)
	g.start(4, memkv.New(), false)
	g.run(2 * time.Second)
	if _, waitsFor := g.members[4].Rejoining(); !slices.Contains(waitsFor, 3) {
		t.Fatalf("node 4 waits for %v", waitsFor)
	}
	g.intercept = nil
	g.heal()
	g.finish()
	g.wantConverged()
}

func TestNewcomerThatForgetsItsSnapshotGetsAnother(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 4)
	g.until("node 4 has its snapshot", func() bool { return g.members[4].Log().Applied() > 0 })
	g.start(4, memkv.New(), false)
	g.finish()
	g.wantConverged()
}

func TestLearnersTailSetsNoBound(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 4)
	g.until("node 4 has its snapshot", func() bool { return g.members[4].Log().Applied() > 0 })
	move, synced := g.move, g.members[1].disk.Copy()
	g.move, g.intercept = nil, func(m *raftpb.Message) bool { return m.GetTo() == 2 || m.GetTo() == 3 }
	for range 5 {
		g.write(1, "reaches the learner alone")
	}
	if !g.members[2].Log().Last().Behind(g.members[4].Log().Last()) {
		t.Fatal("the learner has no tail")
	}
	g.members[1].disk, g.move, g.intercept = synced, move, nil
	for _, m := range g.running() {
		g.start(m.Self, m.disk, false)
	}
	g.finish()
	g.wantConverged()
}

// Node 2 gets every entry and hears of no commit, as after a crash at the worst moment.
func TestReplicaIsNeverTwoRostersBehindItsLog(t *testing.T) {
	g := newGroup(t)
	g.deaf = 2
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetTo() == 2 {
			m.Commit = new(uint64(0))
		}
		return false
	}
	g.order(1, 2, 4)
	g.until("the move is over", func() bool { return g.members[1].Version == wire.After(1) })
	g.start(2, g.members[2].disk, true)
	if roster := g.members[2].Roster; roster.Votes(3) || !roster.Votes(4) {
		t.Fatalf("node 2 would campaign with the roster %v", roster)
	}
}

// leaveAndReturn makes node 3 a learner again, which hears nothing. It returns the
// last message of a kind from its first stint.
func (g *group) leaveAndReturn(kind raftpb.MessageType) (late *raftpb.Message) {
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetType() == kind && (m.GetFrom() == 3 || m.GetTo() == 3) && g.move == nil {
			late = m
		}
		return false
	}
	g.write(1, "first")
	g.sever(1, 3) // Raft sends its own heartbeats only to a follower that has missed something
	g.write(1, "missed")
	g.heal()
	g.run(time.Second)
	g.order(1, 2, 4)
	g.finish()

	g.intercept = func(m *raftpb.Message) bool { return m.GetTo() == 3 }
	g.order(1, 2, 3)
	g.until("node 3 is a learner again", func() bool {
		_, waitsFor := g.members[3].Rejoining()
		return g.members[3].Joining(3) && waitsFor == nil && g.members[3].Term() > 0
	})
	return late
}

func TestEmptyReplicaOutsideTheRosterIgnoresAnOldHeartbeat(t *testing.T) {
	g := newGroup(t)
	late := g.leaveAndReturn(raftpb.MsgHeartbeat)
	calledOff := wire.Roster{Version: g.members[3].Version + 1, Voters: g.members[3].Voters}
	if err := g.members[3].Adopt(calledOff); err != nil {
		t.Fatal(err)
	}
	if g.members[3].receive(late); g.members[3].Log().Last().Index != 0 || late.GetCommit() == 0 {
		t.Fatal("the heartbeat did not speak of entries that the replica lacks")
	}
}

func TestMessagesFromAnEarlierStintDoNotCount(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgAppResp, raftpb.MsgHeartbeat} {
		g := newGroup(t)
		late := g.leaveAndReturn(kind)
		g.members[late.GetTo()].receive(late)
		g.intercept = nil
		g.finish()
		g.wantConverged()
	}
}

// As the leader it could neither be dropped, nor be sure of a successor among the move's voters.
func TestCandidateThatHasBecomeTheLearnerIsNotElected(t *testing.T) {
	g := newGroup(t)
	leader, candidate := g.members[1], g.members[3]
	leader.Pursue(&wire.Relocation{ID: 1, Voters: []wire.NodeID{1, 2}}, memory.JointSwaps-1, 0, g.now)
	g.settle()

	// An invitation comes late, and the candidate learns of its new place while its term is being synced.
	candidate.slowDisk = true
	candidate.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(1)), To: new(uint64(3)), Term: new(leader.Term())}, g.now)
	if g.settle(); candidate.Term() == leader.Term() {
		t.Fatal("it does not campaign")
	}
	g.must(candidate.Adopt(leader.Roster))
	candidate.finishSync()
	if g.settle(); candidate.Leading() {
		t.Fatalf("node 3 leads the roster %+v", candidate.Roster)
	}
	g.wantConverged()
}

// That one would hand the group back, before the move could take a step.
func TestAFrailLeaderPassesNoGroupToAReplicaThatIsLeaving(t *testing.T) {
	frailLeaderMoves(t, memory.JointSwaps-1)
	frailLeaderMoves(t, memory.JointSwaps)
}

func frailLeaderMoves(t *testing.T, fence memory.Version) {
	// Only in an odd roster does a new leader wait before its step.
	for _, from := range [][]wire.NodeID{voters, {1, 2, 3, 4, 5}} {
		g := newGroup(t)
		g.fence = fence
		g.order(from...)
		g.finish()
		g.order(4, 2, 3)
		for _, id := range []wire.NodeID{2, 3} {
			g.members[id].Sturdier = func(id wire.NodeID) bool { return id == 1 }
		}
		term := g.members[1].Term()
		if g.finish(); g.members[2].Term() > term+1 {
			t.Errorf("the move from nodes %v has taken %d elections", from, g.members[2].Term()-term)
		}
	}
}

func TestALiveVoterStaysIfTwoOthersHaveJustDied(t *testing.T) {
	g := newGroup(t)
	g.order(1, 4, 2, 3, 5)
	g.finish()
	g.isolate(2)
	g.isolate(5)
	g.order(1, 3, 5)
	for range 30 {
		g.run(replica.BeatEvery)
		if roster := g.members[1].Roster; !roster.HasQuorum(wire.Besides([]wire.NodeID{2, 5})) {
			t.Fatalf("nodes 2 and 5 are dead, and the group has gone on to %+v", roster)
		}
	}
	if g.members[1].Version != wire.After(g.move.ID) {
		t.Fatalf("the move has stopped at %+v", g.members[1].Roster)
	}
}

// Their groups have an earlier fence under this test's name; see fenceFor.
func TestMovesInSingleSteps(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestEveryVoterIsReplaced, TestDeadVoterDoesNotHoldUpItsReplacement, TestANewcomerThatReachesOnlyTheLeaderReplacesADeadVoter,
		TestADeposedLeaderConfirmsNoNewcomer, TestLeaderThatLeavesHoldsUpNoWrite, TestMoveToADeadNewcomerIsTakenBack, TestOldDiskAsksTheNewRoster,
		TestForgetfulNewcomerWaitsIfItMayHaveVoted, TestReplicaIsNeverTwoRostersBehindItsLog, TestMessagesFromAnEarlierStintDoNotCount,
		TestAFrailLeaderPassesNoGroupToAReplicaThatIsLeaving, TestALiveVoterStaysIfTwoOthersHaveJustDied, TestASidelinedNodeNeedsBothVotersBesideALearner,
		TestASidelineExcusesNoLearner, TestAnswersFromBeforeALeaderLeftDoNotCount, TestALeaderConfirmsANewcomerOnlyByLaterHeartbeats,
		TestMoveOfAnIdleGroupOutlastsALostAcknowledgement, TestNewcomerThatForgetsItsSnapshotGetsAnother, TestLearnersTailSetsNoBound,
		TestEmptyReplicaOutsideTheRosterIgnoresAnOldHeartbeat, TestTwoOfFourAnswersEndNoRejoin,
	} {
		t.Run("", test)
	}
}

func fenceFor(t *testing.T) memory.Version {
	if strings.HasPrefix(t.Name(), "TestMovesInSingleSteps") {
		return memory.JointSwaps - 1
	}
	return memory.StoreVersion
}
