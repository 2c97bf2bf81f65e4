package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

// The map says which nodes are sidelined, so that their shards can rejoin without them (package replica).
// That takes one change of a member to order and one to lift. Shards settle it among themselves, and report nothing.

// A Condition is how a node is, as the control group's leader hears it.
type Condition int

// The conditions.
const (
	Well      Condition = iota
	Unreached           // it is heard, but only through others, or the leader's answers miss it
	Stalled             // it is heard, and its disk hangs
	Silent
)

// A Listener tells what the control group's leader has heard lately.
type Listener interface {
	Condition(id wire.NodeID) Condition
	// Misses reports whether a node has said that another does not answer it. Nothing is known unless it is up.
	Misses(id, other wire.NodeID) (misses, known bool)
	// Troubles returns those that a node has last reported.
	Troubles(id wire.NodeID) wire.Troubles
}

// A part is what a node that is not well does for its shards.
type part struct {
	condition Condition
	fellows   []wire.NodeID
	out       bool // some shard gets nothing from it, and so could not bear a reboot
	needed    bool // some shard may be serving only with its help
}

// DueSidelines returns the nodes to sideline now, at most one in each shard: those that are not
// well, are out of one shard, and are needed in none. It also returns the sidelined ones
// that are not well either, but fail that test by now.
func (m *Machine) DueSidelines(heard Listener) (due, recalled []wire.NodeID) {
	// Among three nodes, the control group would itself wait for the silent one.
	if !m.sidelines() || len(m.cluster.Members) <= placement.Replication {
		return nil, nil
	}
	sidelined, parts := map[wire.NodeID]bool{}, map[wire.NodeID]*part{}
	for _, member := range m.cluster.Members {
		sidelined[member.ID] = member.Sidelined != 0
		// One that can take no write is of too little use to be recalled.
		condition := heard.Condition(member.ID)
		if !member.Lost && (condition == Unreached || condition != Well && member.Sidelined == 0) {
			parts[member.ID] = &part{condition: condition}
		}
	}
	for i := 0; i < len(m.cluster.Shards) && len(parts) > 0; i++ {
		shard := &m.cluster.Shards[i]
		for _, id := range shard.Replicas {
			if p := parts[id]; p != nil {
				p.addShard(id, shard, heard)
			}
		}
	}
	for _, member := range m.cluster.Members {
		p := parts[member.ID]
		if p == nil {
			continue
		}
		switch dispensable := p.out && !p.needed; {
		case member.Sidelined != 0 && !dispensable:
			recalled = append(recalled, member.ID)
		case member.Sidelined == 0 && dispensable && !slices.ContainsFunc(p.fellows, func(id wire.NodeID) bool { return sidelined[id] }):
			due, sidelined[member.ID] = append(due, member.ID), true
		}
	}
	return due, recalled
}

func (p *part) addShard(id wire.NodeID, shard *wire.Shard, heard Listener) {
	first := len(p.fellows)
	for _, other := range shard.Replicas {
		if other != id {
			p.fellows = append(p.fellows, other)
		}
	}
	fellows, missed, answers := p.fellows[first:], false, false
	for _, fellow := range fellows {
		misses, known := heard.Misses(fellow, id)
		missed, answers = missed || known && misses, answers || known && !misses
	}
	lags := func(fellow wire.NodeID) bool {
		troubles := heard.Troubles(fellow)
		return slices.Contains(troubles.Awaits, id) || slices.Contains(troubles.Behind, shard.ID)
	}
	p.out = p.out || p.condition == Stalled || missed && !answers
	p.needed = p.needed || answers && (slices.ContainsFunc(fellows, lags) || !serveTogether(fellows, heard))
}

// serveTogether reports whether some nodes are all well, and answer each other.
func serveTogether(nodes []wire.NodeID, heard Listener) bool {
	for _, id := range nodes {
		misses := func(other wire.NodeID) bool {
			misses, _ := heard.Misses(id, other)
			return misses
		}
		if heard.Condition(id) != Well || slices.ContainsFunc(nodes, misses) {
			return false
		}
	}
	return true
}

func (m *Machine) sidelines() bool {
	return m.cluster != nil && m.floors.Store.Version >= memory.Sidelines
}

// changeSidelines lifts orders and gives others, in one version of the map.
func (m *Machine) changeSidelines(lifts []wire.Sideline, due []wire.NodeID) {
	stands := func(lift wire.Sideline) bool {
		member := m.cluster.Member(lift.Node)
		return member != nil && member.Sidelined == lift.Order
	}
	if len(due) == 0 && !slices.ContainsFunc(lifts, stands) || !m.sidelines() {
		return
	}
	m.changeMap(func(next *wire.Map) {
		for _, lift := range lifts {
			if member := next.Member(lift.Node); stands(lift) {
				member.Sidelined, member.Changed = 0, next.Version
			}
		}
		for _, id := range due {
			if member := next.Member(id); member != nil && member.Sidelined == 0 && !member.Lost {
				member.Sidelined, member.Changed = next.Version, next.Version
			}
		}
	})
}
