package node

import (
	"cmp"
	"iter"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/node/space"
	"github.com/lanternway/lethe/internal/node/upkeep"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A group joins a replica to the machine that its log drives, and to those who
// wait for it. It is the replica's Env.
type group struct {
	node    *Node
	id      wire.GroupID
	replica *replica.Replica
	machine machine
	listed  *wire.Shard // its entry in the map, if it has one yet
	dirty   bool
	counted uint64 // the last entry that the node's rest has counted
	applied int    // entries, and rows in batches, since the last advance ended

	term      uint64        // in which this node leads, or zero
	tookOver  time.Duration // when it last began to
	proposals []proposal    // of that term, in log order and with consecutive ids
	waiting   []waitingRead
	destroyed bool // so it holds no call
	heldCalls []heldCall
	alarmAt   time.Duration // see setAlarm
	proposed  uint64

	snapshots snapshots
	health    health.Replica
	upkeep    *upkeep.Replica
	space     *space.Replica
}

// A machine is a group's state: a shard's or the control group's.
type machine interface {
	// apply adds an entry's effects to a batch, marks it and commits it.
	apply(raw *raftpb.Entry, mark func(kv.Batch)) (applied, error)
	// load reads the state from the store.
	load(r kv.Reader) error
	// clear commits a batch that deletes the whole state. Nothing is applied
	// before the next load.
	clear(b kv.Batch) error
	spans(r kv.Reader) []kv.Span
	// snapshot returns the state as of now, in the form that all replicas share.
	snapshot() kv.Snapshot
	// lead starts the work that falls to a ready leader. It runs on every beat.
	lead(now time.Duration)
	// storeFence returns the one that the group's own log has had.
	storeFence() memory.Version
}

// applied is what an entry returned.
type applied struct {
	shard.Outcome
	replies []wire.Reply
	took    time.Duration // to evaluate a batch of background work
}

type proposal struct {
	id    uint64
	kind  wire.EntryKind
	at    time.Duration
	time  memory.Time
	write write.Proposer // or nil
	plain bool           // that needs only its outcome
	// done may be nil. It gets nil if the term ended first, and the entry may then still apply.
	done func(*applied)
}

func (p *proposal) end(result *applied) {
	if p.write != nil && result == nil {
		p.write.Applied(nil)
	} else if p.write != nil {
		p.write.Applied(&result.Outcome)
	}
	if p.done != nil {
		p.done(result)
	}
}

type waitingRead struct {
	arrived time.Duration
	done    func(_ replica.Leadership, confirmed bool)
}

func (n *Node) newGroup(id wire.GroupID, m machine) *group {
	g := &group{node: n, id: id, machine: m, proposed: n.random.Uint64()}
	asShard, _ := m.(upkeep.Shard)
	g.upkeep = n.keeper.NewReplica(id, g, asShard)
	g.space = n.space.NewReplica(id, spaceGroup{g})
	return g
}

// partsOf yields the same part of each group.
func partsOf[T any](groups []*group, part func(*group) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, g := range groups {
			if !yield(part(g)) {
				return
			}
		}
	}
}

// start loads the group from the store, and adds it to its node.
func (g *group) start(roster wire.Roster, diskCurrent bool) (err error) {
	n := g.node
	if err = n.recoverInstall(g.id); err != nil {
		return err
	}
	if err = n.read(g.machine.load); err != nil {
		return err
	}
	cfg := replica.Config{Self: n.cfg.ID, Group: g.id, Roster: roster, DiskCurrent: diskCurrent, Held: n.held, QuorumReads: n.cfg.QuorumReads}
	if g.id != wire.ControlGroup { // whose entries mostly ride on heartbeats
		cfg.Thrift, cfg.Budget, cfg.Sleepers = &n.thrift, n.budget, &n.sleep.sleepers
	}
	if g.replica, err = replica.Open(cfg, g, n.keys, cmp.Or(n.cfg.OpeningSince, n.startedAt)); err != nil {
		return err
	}
	g.health.Replica = g.replica
	n.addGroup(g)
	return nil
}

// touch has the next Flush advance the group.
func (g *group) touch() {
	if !g.dirty {
		g.replica.Wake()
		g.dirty = true
		g.node.dirty = append(g.node.dirty, g)
	}
}

func (g *group) tick(now time.Duration) {
	g.touch()
	g.replica.Answering = g.answersBatches()
	g.replica.Unable = g.node.clock.Present(now) == 0 || g.node.succession.unlooked.Load()
	g.excuseOversleeping(now)
	g.node.stop(g.replica.Tick(now))
	g.preventReplay()
	g.tickSnapshots(now)
	if g.replica.Ready() {
		g.machine.lead(now)
		if move := g.move(); move != nil {
			g.replica.Pursue(move, g.machine.storeFence(), g.node.clock.Present(now), now)
		}
	}
	if s, ok := g.machine.(*shardGroup); ok {
		s.evidence.Tick(now)
		s.keepOwnTail()
		s.followRepair(now)
	}
	g.upkeep.Tick(now)
}

