package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

func TestPausedLeaderStopsServing(t *testing.T) {
	g := newGroup(t)
	g.members[1].paused = true
	g.run(2 * time.Second)
	if serving := g.serving(); len(serving) != 1 || serving[0] == 1 {
		t.Fatalf("nodes %v serve", serving)
	}
	g.members[1].paused = false
	g.wantConverged()
	g.wantServing(1) // the preferred leader gets its group back
}

// An answer confirms only the reads that arrived before its heartbeat was sent,
// however late it comes.
// etcd-io/etcd#20418: after a pause, an old confirmation passed for a new one.
func TestDelayedAnswerConfirmsNoLaterRead(t *testing.T) {
	g := newGroup(t)
	claim, _ := g.members[1].Claim()
	sentAt := g.now
	support, _ := g.members[2].Support(1, claim, g.now)
	g.members[1].paused = true
	g.run(3 * time.Second)
	if g.members[1].Supported(2, support, sentAt, g.now); g.members[1].ServesAt(g.now - time.Second) {
		t.Fatal("the deposed leader serves")
	}
}

// etcd-io/etcd#7331: a new leader served before it had committed an entry.
func TestNewLeaderServesOnlyAfterAnEntryOfItsOwn(t *testing.T) {
	g := newGroup(t)
	g.intercept = func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp }
	g.isolate(1)
	g.run(3 * time.Second)
	if !g.members[2].Leading() && !g.members[3].Leading() {
		t.Fatal("nobody was elected")
	}
	g.wantServing()
	g.intercept = nil
	g.heal()
	g.wantConverged()
}

// Node 3 never hears the leader, so it keeps asking for votes.
func TestPromiseSurvivesARestart(t *testing.T) {
	g := newGroup(t)
	g.sever(1, 3)
	g.run(3 * time.Second)
	g.wantServing(1)

	g.sever(1, 2)
	g.start(2, g.members[2].disk, true)
	g.run(3 * time.Second) // fails if 2 or 3 serves within the lease
	if serving := g.serving(); len(serving) != 1 || serving[0] == 1 {
		t.Fatalf("nodes %v serve", serving)
	}
}

// A follower that asked for votes and then promised must not act on the replies.
func TestLatePreVoteDoesNotBreakAPromise(t *testing.T) {
	g := newGroup(t)
	var late *raftpb.Message
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgPreVoteResp && m.GetTo() == 2 && !m.GetReject() {
			late = m
		}
		return m.GetType() == raftpb.MsgPreVoteResp
	}
	g.members[1].paused = true
	g.run(2 * time.Second)

	g.sever(1, 3)
	claim, _ := g.members[1].Claim()
	support, _ := g.members[2].Support(1, claim, g.now)
	g.members[1].Supported(2, support, g.now, g.now)
	g.wantServing(1)

	g.members[2].Step(late, g.now)
	g.run(5 * replica.BeatEvery)
	g.wantServing(1)
}

// The late reply may be the follower's own, which waits for a sync.
func TestOwnLatePreVoteDoesNotBreakAPromise(t *testing.T) {
	g := newGroup(t)
	g.intercept = func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgPreVote && m.GetFrom() == 3 }
	g.members[1].paused, g.members[2].slowDisk = true, true
	g.run(2 * time.Second)

	g.isolate(1)
	claim, _ := g.members[1].Claim()
	support, _ := g.members[2].Support(1, claim, g.now)
	g.members[1].Supported(2, support, g.now, g.now)
	g.wantServing(1)

	g.members[2].finishSync()
	g.run(5 * replica.BeatEvery)
	g.wantServing(1)
	g.intercept = nil
	g.heal()
	g.members[1].paused = false
	g.wantConverged()
}

// The successor's votes pass over promises, whenever it comes to ask for them.
func TestTransferEndsTheLeaseForTheTerm(t *testing.T) {
	g := newGroup(t)
	var invitation *raftpb.Message
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgTimeoutNow {
			invitation = m
		}
		return m == invitation
	}
	g.members[1].Leave(g.now)
	g.run(3 * time.Second)
	if !g.members[1].ServesAt(g.now - 1) {
		t.Fatal("a quorum no longer confirms reads")
	}

	g.isolate(1)
	successor := wire.NodeID(invitation.GetTo())
	g.members[successor].Step(invitation, g.now)
	g.run(2 * replica.BeatEvery)
	g.wantServing(successor)
}

func TestLeaderThatCannotHearIsReplaced(t *testing.T) {
	g := newGroup(t)
	g.cut[[2]wire.NodeID{2, 1}], g.cut[[2]wire.NodeID{3, 1}] = true, true
	g.run(3 * time.Second)
	if serving := g.serving(); len(serving) != 1 || serving[0] == 1 {
		t.Fatalf("nodes %v serve", serving)
	}
}

func TestIdleGroupSendsNoRaftMessage(t *testing.T) {
	g := newGroup(t)
	g.intercept = func(m *raftpb.Message) bool {
		t.Fatalf("sent %v", m)
		return false
	}
	g.run(time.Minute)
	g.wantServing(1)
}

