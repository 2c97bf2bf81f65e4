package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

func TestASickLeaderGivesWayOnlyToAFollowerThatSuits(t *testing.T) {
	const well, recovering, overworked, slowDisk = replica.Well, replica.Recovering, replica.Overworked, replica.SlowDisk
	for name, test := range map[string]struct {
		health [3]replica.Health
		leads  wire.NodeID
	}{
		"a recovering leader stays":       {[...]replica.Health{recovering, well, well}, 1},
		"the well one is chosen":          {[...]replica.Health{overworked, recovering, well}, 3},
		"also for a slow disk":            {[...]replica.Health{slowDisk, recovering, well}, 3},
		"work is not passed round":        {[...]replica.Health{overworked, recovering, recovering}, 1},
		"any is better than a slow disk":  {[...]replica.Health{slowDisk, overworked, recovering}, 3},
		"but not one that is sick itself": {[...]replica.Health{slowDisk, overworked, slowDisk}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			g.run(5 * time.Second)
			g.members[2].Health, g.members[3].Health = test.health[1], test.health[2]
			g.run(replica.BeatEvery)
			g.members[1].Health = test.health[0]
			g.run(time.Second)
			g.wantServing(test.leads)
			term := g.members[1].Term()
			if g.run(time.Minute); g.members[1].Term() != term {
				t.Error("there has been another election")
			}
		})
	}
}

func TestThePreferredLeaderGetsItsGroupBackOnceItIsWellOrItsSuccessorIsNot(t *testing.T) {
	for _, change := range []struct {
		id     wire.NodeID
		health replica.Health
	}{{1, replica.Well}, {2, replica.Overworked}} {
		g := newGroup(t)
		g.members[1].Health, g.members[3].Health = replica.Overworked, replica.Recovering
		g.run(5 * time.Second)
		g.members[1].Health = replica.Recovering
		g.run(time.Minute)
		g.wantServing(2)
		g.members[change.id].Health = change.health
		g.run(4 * time.Second)
		g.wantServing(1)
	}
}

func TestASickFollowerLetsAnotherCampaignFirst(t *testing.T) {
	for sick := wire.NodeID(2); sick <= 3; sick++ {
		g := newGroup(t)
		g.members[sick].Health = replica.Overworked
		term := g.members[1].Term()
		g.run(time.Second)
		g.isolate(1)
		g.run(3 * time.Second)
		if g.wantServing(5 - sick); g.members[sick].Term() != term+1 {
			t.Error("it has taken more than one election")
		}
	}
}

func TestAFrailWinnerPassesAGroupThatIsNotItsOwnOnlyToASturdierNode(t *testing.T) {
	for _, sturdy := range []wire.NodeID{2, 3} {
		g := newGroup(t)
		for _, m := range g.running() {
			m.Destined = m.Voters
			m.Sturdier = func(id wire.NodeID) bool { return id == sturdy && m.Self != sturdy }
		}
		g.sever(1, 3)
		g.write(1, "so that only node 2 can win")
		g.isolate(1)
		g.run(3 * time.Second)
		g.wantServing(sturdy)
		term := g.members[sturdy].Term()
		if g.run(time.Minute); g.members[sturdy].Term() != term {
			t.Error("there has been another election")
		}
	}
}

func TestNoGroupIsHandedToAReplicaThatHasOnlyReceivedItsLog(t *testing.T) {
	g := newGroup(t)
	g.members[2].slowReads = true
	g.write(1, "unapplied")
	for _, m := range g.running() {
		m.Preferred = 2
	}
	term := g.members[1].Term()
	if g.run(time.Minute); g.members[2].Log().Last() != g.members[1].Log().Last() || g.members[1].Term() != term {
		t.Fatalf("node 2 has the log up to %v, and the term has gone from %d to %d", g.members[2].Log().Last(), term, g.members[1].Term())
	}
	g.members[2].slowReads = false
	g.run(5 * time.Second)
	g.wantServing(2)
}

func TestAnOverworkedLeaderPassesNoGroupToAVoterThatIsMovingOut(t *testing.T) {
	g := newGroup(t)
	leader := g.members[1]
	term := leader.Term()
	leader.Preferred, leader.Destined, leader.Health = 4, []wire.NodeID{4, 1, 5}, replica.Overworked
	if g.run(5 * time.Second); leader.Term() != term {
		t.Error("it has handed over, and would get the group straight back")
	}
}

func TestALeaderThatHearsLateStandsBackOnlyForAWellMajority(t *testing.T) {
	for name, test := range map[string]struct {
		leader, third replica.Health
		replaced      bool
	}{
		"its own link is slow": {replica.Overworked, replica.Well, true},
		"all links are":        {replica.Well, replica.Well, false},
		"another ails too":     {replica.Overworked, replica.Overworked, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			g.run(5 * time.Second)
			leader, term := g.members[1], g.members[1].Term()
			leader.hearsAfter, leader.underWay = 800*time.Millisecond, map[time.Duration][]func(){}
			g.intercept = func(m *raftpb.Message) bool { return m.GetTo() == 1 && m.GetType() == raftpb.MsgAppResp }
			g.members[3].Health = test.third
			g.write(1, "never acknowledged")
			g.run(2 * time.Second)
			leader.Health = test.leader
			g.run(2 * time.Second)
			if replaced := g.members[2].Term() > term; replaced != test.replaced || leader.Leading() == replaced {
				t.Errorf("replaced: %t; leads on: %t", replaced, leader.Leading())
			}
		})
	}
}
