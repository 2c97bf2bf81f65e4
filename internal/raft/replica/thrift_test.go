package replica_test

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A pacedGroup is a thrifty group whose followers take a given time to answer.
type pacedGroup struct {
	*group
	takes    [4]time.Duration // by id
	appends  [4]int
	messages int
	alarms   int // the times that the leader had to wake for a late follower
	inFlight map[*raftpb.Message]time.Duration
	order    []*raftpb.Message
}

const step = 100 * time.Microsecond

func newPacedGroup(t *testing.T, second, third time.Duration) *pacedGroup {
	g := &pacedGroup{group: startGroup(t, true), takes: [4]time.Duration{2: second, 3: third}, inFlight: map[*raftpb.Message]time.Duration{}}
	g.intercept = func(m *raftpb.Message) bool {
		if g.messages++; m.GetType() == raftpb.MsgApp {
			g.appends[m.GetTo()]++
		}
		if m.GetType() != raftpb.MsgAppResp {
			return false
		}
		g.inFlight[m], g.order = g.now+g.takes[m.GetFrom()], append(g.order, m)
		return true
	}
	g.writeFor(5 * time.Second)
	return g
}

// pass lets one step of time go by.
func (g *pacedGroup) pass() {
	if g.now += step; g.now%replica.BeatEvery == 0 {
		g.now -= replica.BeatEvery
		g.run(replica.BeatEvery)
	}
	waiting := g.order
	g.order = nil
	for _, m := range waiting {
		if g.inFlight[m] > g.now {
			g.order = append(g.order, m)
		} else if !g.members[m.GetFrom()].paused {
			g.members[m.GetTo()].receive(m)
		}
	}
	if g.members[1].lateAt <= g.now {
		g.alarms++
	}
	g.settle()
}

// writeFor writes every 10 ms, or after the last write. It returns how long each took.
func (g *pacedGroup) writeFor(length time.Duration) (took []time.Duration) {
	g.appends, g.messages, g.alarms = [4]int{}, 0, 0
	for leader, end := g.members[1], g.now+length; g.now < end; {
		began := g.now
		for g.write(1, "entry"); leader.Log().Applied() < leader.Log().Last().Index; g.pass() {
			if g.now > began+time.Second {
				g.t.Fatal("a write is not committed")
			}
		}
		for took = append(took, g.now-began); g.now < began+10*time.Millisecond; {
			g.pass()
		}
	}
	return took
}

func longerThan(limit time.Duration, took []time.Duration) (slow []time.Duration) {
	for _, d := range took {
		if d > limit {
			slow = append(slow, d)
		}
	}
	return slow
}

func TestOnlyTheQuickerFollowerGetsEachAppendAtOnce(t *testing.T) {
	for quick, slow := range map[wire.NodeID]wire.NodeID{2: 3, 3: 2} {
		var takes [4]time.Duration
		takes[quick], takes[slow] = 5*step, 10*step
		g := newPacedGroup(t, takes[2], takes[3])
		took := g.writeFor(time.Second)
		if slowWrites := longerThan(5*step, took); slowWrites != nil || g.alarms > 0 {
			t.Errorf("writes took %v, and the leader woke %d times for a late follower", slowWrites, g.alarms)
		}
		// Each append has its answer, and no message only tells of a commit.
		if g.appends[quick] != len(took) || g.appends[slow] != 10 || g.messages != 2*(len(took)+10) {
			t.Errorf("%d writes took appends %v, and %d messages in all", len(took), g.appends, g.messages)
		}
		g.run(replica.BeatEvery)
		for _, m := range g.running() {
			if m.Log().Applied() != g.members[1].Log().Applied() {
				t.Errorf("a heartbeat later, node %d is at entry %d", m.Self, m.Log().Applied())
			}
		}
	}
}

func TestAFollowerThatFailsDelaysOneWrite(t *testing.T) {
	for name, fail := range map[string]func(g *pacedGroup){
		"dead": func(g *pacedGroup) { g.members[2].paused = true },
		"slow": func(g *pacedGroup) { g.takes[2] = 50 * time.Millisecond },
		"disk": func(g *pacedGroup) { g.members[2].slowDisk = true },
	} {
		g := newPacedGroup(t, 5*step, 10*step)
		fail(g)
		if slow := longerThan(10*step, g.writeFor(3*time.Second)); len(slow) != 1 || slow[0] > 5*time.Millisecond || g.alarms != 1 {
			t.Errorf("%s: writes took %v, and the leader woke %d times for a late follower", name, slow, g.alarms)
		}

		g.members[2].paused, g.takes[2] = false, 5*step
		g.members[2].finishSync()
		g.writeFor(5 * time.Second)
		if slow := longerThan(5*step, g.writeFor(time.Second)); slow != nil {
			t.Errorf("%s: once it is well, writes take %v", name, slow)
		}
	}
}

func TestNoFollowerIsLeftFarBehind(t *testing.T) {
	g := newPacedGroup(t, 0, 10*step)
	for range 500 {
		g.write(1, strings.Repeat("x", 1000))
		g.pass()
		last := g.members[1].Log().Last().Index
		if g.members[1].Log().Applied() < last {
			t.Fatalf("entry %d waits for the slower follower", last)
		}
		if second, third := g.members[2].Log(), g.members[3].Log(); second.Applied()+20 < last || third.Last().Index+40 < last {
			t.Fatalf("of %d entries node 2 has applied %d, and node 3 has %d", last, second.Applied(), third.Last().Index)
		}
	}
}

func TestAHandoverDoesNotWaitForHeldAppends(t *testing.T) {
	g := newPacedGroup(t, 10*step, 5*step)
	g.write(1, "held for node 2")
	g.members[1].Group = 1 // a shard, whose first choice is that node
	g.members[1].Leave(g.now)
	for range 50 {
		g.pass()
	}
	if !g.members[2].Ready() {
		t.Error("node 2 has not taken over")
	}
}

// Node 1 led, and has an entry that nobody else has. The next leader's heartbeat says
// that it has applied another at that index.
func TestAHeartbeatCommitsNoEntryOfAnotherTerm(t *testing.T) {
	g := newGroup(t)
	g.isolate(1)
	g.write(1, "never committed")
	g.run(3 * time.Second)
	g.intercept = func(m *raftpb.Message) bool { return m.GetTo() == 1 && m.GetType() == raftpb.MsgApp }
	g.heal()
	g.run(time.Second)
	if old := g.members[1]; old.Leading() || old.Log().Applied() == old.Log().Last().Index {
		t.Error("node 1 has applied its own entry")
	}
	g.intercept = nil
	g.wantConverged()
}
