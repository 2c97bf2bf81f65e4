package node

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/release"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/wire"
)

// A node counts as up for this long after it checks in.
const upFor = 2 * time.Second

// A controlGroup is the control group on one of its voters. Its leader gathers
// calls and reports, and logs them with one command in flight at a time.
type controlGroup struct {
	*group
	state   *control.Machine
	answers sharedAnswers // of that state

	next     wire.Command // the leader's own part of it
	queue    control.Queue
	dated    map[*wire.Call]struct{} // the calls with a not-after time, until their reply
	urgent   bool                    // more is waiting than some renewals, which can wait for a tick
	inFlight bool
	leadOwed bool // a round of lead was put off for the command in flight
	raising  bool // into the window
	tickAt   time.Duration
	splitAt  time.Duration
	planner  planner
	naming   []waitingCall // the first is having its turn

	tasks, pulses runner

	// What only the leader knows, from check-ins.
	heardAt map[wire.NodeID]time.Duration
	leaders map[wire.GroupID]wire.NodeID   // the latest that each group has had
	leading map[wire.NodeID][]wire.GroupID // at each node's last check-in
	loads   map[wire.GroupID]wire.ShardLoad
	reports map[wire.NodeID]wire.NodeReport // the latest, with only its losses and troubles
	wellAt  map[wire.NodeID]time.Duration   // see noteWell
}

func (n *Node) openControl(roster wire.Roster) error {
	c := &controlGroup{heardAt: map[wire.NodeID]time.Duration{}, leaders: map[wire.GroupID]wire.NodeID{}, loads: map[wire.GroupID]wire.ShardLoad{}}
	c.leading, c.reports, c.wellAt = map[wire.NodeID][]wire.GroupID{}, map[wire.NodeID]wire.NodeReport{}, map[wire.NodeID]time.Duration{}
	c.dated, c.answers = map[*wire.Call]struct{}{}, sharedAnswers{}
	c.group = n.newGroup(wire.ControlGroup, c)
	if err := c.start(roster, n.syncer.diskCurrent); err != nil {
		return err
	}
	n.control = c
	n.meetPeers()
	return nil
}

func (c *controlGroup) apply(index uint64, e *wire.Entry, mark func(kv.Batch)) (applied, error) {
	clear(c.answers)
	b := c.node.store.Batch()
	replies, err := c.state.Apply(b, index, e)
	if err != nil {
		return applied{}, discard(b, err)
	}
	mark(b)
	if err := b.Commit(); err != nil {
		return applied{}, err
	}
	return applied{replies: replies}, c.node.learn(c.state.Tick(), c.state.View())
}

func (c *controlGroup) load(r kv.Reader) (err error) {
	clear(c.answers)
	c.state, err = control.Load(r, c.node.cfg.StoreVersion)
	return err
}

func (c *controlGroup) clear(b kv.Batch) error { return b.Commit() }

func (c *controlGroup) snapshot() kv.Snapshot { return c.node.keys.Snapshot() }

func (c *controlGroup) spans(kv.Reader) []kv.Span { return []kv.Span{layout.Control()} }

func (c *controlGroup) lead(now time.Duration) {
	c.raiseIntoWindow(now)
	c.orderSplits(now)
	c.planMoves(now)
	if c.leadOwed = c.inFlight; c.leadOwed {
		return
	}
	if c.state.View() == nil {
		c.next.Found, c.urgent = c.node.genesis(), true
	}
	c.runTasks(now)
	if now >= c.tickAt {
		c.next.Tick, c.urgent = true, true
		c.tickAt = max(c.tickAt, now-wire.TickPeriod/2) + wire.TickPeriod
	}
	c.submit(now)
}

func (n *Node) genesis() *wire.Genesis {
	genesis := &wire.Genesis{
		Members: n.cfg.Founders, Control: n.identity.Control, Shards: n.cfg.Shards,
		LeaseTicks:   wire.Tick((n.cfg.LeasePeriod + wire.TickPeriod - 1) / wire.TickPeriod),
		StoreVersion: n.cfg.StoreVersion,
	}
	n.host.Random(genesis.Hasher.Key[:])
	return genesis
}

func (c *controlGroup) submit(now time.Duration) {
	if c.inFlight || !c.urgent && c.replica.Leading() {
		return
	}
	replies := c.queue.Fill(&c.next, c.state)
	e := wire.JSONEntry(wire.CommandEntry, c.next)
	e.Time = c.node.clock.Present(now)
	c.next, c.urgent = wire.Command{}, c.queue.Len() > 0
	c.inFlight = c.propose(e, now, proposal{done: func(result *applied) {
		for i, reply := range replies {
			if result == nil {
				reply(wire.Reply{Err: write.ErrUnknown})
			} else {
				reply(result.replies[i])
			}
		}
		c.inFlight = false
		c.node.loop.At(now, c.submitNext)
	}})
	if !c.inFlight {
		for _, reply := range append(replies, c.queue.Drain()...) {
			c.redirect(now, reply)
		}
	}
}

// submitNext follows a command. Callers can keep one in flight for ever, and lease
// time and the backup target's tasks must not wait for a gap.
func (c *controlGroup) submitNext(now time.Duration) {
	if c.leadOwed && c.replica.Ready() {
		c.lead(now)
	} else {
		c.submit(now)
	}
}

func (c *controlGroup) redirect(now time.Duration, reply func(wire.Reply)) {
	refusal := errNotLeader
	if c.node.belowWindow() { // a caller that gives up shows only its last refusal
		refusal = memory.Errorf(wire.NotLeader, "%s", c.node.errBelowWindow().Message)
	}
	reply(wire.Reply{Err: refusal, Leader: c.replica.Leader(now)})
}

