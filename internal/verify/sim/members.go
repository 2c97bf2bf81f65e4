package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// Nodes join, drain and are removed all through the storm, and silent ones are
// soon replaced. None of that is a fault, and it excuses nothing.

const (
	nodeJoined      Case = "nodes joined"
	nodeRemoved     Case = "nodes removed"
	shardMoved      Case = "shards moved"
	controlMoved    Case = "moves of the control group"
	moveOfDead      Case = "moves that ended while a replaced voter was down"
	moveOvertaken   Case = "moves that a later one took the place of"
	replicaDeleted  Case = "replicas deleted"
	replicaReturned Case = "replicas made again on a node that had deleted one"
	leaderZoneSet   Case = "leader zones chosen"
	rosterChanged   turn = "a roster changes"
)

// manage makes one attempt at a call about a node.
func (w *world) manage(call wire.Call) (*wire.NodeStatus, *memory.Error) {
	reply := w.tryCall(call)
	return reply.Node, reply.Err
}

// tryCall makes one attempt at a call that the checker does not see.
func (w *world) tryCall(call wire.Call) *wire.Reply {
	reply := new(wire.Reply)
	reply.Err = w.operator.await(func(wake func()) *session.Call { return w.operator.Control(&call, reply, wake) }).Err()
	return reply
}

// joinNodes lets the machines in that are no founders, in the order of their ids.
func (w *world) joinNodes() {
	for _, m := range w.machines[len(w.founders):] {
		w.sleep(w.withinStorm(w.between(0, stormFor/4)))
		for {
			member := &wire.Member{Address: m.name, Zone: m.zone, Ticket: uint64(m.id)}
			node, err := w.manage(wire.Call{Verb: wire.JoinNode, Node: member, Version: m.binary})
			if err == nil {
				if node.ID != m.id {
					w.fail("%s joined as node %d", m.name, node.ID)
				}
				break
			}
			if err.Code == memory.BelowFloor {
				m.binary = memory.StoreVersion
			}
			w.sleep(pollEvery)
		}
		w.count(nodeJoined)
		m.joined, m.steadyFrom = true, w.now
		m.held--
		w.boot(m)
	}
}

// membership tells a node where it belongs: among the founders, or whom to ask. A founder
// that has lost its disk is started like a later node if the others may be gone.
// That takes a node with a map, without which a real one refuses to join.
func (w *world) membership(m *machine) (founders, contacts []wire.Member) {
	if int(m.id) <= len(w.founders) && (!m.emptied || w.DrainEvery == 0 || !slices.ContainsFunc(w.machines, (*machine).hasMap)) {
		return w.founders, nil
	}
	for _, other := range w.machines {
		contacts = append(contacts, wire.Member{ID: other.id, Address: other.name})
	}
	return nil, contacts
}

func (m *machine) hasMap() bool {
	state := m.disk.Copy().Snapshot() // which no fault can fail
	defer state.Close()
	return state.Get(layout.NodeView.Key()) != nil
}

// drainNodes drains one node after another, and then keeps or removes it.
func (w *world) drainNodes() {
	for w.sleep(w.between(0, w.DrainEvery)); w.now < w.calmAt; w.sleep(w.between(0, w.DrainEvery)) {
		m := w.anyMachine()
		about := func(verb wire.Verb) wire.Call { return wire.Call{Verb: verb, Node: &wire.Member{ID: m.id}} }
		m.steadyFrom = never
		if _, err := w.manage(about(wire.DrainNode)); err != nil && err.Code != memory.OutcomeUnknown {
			continue
		}
		if w.sleep(w.withinStorm(w.between(0, 2*w.DrainEvery))); w.now < w.calmAt && w.oneIn(5) && m.joined {
			m.mayBeRemoved = true
			if node, err := w.manage(about(wire.RemoveNode)); err == nil && node.Lost {
				w.count(nodeRemoved)
				continue
			}
		}
		if w.now < w.calmAt {
			if _, err := w.manage(about(wire.UndrainNode)); err == nil { // or it stays drained
				m.steadyFrom = w.now
			}
		}
	}
}

