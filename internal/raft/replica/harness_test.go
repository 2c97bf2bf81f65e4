package replica_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A group is three replicas, at first, whose every message a test can stop. It holds two
// rules all along: no two replicas serve at once, and none applies an entry
// where another has applied a different one.
type group struct {
	t         *testing.T
	now       time.Duration
	random    *rand.Rand
	members   [8]*member // by id
	move      *wire.Relocation
	queue     []func()
	cut       map[[2]wire.NodeID]bool
	intercept func(m *raftpb.Message) (taken bool)
	lost      []wire.NodeID
	deaf      wire.NodeID // to its peers' rosters, and to the commits in their heartbeats
	committed map[uint64]string
	thrifty   bool
	pledge    wire.Pledge     // that claims ask for
	fenced    bool            // at this binary's store version
	fence     memory.Version  // in its log
	budget    *replica.Budget // of those that start from now on
}

type member struct {
	*replica.Replica
	group  *group
	disk   *memkv.Store
	paused bool
	lateAt time.Duration // by its Thrift, if it has one
	// While its disk is slow, what waits for a sync gathers in unsynced.
	slowDisk  bool
	slowReads bool // no entry is prepared
	unsynced  []func()
	// What is sent to it takes hearsAfter to arrive.
	hearsAfter time.Duration
	underWay   map[time.Duration][]func()
	// As its node has heard them from the control group.
	sidelines wire.Sidelines
	ruling    *wire.Sidelines
}

var voters = []wire.NodeID{1, 2, 3}

// newGroup returns a group that node 1 leads.
func newGroup(t *testing.T) *group { return startGroup(t, false) }

func startGroup(t *testing.T, thrifty bool) *group {
	g := &group{t: t, thrifty: thrifty, fence: fenceFor(t), random: rand.New(rand.NewPCG(1, 1)), cut: map[[2]wire.NodeID]bool{}, committed: map[uint64]string{}}
	for _, id := range voters {
		g.start(id, memkv.New(), false)
	}
	g.run(2 * time.Second)
	g.wantServing(1)
	return g
}

func (g *group) must(err error) {
	if g.t.Helper(); err != nil {
		g.t.Fatal(err)
	}
}

func (g *group) start(id wire.NodeID, disk *memkv.Store, current bool) {
	m := &member{group: g, disk: disk}
	var err error
	cfg := replica.Config{Self: id, Roster: wire.Roster{Voters: voters}, DiskCurrent: current, Budget: g.budget}
	if g.thrifty {
		cfg.Thrift = new(replica.Thrift)
	}
	m.Replica, err = replica.Open(cfg, m, disk, g.now)
	g.must(err)
	g.members[id] = m
}

func (g *group) running() []*member {
	return slices.DeleteFunc(slices.Clone(g.members[:]), func(m *member) bool { return m == nil })
}

func (g *group) sever(a, b wire.NodeID) {
	g.cut[[2]wire.NodeID{a, b}], g.cut[[2]wire.NodeID{b, a}] = true, true
}

func (g *group) isolate(id wire.NodeID) {
	for other := range g.members {
		g.sever(id, wire.NodeID(other))
	}
}

func (g *group) heal() { clear(g.cut) }

func (g *group) run(d time.Duration) {
	for end := g.now + d; g.now < end; {
		g.now += replica.BeatEvery
		for _, m := range g.running() {
			if !m.paused {
				g.queue = append(g.queue, m.underWay[g.now]...)
				g.must(m.Tick(g.now))
				if m.beat(); g.move != nil {
					m.Pursue(g.move, g.fence, 0, g.now)
				}
			}
		}
		g.settle()
	}
}

