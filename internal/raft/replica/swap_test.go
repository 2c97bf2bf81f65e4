package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// Here nodes 1, 4 and 7 are one zone, 2 and 5 another, and 3 and 6 the third.
func (g *group) loseZoneOf(id wire.NodeID) {
	for other := id % 3; int(other) < len(g.members); other += 3 {
		g.members[other] = nil
	}
}

// stopInSwap begins a move, and keeps it from going past its swap until resume is called. Node 1 must lead.
func (g *group) stopInSwap(to ...wire.NodeID) (resume func()) {
	g.t.Helper()
	g.order(to...)
	g.until("the swap has begun", g.members[1].Swapping)
	move := g.move
	g.move = nil
	g.run(2 * replica.BeatEvery)
	return func() { g.move = move }
}

func (g *group) loseTheZoneOfAReplacedVoter() {
	g.order(4, 2, 3)
	g.until("the newcomer votes", func() bool { return g.members[2].Votes(4) })
	g.loseZoneOf(1)
	g.until("the other zones serve", func() bool { return len(g.serving()) == 1 })
}

func TestAGroupOutlivesTheZoneInWhichAVoterIsReplaced(t *testing.T) {
	newGroup(t).loseTheZoneOfAReplacedVoter()
}

func TestAMoveBelowStoreFloor8OutlivesAZone(t *testing.T) {
	if openbug.Reproduces(t, "waited in vain until the other zones serve") {
		return
	}
	g := newGroup(t)
	g.fence = memory.JointSwaps - 1
	g.loseTheZoneOfAReplacedVoter()
}

func TestEachStepOfAMoveOutlivesEachZone(t *testing.T) {
	three, five := voters, []wire.NodeID{1, 2, 3, 4, 5}
	for _, move := range [][2][]wire.NodeID{
		{three, {1, 2, 6}}, {three, {4, 2, 3}}, {three, {5, 4, 3}}, {three, {6, 4, 5}},
		{three, five}, {three, {4, 7, 2, 5, 3}}, {five, three}, {five, {4, 5, 6}}, {five, {7, 2, 3, 4, 6}},
	} {
		t.Run(fmt.Sprint(move), func(t *testing.T) {
			for beats, over := 0, false; !over; beats++ {
				for _, zone := range voters {
					g := newGroup(t)
					g.order(move[0]...)
					g.finish()
					g.order(move[1]...)
					g.run(time.Duration(beats) * replica.BeatEvery)
					over = g.members[move[1][0]].Version == wire.After(g.move.ID)
					g.loseZoneOf(zone)
					g.run(5 * time.Second)
					if serving := g.serving(); len(serving) != 1 || !g.write(serving[0], "without a zone") {
						t.Fatalf("node %d's zone is lost %d beats into the move, and the group stops at %+v", zone, beats, g.running()[0].Roster)
					}
				}
			}
		})
	}
}

// The survivors know only the roster in which node 4 learns, by which `declare-lost` accepts the zone's two nodes.
func TestAGroupOutlivesALostZoneWhoseLearnersPromotionIsInASurvivorsLog(t *testing.T) {
	g := newGroup(t)
	g.order(4, 2, 3)
	g.until("node 4 has its snapshot", func() bool { return g.members[4].Log().Applied() > 0 })
	promotion := g.members[1].Log().Last().Index + 1
	g.intercept = func(m *raftpb.Message) bool { return m.GetTo() == 3 || m.GetFrom() == 2 }
	g.until("node 2 has logged the promotion", func() bool { return g.members[2].Log().Last().Index >= promotion })
	if !g.members[2].Joining(4) {
		t.Fatalf("node 2 has the roster %+v", g.members[2].Roster)
	}
	g.loseZoneOf(1)
	g.intercept, g.lost = nil, []wire.NodeID{1, 4}
	for _, m := range g.running() {
		g.start(m.Self, m.disk, false)
	}
	g.wantConverged()
	g.order(2, 3, 7)
	g.finish()
	g.wantConverged()
}

func TestVotersThatRebootAmidASwapRejoinOnceTheLostZoneIsDeclared(t *testing.T) {
	g := newGroup(t)
	g.stopInSwap(4, 2, 3)
	g.loseZoneOf(1)
	for _, m := range g.running() {
		g.start(m.Self, m.disk, false)
	}
	g.run(3 * time.Second)
	g.wantServing()
	g.lost = []wire.NodeID{1, 4}
	g.wantConverged()
}

