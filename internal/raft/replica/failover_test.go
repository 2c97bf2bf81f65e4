package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

const ms = time.Millisecond

var quick = replica.PledgeFor(replica.BeatEvery, 0, 0)

// newQuickGroup returns one whose leader has just asked for the shortest bound, and for no other lately.
func newQuickGroup(t *testing.T) *group {
	g := newGroup(t)
	g.askFor(quick)
	return g
}

func (g *group) askFor(pledge wire.Pledge) {
	g.pledge = pledge
	g.run(2 * time.Second)
}

// pass lets time go by with no tick and no heartbeat, but with the timers of campaigns.
func (g *group) pass(d time.Duration) {
	for end := g.now + d; g.now < end; {
		g.now += ms
		for _, m := range g.running() {
			if !m.paused {
				m.Campaign(g.now)
			}
		}
		g.settle()
		for _, m := range g.running() {
			if m.Ready() && m.Self != 1 {
				m.beat() // a winner's first
			}
		}
		g.settle()
	}
}

// cutLeaderWithResets leaves node 1 running, and has the others' connections to it end.
func (g *group) cutLeaderWithResets() {
	g.isolate(1)
	for _, m := range g.running() {
		m.Doubt(1, g.now)
	}
}

// wantReplacedAfter checks that another node serves after about so long, and is the first to have stood.
func (g *group) wantReplacedAfter(d time.Duration) {
	g.t.Helper()
	term := g.members[2].Term()
	if g.pass(d - ms); g.members[2].Term() != term || g.members[3].Term() != term {
		g.t.Fatalf("an election began in under %v", d)
	}
	g.pass(30 * ms)
	if serving := g.serving(); len(serving) != 1 || serving[0] == 1 || g.members[serving[0]].Term() != term+1 {
		g.t.Fatalf("after %v, nodes %v serve", d, serving)
	}
}

func TestABrokenConnectionEndsTheGraceAndNotTheBound(t *testing.T) {
	g := newQuickGroup(t)
	g.cutLeaderWithResets()
	if !g.members[1].ServesAt(g.now + replica.BeatEvery) {
		t.Fatal("the lease does not last until the next heartbeat")
	}
	g.wantReplacedAfter(quick.Bound)
}

func TestASilentLeaderHasItsGrace(t *testing.T) {
	g := newQuickGroup(t)
	g.isolate(1)
	g.wantReplacedAfter(quick.Bound + quick.Grace)
}

// A leader of store version 6 names none, and serves for 0.9 s.
func TestAClaimThatNamesNoBoundGetsTheLongest(t *testing.T) {
	g := newGroup(t)
	g.cutLeaderWithResets()
	if !g.members[1].ServesAt(g.now + 899*ms) {
		t.Fatal("its lease is shorter than that version's")
	}
	g.wantReplacedAfter(time.Second)
}

func TestAShorterBoundLeavesAnEarlierOneRunning(t *testing.T) {
	g := newQuickGroup(t)
	g.askFor(wire.Pledge{Bound: 800 * ms})
	g.pledge = quick
	g.run(replica.BeatEvery)
	g.cutLeaderWithResets()
	g.wantReplacedAfter(800*ms - replica.BeatEvery)
}

// It cannot know what it was last asked for.
func TestARestartWaitsTheLongestBound(t *testing.T) {
	g := newQuickGroup(t)
	g.start(2, g.members[2].disk, true)
	g.cutLeaderWithResets()
	g.members[2].Doubt(0, g.now)
	term := g.members[3].Term()
	if g.pass(time.Second - ms); g.members[3].Term() != term {
		t.Fatal("an election began")
	}
	g.wantConvergedAfterHealing()
}

func (g *group) wantConvergedAfterHealing() {
	g.t.Helper()
	g.heal()
	g.intercept = nil
	g.wantConverged()
}

func TestAHeartbeatEndsADoubt(t *testing.T) {
	g := newQuickGroup(t)
	term := g.members[1].Term()
	for range 50 {
		g.members[2].Doubt(1, g.now)
		g.members[3].Doubt(1, g.now)
		g.run(replica.BeatEvery)
	}
	if g.wantServing(1); g.members[1].Term() != term {
		t.Fatal("there was an election")
	}
}