func (g *group) advance(now time.Duration) {
	g.dirty = false
	if g.node.stop(g.replica.Advance(now)); g.node.err != nil {
		return
	}
	if applied := g.replica.Log().Applied(); applied != g.counted && g.id != wire.ControlGroup {
		g.counted = applied
		g.node.rest.applied++
	}
	if g.applied = 0; g.replica.Behind() {
		g.node.loop.Post(func(time.Duration) { g.touch() })
	}
	g.noteTerm(now)
	g.setAlarm(now)
	g.releaseCalls(now)
	waiting := g.waiting
	g.waiting = nil
	for _, read := range waiting {
		if leads, confirmed := g.replica.LeadsAt(read.arrived); confirmed || g.term == 0 {
			read.done(leads, confirmed)
		} else {
			g.waiting = append(g.waiting, read)
		}
	}
}

// noteTerm gives up on proposals when the term in which this node led has ended.
func (g *group) noteTerm(now time.Duration) {
	if s, ok := g.machine.(*shardGroup); ok {
		s.followTerm()
	}
	term, since := g.replica.Tenure()
	if term == g.term {
		return
	}
	abandoned := g.proposals
	g.term, g.proposals = term, nil
	for _, p := range abandoned {
		p.end(nil)
	}
	if term != 0 {
		g.node.cfg.Logger.Info("leading", "group", g.id, "term", term)
		g.tookOver, g.node.peers.confirmAfter = since, now
	}
}

// propose appends an entry to the log, unless this node cannot commit it now.
func (g *group) propose(e *wire.Entry, now time.Duration, p proposal) bool {
	if len(e.Body) > wire.MaxEntryBytes {
		// Whoever made it lacks a bound. Logged, it could keep every later entry from committing.
		g.node.cfg.Logger.Error("an entry is too large to log", "group", g.id, "kind", e.Kind, "bytes", len(e.Body))
		return false
	}
	g.noteTerm(now)
	e.Proposal, p.id, p.kind, p.at, p.time = g.proposed+1, g.proposed+1, e.Kind, now, e.Time
	if !g.replica.Propose(g.node.encode(e)) {
		return false
	}
	g.proposals, g.proposed = append(g.proposals, p), p.id
	g.schedule(p.write, now)
	return true
}

// encode returns an entry's binary form, which is good until the next call.
func (n *Node) encode(e *wire.Entry) []byte {
	c := codec.Encoder(n.entryRoom[:0])
	e.Code(&c)
	return c.Buffer()
}

// confirm calls done once a read that arrived at the given time may be served
// here, or cannot be.
func (g *group) confirm(arrived time.Duration, done func(confirmed bool)) {
	g.awaitLeadership(arrived, func(_ replica.Leadership, confirmed bool) { done(confirmed) })
}

func (g *group) awaitLeadership(arrived time.Duration, done func(_ replica.Leadership, confirmed bool)) {
	g.waiting = append(g.waiting, waitingRead{arrived, done})
	if g.replica.Leading() && !g.replica.ServesAt(arrived) {
		g.node.peers.confirmAfter = max(g.node.peers.confirmAfter, arrived)
	}
	g.touch()
}

// Send implements replica.Env.
func (g *group) Send(to wire.NodeID, topic wire.Topic, body codec.Codable) {
	g.node.send(to, topic, g.id, body)
}

// SendRaft implements replica.Env.
func (g *group) SendRaft(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgSnap {
		g.sendSnapshot(m)
		return
	}
	g.node.sendRaft(g.id, m)
}

// AfterSync implements replica.Env.
func (g *group) AfterSync(wrote bool, f func()) {
	g.node.syncer.AfterSync(wrote, func() {
		if f != nil {
			f()
			g.touch()
		}
	})
}

// RosterChanged implements replica.Env.
func (g *group) RosterChanged() {
	g.node.cfg.Logger.Info("has a new roster", "group", g.id, "roster", g.replica.Roster)
	g.node.meetPeers()
}

// Lost implements replica.Env.
func (g *group) Lost(id wire.NodeID) bool { return g.node.isLost(id) }

// Spared implements replica.Env.
func (g *group) Spared(absentee wire.NodeID) {
	g.node.cfg.Logger.Info("rejoins without one member's answer", "group", g.id, "absent", absentee)
}

// Fenced implements replica.Env.
func (g *group) Fenced(version memory.Version) bool { return g.node.storeFence() >= version }

// Jitter implements replica.Env.
func (g *group) Jitter(limit time.Duration) time.Duration {
	return time.Duration(g.node.random.Int64N(int64(limit)))
}
