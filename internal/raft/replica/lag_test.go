package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/raft/replica"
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

// An operator may replace the next disk as soon as this one is said to keep up.
func TestEmptyDiskKeepsUpOnlyOnceItHasSynced(t *testing.T) {
	g := newGroup(t)
	g.write(1, "a")
	g.start(3, memkv.New(), false)
	m := g.members[3]
	g.intercept = func(msg *raftpb.Message) bool {
		m.slowDisk = m.slowDisk || msg.GetTo() == 3 && len(msg.GetEntries()) > 0 && msg.GetIndex() == 0
		return false
	}
	g.run(3 * time.Second)
	if m.Log().Last() != g.members[1].Log().Last() {
		t.Fatal("it has not been sent the log")
	}
	if rejoining, _ := m.Rejoining(); !rejoining || m.KeepsUp(g.now) {
		t.Fatal("it counts as caught up, by entries that a kill would take back")
	}
	g.intercept = nil
	m.finishSync()
	if g.run(time.Second); !m.KeepsUp(g.now) {
		t.Fatal("it does not count as caught up after the sync")
	}
}

func TestSnapshotCountsAsKeepingUpOnlyOnceItIsSynced(t *testing.T) {
	g := newGroup(t)
	g.isolate(3)
	g.write(1, "a")
	g.write(1, "b")
	log, m := g.members[1].Log(), g.members[3]
	g.must(log.TrimThrough(log.Applied()))
	g.intercept = func(msg *raftpb.Message) bool {
		m.slowDisk = m.slowDisk || msg.GetType() == raftpb.MsgSnap
		return false
	}
	g.heal()
	if g.run(time.Second); m.Log().Applied() != log.Applied() || m.KeepsUp(g.now) {
		t.Fatalf("it is at entry %d of %d, and keeps up: %v", m.Log().Applied(), log.Applied(), m.KeepsUp(g.now))
	}
	m.finishSync()
	if g.run(time.Second); !m.KeepsUp(g.now) {
		t.Fatal("it does not count as caught up after the sync")
	}
}

// Its node would otherwise count as sick for winning a slow election, and give up all its other shards.
func TestTimeWithoutALeaderIsNoLag(t *testing.T) {
	g := newGroup(t)
	g.intercept = func(m *raftpb.Message) bool { return m.GetTo() == 3 && m.GetType() == raftpb.MsgApp }
	g.write(1, "x")
	g.run(200 * time.Millisecond)
	g.isolate(1)
	g.isolate(2)
	g.run(6 * time.Second)
	g.heal()
	m := g.members[3]
	if g.until("it has a leader", func() bool { return m.Leader(g.now) != 0 }); m.Overdue(g.now) >= replica.NearTime {
		t.Fatalf("it is overdue by %v", m.Overdue(g.now))
	}
	if g.run(3 * time.Second); m.Overdue(g.now) < replica.NearTime {
		t.Fatalf("still without the entry, it is overdue by only %v", m.Overdue(g.now))
	}
}