// Each may be the one that heard the last heartbeat, and each the one with the better log.
func TestARequestThatComesEarlyIsAnsweredWhenThePromiseEnds(t *testing.T) {
	for _, later := range []wire.NodeID{2, 3} {
		g := newQuickGroup(t)
		g.sever(1, later)
		if !g.write(1, "only the other has this") {
			t.Fatal("the write failed")
		}
		g.pass(50 * ms)
		claim, _ := g.members[1].Claim()
		claim.Pledge = quick
		g.members[later].Support(1, claim, g.now)
		g.cutLeaderWithResets()
		g.wantReplacedAfter(quick.Bound)
	}
}

func TestPreVotesThatCrossSplitNoVote(t *testing.T) {
	for _, behind := range []wire.NodeID{0, 2, 3} {
		g := newQuickGroup(t)
		g.sever(1, behind)
		g.write(1, "last")
		g.cutLeaderWithResets()
		term := g.members[2].Term()
		var crossing []*raftpb.Message
		g.intercept = func(m *raftpb.Message) bool {
			crossing = append(crossing, m)
			return true
		}
		g.pass(quick.Bound + 50*ms)
		g.intercept = nil
		for _, m := range crossing {
			if m.GetTo() != 1 {
				g.members[m.GetTo()].receive(m)
			}
		}
		g.pass(ms)
		if serving := g.serving(); len(serving) != 1 || g.members[serving[0]].Term() != term+1 {
			t.Errorf("with node %d behind, nodes %v serve", behind, serving)
		}
	}
}

// Node 2 reaches only node 3, which needs its vote.
func TestANodeThatCannotWinHoldsUpNoOther(t *testing.T) {
	g := newGroupOfFive(t)
	g.askFor(quick)
	g.isolate(5)
	g.sever(2, 4)
	g.cutLeaderWithResets()
	g.pass(2 * time.Second)
	g.wantServing(3)
}

func TestAFollowerThatOversleptWaitsForOneMoreHeartbeat(t *testing.T) {
	g := newQuickGroup(t)
	g.isolate(1)
	g.now += 700 * ms
	for range 3 {
		g.members[2].Overslept(g.now)
		g.members[3].Overslept(g.now)
	}
	g.wantReplacedAfter(replica.BeatEvery)
}

func TestAPledgeCoversItsLink(t *testing.T) {
	for trip := time.Duration(0); trip < 2*time.Second; trip += 7 * ms {
		pledge := replica.PledgeFor(replica.BeatEvery, trip, trip)
		lease := pledge.Bound * 9 / 10
		if pledge.Bound > wire.LongestBound || pledge.Bound < wire.LongestBound && lease < replica.BeatEvery+2*trip {
			t.Fatalf("a round trip of %v gets %+v", trip, pledge)
		}
	}
}

func TestAHandOverToANodeThatHasDiedSoonEnds(t *testing.T) {
	for name, within := range map[string]time.Duration{"killed": replica.BeatEvery, "silent": 5 * replica.BeatEvery} {
		t.Run(name, func(t *testing.T) {
			g := newQuickGroup(t)
			g.run(replica.SettleFor)
			leader := g.members[1]
			leader.Preferred, g.members[2].paused = 2, true
			if g.run(replica.BeatEvery); leader.Leader(g.now) != 2 {
				t.Fatal("no hand-over has begun")
			}
			if name == "killed" {
				leader.Doubt(2, g.now)
			}
			if g.run(within); !g.write(1, "put") {
				t.Fatalf("after %v, the leader still takes no write", within)
			}
		})
	}
}

func TestNoHandOverBeginsToANodeWhoseConnectionHasEnded(t *testing.T) {
	g := newQuickGroup(t)
	g.run(replica.SettleFor)
	leader := g.members[1]
	leader.Preferred, g.members[2].paused = 2, true
	leader.Doubt(2, g.now)
	if g.run(replica.BeatEvery); !g.write(1, "put") {
		t.Fatal("the leader takes no write")
	}
	g.members[2].paused = false
	g.run(5 * replica.BeatEvery)
	g.wantServing(2)
}
