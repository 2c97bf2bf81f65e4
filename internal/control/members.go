package control

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

const maxAddressBytes = 300 // and of a zone

func checkMember(call *wire.Call) *memory.Error {
	node := call.Node
	switch {
	case node == nil || node.ID == 0 && call.Verb != wire.JoinNode:
		return invalid("the node is missing; ids count from 1")
	case call.Verb != wire.JoinNode:
		return nil
	case node.Ticket == 0:
		return invalid("a node needs a ticket to join")
	case len(node.Address) > maxAddressBytes || len(node.Zone) > maxAddressBytes:
		return invalid("an address or a zone may have %d bytes", maxAddressBytes)
	case strings.TrimSpace(node.Address) == "":
		return invalid("the node's address is missing")
	}
	return checkVersion("the store version", call.Version)
}

func (m *Machine) answerMembers(call *wire.Call) wire.Reply {
	switch call.Verb {
	case wire.JoinNode:
		return m.join(call)
	case wire.DrainNode, wire.RemoveNode:
		return m.onMember(call, m.drain)
	case wire.UndrainNode:
		return m.onMember(call, m.undrain)
	case wire.DeclareDestroyed:
		return m.onMember(call, m.declareDestroyed)
	default:
		return m.onMember(call, nil)
	}
}

// named returns the member that a call is about, by its id or else its ticket.
func (m *Machine) named(node *wire.Member) *wire.Member {
	if node.ID != 0 {
		return m.cluster.Member(node.ID)
	}
	if i := slices.IndexFunc(m.cluster.Members, func(known wire.Member) bool { return known.Ticket == node.Ticket }); i >= 0 {
		return &m.cluster.Members[i]
	}
	return nil
}

func (m *Machine) onMember(call *wire.Call, change func(*wire.Call, *wire.Member) *memory.Error) wire.Reply {
	member := m.named(call.Node)
	if member == nil {
		return refuse(memory.Errorf(memory.NotFound, "the cluster has no node %d; lethe status lists them", call.Node.ID))
	}
	if change != nil {
		if err := change(call, member); err != nil {
			return refuse(err)
		}
	}
	return wire.Reply{Node: new(m.nodeStatus(m.cluster.Member(member.ID), m.holdings()))}
}

// join gives a new node the next id. An address is no sign that it is an old one,
// since addresses get reused.
func (m *Machine) join(call *wire.Call) wire.Reply {
	if target := m.floors.Store.Target(); call.Version < target {
		return refuse(memory.Errorf(memory.BelowFloor, "store version %d is below the cluster's floor of %d; run a newer lethe binary", call.Version, target))
	}
	if node := call.Node; node.ID == 0 && m.named(node) == nil {
		if len(m.cluster.Members) < placement.Replication {
			return refuse(memory.Errorf(memory.Conflict, "a cluster of one or two nodes cannot grow, because an old copy of a disk "+
				"could not find out what it had forgotten; found one of three nodes, and restore a backup or import an export"))
		}
		id := m.cluster.Members[len(m.cluster.Members)-1].ID + 1
		m.changeMap(func(next *wire.Map) {
			next.Members = append(next.Members, wire.Member{ID: id, Address: node.Address, Zone: node.Zone, Ticket: node.Ticket, Changed: next.Version})
		})
		m.binaries[id] = call.Version
		m.save(layout.ControlBinaries.Key(), m.binaries)
	}
	return m.onMember(call, m.rejoin)
}

// rejoin takes a member's new address or zone.
func (m *Machine) rejoin(call *wire.Call, member *wire.Member) *memory.Error {
	if member.Lost {
		return memory.Errorf(memory.Conflict, "node %d was removed or declared lost, and is barred for ever; join from an empty directory, without --id", member.ID)
	}
	next := *member
	next.Address, next.Zone, next.Ticket = call.Node.Address, cmp.Or(call.Node.Zone, member.Zone), call.Node.Ticket
	// A founder draws its first ticket also when it only moves, so it says itself whether it has its store.
	if m.floors.Store.Version >= memory.WholeVersion && next.Ticket != member.Ticket && (member.Ticket != 0 || call.Node.FormerDisk) {
		next.FormerDisk, next.Disk = true, 0 // so that its first report does not ask for the operator's word again
	}
	m.replaceMember(next)
	return nil
}