// Were node 2 dropped, nodes 1 and 4 would be a quorum, as nodes 2 and 3 are in the swap.
func TestASwapOnlyGoesForward(t *testing.T) {
	for _, later := range [][]wire.NodeID{{1, 4, 3}, {1, 2, 3}, {1, 5, 6}} {
		g := newGroup(t)
		g.stopInSwap(4, 2, 3)()
		g.order(later...)
		g.until("the swap has ended", func() bool { return !g.members[3].Swapping() })
		if roster := g.members[3].Roster; !slices.Equal(roster.Voters, []wire.NodeID{2, 3, 4}) || roster.Learner != 1 {
			t.Fatalf("an order for %v has ended the swap in %+v", later, roster)
		}
		g.finish()
		g.wantConverged()
	}
}

// In each case the leader keeps most of all five voters, and most of one side.
func TestASwapNeedsMostOfBothSides(t *testing.T) {
	for _, cutOff := range [][]wire.NodeID{{2, 3}, {4, 5}} {
		g := newGroup(t)
		g.stopInSwap(1, 4, 5)
		g.start(1, g.members[1].disk, true) // Raft then has its configuration from the disk
		g.members[1].Preferred = 1
		g.until("node 1 leads again", func() bool { return slices.Equal(g.serving(), []wire.NodeID{1}) })
		for _, id := range cutOff {
			g.isolate(id)
		}
		if g.write(1, "on one side") {
			t.Errorf("a write is committed without nodes %v", cutOff)
		}
		g.run(2 * time.Second)
		g.wantServing()
	}
}

func TestNoSwapBeginsTowardVotersOfWhomMostHaveJustDied(t *testing.T) {
	g := newGroup(t)
	g.order(1, 2, 3, 4, 5)
	g.finish()
	g.isolate(2)
	g.isolate(5)
	g.order(1, 2, 5)
	if g.run(3 * time.Second); !g.write(1, "with three of five") {
		t.Fatalf("the group has stopped at %+v", g.members[1].Roster)
	}
}

func TestNoSwapBeginsUntilEveryNewcomerHasCaughtUp(t *testing.T) {
	g := newGroup(t)
	g.order(1, 4, 5)
	g.members[5].paused = true
	if g.run(3 * time.Second); !g.members[1].Joining(5) {
		t.Fatalf("the roster is %+v", g.members[1].Roster)
	}
	g.order(1, 4, 6)
	g.finish()
	g.wantConverged()
}

// Nodes 1 and 2 alone have committed a write just before the swap. The swap has five voters, but no third has that write.
func TestARejoinInASwapFromThreeVotersSparesNobody(t *testing.T) {
	g := newGroup(t)
	g.fenced = true
	g.order(1, 2, 3, 4, 5)
	g.until("the newcomers have their snapshots", func() bool { return min(g.members[4].Log().Applied(), g.members[5].Log().Applied()) > 0 })
	old := g.members[2].disk.Copy()
	g.intercept = func(m *raftpb.Message) bool { return m.GetTo() > 2 }
	if !g.write(1, "acknowledged") {
		t.Fatal("the write failed")
	}
	g.until("the newcomers know of the swap", g.members[4].Swapping)
	g.isolate(1)
	g.intercept = nil
	g.start(2, old, false)
	g.run(5 * time.Second)
	g.wantServing()
	g.heal()
	g.finish()
	g.wantConverged()
}

func TestEachVoterOfASwapMayComeBackWithAnOldOrEmptyDisk(t *testing.T) {
	for id := range wire.NodeID(5) {
		for _, empty := range []bool{false, true} {
			g, disk := newGroup(t), memkv.New()
			if m := g.members[id+1]; m != nil && !empty {
				disk = m.disk.Copy()
			}
			resume := g.stopInSwap(1, 4, 5)
			g.start(id+1, disk, false)
			if g.wantConverged(); !g.members[id+1].Swapping() {
				t.Fatalf("node %d has rejoined with %+v", id+1, g.members[id+1].Roster)
			}
			resume()
			g.finish()
			g.wantConverged()
		}
	}
}

func TestAMoveEndsThoughTheFloorRisesAtAnyStep(t *testing.T) {
	for beats, over := 0, false; !over; beats++ {
		g := newGroup(t)
		g.fence = memory.JointSwaps - 1
		g.order(4, 5, 3)
		for range beats {
			g.run(replica.BeatEvery)
			if roster := g.members[3].Roster; roster.HasTail() {
				t.Fatalf("the roster below the floor is %+v", roster)
			}
		}
		over, g.fence = g.members[3].Version == wire.After(g.move.ID), memory.JointSwaps
		g.finish()
		g.wantConverged()
	}
}

// Asleep, a leader would count the leases of any three of its five voters.
func TestNoReplicaSleepsAmidASwap(t *testing.T) {
	g := &drowsyGroup{group: newQuickGroup(t)}
	g.stopInSwap(1, 4, 5)
	for _, m := range g.running() {
		m.Sleepers = new(replica.Sleepers)
	}
	g.run(3 * time.Second)
	g.wantAsleep()
}
