package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// Operators also give commands that must be refused, and some commands die halfway.

const (
	commandRefused  Case = "commands refused without a trace"
	lossResumed     Case = "declarations of a loss that were resumed"
	lossRefused     Case = "declarations of a second loss that were refused"
	nodeAnswerLimit      = time.Second
)

var commandCases = []Case{commandRefused, lossResumed, lossRefused}

// giveWrongCommands follows each with a question that would show its effect.
func (w *world) giveWrongCommands() {
	oversize := &wire.Migration{Name: "refused", Version: 1 << 20, From: wire.Pattern{Key: new("{k}")}, To: wire.Pattern{Key: new("refused:{k}")}}
	oversize.Fields = map[string]string{strings.Repeat("<", 20_000): "b"}
	type command struct {
		wrong, question wire.Call
		unchanged       func(*wire.Reply) bool
	}
	notFound := func(r *wire.Reply) bool { return r.Err != nil }
	commands := []command{
		{wire.Call{Verb: wire.StartMigration, Migration: oversize}, wire.Call{Verb: wire.GetMigration, Name: "refused"}, notFound},
		{wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: 99}}, wire.Call{Verb: wire.GetNode, Node: &wire.Member{ID: 99}}, notFound},
	}
	if !w.Tenants { // or it might not be the first key
		commands = append(commands, command{
			wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: "0123456789abcdef", KeySpec: wire.KeySpec{Name: "no admin", Roles: []wire.Role{wire.ReadRole}}}},
			wire.Call{Verb: wire.ListKeys},
			func(r *wire.Reply) bool { return len(r.Keys) == 0 },
		})
	}
	for w.sleep(w.between(0, stormFor)); w.now < w.calmAt; w.sleep(w.between(0, stormFor)) {
		c := pick(w.dice, commands...)
		switch reply := w.tryCall(c.wrong); {
		case reply.Err == nil:
			w.fail("%s was not refused", c.wrong.Verb)
		case !c.unchanged(w.tryCall(c.question)):
			w.fail("%s changed something, though it got: %w", c.wrong.Verb, reply.Err)
		case reply.Err.Code != memory.Unavailable && reply.Err.Code != memory.OutcomeUnknown:
			w.count(commandRefused)
		}
	}
}

// runDeclareLost repeats the command until every survivor knows. During the storm
// it is often cut off, and another operator then tries to lose one node more. The
// operator does as its refusals say, and a node that was stopped for it comes back afterwards.
func (w *world) runDeclareLost(lost *machine) {
	stopped := false
	for tries, rivalled := 0, false; ; tries++ {
		steps := -1
		if w.now < w.calmAt && tries < 2 && w.oneIn(2) {
			steps = 1 + w.IntN(3)
		}
		told := false
		var survey []loss.Answer
		err := w.declare(lost, func(_ *machine, call wire.NodeCall) bool {
			told = told || call.DeclareLost != 0
			return steps != 0 || w.oneIn(3)
		}, func(answers []loss.Answer) {
			if steps -= min(max(steps, 0), 1); survey == nil {
				survey = answers
			}
		})
		switch {
		case errors.Is(err, memory.BelowFloor), errors.Is(err, memory.Conflict) && !anyHears(survey):
			w.fail("declare-lost %s was refused without cause: %w", lost.name, err)
		case told && err != nil && !errors.Is(err, memory.OutcomeUnknown):
			w.fail("declare-lost told nodes to bar %s, and was refused: %w", lost.name, err)
		case told && !rivalled:
			rivalled = true
			w.after(nil, 0, func() { w.declareOneMore(lost) })
		}
		switch {
		case err == nil:
			if tries > 0 {
				w.count(lossResumed)
			}
			if stopped {
				lost.held--
				w.boot(lost)
			}
			return
		case !stopped && lost.held == 0 && (errors.Is(err, memory.Conflict) || told):
			stopped = true
			lost.held++
			w.during(Case(check.Crash), func() bool {
				w.kill(lost, false)
				return true
			})
		}
		w.sleep(w.between(0, pollEvery))
	}
}

func anyHears(survey []loss.Answer) bool {
	return slices.ContainsFunc(survey, func(a loss.Answer) bool { return a.Reply != nil && *a.Reply.Hears })
}

// declareOneMore aims at a node that a group cannot spare beside the lost one. If
// that were barred anywhere, it would stop without cause.
func (w *world) declareOneMore(lost *machine) {
	for group := range w.operator.Map().Groups {
		unmoved := func() bool { return len(w.rosters[group.ID]) == 0 }
		if group.Parent != 0 || len(group.Replicas) != 3 || !slices.Contains(group.Replicas, lost.id) || !unmoved() {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(group.Replicas), func(id wire.NodeID) bool { return id == lost.id })
		victim := w.machines[pick(w.dice, others...)-1]
		err := w.declare(victim, func(_ *machine, call wire.NodeCall) bool {
			changes := call.DeclareLost != 0 || len(call.Loss.Nodes) > 0
			withdraws := len(call.Loss.Nodes) > 0 && !slices.Contains(call.Loss.Nodes, lost.id) && !w.barredAnywhere(lost, victim)
			if changes && !withdraws && unmoved() {
				w.fail("declare-lost would end the majority of group %d, which has lost %s, with %s", group.ID, lost.name, victim.name)
			}
			return !changes // the lost node has been replaced meanwhile, but two are outside the fault model
		}, func(answers []loss.Answer) {
			for _, a := range answers {
				if a.Reply != nil && a.Reply.Hears != nil {
					a.Reply.Hears = new(false) // as if the victim were cut off, so that only the list can save it
				}
			}
		})
		if errors.Is(err, memory.Conflict) {
			w.count(lossRefused)
		}
		return
	}
}

// barredAnywhere reports whether a node has barred the lost one, but for one that is about to be lost itself.
func (w *world) barredAnywhere(lost, but *machine) bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m != but && slices.Contains(m.bars, lost.id) })
}

// declare runs the command once, as an operator who cannot reach its subject.
func (w *world) declare(subject *machine, reaches func(*machine, wire.NodeCall) bool, afterStep func([]loss.Answer)) error {
	var members []wire.Member
	for _, m := range w.machines {
		if m.joined {
			members = append(members, wire.Member{ID: m.id, Address: m.name})
		}
	}
	d, err := loss.Survey(members, subject.id, func(nodes []wire.Member, call wire.NodeCall) []loss.Answer {
		answers, waiting := make([]loss.Answer, len(nodes)), 0
		for i, member := range nodes {
			if answers[i] = (loss.Answer{Node: member, Err: memory.Unavailable}); member.ID != subject.id && reaches(w.machines[member.ID-1], call) {
				waiting++
				w.after(nil, 0, func() {
					answers[i].Reply = w.askAboutLoss(w.machines[member.ID-1], call)
					waiting--
				})
			}
		}
		limit := nodeAnswerLimit
		if call.Loss.Subject != 0 || call.DeclareLost != 0 {
			limit += peers.Lately // for which a node may listen first
		}
		for deadline := w.now + limit; waiting > 0 && w.now < deadline; {
			w.sleep(10 * time.Millisecond)
		}
		heard := slices.Clone(answers)
		afterStep(heard)
		return heard
	})
	if err == nil {
		_, err = d.Carry()
	}
	w.tracef("operator", "declare-lost %s: %v", subject.name, err)
	return err
}

// askAboutLoss notes whom the node bars.
func (w *world) askAboutLoss(m *machine, call wire.NodeCall) *wire.NodeReply {
	reply := w.askNode(m, call)
	if reply != nil {
		m.bars = reply.Lost
	}
	return reply
}
