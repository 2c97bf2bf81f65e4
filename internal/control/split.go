package control

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A split is ordered in the map, logged by the shard, and ended by the child's
// first report, which shows that a majority of its replicas hold it. Until then
// the parent's reports leave the child's range uncovered, or date from before the
// split and so hold for the child too.

// splitsAtOnce is how many one decision orders.
const splitsAtOnce = 4

// DueSplits returns the calls for the shards that most need to split, but for those that wait.
// A busy shard is hot if it has more than half of an average node's requests, for then moving
// whole shards can hardly even out the nodes.
func DueSplits(m *wire.Map, loads map[wire.GroupID]wire.ShardLoad, waits func(*wire.Shard) bool) (calls []wire.Call) {
	var nodes, requests uint64
	for _, member := range m.Members {
		if !member.Lost {
			nodes++
		}
	}
	var candidates []wire.ShardLoad
	unmeasured := 0
	for _, shard := range m.Shards {
		load := loads[shard.ID]
		if load.Shard == 0 || load.Range != shard.Range {
			unmeasured++
			continue
		}
		if requests += load.Requests; !shard.Changing() && load.BytesCut|load.RequestsCut != 0 && !waits(&shard) {
			candidates = append(candidates, load)
		}
	}
	// Against part of the cluster's requests, any shard would look hot.
	mayBeHot := nodes > 1 && 10*unmeasured <= len(m.Shards)
	slices.SortStableFunc(candidates, func(a, b wire.ShardLoad) int { return cmp.Compare(b.Requests, a.Requests) })
	for _, load := range candidates {
		at := load.BytesCut
		if mayBeHot && 2*nodes*load.Requests > requests {
			at = cmp.Or(load.RequestsCut, at)
		}
		if at != 0 && len(calls) < min(splitsAtOnce, wire.MaxShards-len(m.Shards)) {
			calls = append(calls, wire.Call{Verb: wire.SplitShard, At: at})
		}
	}
	return calls
}

// split orders a shard to begin at a point, unless one does or is about to.
func (m *Machine) split(at uint32) wire.Reply {
	shard := m.cluster.ShardAt(at)
	switch {
	case shard.Range.First == at, shard.Split != nil && shard.Split.At == at:
		return wire.Reply{}
	case shard.Changing():
		return refuse(memory.Errorf(memory.Conflict, "shard %d is being split or moved; try again once that is over", shard.ID))
	case len(m.cluster.Shards) >= wire.MaxShards:
		return refuse(memory.Errorf(memory.Conflict, "the cluster has its limit of %d shards", wire.MaxShards))
	}
	order := &wire.Split{At: at}
	for _, other := range m.cluster.Shards {
		if order.Child = max(order.Child, other.ID+1); other.Split != nil {
			order.Child = max(order.Child, other.Split.Child+1)
		}
	}
	m.changeGroup(shard.ID, func(shard *wire.Shard) { shard.Split = order })
	return wire.Reply{}
}

// newborn reports whether a report is the first from the child of a split.
func (m *Machine) newborn(report *wire.ShardReport) bool {
	order := m.cluster.ShardAt(report.Range.First).Split
	return order != nil && order.Child == report.Shard
}

// endSplit gives the child its place in the map. It is silent until it is heard.
func (m *Machine) endSplit(child *wire.ShardReport) {
	parent := *m.cluster.ShardAt(child.Range.First)
	at := m.shardAt[parent.ID]
	kept, given, _ := parent.Range.Cut(parent.Split.At)
	m.changeMap(func(next *wire.Map) {
		born := wire.Shard{ID: child.Shard, Parent: parent.ID, Range: given, Replicas: parent.Replicas, Moved: parent.Moved, Repairs: parent.Repairs, Changed: next.Version}
		parent.Range, parent.Split, parent.Changed = kept, nil, next.Version
		next.Shards = slices.Concat(next.Shards[:at], []wire.Shard{parent, born}, next.Shards[at+1:])
	})
	m.shards = slices.Insert(m.shards, at+1, wire.ShardReport{})
	for i := at + 1; i < len(m.shards); i++ {
		m.shardAt[m.cluster.Shards[i].ID] = i
	}
	if known := &m.shards[at]; known.Shard != 0 {
		known.Range = kept
		m.save(layout.ControlReports.Key(uint64(parent.ID)), known)
	}
	if g := m.latest(); g != nil && g.AuditedAt != nil {
		g.AuditedAt[child.Shard] = g.AuditedAt[parent.ID]
		m.saveMigration(g)
	}
}
