package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAFollowerKnowsThatItIsFarBehind(t *testing.T) {
	g := newGroup(t)
	follower := g.members[3]
	g.intercept = func(m *raftpb.Message) bool { return m.GetTo() == 3 } // it still gets the beats
	for _, step := range []struct {
		writes  int
		keepsUp bool
	}{{10, true}, {wire.NearEntries, false}} {
		for range step.writes {
			g.write(1, "x")
		}
		if g.run(time.Second); follower.Leader(g.now) != 1 || follower.KeepsUp(g.now) != step.keepsUp {
			t.Fatalf("after %d more writes: leader %d, keeps up %v", step.writes, follower.Leader(g.now), follower.KeepsUp(g.now))
		}
	}
	g.intercept = nil
	g.until("it keeps up again", func() bool { return follower.KeepsUp(g.now) })
}
