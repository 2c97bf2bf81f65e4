package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A drowsyGroup runs its replicas as a node does: they sleep when they can, and then get no Tick or Advance.
type drowsyGroup struct {
	*group
	alters func(from wire.NodeID, back *wire.BeatBack) // may be nil
	wakes  int
}

func newDrowsyGroup(t *testing.T) *drowsyGroup {
	g := &drowsyGroup{group: newQuickGroup(t)}
	for _, m := range g.running() {
		m.Sleepers = new(replica.Sleepers)
	}
	g.run(time.Second)
	g.wantAsleep(1, 2, 3)
	return g
}

func (g *drowsyGroup) run(d time.Duration) {
	for end := g.now + d; g.now < end; {
		g.now += replica.BeatEvery
		for _, m := range g.running() {
			if m.Sleepers.Tick(g.now); !m.Asleep() {
				g.must(m.Tick(g.now))
			}
			g.beat(m)
		}
		g.settle()
		for _, m := range g.running() {
			if !m.Asleep() && m.Idle(g.now) {
				m.Sleep(g.now, func() { g.wakes++ })
			}
		}
	}
}

// settle holds the same rule as the group's.
func (g *drowsyGroup) settle() {
	for busy := true; busy; {
		for _, m := range g.running() {
			if !m.Asleep() {
				g.must(m.Advance(g.now))
			}
		}
		if serving := g.serving(); len(serving) > 1 {
			g.t.Fatalf("nodes %v serve at once", serving)
		}
		queue := g.queue
		g.queue, busy = nil, len(queue) > 0
		for _, deliver := range queue {
			deliver()
		}
	}
}

func (g *drowsyGroup) beat(m *member) {
	for _, to := range m.Peers() {
		claims, back := m.Sleepers.Claims(nil, to), &wire.BeatBack{SentAt: g.now}
		if claim, ok := m.Claim(); ok && !m.Asleep() {
			claims = append(claims, claim)
		}
		for i := range claims {
			claims[i].Pledge = g.pledge
		}
		m.send(to, func(peer *member) {
			back.Supports = peer.Sleepers.Support(nil, m.Self, claims, g.now, func(claim wire.Claim) (wire.Support, bool) {
				return peer.Support(m.Self, claim, g.now)
			})
			if g.alters != nil {
				g.alters(to, back)
			}
			peer.send(m.Self, func(leader *member) {
				leader.Sleepers.Supported(to, back, g.now, func(support wire.Support) {
					if support.Group == leader.Group {
						leader.Supported(to, support, back.SentAt, g.now)
					}
				})
			})
		})
	}
}

func (g *drowsyGroup) wantAsleep(ids ...wire.NodeID) {
	g.t.Helper()
	for _, m := range g.running() {
		if m.Asleep() != slices.Contains(ids, m.Self) {
			g.t.Fatalf("node %d is asleep: %v; want %v", m.Self, m.Asleep(), ids)
		}
	}
}

func TestASleepingGroupKeepsItsLeaseAndItsPromises(t *testing.T) {
	g := newDrowsyGroup(t)
	g.wakes = 0
	g.run(time.Minute)
	g.wantServing(1)
	sign, _ := g.members[2].Follows(g.now)
	if g.wakes > 0 || g.members[2].Leader(g.now) != 1 || sign.Leader != 1 || sign.ElectsUntil != 0 {
		t.Fatalf("after %d wake-ups, a follower says %+v", g.wakes, sign)
	}
	if !g.write(1, "a") {
		t.Fatal("a write does not wake the group")
	}
	g.run(time.Second)
	g.wantAsleep(1, 2, 3)
}

// Node 3 loses the leader and campaigns, and its request wakes node 2.
func TestAFollowerWakesWithThePromiseThatWasMadeForIt(t *testing.T) {
	g := newDrowsyGroup(t)
	g.run(5 * time.Second)
	g.sever(1, 3)
	g.now += ms
	g.members[2].Wake()
	if g.members[2].Leader(g.now) != 1 || g.members[2].WakeAt() < g.now+quick.Bound {
		t.Fatal("it has forgotten its promise")
	}
	term := g.members[1].Term()
	if g.run(5 * time.Second); g.members[2].Term() != term {
		t.Fatal("it has helped to depose its leader")
	}
	g.wantServing(1)
}

func TestASleepingLeaderIsReplacedAsSoonAsOneThatIsAwake(t *testing.T) {
	awake, asleep := newQuickGroup(t), newDrowsyGroup(t)
	awake.isolate(1)
	asleep.isolate(1)
	for range 20 {
		awake.run(replica.BeatEvery)
		asleep.run(replica.BeatEvery)
		if !slices.Equal(awake.serving(), asleep.serving()) || awake.members[1].Leading() != asleep.members[1].Leading() {
			t.Fatalf("nodes %v serve, and after a sleep %v", awake.serving(), asleep.serving())
		}
	}
	if len(asleep.serving()) != 1 {
		t.Fatal("nobody took over")
	}
}

func TestOnlyAnAnswerThatNamesASleeperRenewsItsLease(t *testing.T) {
	for name, alter := range map[string]func(*wire.Support){
		"of another group":  func(s *wire.Support) { s.Group++ },
		"without a promise": func(s *wire.Support) { s.Promised = false },
		"in a later term":   func(s *wire.Support) { s.Term++ },
	} {
		g := newDrowsyGroup(t)
		g.alters = func(_ wire.NodeID, back *wire.BeatBack) {
			for i := range back.Supports {
				alter(&back.Supports[i])
			}
		}
		if g.run(2 * replica.BeatEvery); g.members[1].ServesAt(g.now + ms) {
			t.Errorf("a support %s renews the lease", name)
		}
	}
}
