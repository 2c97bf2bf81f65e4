package replica_test

import (
	"testing"
	"time"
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
