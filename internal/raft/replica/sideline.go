package replica

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// Voter A is dead, B has rebooted, and C is well. If A and B alone had an entry and B's disk is old, B and C
// cannot tell. So they must know that no such entry exists, and they make sure of that before B reboots:
//
//  1. The control group sidelines a silent node in its map. While a node's map says so, its shards count no
//     vote, acknowledgement or promise of that node, and give it none. The leader goes on sending it the log.
//  2. The leader syncs that map and its log. The third voter syncs the same map and as much of the log.
//     The order is then settled: all that is ever committed is on both of them, until it is lifted.
//  3. A returning replica waits for a map that is as new as its peers', so an old disk forgets no order.
//
// A returning replica that is told of a settled order needs no answer from the sidelined node. If it is that
// node itself, it has counted for nothing, and one voter that is not rejoining can answer for both.
//
// Either holds only if the order was not lifted before this store's generation began. So each node asks the
// control group, which logs an entry and then gives its Ruling. Mail passes generations on (package peers),
// so whoever hears of a later lift has heard of this generation first, and counts no earlier one.

const sideliningVoters = 3

// ignores reports whether a peer is sidelined.
func (r *Replica) ignores(peer wire.NodeID) bool { return r.env.Sidelines().Of(peer) != 0 }

// Readmit follows the lift of a peer's order. A campaign that failed for want of that vote is tried again at once.
func (r *Replica) Readmit(peer wire.NodeID, now time.Duration) {
	r.Wake()
	if e := &r.election; r.Votes(peer) && e.campaigns > 0 && e.setbacks == 0 {
		e.campaignAt = min(e.campaignAt, now)
	}
}

// latestSideline returns the newest order that concerns a peer, if there is one.
func (r *Replica) latestSideline() (latest wire.Sideline) {
	standing := r.env.Sidelines()
	if len(standing.Orders) == 0 {
		return latest
	}
	for _, id := range r.Peers() {
		if order := standing.Of(id); order > latest.Order {
			latest = wire.Sideline{Node: id, Order: order}
		}
	}
	return latest
}

// dueSettlement returns the one that this replica and a partner could make now.
func (r *Replica) dueSettlement() (due wire.Settlement, partner wire.NodeID, possible bool) {
	standing := r.env.Sidelines()
	if len(standing.Orders) == 0 || len(r.Voters) != sideliningVoters || !r.Votes(r.Self) || r.rejoin != nil {
		return due, 0, false
	}
	for _, id := range r.Voters {
		switch order := standing.Of(id); {
		case id == r.Self:
		case order == 0:
			partner = id
		default:
			due = wire.Settlement{Sideline: wire.Sideline{Node: id, Order: order}, Roster: r.Version}
		}
	}
	return due, partner, partner != 0 && due.Order != 0
}

// A settling is this replica's half of step 2.
type settling struct {
	wire.Settling
	synced bool
}

// hasSynced reports whether the node's map and this log have been synced since it was first called with that half.
func (r *Replica) hasSynced(half wire.Settling) bool {
	if r.settling == nil || r.settling.Settling != half {
		begun := &settling{Settling: half}
		r.settling = begun
		r.env.AfterSync(true, func() { begun.synced = true })
	}
	return r.settling.synced
}

// settleSideline runs at each tick of a leader.
func (r *Replica) settleSideline() {
	due, partner, possible := r.dueSettlement()
	if !possible || r.log.Header.Settled == due {
		return
	}
	r.leader.follower(due.Node).confirmedAt = longAgo
	r.releasePromise(due.Node)
	half := wire.Settling{Settlement: due, Term: r.leader.term, Last: r.log.Last()}
	if begun := r.settling; begun != nil && begun.Settlement == due && begun.Term == half.Term {
		half = begun.Settling // the sidelined node has acknowledged nothing later
	}
	if r.hasSynced(half) {
		r.env.Send(partner, wire.SettlingTopic, &half)
	}
}

// TakeSettling takes the leader's half of step 2, or at the leader the other voter's.
func (r *Replica) TakeSettling(from wire.NodeID, said *wire.Settling) error {
	r.Wake()
	due, partner, possible := r.dueSettlement()
	if r.raft == nil || !possible || said.Settlement != due || from != partner || said.Term != r.Term() {
		return nil
	}
	if r.settling != nil && r.settling.Settling == *said && r.leader != nil {
		return r.noteSettled(due)
	}
	if r.leader != nil || r.installing || !r.holds(said.Last) || !r.hasSynced(*said) {
		return nil // the leader asks again
	}
	r.env.Send(from, wire.SettlingTopic, said)
	return r.noteSettled(due)
}

func (r *Replica) noteSettled(settled wire.Settlement) error {
	if r.log.Header.Settled == settled {
		return nil
	}
	r.log.Header.Settled = settled
	return r.saveHeader()
}

// Sidelined returns the voter whose order stands and is known here to be settled, or zero.
func (r *Replica) Sidelined() wire.NodeID {
	if due, _, possible := r.dueSettlement(); possible && due == r.log.Header.Settled {
		return due.Node
	}
	return 0
}

// testimony is for an answer to a returning replica.
func (r *Replica) testimony(now time.Duration) wire.Testimony {
	settled := r.log.Header.Settled
	followsNone := r.leader != nil || r.Leader(now) == 0
	return wire.Testimony{Heeds: r.latestSideline().Order, Settled: settled, Suffices: settled.Order != 0 && r.rejoin == nil && followsNone}
}

// lacksSideline reports whether a peer has answered by an order that this node's map is too old for.
func (r *Replica) lacksSideline() bool {
	return slices.ContainsFunc(r.Peers(), func(id wire.NodeID) bool { return r.rejoin.answers[id].Heeds > r.env.Sidelines().Map })
}

// learnSettlement lets a replica that has forgotten one testify to it when the other voter reboots in its turn.
func (r *Replica) learnSettlement() {
	for _, id := range r.Peers() {
		told := r.rejoin.answers[id].Settled
		if told.Order != 0 && told.Roster == r.Version && !r.env.Sidelines().Lifted(told.Sideline) {
			r.log.Header.Settled = told
		}
	}
}

// excused returns the voter whose answer a settled order makes needless, or zero. That one may lead if the order is about this node.
func (r *Replica) excused() (_ wire.NodeID, mayLead bool) {
	ruling := r.env.Ruling()
	if ruling == nil || len(r.Voters) != sideliningVoters || !r.Votes(r.Self) {
		return 0, false
	}
	others := slices.DeleteFunc(slices.Clone(r.Voters), func(id wire.NodeID) bool { return id == r.Self })
	for i, fellow := range others {
		answer, third := r.rejoin.answers[fellow], others[1-i]
		settled := answer.Settled
		switch {
		case settled.Order == 0 || settled.Roster != r.Version || ruling.Lifted(settled.Sideline):
		case settled.Node == third:
			return third, false
		// A learner may have become a fourth voter since, and counted this node, without the fellow.
		case settled.Node == r.Self && answer.Suffices && r.Learner == 0:
			return third, true
		}
	}
	return 0, false
}
