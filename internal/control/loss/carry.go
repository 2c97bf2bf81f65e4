package loss

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// maxBallots is how often a declaration tries again when another has overtaken it.
const maxBallots = 8

// Carry has the nodes agree, and then tells them. It returns the survivors' answers,
// if it came that far. After any error but OutcomeUnknown, no node is barred by it
// or ever will be.
func (d *Declaration) Carry() ([]Answer, error) {
	ballot, err := d.agree()
	switch {
	case d.alive != nil && err != nil:
		return nil, memory.Errorf(memory.Conflict, "%s; its unfinished declaration may still stand: %s", d.alive.Message, err.Message)
	case d.alive != nil:
		return nil, memory.Errorf(memory.Conflict, "%s; its unfinished declaration is now withdrawn", d.alive.Message)
	case err != nil:
		return nil, err
	}
	answers := append(d.ask(d.present, wire.NodeCall{Map: true, DeclareLost: d.id, Loss: &wire.LossCall{Ballot: ballot}}), d.absent...)
	answers = d.withNewcomers(answers)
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

// withNewcomers adds the nodes that have joined since the survey. They count
// in the majority that the control group waits for, so they too must be told.
func (d *Declaration) withNewcomers(answers []Answer) []Answer {
	newest := d.cluster
	for _, a := range answers {
		if a.Reply != nil && a.Reply.Map != nil && a.Reply.Map.Version > newest.Version {
			newest = a.Reply.Map
		}
	}
	for _, member := range newest.Members {
		if !member.Lost && !slices.ContainsFunc(d.cluster.Members, func(m wire.Member) bool { return m.ID == member.ID }) {
			answers = append(answers, Answer{Node: member, Err: errJustJoined})
		}
	}
	return answers
}

// agree returns the ballot under which a majority has accepted the new list.
func (d *Declaration) agree() (uint64, *memory.Error) {
	refusal := memory.Errorf(memory.Unavailable, "no majority of the nodes would agree; they may be down, or busy with another declaration")
	mayBeListed := false
	for range maxBallots {
		ballot := d.ballot + 1
		promised, _ := d.poll(wire.LossCall{Ballot: ballot})
		if !d.isMajority(promised) {
			continue
		}
		list, err := d.nextList(promised)
		if err != nil {
			refusal = err
			break
		}
		accepted, denied := d.poll(wire.LossCall{Ballot: ballot, Nodes: list, Clear: len(list) == 0})
		if d.isMajority(accepted) {
			return ballot, nil
		}
		mayBeListed = mayBeListed || denied < len(d.present)
	}
	if mayBeListed && d.alive == nil {
		return 0, memory.Errorf(memory.OutcomeUnknown, "some nodes may have node %d on their list; repeat this to finish: %s", d.id, refusal.Message)
	}
	return 0, refusal
}

// nextList adds the subject, unless it is alive, and drops the nodes that have returned.
func (d *Declaration) nextList(promised []Answer) ([]wire.NodeID, *memory.Error) {
	d.dropReturned(promised)
	switch {
	case d.alive == nil:
		return slices.Compact(slices.Sorted(slices.Values(append(d.listed.Nodes, d.id)))), d.check()
	case slices.Contains(d.listed.Nodes, d.id):
		return nil, memory.Errorf(memory.Conflict, "to withdraw it, every node must answer, and not have barred it")
	}
	return d.listed.Nodes, nil
}

// dropReturned takes a node that answers off the list, if no node has barred it or still could.
// A silent subject need not promise, since the same list has it lost instead.
func (d *Declaration) dropReturned(promised []Answer) {
	// An older node would obey a late call whatever it has promised.
	bound := func(id wire.NodeID) bool {
		return slices.ContainsFunc(promised, func(a Answer) bool { return a.Node.ID == id && a.Reply != nil && a.Reply.Hears != nil })
	}
	for _, m := range d.cluster.Members {
		if !bound(m.ID) && !slices.Contains(d.barred, m.ID) && (m.ID != d.id || d.alive != nil) {
			return
		}
	}
	d.listed.Nodes = slices.DeleteFunc(slices.Clone(d.listed.Nodes), func(id wire.NodeID) bool { return bound(id) && !slices.Contains(d.barred, id) })
}

func (d *Declaration) isMajority(answers []Answer) bool {
	return len(slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return !d.electors[a.Node.ID] })) >= d.majority()
}

// poll returns the answers that grant a call, and counts those that surely never have.
func (d *Declaration) poll(call wire.LossCall) (granted []Answer, denied int) {
	answers := d.ask(d.present, wire.NodeCall{Loss: &call})
	d.hear(answers)
	for _, a := range answers {
		switch {
		case a.Reply == nil:
		case a.Reply.Granted:
			granted = append(granted, a)
		case a.Reply.Loss == nil || a.Reply.Loss.Accepted < call.Ballot: // or it may have granted an earlier copy
			denied++
		}
	}
	return granted, denied
}