// rosterLogged takes a node's word that a roster is committed. No two may differ
// under one version.
func (w *world) rosterLogged(m *machine, attrs []slog.Attr) {
	group, roster := attrs[0].Value.Any().(wire.GroupID), attrs[1].Value.Any().(wire.Roster)
	known := w.rosters[group]
	w.spring(rosterChanged, m, w.anyMachine())
	if i := slices.IndexFunc(known, func(r wire.Roster) bool { return r.Version == roster.Version }); i >= 0 {
		if !sameMembers(known[i], roster) {
			w.fail("group %d has two rosters: %v and %v", group, known[i], roster)
		}
		return
	}
	w.rosters[group] = append(known, roster)
	w.judgeZones(group, roster)
	if len(known) == 0 {
		return
	}
	last := known[len(known)-1]
	switch w.stepLogged(group, last, roster); {
	case last.Learner == 0 || roster.Has(last.Learner):
	case last.JoinedAt != 0:
		w.count(moveOvertaken)
	case group == wire.ControlGroup:
		w.count(controlMoved)
	default:
		if w.count(shardMoved); w.machines[last.Learner-1].server == nil {
			w.count(moveOfDead)
		}
	}
}

func sameMembers(a, b wire.Roster) bool {
	return sameNodes(a.Learners(), b.Learners()) && sameNodes(a.VotersBefore(), b.VotersBefore()) && sameNodes(a.VotersAfter(), b.VotersAfter())
}

func sameNodes(a, b []wire.NodeID) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// replicaLogged follows the replicas that a node makes and deletes.
func (w *world) replicaLogged(m *machine, made bool, attrs []slog.Attr) {
	group := attrs[0].Value.Any().(wire.GroupID)
	if !made {
		w.count(replicaDeleted)
		m.deleted = append(m.deleted, group)
		return
	}
	if m.placedBy = max(m.placedBy, attrs[1].Value.Uint64()); slices.Contains(m.deleted, group) {
		w.count(replicaReturned)
	}
}

// awaitPlacement waits until no group is on a node that is lost, dead or draining, if
// there are enough others, and no node has a replica or a row that it should not.
func (w *world) awaitPlacement() {
	for _, m := range w.machines {
		for !m.barred && m != w.lost {
			reply := w.askNode(m, wire.NodeCall{Map: true})
			if w.awaits = m.name + " to answer"; reply != nil && reply.Map != nil {
				if w.awaits = w.misplaced(reply, m); w.awaits == "" {
					w.awaits = "the nodes"
					break
				}
			}
			w.sleep(pollEvery)
		}
	}
	if w.undeclared && w.staying(w.operator.Map()) >= placement.Replication {
		w.count(deadReplaced)
	}
}

func (w *world) leaving(m *wire.Member) bool {
	return m.Lost || m.Draining || w.undeclared && m.ID == w.lost.id
}

func (w *world) staying(cluster *wire.Map) int {
	return len(slices.DeleteFunc(slices.Clone(cluster.Members), func(m wire.Member) bool { return w.leaving(&m) }))
}

func (w *world) misplaced(reply *wire.NodeReply, m *machine) string {
	leaving := func(id wire.NodeID) bool { return w.leaving(reply.Map.Member(id)) }
	for group := range reply.Map.Groups {
		has := slices.ContainsFunc(reply.Groups, func(g wire.GroupState) bool { return g.Group == group.ID })
		switch {
		case w.staying(reply.Map) >= placement.Replication && (group.Move != nil || slices.ContainsFunc(group.Replicas, leaving)):
			return fmt.Sprintf("a move of %s", wire.JSON(group))
		case w.stayingZones(reply.Map) >= placement.Replication && !w.outlivesEachZone(group.Replicas):
			return fmt.Sprintf("%s to spread over the zones", wire.JSON(group))
		case has != group.Holds(m.id):
			return fmt.Sprintf("%s to follow %s", m.name, wire.JSON(group))
		}
	}
	if len(reply.Groups) == 0 {
		disk := m.disk.Snapshot()
		defer disk.Close()
		for key := range disk.Scan(layout.Replicated()) {
			if !bytes.Equal(key, layout.Latch()) {
				return fmt.Sprintf("%s, which holds nothing, to delete the key %q", m.name, key)
			}
		}
	}
	return ""
}

// drawMembers has half of the seeds change their nodes.
func (p *profile) drawMembers(d dice) {
	if p.Founders = p.Nodes; d.oneIn(2) {
		p.Nodes = pick(d, max(p.Nodes, 4), min(p.Nodes+2, maxNodes))
		p.ReplaceAfter, p.DrainEvery = pick(d, time.Second, 3*time.Second), pick(d, 0, 2*time.Second, 4*time.Second)
	}
}

// moveLeaderZone has an operator choose another now and then, all through the storm. That is no fault either.
func (w *world) moveLeaderZone() {
	for w.sleep(w.spell()); w.now < w.calmAt; w.sleep(w.between(time.Second, stormFor/2)) {
		zone := pick(w.dice, "", w.anyMachine().zone, w.anyMachine().zone)
		if w.tryCall(wire.Call{Verb: wire.SetLeaderZone, Name: zone}).Err == nil && zone != "" {
			w.count(leaderZoneSet)
		}
	}
}
