package node

import (
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A node checks in with the control group's leader once a lease tick, and at
// once when it has news. The briefing that it gets back has lease time and, if
// it has changed, the view.
const (
	checkInEvery = wire.TickPeriod
	// Mail may be lost, so an unchanged report is sent again this often.
	reportEvery = time.Second
)

type checkIn struct {
	leader    wire.NodeID // of the control group, or zero while it is being looked for
	turn      int         // of the voter to try next
	briefedAt time.Duration
	nextAt    time.Duration

	reported   wire.NodeReport // without log indexes, which always change
	reportedTo wire.NodeID
	reportedAt time.Duration
}

func (n *Node) checkInIfDue(now time.Duration) {
	c := &n.checkIn
	if now-c.briefedAt > 3*checkInEvery {
		c.leader = 0
	}
	to := n.controlLeader(now)
	if to == 0 {
		c.turn++
		to = n.contact(c.turn)
	}

	in, report := n.describe(now)
	bare := report
	bare.Leads = slices.Clone(report.Leads)
	for i := range bare.Leads {
		bare.Leads[i].Index = 0
	}
	if to != c.reportedTo || now-c.reportedAt >= reportEvery || !reflect.DeepEqual(bare, c.reported) {
		in.Report = wire.JSON(report)
		c.reported, c.reportedTo, c.reportedAt = bare, to, now
	} else if now < c.nextAt && in.View != 0 {
		return
	}
	in.Loads, n.gauges.fresh = n.gauges.fresh, nil
	c.nextAt = now + checkInEvery - 2*TickEvery - TickEvery/2
	if to == n.cfg.ID {
		n.briefed(to, n.brief(to, in, now), now)
	} else {
		n.send(to, wire.CheckInTopic, 0, in)
	}
}

func (n *Node) describe(now time.Duration) (*wire.CheckIn, wire.NodeReport) {
	in := &wire.CheckIn{}
	if view := n.view.Load(); view != nil {
		in.View = view.Version
	}
	report := wire.NodeReport{
		Node: n.cfg.ID, Address: n.cfg.Address, StoreVersion: n.cfg.StoreVersion, Lost: n.identity.Lost,
		Moved: n.movesEnded(),
	}
	for _, g := range n.groups {
		if s, ok := g.machine.(*shardGroup); ok && g.replica.Leading() {
			in.Leading = append(in.Leading, g.id)
			if shardReport, ok := s.report(now); ok {
				report.Leads = append(report.Leads, shardReport)
			}
		}
	}
	return in, report
}

// brief answers a check-in. Any node passes on the view that it has, so that a
// node with an empty disk finds its shards even while the control group is down.
func (n *Node) brief(from wire.NodeID, in *wire.CheckIn, now time.Duration) *wire.Briefing {
	briefing := &wire.Briefing{Tick: wire.Tick(n.tick.Load())}
	if view := n.view.Load(); view != nil && view.Version > in.View {
		briefing.View = wire.JSON(view)
	}
	if n.control == nil {
		return briefing
	}
	briefing.Leader = n.control.replica.Leader(now)
	if n.control.replica.Ready() {
		var report *wire.NodeReport
		if json.Unmarshal(in.Report, &report) != nil {
			report = nil
		}
		n.control.checkedIn(from, in, report, now)
	}
	return briefing
}

func (n *Node) briefed(from wire.NodeID, briefing *wire.Briefing, now time.Duration) {
	if c := &n.checkIn; briefing.Leader != 0 || from == c.leader {
		c.leader, c.briefedAt = briefing.Leader, now
	}
	var view *wire.View
	if json.Unmarshal(briefing.View, &view) != nil {
		view = nil
	}
	n.stop(n.learn(briefing.Tick, view))
}

// learn takes lease time and a view, either of which may be stale.
func (n *Node) learn(tick wire.Tick, view *wire.View) error {
	n.tick.Store(max(n.tick.Load(), uint64(tick)))
	if known := n.view.Load(); view == nil || known != nil && known.Version >= view.Version {
		return nil
	}
	if err := n.save(viewKey(), wire.JSON(view)); err != nil {
		return err
	}
	return n.useView(view)
}

// useView bars the nodes that a view calls lost, and opens the shards that it puts here.
func (n *Node) useView(view *wire.View) error {
	n.view.Store(view)
	n.cluster.Store(view.Map.Cluster())
	for _, member := range view.Map.Members {
		if member.Lost {
			if err := n.bar(member.ID); err != nil {
				return err
			}
		}
	}
	err := n.takeSeats(view)
	n.meetPeers()
	return err
}
