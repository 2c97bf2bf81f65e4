package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// causeInAnotherPolicy allows a conflict for a re-key into a policy's names from ones with a looser cap, and for
// the delete or a longer lifetime of a namespace to which another policy has followed its records.
func (j *judge) causeInAnotherPolicy(step *Step) Case {
	if step.Reply.Err.Code != memory.Conflict {
		return ""
	}
	committed, open := j.commitsDuring(step)
	for _, p := range j.policiesDuring(step) {
		hasFollowedTo := func(ns memory.Namespace) bool {
			return slices.ContainsFunc(followed(p.Namespace, slices.Concat(committed, open)), func(m *migration) bool { return areNear(ns, m.to.probe().Namespace) }) ||
				slices.ContainsFunc(open, func(m *migration) bool {
					return areNear(ns, m.from.probe().Namespace) && areNear(p.Namespace, m.to.probe().Namespace)
				})
		}
		var atStake bool
		if spec, own := step.Call.Migration, step.Call.Policy; step.Call.Verb == wire.StartMigration {
			oldNames, newNames := newPattern(spec.From, spec.From), newPattern(spec.To, spec.From)
			from, to := oldNames.probe().Namespace, newNames.probe().Namespace
			atStake = from != to && !p.Namespace.Covers(from) && (areNear(p.Namespace, to) || hasFollowedTo(to)) &&
				!j.isCappedThroughout(step, from, p)
		} else {
			looser := step.Call.Verb == wire.DeletePolicy || own.MaxTTLSeconds > p.MaxTTLSeconds
			atStake = looser && own.Namespace != p.Namespace && hasFollowedTo(own.Namespace)
		}
		if atStake {
			return CapAtStake
		}
	}
	return ""
}

// isCappedThroughout reports whether a namespace surely had a cap as tight as a policy's during a step, with no looser one waiting to replace it.
func (j *judge) isCappedThroughout(step *Step, ns memory.Namespace, as *wire.Policy) bool {
	return slices.ContainsFunc(j.policies, func(p *policy) bool {
		loosens := func(other *wire.Policy) bool {
			return other.Namespace == p.Namespace && other.MaxTTLSeconds > as.MaxTTLSeconds
		}
		return p.Namespace.Covers(ns) && p.began.latest < step.Start && step.End < p.ended.earliest && !slices.ContainsFunc(j.policiesDuring(step), loosens)
	})
}

// policiesDuring returns those that may have been set before a step ended, and were not deleted before it began.
func (j *judge) policiesDuring(step *Step) (all []*wire.Policy) {
	for _, set := range j.steps {
		deletes := func(other *Step) bool {
			return other.Call.Verb == wire.DeletePolicy && other.Call.Policy.Namespace == set.Call.Policy.Namespace &&
				other.Reply.Err == nil && set.Reply.Err == nil && set.End < other.Start && other.End < step.Start
		}
		if set.Call.Verb == wire.SetPolicy && set.Start <= step.End && !set.wasRefused() && !slices.ContainsFunc(j.steps, deletes) {
			all = append(all, set.Call.Policy)
		}
	}
	return all
}
