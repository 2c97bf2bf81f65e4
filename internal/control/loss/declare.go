package loss

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An Answer is a node's reply, or why it gave none.
type Answer struct {
	Node  wire.Member
	Reply *wire.NodeReply
	Err   error
}

// Ask makes one call of several nodes, and returns their answers in that order.
type Ask func(nodes []wire.Member, call wire.NodeCall) []Answer

// A Declaration is one that the survey has found no reason to refuse.
type Declaration struct {
	id      wire.NodeID
	ask     Ask
	cluster *wire.Map

	present  []wire.Member        // the survivors that answered
	absent   []Answer             // and those that did not
	electors map[wire.NodeID]bool // the nodes whose votes count
	ballot   uint64               // the highest that any node has promised
	alive    *memory.Error        // the refusal, if the node answers itself

	// What the latest answers show.
	barred   []wire.NodeID
	listed   wire.LossVote // with the highest ballot accepted
	replicas []wire.GroupState
}

// Survey asks the cluster's nodes whether one of them may be declared lost.
func Survey(nodes []wire.Member, id wire.NodeID, ask Ask) (*Declaration, error) {
	d := &Declaration{id: id, ask: ask, cluster: &wire.Map{Members: nodes}}
	answers := ask(nodes, wire.NodeCall{Map: true, Loss: &wire.LossCall{Subject: id}})
	if err := d.meet(answers); err != nil {
		return nil, err
	}
	d.hear(answers)
	d.findElectors()
	d.findAbsent(answers)
	if d.alive != nil {
		lists := func(a Answer) bool { return a.Reply != nil && slices.Contains(a.Reply.Unfinished, id) }
		if d.decided() || !slices.ContainsFunc(answers, lists) {
			return nil, d.alive
		}
		return d, nil // to withdraw an unfinished declaration
	}
	d.dropReturned(answers)
	refusal := cmp.Or(d.check(), d.checkVoters(answers), d.checkSilence(answers), d.checkUnseenLogs())
	if refusal == nil && !allKeepLists(answers) && !d.decided() {
		refusal = d.checkWithoutLists()
	}
	if refusal != nil {
		return nil, refusal
	}
	return d, nil
}

func (d *Declaration) checkVoters(answers []Answer) *memory.Error {
	voting := 0
	for _, a := range answers {
		if a.Reply != nil && d.electors[a.Node.ID] {
			voting++
		}
	}
	if voting < d.majority() {
		return memory.Errorf(memory.Unavailable,
			"only %d of the %d nodes that hold replicas answer, and it takes a majority to declare one lost; start more of them", voting, len(d.electors))
	}
	return nil
}

// checkSilence refuses a node that only the operator cannot reach.
func (d *Declaration) checkSilence(answers []Answer) *memory.Error {
	for _, a := range answers {
		if a.Reply != nil && *a.Reply.Hears {
			return StillHeard(d.id, a.Node.ID)
		}
	}
	return nil
}

// StillHeard refuses to lose a node that another hears.
func StillHeard(id, by wire.NodeID) *memory.Error {
	return memory.Errorf(memory.Conflict, "node %d is not lost: node %d still hears from it; check its address, or stop it first", id, by)
}

// allKeepLists reports whether the cluster has shut out the binaries that keep no
// list. Until then an older command may have left no trace of its declaration.
func allKeepLists(answers []Answer) bool {
	return slices.ContainsFunc(answers, func(a Answer) bool { return a.Reply != nil && a.Reply.StoreFence >= memory.StrictVersion })
}

// checkWithoutLists takes every silent node for the subject of an unfinished declaration.
func (d *Declaration) checkWithoutLists() *memory.Error {
	var silent []wire.NodeID
	for _, a := range d.absent {
		silent = append(silent, a.Node.ID)
	}
	if Check(d.id, slices.Concat(silent, d.barred, d.listed.Nodes), d.cluster, d.replicas) == nil {
		return nil
	}
	return memory.Errorf(memory.Unavailable, "nodes %v do not answer either, and a group cannot spare them beside node %d; "+
		"below store floor %d nothing shows whether they are being declared lost too, so start them first", silent, d.id, memory.StrictVersion)
}

