package loss

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// maxBallots is how often a declaration tries again when another has overtaken it.
const maxBallots = 8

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

	// What the latest answers show.
	barred   []wire.NodeID
	listed   wire.LossVote // with the highest ballot accepted
	replicas []wire.GroupState
}

// Survey asks the cluster's nodes whether one of them may be declared lost.
func Survey(nodes []wire.Member, id wire.NodeID, ask Ask) (*Declaration, error) {
	d := &Declaration{id: id, ask: ask, cluster: &wire.Map{Members: nodes}}
	answers := ask(nodes, wire.NodeCall{Map: true, Loss: &wire.LossCall{}})
	if err := d.meet(answers); err != nil {
		return nil, err
	}
	d.hear(answers)
	d.findElectors()
	d.findAbsent(answers)
	if err := d.check(); err != nil {
		return nil, err
	}
	voting := len(slices.DeleteFunc(slices.Clone(d.present), func(m wire.Member) bool { return !d.electors[m.ID] }))
	if voting < d.majority() && !d.decided() {
		return nil, memory.Errorf(memory.Unavailable,
			"only %d of the %d nodes that hold replicas answer, and it takes a majority to declare one lost; start more of them", voting, len(d.electors))
	}
	if !allKeepLists(answers) && !d.decided() {
		if err := d.checkWithoutLists(); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// allKeepLists reports whether the cluster has shut out the binaries that keep no
// list. Until then a majority's yes may leave no trace for the next declaration.
func allKeepLists(answers []Answer) bool {
	fenced := func(a Answer) bool { return a.Reply != nil && a.Reply.StoreFence >= memory.StrictVersion }
	old := func(a Answer) bool { return a.Reply != nil && a.Reply.Loss == nil }
	return slices.ContainsFunc(answers, fenced) && !slices.ContainsFunc(answers, old)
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
		case a.Node.ID == d.id:
			return memory.Errorf(memory.Conflict, "node %d is not lost: it answers at %s", d.id, a.Node.Address)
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

// findElectors leaves out the nodes that hold nothing. One that is drained may be
// stopped, and one that has just joined may need the control group to start.
func (d *Declaration) findElectors() {
	d.electors = map[wire.NodeID]bool{}
	for group := range d.cluster.Groups {
		for _, id := range group.Replicas {
			d.electors[id] = true
		}
	}
	if d.cluster.Version == 0 { // no node has a map
		for _, member := range d.cluster.Members {
			d.electors[member.ID] = true
		}
	}
	for _, id := range d.barred {
		delete(d.electors, id)
	}
}

func (d *Declaration) majority() int { return len(d.electors)/2 + 1 }

// findAbsent sorts the survivors into those that answer and those that do not.
func (d *Declaration) findAbsent(answers []Answer) {
	for _, member := range d.cluster.Members {
		if slices.Contains(d.barred, member.ID) {
			d.present = slices.DeleteFunc(d.present, func(m wire.Member) bool { return m.ID == member.ID })
			continue
		}
		answer := Answer{Node: member, Err: memory.Errorf(memory.Unavailable, "it has only just joined")}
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

// Carry has the nodes agree, and then tells them. It returns the survivors' answers,
// if it came that far. After any error but OutcomeUnknown, no node is barred by it
// or ever will be.
func (d *Declaration) Carry() ([]Answer, error) {
	if err := d.agree(); err != nil {
		return nil, err
	}
	answers := append(d.ask(d.present, wire.NodeCall{DeclareLost: d.id, Loss: &wire.LossCall{}}), d.absent...)
	slices.SortFunc(answers, func(a, b Answer) int { return cmp.Compare(a.Node.ID, b.Node.ID) })
	var untold []wire.NodeID
	for _, a := range answers {
		if a.Reply == nil {
			untold = append(untold, a.Node.ID)
		}
	}
	if untold != nil {
		return answers, memory.Errorf(memory.OutcomeUnknown,
			"the nodes have agreed that node %d is lost, but nodes %v may not have barred it yet; repeat this once they answer", d.id, untold)
	}
	return answers, nil
}

func (d *Declaration) agree() *memory.Error {
	var refusal *memory.Error
	mayBeListed := false
	for tries := 0; refusal == nil && !d.decided(); tries++ {
		if tries == maxBallots {
			refusal = memory.Errorf(memory.Unavailable, "no majority of the nodes would agree; they may be down, or busy with another declaration")
			break
		}
		ballot := d.ballot + 1
		if granted, _ := d.poll(wire.LossCall{Ballot: ballot}); granted < d.majority() {
			continue
		}
		if refusal = d.check(); refusal != nil {
			break
		}
		list := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(d.listed.Nodes), d.id))))
		granted, denied := d.poll(wire.LossCall{Ballot: ballot, Nodes: list})
		if granted >= d.majority() {
			return nil
		}
		mayBeListed = mayBeListed || denied < len(d.present)
	}
	if refusal != nil && mayBeListed {
		return memory.Errorf(memory.OutcomeUnknown, "some nodes may have node %d on their list, though none has barred it; repeat this to finish: %s", d.id, refusal.Message)
	}
	return refusal
}

// poll counts the votes for a call. A node of store version 2 keeps no list, and
// its answer counts as a yes.
func (d *Declaration) poll(call wire.LossCall) (granted, denied int) {
	answers := d.ask(d.present, wire.NodeCall{Loss: &call})
	d.hear(answers)
	for _, a := range answers {
		switch {
		case a.Reply == nil:
		case a.Reply.Loss == nil || a.Reply.Granted:
			if d.electors[a.Node.ID] {
				granted++
			}
		case len(call.Nodes) == 0 || a.Reply.Loss.Accepted < call.Ballot: // or it may have granted an earlier copy
			denied++
		}
	}
	return granted, denied
}
