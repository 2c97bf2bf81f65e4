package check

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// This file says which policies and re-keys may be refused for what names mean. It tries
// each in a model of the migrations that the control group can have known.

// The causes, as they are counted.
const (
	NameReused    Case = "re-keys refused for giving a retired name to other records"
	PolicyInDoubt Case = "policies refused since their namespace is in doubt for some owners"
	CapAtStake    Case = "re-keys and changes of policy refused since another policy caps those names"
)

var nameRefusals = []Case{EraseRefused, NameReused, PolicyInDoubt, CapAtStake}

// checkAdmissions demands a cause for each such refusal.
func (j *judge) checkAdmissions() {
	for _, step := range j.steps {
		var cause Case
		switch call, err := &step.Call, step.Reply.Err; {
		case err == nil || err.Code != memory.Conflict && err.Code != memory.NeedsFloor:
			continue
		case call.Verb == wire.SetPolicy:
			cause = cmp.Or(j.causeForPolicy(step), j.causeInAnotherPolicy(step))
		case call.Verb == wire.DeletePolicy:
			cause = j.causeInAnotherPolicy(step)
		case call.Verb == wire.StartMigration && call.Migration != nil:
			cause = cmp.Or(j.causeForRekey(step), j.causeInAnotherPolicy(step))
		default:
			continue
		}
		if cause == "" || step.Reply.Err.Code == memory.NeedsFloor {
			j.violate(step.End, []Promise{Available}, "%s got %s, though the migrations so far give no cause", step.Call.Verb, step.Reply.Err.Code).cite(step)
		} else {
			j.count(cause)
		}
	}
}

func (j *judge) causeForPolicy(step *Step) Case {
	ns := step.Call.Policy.Namespace
	if step.Call.Naming.CurrentNames {
		return ""
	}
	committed, open := j.commitsDuring(step)
	ended := slices.DeleteFunc(slices.Clone(j.active), func(m *migration) bool { return m.ended.earliest > step.End })
	for _, past := range [][]*migration{committed, slices.Concat(committed, open), ended} {
		if m := j.model(past); m.leavesInDoubt(ns) {
			return PolicyInDoubt
		}
	}
	return ""
}

func (j *judge) causeForRekey(step *Step) Case {
	spec := *step.Call.Migration
	next := &migration{Migration: spec, from: newPattern(spec.From, spec.From), to: newPattern(spec.To, spec.From), outcome: wire.Committed}
	earlier := slices.DeleteFunc(slices.Clone(j.active), func(m *migration) bool { return m.ended.earliest > step.End })
	if j.model(append(earlier, next)).lastReuses() {
		return NameReused
	}
	return ""
}

// followed returns the migrations that records of a namespace may come to.
func followed(ns memory.Namespace, migrations []*migration) (met []*migration) {
	ways := []memory.Namespace{ns}
	for _, m := range migrations {
		if slices.ContainsFunc(ways, func(way memory.Namespace) bool { return areNear(way, m.from.probe().Namespace) }) {
			met, ways = append(met, m), append(ways, m.to.probe().Namespace)
		}
	}
	return met
}

func areNear(a, b memory.Namespace) bool { return a.Covers(b) || b.Covers(a) }

// commitsDuring returns the migrations that were committed before a step, and those that may have been under way.
func (j *judge) commitsDuring(step *Step) (committed, open []*migration) {
	for _, m := range j.migrations {
		over := m.ended.latest < step.Start || m.outcome == wire.Refused && m.began.latest < step.Start
		if over && m.outcome == wire.Committed {
			committed = append(committed, m)
		} else if !over && m.began.earliest <= step.End {
			open = append(open, &migration{Migration: m.Migration, from: m.from, to: m.to, outcome: wire.Committed})
		}
	}
	return committed, open
}

// A model is some migrations, as they are to an owner whom none selects and to one whom each does.
type model []*owner

func (j *judge) model(migrations []*migration) (m model) {
	then := &judge{active: migrations, eraBegins: make([]moment, 2*len(migrations)+1), layouts: j.layouts}
	firsts := []string{probeText}
	for i, selecting := range migrations {
		if first := then.firstOwner(selecting.from.owner.probe(), openEra(i).before()); selecting.from.owner != nil && !slices.Contains(firsts, first) {
			firsts = append(firsts, first)
		}
	}
	for _, first := range firsts {
		m = append(m, &owner{judge: then, called: then.ownerNames(first), meanings: map[nameInEra]meaning{}})
	}
	return m
}

func (m model) end() era { return era(len(m[0].eraBegins) - 1) }

// leavesInDoubt reports whether a commit has taken records out of a namespace, and that is in doubt for some owner.
// It may also be if a migration on the way to or from it selects owners, and is not alone.
func (m model) leavesInDoubt(ns memory.Namespace) bool {
	left, selecting, ways, linked := false, false, []memory.Namespace{ns}, map[*migration]bool{}
	for i := 0; i < len(ways); i++ {
		for _, other := range m[0].active {
			from, to := other.from.probe().Namespace, other.to.probe().Namespace
			if !linked[other] && (areNear(from, ways[i]) || areNear(to, ways[i])) && !other.renamesOwners() {
				if linked[other], selecting = true, selecting || other.from.owner != nil; from != to {
					ways = append(ways, from, to)
				}
				left = left || other.outcome == wire.Committed && crosses(&other.from, &other.to, ns)
			}
		}
	}
	inDoubt := func(o *owner) bool {
		last := m.end()
		for last > 0 && !o.isLive(ns, last) {
			last--
		}
		return o.inDoubt(ns, m.end()) || o.wasUndone(last) && len(o.touching(ns, m.end())) > 1
	}
	return left && (selecting && len(linked) > 1 || slices.ContainsFunc(m, inDoubt))
}

// lastReuses reports whether the last migration gives retired names to other records, or moves any into
// a retired namespace without being the repeat or the undoing of an earlier one.
func (m model) lastReuses() bool {
	last, before := m[0].migrationOf(m.end()), m.end().before()
	if last.renamesOwners() {
		return m[0].takesOwnersName(last, before)
	}
	var places []memory.Namespace
	goesBack := false
	for _, earlier := range m[0].active[:before/2] {
		retired, successor := earlier.sides()
		places = append(places, retired.probe().Namespace)
		goesBack = goesBack || retired.isLike(&last.to) && successor.isLike(&last.from)
	}
	return slices.ContainsFunc(m, func(o *owner) bool {
		revives := func(ns memory.Namespace) bool { return !o.isLive(ns, before) && o.isLive(ns, m.end()) }
		return !goesBack && slices.ContainsFunc(places, revives) || o.reused(func(other *migration) bool { return other == last }) != nil
	})
}

func (p *pattern) isLike(other *pattern) bool {
	return p.probe() == other.probe() && p.owner.probe() == other.owner.probe()
}

// takesOwnersName reports whether a migration gives an owner's name that is retired in an era to another owner.
func (j *judge) takesOwnersName(next *migration, e era) bool {
	names := []string{next.to.owner.probe()}
	if len(next.to.owner.names) > 0 { // whether some owner happens to have had one of those is for its check
		names = nil
		for _, m := range j.active[:e/2] {
			names = append(names, m.from.owner.probe(), m.to.owner.probe())
		}
	}
	return slices.ContainsFunc(names, func(name string) bool {
		twin, side := next.twin(memory.Name{Owner: name})
		now := j.ownerNames(j.firstOwner(name, e))[e]
		return side == newSide && !slices.Contains(now, name) && !slices.Contains(now, twin.Owner)
	})
}