// meet finds who answers, and the newest map.
func (d *Declaration) meet(answers []Answer) error {
	for i := range answers {
		a := &answers[i]
		if a.Reply != nil && a.Reply.Node != a.Node.ID {
			a.Reply, a.Err = nil, memory.Errorf(memory.Unavailable, "node %d answers at that address", a.Reply.Node)
		}
		switch code := memory.CodeOf(a.Err); {
		case code == memory.Unauthenticated || code == memory.Forbidden:
			return a.Err
		case a.Reply == nil:
			continue
		case a.Reply.Hears == nil:
			return memory.Errorf(memory.BelowFloor, "node %d runs a store version before %d; start it on this lethe binary, or use the command of its own", a.Node.ID, memory.MendedVersion)
		case a.Node.ID == d.id:
			d.alive = memory.Errorf(memory.Conflict, "node %d is not lost: it answers at %s", d.id, a.Node.Address)
		}
		d.present = append(d.present, a.Node)
		if m := a.Reply.Map; m != nil && d.cluster.Version > 0 && m.Cluster() != d.cluster.Cluster() {
			return memory.Errorf(memory.Conflict, "the node at %s is of another cluster than those before it; check the addresses", a.Node.Address)
		} else if m != nil && m.Version > d.cluster.Version {
			d.cluster = m
		}
	}
	switch {
	case len(d.present) == 0:
		return memory.Errorf(memory.Unavailable, "no node answers; start the surviving nodes first, and check their addresses")
	case !slices.ContainsFunc(d.cluster.Members, func(m wire.Member) bool { return m.ID == d.id }):
		return memory.Errorf(memory.NotFound, "the cluster has no node %d", d.id)
	}
	return nil
}

func (d *Declaration) findElectors() {
	d.electors = electors(d.cluster)
	for _, id := range d.barred {
		delete(d.electors, id)
	}
}

func (d *Declaration) majority() int { return wire.Majority(len(d.electors)) }

var errJustJoined = memory.Errorf(memory.Unavailable, "it has only just joined")

// findAbsent sorts the survivors into those that answer and those that do not.
func (d *Declaration) findAbsent(answers []Answer) {
	for _, member := range d.cluster.Members {
		if slices.Contains(d.barred, member.ID) {
			d.present = slices.DeleteFunc(d.present, func(m wire.Member) bool { return m.ID == member.ID })
			continue
		}
		answer := Answer{Node: member, Err: errJustJoined}
		if i := slices.IndexFunc(answers, func(a Answer) bool { return a.Node.ID == member.ID }); i >= 0 {
			answer = answers[i]
		}
		if answer.Reply == nil && member.ID != d.id {
			d.absent = append(d.absent, answer)
		}
	}
}

func (d *Declaration) hear(answers []Answer) {
	d.listed, d.replicas = wire.LossVote{}, nil
	for _, member := range d.cluster.Members {
		if member.Lost {
			d.barred = append(d.barred, member.ID)
		}
	}
	for _, a := range answers {
		if a.Reply == nil {
			continue
		}
		d.barred, d.replicas = append(d.barred, a.Reply.Lost...), append(d.replicas, a.Reply.Groups...)
		if vote := a.Reply.Loss; vote != nil {
			if d.ballot = max(d.ballot, vote.Promised); vote.Accepted > d.listed.Accepted {
				d.listed = *vote
			}
		}
	}
	slices.Sort(d.barred)
	d.barred = slices.Compact(d.barred)
}

func (d *Declaration) check() *memory.Error {
	return Check(d.id, slices.Concat(d.barred, d.listed.Nodes), d.cluster, d.replicas)
}

func (d *Declaration) decided() bool { return slices.Contains(d.barred, d.id) }
