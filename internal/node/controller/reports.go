package controller

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/wire"
)

// UpFor is how long a node counts as up after it checks in.
const UpFor = 2 * time.Second

// CheckedIn takes a heartbeat that a node has sent to this leader.
func (c *Controller) CheckedIn(from wire.NodeID, in *wire.CheckIn, now time.Duration) wire.Acknowledgement {
	noted := c.takeCheckIn(from, in, now)
	c.noteWell(from, now)
	c.followSidelines(from, in, now)
	return noted
}

// CheckedInBeside takes one that another node has passed on.
func (c *Controller) CheckedInBeside(from wire.NodeID, in *wire.CheckIn, now time.Duration) {
	c.takeCheckIn(from, in, now)
	c.followSidelines(from, in, now)
}

// takeCheckIn logs its report if that holds news.
func (c *Controller) takeCheckIn(from wire.NodeID, in *wire.CheckIn, now time.Duration) (noted wire.Acknowledgement) {
	c.heardAt[from], c.leading[from], c.keys[from] = now, in.Leading, in.Keys
	for _, id := range in.Leading {
		c.leaders[id] = from
	}
	for _, load := range in.Loads {
		c.loads[load.Shard] = load
	}
	var report *wire.NodeReport
	if json.Unmarshal(in.Report, &report) != nil || report == nil || c.state.View() == nil {
		return noted
	}
	c.reports[from] = wire.NodeReport{
		Lost: report.Lost, Troubles: report.Troubles, Unbriefed: report.Unbriefed, Certificates: report.Certificates, Misses: report.Misses,
	}
	c.backupKeys[from] = keyReport{report.BackupKeys, now}
	report.Lost = c.confirmedLosses(report)
	noted.Serial = report.Serial
	if news := c.state.News(report); news != nil {
		for i := range news.Leads {
			noted.Except = append(noted.Except, news.Leads[i].Shard)
		}
		news.Leads = slices.DeleteFunc(news.Leads, func(s wire.ShardReport) bool { return s.Backup.Problem != "" && c.hasRival(from, s.Shard, now) })
		if c.state.FenceWouldEndRise() {
			news.Leads = nil // their leaders repeat them
		}
		c.queue.AddReport(*news)
		c.hurry(now)
	}
	return noted
}

// hasRival reports whether another node says that it leads a shard. One of the two reports is then late.
// A former leader's backup problem would stay in the state, since its successor has no news to put it right with.
func (c *Controller) hasRival(from wire.NodeID, shard wire.GroupID, now time.Duration) bool {
	for id, leading := range c.leading {
		if _, leads := slices.BinarySearch(leading, shard); leads && id != from && c.up(id, now) {
			return true
		}
	}
	return false
}

// behind returns the shards in which each node that is up has yet to catch up.
func (c *Controller) behind(now time.Duration) map[wire.NodeID][]wire.GroupID {
	shards := map[wire.NodeID][]wire.GroupID{}
	for _, id := range c.troubled(func(t wire.Troubles) bool { return len(t.Behind) > 0 }, now) {
		shards[id] = c.reports[id].Behind
	}
	return shards
}

// noteWell follows a check-in that came directly. A node is well, and so is neither
// sidelined nor replaced, while the answers to those reach it and its disk works.
func (c *Controller) noteWell(id wire.NodeID, now time.Duration) {
	if report := c.reports[id]; !report.DiskStalled && !report.Unbriefed {
		c.wellAt[id] = now
	}
}

func (c *Controller) up(id wire.NodeID, now time.Duration) bool {
	heardAt, heard := c.heardAt[id]
	return heard && now-heardAt < UpFor
}

// AwaitsCheckIns reports whether a new leader cannot yet tell a node that is down from one that has yet to find it.
func (c *Controller) AwaitsCheckIns(now time.Duration) bool {
	since := c.group.LeadsSince()
	return now-since < UpFor && slices.ContainsFunc(c.state.View().Map.Members, func(m wire.Member) bool {
		return !m.Lost && c.heardAt[m.ID] <= since
	})
}

// unreachedBy returns the nodes that do not answer one: its neighbours, and this leader.
func (c *Controller) unreachedBy(id wire.NodeID, now time.Duration) []wire.NodeID {
	report, self := c.reports[id], c.Self
	unreached := slices.Clone(report.Unreached)
	if report.Unbriefed && now-max(c.wellAt[id], c.planner.since) > UpFor && !slices.Contains(unreached, self) {
		unreached = append(unreached, self)
	}
	return unreached
}

// confirmedLosses leaves of a node's report the losses that enough others report too.
func (c *Controller) confirmedLosses(report *wire.NodeReport) []wire.NodeID {
	cluster := c.state.View().Map
	return slices.DeleteFunc(slices.Clone(report.Lost), func(id wire.NodeID) bool {
		return cluster.IsLost(id) || !loss.Confirmed(cluster, func(by wire.NodeID) bool { return slices.Contains(c.reports[by].Lost, id) })
	})
}

// withNodes calls no key revoked while the nodes that may have missed that could declare another lost.
func (c *Controller) withNodes(key *wire.KeyStatus) *wire.KeyStatus {
	view := c.state.View()
	if key == nil || key.State != wire.KeyRevoked || !loss.Confirmed(view.Map, func(id wire.NodeID) bool { return c.keys[id] < view.Orders.Keys }) {
		return key
	}
	waiting := *key
	waiting.State, waiting.WaitingFor = wire.KeyWaiting, []string{"half of the nodes must hear of the change of keys; start those that are down"}
	return &waiting
}

// troubled returns the nodes that are up, and report some trouble.
func (c *Controller) troubled(has func(wire.Troubles) bool, now time.Duration) (nodes []wire.NodeID) {
	for _, m := range c.state.View().Map.Members {
		if c.up(m.ID, now) && has(c.reports[m.ID].Troubles) {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// notCurrent returns the replicas of a shard that could not make up its majority now.
func (c *Controller) notCurrent(shard *wire.ShardStatus, now time.Duration) (nodes []wire.NodeID) {
	for _, id := range shard.Replicas {
		if report := c.reports[id]; !c.up(id, now) || report.DiskStalled || slices.Contains(report.Behind, shard.ID) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}
