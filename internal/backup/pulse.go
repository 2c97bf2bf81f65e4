package backup

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore claims the target, after which the cluster that had it can confirm no
// erase. To spare a healthy cluster that, each leaves a pulse there, and a restore
// first listens for one. Safety rests on the claim alone.
const (
	PulseEvery = 2 * time.Second
	quietFor   = 3 * PulseEvery
)

// A pulse also carries the settings that no shard may know yet.
type pulse struct {
	Time    memory.Time   `json:"time"`
	Target  wire.Target   `json:"target"`
	Waiting []wire.Policy `json:"waiting"`
	Ordered wire.Policies `json:"ordered,omitzero"` // store versions 2 and 3 leave it out
}

func putPulse(b Bucket, e *wire.Task, present memory.Time) error {
	if err := recordBase(b, e.Stream, e.Base); err != nil {
		return err
	}
	return putJSON(b, pulseName, pulse{present, e.Target, e.Waiting, e.Ordered})
}

// revisions are the policies that any shard has logged since a backup, by revision.
type revisions map[uint64][]wire.Policy

// addTo gives a plan the policies that were set, and that its evidence has no word of.
// One whose floor has been reached may not have been ordered yet, since that waits for
// the whole raise.
func (p *pulse) addTo(plan *wire.RestorePlan, logged revisions) {
	plan.Target = p.Target
	maps.DeleteFunc(logged, func(revision uint64, _ []wire.Policy) bool { return revision <= p.Ordered.Revision })
	for _, ordered := range p.Ordered.Active {
		if p.Ordered.Revision > plan.Policies.Revision && capOf(plan.Policies.Active, ordered.Namespace) != ordered.MaxTTLSeconds {
			p.addPolicy(plan, ordered)
		}
	}
	for _, waiting := range p.Waiting {
		if waiting.Version > plan.Fences.App || !logged.change(waiting.Namespace, capOf(p.Ordered.Active, waiting.Namespace)) {
			p.addPolicy(plan, waiting)
		}
	}
}

// addPolicy keeps what the policy's namespace meant when it was set.
func (p *pulse) addPolicy(plan *wire.RestorePlan, policy wire.Policy) {
	plan.Waiting = append(plan.Waiting, policy)
	ns, commits := policy.Namespace, 0
	for _, rename := range plan.Renames {
		if rename.State == wire.NewNames {
			commits++
		}
	}
	if bound := p.Ordered.BindingOf(ns); bound != nil && plan.Policies.BindingOf(ns) == nil && capOf(plan.Policies.Active, ns) == 0 {
		plan.Policies.Bindings = append(slices.Clip(plan.Policies.Bindings), wire.Binding{Namespace: ns, Commits: min(bound.Commits, commits), Proved: bound.Proved})
	}
}

// change reports whether any of them gives a namespace another cap.
func (r revisions) change(ns memory.Namespace, from int64) bool {
	for _, active := range r {
		if capOf(active, ns) != from {
			return true
		}
	}
	return false
}

// capOf returns zero for a namespace without a policy.
func capOf(policies []wire.Policy, ns memory.Namespace) int64 {
	if i := slices.IndexFunc(policies, func(p wire.Policy) bool { return p.Namespace == ns }); i >= 0 {
		return policies[i].MaxTTLSeconds
	}
	return 0
}