func (m *Machine) replaceMember(next wire.Member) {
	if next != *m.cluster.Member(next.ID) {
		m.changeMember(next.ID, func(member *wire.Member) { *member = next })
	}
}

// drain also removes a node, if that is the verb and the node holds nothing.
func (m *Machine) drain(call *wire.Call, member *wire.Member) *memory.Error {
	staying := 0
	for _, other := range m.cluster.Members {
		if other.ID != member.ID && !other.Lost && !other.Draining {
			staying++
		}
	}
	holds := m.holdings()[member.ID].groups > 0
	if staying < placement.Replication && holds && !member.Draining {
		return memory.Errorf(memory.Conflict, "without node %d, %d nodes would be left for %d replicas of each shard; join another node first",
			member.ID, staying, placement.Replication)
	}
	awaited := slices.IndexFunc(m.cluster.Members, func(other wire.Member) bool {
		return other.Draining && !other.Lost && m.holdings()[other.ID].groups > 0
	})
	if staying < placement.Replication && awaited >= 0 && !member.Draining && !member.Lost && m.floors.Store.Fence() >= memory.WholeVersion {
		return memory.Errorf(memory.Conflict, "without node %d, the replicas of the draining node %d would have nowhere to go; join another node first, or cancel that drain",
			member.ID, m.cluster.Members[awaited].ID)
	}
	next := *member
	next.Draining, next.Lost = true, member.Lost || call.Verb == wire.RemoveNode && !holds
	m.replaceMember(next)
	return nil
}

func (m *Machine) undrain(_ *wire.Call, member *wire.Member) *memory.Error {
	if member.Lost {
		return memory.Errorf(memory.Conflict, "node %d was removed or declared lost, and is barred for ever; join a new node instead", member.ID)
	}
	next := *member
	next.Draining = false
	m.replaceMember(next)
	return nil
}

func (m *Machine) declareDestroyed(_ *wire.Call, member *wire.Member) *memory.Error {
	if !member.Lost && !member.FormerDisk {
		return memory.Errorf(memory.Conflict, "node %d may still return; first run lethe node remove or declare-lost", member.ID)
	}
	next := *member
	next.Destroyed, next.FormerDisk = member.Lost, false
	m.replaceMember(next)
	return nil
}

// A holding counts the groups that a node may have a replica of, and the other
// shards that wait for it to purge.
type holding struct{ groups, owesPurges int }

func (m *Machine) holdings() map[wire.NodeID]holding {
	counts := map[wire.NodeID]holding{}
	for group := range m.cluster.Groups {
		for _, id := range group.Holders() {
			counts[id] = holding{groups: counts[id].groups + 1}
		}
	}
	for i := range m.shards {
		for _, id := range m.shards[i].Holders {
			if !m.cluster.Shards[i].Holds(id) {
				counts[id] = holding{counts[id].groups, counts[id].owesPurges + 1}
			}
		}
	}
	return counts
}

func (m *Machine) nodeStatus(member *wire.Member, holdings map[wire.NodeID]holding) wire.NodeStatus {
	return wire.NodeStatus{
		ID: member.ID, Address: member.Address, Zone: member.Zone, StoreVersion: m.binaries[member.ID],
		Groups: holdings[member.ID].groups, OwesPurges: holdings[member.ID].owesPurges,
		Sidelined: member.Sidelined != 0 && !member.Lost,
		Lost:      member.Lost, FormerDisk: member.FormerDisk, Draining: member.Draining, Control: slices.Contains(m.cluster.Control, member.ID),
	}
}