// A writer whose entry is left to the successor must repeat it, and a batch then loses its reads.
func TestTransferLetsTheLeaderApplyItsLogFirst(t *testing.T) {
	g := newGroup(t)
	old := g.members[1]
	old.slowDisk = true
	old.Propose([]byte("in flight"))
	old.Leave(g.now)
	g.settle()
	if !old.Leading() {
		t.Fatal("it was deposed with an entry unapplied")
	}
	old.finishSync()
	g.settle()
	if !g.members[2].Ready() && !g.members[3].Ready() {
		t.Fatal("no successor took over right after its sync")
	}
}

func TestTransferDoesNotWaitLongForTheLeadersDisk(t *testing.T) {
	g := newGroup(t)
	old := g.members[1]
	old.slowDisk = true
	old.Propose([]byte("in flight"))
	old.Leave(g.now)
	g.run(5 * replica.BeatEvery)
	if old.Leading() || len(g.serving()) != 1 {
		t.Fatalf("nodes %v serve", g.serving())
	}
}

func TestALongOutageDoesNotDelayTheNextElection(t *testing.T) {
	for outage := 20 * time.Second; outage < 25*time.Second; outage += time.Second / 2 {
		g := newGroup(t)
		g.isolate(1)
		g.isolate(2)
		g.run(outage)
		g.heal()
		g.isolate(1)
		term := g.members[2].Term()
		if g.run(7 * replica.BeatEvery); g.members[2].Term() == term {
			t.Errorf("after an outage of %v, no election began", outage)
		}
		g.run(3 * time.Second) // votes may split
		if serving := g.serving(); len(serving) != 1 {
			t.Errorf("after an outage of %v, nodes %v serve", outage, serving)
		}
	}
}

// Each vote takes longer to arrive than a first election may last.
func TestElectionsBackOffUntilSlowVotesCount(t *testing.T) {
	g := newGroup(t)
	due := map[time.Duration][]*raftpb.Message{}
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetType() != raftpb.MsgVoteResp {
			return false
		}
		due[g.now+time.Second] = append(due[g.now+time.Second], m)
		return true
	}
	g.isolate(1)
	for end := g.now + 20*time.Second; !g.members[2].Leading() && !g.members[3].Leading(); g.run(replica.BeatEvery) {
		if g.now > end {
			t.Fatal("nobody was elected")
		}
		for _, m := range due[g.now] {
			g.members[m.GetTo()].receive(m)
		}
	}
}

func TestCandidateThatLearnsOfANewerTermDoesNotBackOff(t *testing.T) {
	g := newGroup(t)
	var asked *raftpb.Message
	g.intercept = func(m *raftpb.Message) bool {
		if m.GetFrom() == 3 && m.GetType() == raftpb.MsgPreVote {
			asked = m
		}
		return false
	}
	g.isolate(3)
	g.run(30 * time.Second)
	asked = nil
	g.until("node 3 campaigns", func() bool { return asked != nil })
	g.members[3].receive(&raftpb.Message{
		Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(2)), To: new(uint64(3)), Term: new(asked.GetTerm()), Reject: new(true),
	})
	asked = nil
	if g.run(time.Second); asked == nil {
		t.Fatal("it did not ask again in the new term")
	}
}

func TestHandingBackWaitsAWhileForAnswers(t *testing.T) {
	g := newGroup(t)
	g.members[1].Preferred, g.members[2].Preferred, g.members[3].Preferred = 2, 2, 2
	g.members[1].Answering = true
	g.run(8 * time.Second)
	g.wantServing(1)
	g.run(8 * time.Second)
	g.wantServing(2)
}

func TestHandingBackWaitsUntilBulkIsApplied(t *testing.T) {
	g := newGroup(t)
	g.members[1].Preferred, g.members[2].Preferred, g.members[3].Preferred = 2, 2, 2
	g.members[1].slowReads = true
	g.write(1, string(make([]byte, 2<<20)))
	g.run(8 * time.Second)
	g.wantServing(1)
	g.members[1].slowReads = false
	g.run(time.Second)
	g.wantServing(2)
}

// Without a lease, each read would wait for a heartbeat on its node's loop for the rest of the term.
func TestALeaderWhoseTransferFailedGetsALeaseAgain(t *testing.T) {
	g := newGroup(t)
	m := g.members[1]
	g.intercept = func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgTimeoutNow }
	m.Health = replica.Overworked
	g.run(5 * replica.BeatEvery)
	m.Health = replica.Well
	if g.run(1500 * time.Millisecond); !m.Ready() || m.ServesAt(g.now+replica.BeatEvery) {
		t.Fatal("it has not kept the group and lost its lease")
	}
	g.intercept = nil
	if g.run(10 * time.Second); !m.ServesAt(g.now + replica.BeatEvery) {
		t.Fatal("it still has no lease")
	}
}
