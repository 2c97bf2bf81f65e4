package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
)

func TestAFollowerThatCannotApplyStillCommits(t *testing.T) {
	g := newGroup(t)
	g.isolate(3)
	slow := g.members[2]
	slow.slowReads = true
	before := slow.Log().Applied()
	if !g.write(1, "one") || !g.write(1, "two") {
		t.Fatal("the writes were not committed")
	}
	if g.run(time.Second); slow.Log().Applied() != before {
		t.Fatal("it applied an entry that was not prepared")
	}
	slow.slowReads = false
	g.heal()
	g.wantConverged()
}

func TestNoFollowerAppliesAheadOfItsLeader(t *testing.T) {
	g := newGroup(t)
	leader := g.members[1]
	leader.slowReads = true
	g.write(1, "a split")
	g.write(1, "the next")
	g.run(time.Second)
	for _, m := range g.running() {
		if m.Log().Applied() > leader.Log().Applied() {
			t.Errorf("node %d has applied entry %d, and its leader only %d", m.Self, m.Log().Applied(), leader.Log().Applied())
		}
	}
	leader.slowReads = false
	g.wantConverged()
}

// The log gives Raft no entry for an append that is out of turn. Its reads for applying, and before a campaign, must get one.
func TestABacklogBeyondTheCacheIsReadBackInSteps(t *testing.T) {
	g := newGroup(t)
	g.budget = replica.NewBudget(300 << 10)
	g.start(2, g.members[2].disk, true)
	g.run(2 * time.Second)
	g.members[2].slowReads = true
	for i := range 40 {
		if !g.write(1, strings.Repeat("x", 100<<10+i)) {
			t.Fatal("a write was not committed")
		}
	}
	g.run(time.Second)
	if behind := g.members[2].Unapplied(); behind < 2<<20 {
		t.Fatalf("the follower has only %d bytes to apply", behind)
	}
	g.isolate(2)
	g.run(3 * time.Second)
	g.heal()
	g.members[2].slowReads = false
	g.wantConverged()
}

func TestRaftKeepsNoPartOfAProposal(t *testing.T) {
	g := newGroup(t)
	leader, words := g.members[1], []string{"one", "two", "six"}
	first := leader.Log().Last().Index + 1
	for _, word := range words { // each in the room of the one before, whose appends are still on their way
		leader.Propose([]byte(word))
		g.must(leader.Advance(g.now))
	}
	g.settle()
	for i, word := range words {
		if got := g.committed[first+uint64(i)]; got != word {
			t.Errorf("%q was committed as %q", word, got)
		}
	}
}