func (c *controlGroup) call(call *wire.Call, now time.Duration, reply func(wire.Reply)) {
	switch reply = c.date(call, reply); {
	case !c.replica.Leading():
		c.redirect(now, reply)
	case c.state.View() == nil:
		reply(wire.Reply{Err: errStarting})
	case c.awaitsWindow(call):
		reply(wire.Reply{Err: c.node.errBelowWindow(), Unlogged: true})
	case call.Verb.Reads() && c.callIsDue(now):
		reply(wire.Reply{Err: errCallIsDue})
	case c.mayBeLate(call, now):
		reply(wire.Reply{Err: write.ErrMayBeLate})
	case call.Verb.Reads():
		c.confirm(now, func(confirmed bool) {
			if confirmed {
				reply(c.answer(call, now))
			} else {
				c.redirect(now, reply)
			}
		})
	case call.Verb == wire.GrantLease && !c.replica.Ready():
		// A grant is checked against the state, which lacks a former leader's last grants.
		c.confirm(now, func(confirmed bool) {
			if confirmed {
				c.enqueue(call, c.node.host.Elapsed(), reply)
			} else {
				c.redirect(now, reply)
			}
		})
	case control.BearsOnNames(call.Verb):
		c.awaitTurn(waitingCall{call, reply}, now)
	default:
		c.enqueue(call, now, reply)
	}
}

func (c *controlGroup) enqueue(call *wire.Call, now time.Duration, reply func(wire.Reply)) {
	call, err := c.state.Admit(call)
	if err == nil {
		err = c.queue.Add(call, reply)
	}
	if err != nil {
		reply(wire.Reply{Err: err, Unlogged: true})
		return
	}
	if c.queue.Len() == 1 {
		// If this node stops leading, no tick will come to answer for it.
		c.node.loop.At(now+2*wire.TickPeriod, c.hurry)
	}
	if call.Verb != wire.RenewLease || c.queue.Full() {
		c.hurry(now)
	}
}

func (c *controlGroup) hurry(now time.Duration) {
	if c.queue.Len() > 0 {
		c.urgent = true
		c.submit(now)
	}
}

func (c *controlGroup) up(id wire.NodeID, now time.Duration) bool {
	heardAt, heard := c.heardAt[id]
	return heard && now-heardAt < upFor
}

func (c *controlGroup) query(call *wire.Call, now time.Duration) wire.Reply {
	reply := c.state.Query(call)
	up := func(id wire.NodeID) bool { return c.up(id, now) }
	describe := func(node *wire.NodeStatus) {
		if node.Up, node.LeadsControl = up(node.ID), node.ID == c.node.cfg.ID; node.Up {
			node.Troubles = c.reports[node.ID].Troubles
			node.Unreached = slices.DeleteFunc(c.unreachedBy(node.ID, now), func(id wire.NodeID) bool { return !up(id) })
			node.Barred = slices.DeleteFunc(slices.Clone(c.reports[node.ID].Lost), c.state.View().Map.IsLost)
		}
	}
	if reply.Node != nil {
		describe(reply.Node)
	}
	if status := reply.Status; status != nil {
		for i := range status.Nodes {
			describe(&status.Nodes[i])
		}
		for i := range status.Shards {
			id := status.Shards[i].ID
			status.Shards[i].NotCurrent = c.notCurrent(&status.Shards[i], now)
			if leader := c.leaders[id]; up(leader) && slices.Contains(c.leading[leader], id) {
				status.Shards[i].Leader = leader
			}
		}
		status.Release = release.Judge(status, c.state.Query(&wire.Call{Verb: wire.GetBackups}).Backups)
	}
	return reply
}

// checkedIn takes a node's heartbeat, and logs its report if that holds news.
func (c *controlGroup) checkedIn(from wire.NodeID, in *wire.CheckIn, now time.Duration) {
	c.heardAt[from], c.leading[from] = now, in.Leading
	for _, id := range in.Leading {
		c.leaders[id] = from
	}
	for _, load := range in.Loads {
		c.loads[load.Shard] = load
	}
	var report *wire.NodeReport
	if json.Unmarshal(in.Report, &report) != nil || report == nil || c.state.View() == nil {
		return
	}
	c.reports[from] = wire.NodeReport{Lost: report.Lost, Troubles: report.Troubles, Unbriefed: report.Unbriefed}
	report.Lost = c.confirmedLosses(report)
	if news := c.state.News(report); news != nil {
		c.queue.AddReport(*news)
		c.hurry(now)
	}
}

// noteWell follows a check-in that came directly. A node is well, and so is not
// replaced, while the answers to those reach it and its disk works.
func (c *controlGroup) noteWell(id wire.NodeID, now time.Duration) {
	if report := c.reports[id]; !report.DiskStalled && !report.Unbriefed {
		c.wellAt[id] = now
	}
}

// unreachedBy returns the nodes that do not answer one: its neighbours, and this leader.
func (c *controlGroup) unreachedBy(id wire.NodeID, now time.Duration) []wire.NodeID {
	report, self := c.reports[id], c.node.cfg.ID
	unreached := slices.Clone(report.Unreached)
	if report.Unbriefed && now-max(c.wellAt[id], c.planner.since) > upFor && !slices.Contains(unreached, self) {
		unreached = append(unreached, self)
	}
	return unreached
}
