package replica_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// stall has some disks sync nothing for a while, with a write under way. Each notices a beat after the one before.
func (g *group) stall(d time.Duration, ids ...wire.NodeID) {
	for _, id := range ids {
		g.members[id].slowDisk = true
	}
	g.write(g.serving()[0], "stalled")
	for since := g.now; g.now < since+d; g.run(replica.BeatEvery) {
		for i, id := range ids {
			g.members[id].Syncing = g.now - since - time.Duration(i)*replica.BeatEvery
		}
	}
}

func (g *group) endStall() {
	for _, m := range g.running() {
		waiting := m.unsynced
		m.slowDisk, m.unsynced, m.Syncing = false, nil, 0
		for _, f := range waiting {
			f()
		}
	}
}

func TestALeaderWhoseDiskHangsGivesWay(t *testing.T) {
	g := newGroup(t)
	g.stall(replica.StalledSync+time.Second, 1)
	serving := g.serving()
	if len(serving) != 1 || serving[0] == 1 || !g.write(serving[0], "served") {
		t.Fatalf("nodes %v serve, and no write gets through", serving)
	}
	term := g.members[serving[0]].Term()
	g.run(time.Minute)
	if g.wantServing(serving[0]); g.members[serving[0]].Term() != term {
		t.Error("the node whose disk hangs has caused another election")
	}
	g.endStall()
	g.wantConverged()
	g.wantServing(1)
}

func TestAStallOfAllDisksChangesNoLeader(t *testing.T) {
	g := newGroup(t)
	term := g.members[1].Term()
	g.stall(time.Minute, 1, 2, 3)
	g.wantServing(1)
	g.endStall()
	if g.wantConverged(); g.members[1].Term() != term {
		t.Error("there has been an election")
	}
}

func TestALeaderWhoseDiskHangsKeepsServingIfNoOtherCanWin(t *testing.T) {
	for name, fault := range map[string]func(*group){
		"a second disk hangs": func(g *group) { g.members[3].slowDisk, g.members[3].Syncing = true, time.Minute },
		"an idle disk hangs":  func(g *group) { g.members[3].slowDisk = true },
		"a follower is away":  func(g *group) { g.isolate(3) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			fault(g)
			g.stall(time.Minute, 1)
			g.wantServing(1)

			g.heal()
			g.members[3].Syncing = 0
			g.members[3].finishSync()
			g.run(2 * time.Second)
			if serving := g.serving(); len(serving) != 1 || serving[0] == 1 || !g.write(serving[0], "served") {
				t.Fatalf("with two sound disks, nodes %v serve, and no write gets through", serving)
			}
		})
	}
}

func TestNoPreferredLeaderTakesOverWhileTwoDisksHang(t *testing.T) {
	g := newGroup(t)
	g.run(5 * time.Second)
	g.members[1].slowDisk, g.members[3].slowDisk = true, true
	g.members[1].Syncing, g.members[1].Preferred = replica.StalledSync/2, 2
	g.run(time.Second)
	g.wantServing(1)
	g.endStall()
	g.run(time.Second)
	g.wantServing(2)
}

func TestALeaderWhoseDiskHangsGivesWayToAMajorityThatItDoesNotHear(t *testing.T) {
	g := newGroup(t)
	g.sever(1, 3)
	g.stall(replica.StalledSync+time.Second, 1)
	if g.wantServing(2); !g.write(2, "served") {
		t.Error("no write gets through")
	}
}

func TestADiskThatKeepsStallingLosesItsLeadershipOnce(t *testing.T) {
	g := newGroup(t)
	term := g.members[1].Term()
	for range 20 {
		g.stall(replica.StalledSync+time.Second, 1)
		g.endStall()
		g.run(time.Second)
	}
	if elections := g.members[2].Term() - term; elections != 1 {
		t.Errorf("there have been %d elections", elections)
	}
}

// Its callers have been told that the outcome is unknown, and may be reading to find it out.
func TestALeaderThatRegainsTouchFirstAppliesWhatItHasLogged(t *testing.T) {
	g := newGroup(t)
	g.isolate(1)
	g.members[2].Syncing, g.members[3].Syncing = time.Minute, time.Minute // so that neither campaigns
	g.write(1, "in doubt")
	g.run(3 * time.Second)
	g.heal()
	g.members[1].slowReads = true
	if g.run(time.Second); !g.members[1].Leading() {
		t.Fatal("node 1 has not resumed")
	}
	g.wantServing()
	g.members[1].slowReads = false
	g.run(replica.BeatEvery)
	g.wantServing(1)
}
