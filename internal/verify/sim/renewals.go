package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore loses the renewals since its backup, and so the records that only those
// kept alive: under their own deadline, or under a policy that may have gone since.

// A policyTerm is a policy as the operator saw it.
type policyTerm struct {
	wire.Policy
	until memory.Time // by which no shard had it any more
}

// policyTerms follows the operator's calls. A change ends the earlier policies of its
// namespace once it is confirmed.
func policyTerms(steps []check.Step) (terms []policyTerm) {
	for _, step := range steps {
		call, status := step.Call, step.Reply.Policy
		if status == nil || call.Verb != wire.SetPolicy && call.Verb != wire.DeletePolicy {
			continue
		}
		current := policyTerm{*call.Policy, memory.UntilErased}
		if call.Verb == wire.SetPolicy && !slices.Contains(terms, current) {
			terms = append(terms, current)
		}
		for i, term := range terms {
			if term != current && term.Namespace == current.Namespace && status.State != wire.PolicyWaiting {
				terms[i].until = min(term.until, memory.Time(step.End).Add(wire.ClockSlack))
			}
		}
	}
	return terms
}

// livesByLostRenewal reports whether a record was renewed after the backup, and would
// have run out by the restore had it never been.
func (r *restored) livesByLostRenewal(s sighting, terms []policyTerm) bool {
	backedUp := r.plan.Backup.Add(-wire.ClockSlack)
	if s.renewedAt <= backedUp {
		return false
	}
	return s.lifetime != 0 && s.writtenAt.Add(s.lifetime) <= r.plan.Time || slices.ContainsFunc(terms, func(p policyTerm) bool {
		until := min(p.until, r.plan.Time)
		return p.Version <= r.plan.Fences.App && until > backedUp && s.writtenAt.Add(time.Duration(p.MaxTTLSeconds)*time.Second) <= until &&
			slices.ContainsFunc(r.rules.Names.Past().Names(s.name), func(had memory.Name) bool { return p.Namespace.Covers(had.Namespace) })
	})
}