func (g *group) settle() {
	for busy := true; busy; {
		for _, m := range g.running() {
			if !m.paused {
				if g.must(m.Advance(g.now)); m.Thrift != nil {
					m.lateAt = m.Thrift.Release(g.now)
				}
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

func (g *group) serving() (ids []wire.NodeID) {
	for _, m := range g.running() {
		if m.ServesAt(g.now) {
			ids = append(ids, m.Self)
		}
	}
	return ids
}

func (g *group) wantServing(ids ...wire.NodeID) {
	if g.t.Helper(); !slices.Equal(g.serving(), ids) {
		g.t.Fatalf("nodes %v serve, want %v", g.serving(), ids)
	}
}

// write proposes at a leader, and reports whether the entry was committed.
func (g *group) write(at wire.NodeID, data string) bool {
	proposed := g.members[at].Propose([]byte(data))
	g.settle()
	return proposed && g.committed[g.members[at].Log().Last().Index] == data
}

// wantConverged checks that one node serves and all have the whole log.
func (g *group) wantConverged() {
	g.t.Helper()
	g.run(5 * time.Second)
	if serving := g.serving(); len(serving) != 1 || !g.write(serving[0], "last") {
		g.t.Fatalf("nodes %v serve, and no write gets through", serving)
	}
	g.run(2 * replica.BeatEvery) // followers hear of a commit with the next heartbeat
	for _, m := range g.running() {
		if rejoining, _ := m.Rejoining(); rejoining || g.committed[m.Log().Applied()] != "last" {
			g.t.Fatalf("node %d is at entry %d, rejoining %v", m.Self, m.Log().Applied(), rejoining)
		}
	}
}

func (m *member) send(to wire.NodeID, deliver func(*member)) {
	if g, peer := m.group, m.group.members[to]; !g.cut[[2]wire.NodeID{m.Self, to}] && peer != nil && !peer.paused {
		if peer.hearsAfter == 0 {
			g.queue = append(g.queue, func() { deliver(peer) })
			return
		}
		at := g.now + peer.hearsAfter
		peer.underWay[at] = append(peer.underWay[at], func() { deliver(peer) })
	}
}

func (m *member) beat() {
	claim, ok := m.Claim()
	if !ok {
		return
	}
	claim.Pledge = m.group.pledge
	for _, to := range m.Peers() {
		g, sentAt, claim := m.group, m.group.now, claim
		if to == g.deaf {
			claim.Applied = 0
		}
		m.send(to, func(peer *member) {
			if support, answered := peer.Support(m.Self, claim, g.now); answered {
				peer.send(m.Self, func(leader *member) { leader.Supported(to, support, sentAt, g.now) })
			}
		})
	}
}

func (m *member) Send(to wire.NodeID, _ wire.Topic, body codec.Codable) {
	m.send(to, func(peer *member) {
		switch body := body.(type) {
		case *wire.Ask:
			peer.Answer(m.Self, body, m.group.now)
		case *wire.Confirmation:
			peer.Confirmed(body)
		case *wire.Settling:
			m.group.must(peer.TakeSettling(m.Self, body))
		case *wire.Straw:
			peer.TakeStraw(m.Self, body, m.group.now)
		case *wire.Roster:
			if to != m.group.deaf {
				m.group.must(peer.Compare(m.Self, body))
			}
		case *wire.Answer:
			m.group.must(peer.Answered(m.Self, body, m.group.now))
		}
	})
}

func (m *member) SendRaft(msg *raftpb.Message) {
	if g := m.group; g.intercept == nil || !g.intercept(msg) {
		m.send(wire.NodeID(msg.GetTo()), func(peer *member) { peer.receive(msg) })
	}
}

func (m *member) receive(msg *raftpb.Message) {
	if msg.GetType() == raftpb.MsgSnap {
		m.group.must(m.StepSnapshot(msg, m.group.now))
	} else {
		m.Step(msg, m.group.now)
	}
}

func (m *member) AfterSync(_ bool, f func()) {
	switch {
	case f == nil:
	case m.slowDisk:
		m.unsynced = append(m.unsynced, f)
	default:
		m.group.queue = append(m.group.queue, f)
	}
}

func (m *member) finishSync() {
	m.group.queue, m.slowDisk, m.unsynced = append(m.group.queue, m.unsynced...), false, nil
}

func (m *member) Prepare([]*raftpb.Entry) bool { return !m.slowReads }

func (*member) Settle() {}

func (m *member) Apply(entry *raftpb.Entry, mark func(kv.Batch)) error {
	g, data := m.group, string(entry.GetData())
	if known, ok := g.committed[entry.GetIndex()]; ok && known != data {
		g.t.Fatalf("node %d applies %q as entry %d, which was committed as %q", m.Self, data, entry.GetIndex(), known)
	}
	g.committed[entry.GetIndex()] = data
	b := m.disk.Batch()
	mark(b)
	return b.Commit()
}

func (m *member) Install(mark func(kv.Batch), done func()) error {
	b := m.disk.Batch()
	mark(b)
	m.group.queue = append(m.group.queue, done)
	return b.Commit()
}

func (m *member) RosterChanged() {}

func (m *member) Tired() bool { return false }

func (m *member) Lost(id wire.NodeID) bool { return slices.Contains(m.group.lost, id) }

func (m *member) Fenced(memory.Version) bool { return m.group.fenced }

func (m *member) Sidelines() *wire.Sidelines { return &m.sidelines }

func (m *member) Ruling() *wire.Sidelines { return m.ruling }

func (*member) Spared(wire.NodeID) {}

func (m *member) Jitter(limit time.Duration) time.Duration {
	return time.Duration(m.group.random.Int64N(int64(limit)))
}

func (*member) Preload(_, _ uint64, done func()) { done() }
