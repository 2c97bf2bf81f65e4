package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// overload has some nodes refuse puts whenever they lead, and returns the number of elections.
func (g *group) overload(d time.Duration, ids ...wire.NodeID) (elections uint64) {
	term := g.members[1].Term()
	for end := g.now + d; g.now < end; g.run(replica.BeatEvery) {
		for _, m := range g.running() {
			if m.Budget == nil {
				m.Budget = replica.NewBudget(1 << 20)
			}
			if m.Budget.CatchUp(g.now, func(wire.GroupID) {}); m.Leading() && slices.Contains(ids, m.Self) {
				m.Backlogged(g.now)
			}
		}
	}
	return g.members[1].Term() - term
}

func TestASlowLeaderLosesItsGroupOnceAndGetsItBackLater(t *testing.T) {
	g := newGroup(t)
	if elections := g.overload(4*time.Second, 1) + g.overload(10*time.Second); elections != 0 {
		t.Errorf("a short backlog has caused %d elections", elections)
	}
	if elections := g.overload(4*time.Minute, 1); elections != 1 {
		t.Errorf("there have been %d elections", elections)
	}
	g.overload(2 * time.Minute)
	g.wantServing(1)
}

func TestEqualOverloadPassesNoGroupRoundAndRound(t *testing.T) {
	g := newGroup(t)
	if elections := g.overload(time.Minute, 1, 2, 3); elections > 4 {
		t.Errorf("there have been %d elections", elections)
	}
	if elections := g.overload(4*time.Minute, 1, 2, 3); elections != 0 {
		t.Errorf("each node has had its trial, and there have been %d more elections", elections)
	}
	g.wantServing(1)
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
