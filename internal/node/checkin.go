package node

import (
	"reflect"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A node checks in with the control group's leader every so often, and at once
// when it has news. The briefing that it gets back has lease time and what has
// changed in the view.

// checkInEvery is one lease tick, and longer in a large cluster, so that the
// leader hears about a thousand check-ins a second at most.
func (n *Node) checkInEvery() time.Duration {
	members := max(len(n.knownMap().Members), len(n.cfg.Founders))
	return min(max(time.Duration(members)*time.Millisecond, wire.TickPeriod), 3*wire.TickPeriod)
}

// Mail may be lost, so a report without news is sent again this often.
const reportEvery = time.Second

type checkIn struct {
	leader    wire.NodeID // of the control group, or zero while it is being looked for
	turn      int         // of the voter to try next
	beside    int         // likewise of the neighbour
	briefedAt time.Duration
	heardAt   time.Duration // the last briefing that was the leader's own
	sentAt    time.Duration
	keys      uint64 // the revision of the API keys that a power loss would leave it

	certificateFloor memory.Time // likewise

	reported   wire.NodeReport // without its shards
	reportedTo wire.NodeID
	reportedAt time.Duration
}

func (n *Node) checkInIfDue(now time.Duration) {
	n.noteReports(now)
	c, every := &n.checkIn, n.checkInEvery()
	patience := every + 2*wire.TickPeriod
	if now-c.briefedAt > patience {
		c.leader = 0
	}
	// The gap is rounded to the nearest beat.
	to, gap := n.controlLeader(now), now-c.sentAt+replica.BeatEvery/2+TickEvery/2
	searching := to == 0 || n.view.Load() == nil
	if searching && gap < every/2 {
		return
	}
	if to == 0 {
		c.turn++
		to = n.contact(c.turn)
	}

	in, report := n.describe(now)
	report.Unbriefed = to != n.cfg.ID && now-c.heardAt > patience
	if n.speaksPlain(to) {
		report.Slow, report.Behind = n.health.Slow(now), n.health.ShardsBehind(now)
		report.Recovering = n.health.Recovering(now)
		if report.Slow == "" && n.reach.cutOff {
			report.Slow = wire.BackupTarget
		}
	}
	news := n.reports.urgent || n.diskUnlisted() || !reflect.DeepEqual(&report, &c.reported)
	if news || to != c.reportedTo || now-c.reportedAt >= reportEvery || report.Unbriefed && (gap >= every || searching) {
		c.reported, c.reportedTo, c.reportedAt = report, to, now
		n.addReports(&report, now)
		in.Report = wire.JSON(report)
	} else if gap < every && !searching && !n.awaitsLift() {
		return
	}
	in.Loads = n.keeper.TakeLoads()
	c.sentAt = now
	if to == n.cfg.ID {
		n.briefed(to, n.brief(to, in, now), now)
	} else {
		n.send(to, wire.CheckInTopic, 0, in)
	}
	if report.Unbriefed {
		n.checkInBeside(to, in, report.Unreached)
	}
}

// diskUnlisted has a node repeat its report, so that the map knows of its disk before that has rows.
func (n *Node) diskUnlisted() bool {
	view := n.view.Load()
	if n.cfg.Disk == 0 || view == nil {
		return n.cfg.Disk != 0
	}
	self := view.Map.Member(n.cfg.ID)
	return self != nil && self.Disk != n.cfg.Disk && view.Orders.Fences.Store >= memory.WholeVersion
}

// checkInBeside goes round a leader that may be out of reach, by a neighbour that answers.
func (n *Node) checkInBeside(leader wire.NodeID, in *wire.CheckIn, unreached []wire.NodeID) {
	others := slices.DeleteFunc(slices.Clone(n.peers.neighbours), func(id wire.NodeID) bool { return id == leader || slices.Contains(unreached, id) })
	if c := &n.checkIn; len(others) > 0 {
		c.beside++
		n.send(others[c.beside%len(others)], wire.CheckInTopic, 0, in)
	}
}

// takePassedCheckIn is for one that another node has answered.
func (n *Node) takePassedCheckIn(passed *wire.PassedCheckIn, now time.Duration) {
	if n.control != nil && n.control.replica.Ready() && !n.isLost(passed.Node) {
		n.control.controller.CheckedInBeside(passed.Node, &passed.CheckIn, now)
	}
}

func (n *Node) describe(now time.Duration) (*wire.CheckIn, wire.NodeReport) {
	in := &wire.CheckIn{Leading: n.reports.leading, Question: n.question()}
	if view := n.view.Load(); view != nil {
		in.View, in.Map, in.Keys = view.Version, view.Map.Version, n.checkIn.keys
	}
	report := wire.NodeReport{
		Node: n.cfg.ID, Address: n.cfg.Address, StoreVersion: n.cfg.StoreVersion, Disk: n.cfg.Disk, NewDisk: n.cfg.NewDisk, Lost: n.identity.Lost, LostBy: n.identity.LostBy,
		Moved: n.movesEnded(), Troubles: wire.Troubles{ClockStep: n.clock.Step(), DiskStalled: n.stalled, DiskFull: n.space.Full(), Unreached: n.unreached(now)},
	}
	if self := peers.Founder(n.cfg.Founders, n.cfg.ID); self != nil {
		report.Zone = self.Zone
	}
	report.BackupKeys = n.cfg.BackupKeys.IDs()
	report.Certificates = n.certificatesInUse()
	report.Awaits = n.awaited()
	report.Misses = n.unansweredFor(missedAfter, now)
	return in, report
}

// brief answers a check-in. Any node passes on the view that it has, so that a
// node with an empty disk finds its shards even while the control group is down.
func (n *Node) brief(from wire.NodeID, in *wire.CheckIn, now time.Duration) *wire.Briefing {
	briefing := &wire.Briefing{Tick: wire.Tick(n.tick.Load())}
	if view := n.view.Load(); view != nil && view.Version > in.View {
		briefing.View, briefing.Since, briefing.Map = withoutMap(view), in.Map, n.deltas.encoded(view.Map, in.Map)
		if view.Orders.Keys > in.Keys {
			briefing.Keys = wire.JSON(view.Keys)
		}
	}
	if n.control != nil {
		briefing.Leader = n.control.replica.Leader(now)
	}
	switch leader := n.controlLeader(now); {
	case n.control != nil && n.control.replica.Ready():
		briefing.Noted = n.control.controller.CheckedIn(from, in, now)
	case leader != 0 && leader != n.cfg.ID && leader != from:
		n.send(leader, wire.PassedCheckInTopic, 0, &wire.PassedCheckIn{Node: from, CheckIn: *in})
	}
	return briefing
}

func (n *Node) briefed(from wire.NodeID, briefing *wire.Briefing, now time.Duration) {
	if c := &n.checkIn; briefing.Leader != 0 || from == c.leader {
		c.leader, c.briefedAt = briefing.Leader, now
	}
	if from == briefing.Leader {
		n.checkIn.heardAt = now
	}
	n.reports.acknowledged(&briefing.Noted)
	n.stop(n.learn(briefing.Tick, n.viewIn(briefing)))
}
