package node

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// The control group hears of a shard only when there is news. A report is owed from when it
// changes until the control group's leader answers that its own applied state holds all of it.

const (
	// An older report may still be on its way into that state, so an answer counts only this long after the change.
	reportSettles = time.Second
	// All the same, each report is sent again this often, one after another.
	reportsRefresh = 5 * time.Minute
)

// reports are those of the shards that the node leads.
type reports struct {
	byShard map[wire.GroupID]*report
	owed    []*report
	leading []wire.GroupID // sorted, and never changed in place
	urgent  bool           // some owed one has more than new counts

	serial    uint64 // of the last that was sent
	refreshed wire.GroupID
	refreshAt time.Duration
}

type report struct {
	wire.ShardReport
	owed      bool
	listed    bool // in the map; until then, a leader may find no news in it only because it knows no such shard
	changedAt time.Duration
	settledIn uint64 // the first serial whose answer counts, or zero
}

// currentReport is report with the shipper's part.
func (s *shardGroup) currentReport(now time.Duration) (wire.ShardReport, bool) {
	current, ok := s.report(now)
	current.Backup.Problem = cmp.Or(s.evidence.Problem(), current.Backup.Problem)
	return current, ok
}

func (s *shardGroup) hasNotedReport(now time.Duration) bool {
	current, ok := s.currentReport(now)
	noted := s.node.reports.byShard[s.id]
	return ok && noted != nil && noted.Index == current.Index && noted.Backup.Problem == current.Backup.Problem
}

// noteReports looks at the shards that are awake, since the others' reports stand still.
func (n *Node) noteReports(now time.Duration) {
	rs := &n.reports
	for _, g := range n.sleep.awake {
		s, isShard := g.machine.(*shardGroup)
		if !isShard {
			continue
		}
		rs.noteLeading(g.id, g.replica.Leading())
		if current, ok := s.currentReport(now); ok {
			rs.note(&current, now)
			rs.byShard[g.id].listed = g.listed != nil
		} else {
			rs.withdraw(g.id)
		}
	}
	rs.refresh(now)
}

func (rs *reports) noteLeading(id wire.GroupID, leads bool) {
	switch i, listed := slices.BinarySearch(rs.leading, id); {
	case leads && !listed:
		rs.leading = slices.Insert(slices.Clone(rs.leading), i, id)
	case listed && !leads:
		rs.leading = slices.Delete(slices.Clone(rs.leading), i, i+1)
	}
}

func (rs *reports) note(current *wire.ShardReport, now time.Duration) {
	r := rs.byShard[current.Shard]
	if r == nil {
		r = new(report)
		if rs.byShard == nil {
			rs.byShard = map[wire.GroupID]*report{}
		}
		rs.byShard[current.Shard] = r
	}
	if r.Index == current.Index && r.Backup.Problem == current.Backup.Problem {
		return
	}
	// The index always changes, and so do the counts of a migration, which can wait for the next round.
	counted := r.Migration.Counts != current.Migration.Counts || r.Migration.Covered != current.Migration.Covered
	r.Index, r.Migration.Counts, r.Migration.Covered = current.Index, current.Migration.Counts, current.Migration.Covered
	changed := !reflect.DeepEqual(&r.ShardReport, current)
	if changed || counted {
		r.ShardReport, r.changedAt, rs.urgent = *current, now, rs.urgent || changed
		rs.owe(r)
	}
}

func (rs *reports) owe(r *report) {
	r.settledIn = 0
	if !r.owed {
		r.owed, rs.owed = true, append(rs.owed, r)
	}
}

func (rs *reports) withdraw(id wire.GroupID) {
	if r := rs.byShard[id]; r != nil {
		delete(rs.byShard, id)
		rs.owed = slices.DeleteFunc(rs.owed, func(other *report) bool { return other == r })
	}
}

// refresh owes the reports whose turn it is.
func (rs *reports) refresh(now time.Duration) {
	rs.refreshAt = max(rs.refreshAt, now-reportEvery)
	for len(rs.leading) > 0 && now >= rs.refreshAt {
		next, _ := slices.BinarySearch(rs.leading, rs.refreshed+1)
		rs.refreshed = rs.leading[next%len(rs.leading)]
		rs.refreshAt += reportsRefresh / time.Duration(len(rs.leading))
		if r := rs.byShard[rs.refreshed]; r != nil && !r.owed {
			rs.owe(r)
		}
	}
}

// followView owes the reports that a change in the control group's state may have made news again.
func (rs *reports) followView(old, view *wire.View) {
	if old == nil {
		return
	}
	raised := view.Orders.Fences != old.Orders.Fences
	for i := range view.Map.Shards {
		listed := &view.Map.Shards[i]
		if !raised && listed.Changed <= old.Map.Version {
			continue
		}
		if r := rs.byShard[listed.ID]; r != nil {
			rs.owe(r)
			rs.urgent = true
		}
	}
}

// addReports adds the shards to a report that is about to be sent.
func (n *Node) addReports(to *wire.NodeReport, now time.Duration) {
	rs := &n.reports
	rs.urgent = false
	if len(rs.owed) == 0 {
		return
	}
	// The first is random, so that an answer to an earlier process means nothing.
	rs.serial = cmp.Or(rs.serial, n.mail.Incarnation()>>16) + 1
	to.Serial = rs.serial
	for _, r := range rs.owed {
		to.Leads = append(to.Leads, r.ShardReport)
		if r.settledIn == 0 && r.listed && now >= r.changedAt+reportSettles {
			r.settledIn = rs.serial
		}
	}
}

// acknowledged takes the answer of the control group's leader.
func (rs *reports) acknowledged(ack *wire.Acknowledgement) {
	if ack.Serial == 0 || ack.Serial > rs.serial {
		return
	}
	rs.owed = slices.DeleteFunc(rs.owed, func(r *report) bool {
		answered := r.settledIn != 0 && r.settledIn <= ack.Serial
		r.owed = !answered || slices.Contains(ack.Except, r.Shard)
		return !r.owed
	})
}
