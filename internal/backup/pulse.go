package backup

import (
	"errors"
	"fmt"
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

	// From store version 6.
	Stream uint64      `json:"stream,omitzero"`
	Tick   wire.Tick   `json:"tick,omitzero"`
	Leaps  []wire.Leap `json:"leaps,omitempty"`

	Templates []wire.TemplateList `json:"templates,omitempty"`  // from store floor 7
	KeysSaved uint64              `json:"keys_saved,omitzero"`  // likewise: a revision of the API keys that the target has had
	ProofKeys wire.ProofKeys      `json:"proof_keys,omitempty"` // likewise

	CertificateFloor memory.Time `json:"certificate_floor,omitzero"` // likewise; the first release of that version passes over it

	Retentions wire.FormerRetentions `json:"retentions,omitempty"`
}

func putPulse(b Bucket, e *wire.Task, present memory.Time) error {
	if err := recordBase(b, e.Stream, e.Base); err != nil {
		return err
	}
	if e.Base != 0 {
		if err := copyBaseParts(b, e.Stream, e.Base); errors.Is(err, ErrSilent) { // a base that is gone or unreadable stops no pulse
			return err
		}
	}
	if err := recordCertificateFloor(b, e.Stream, e.CertificateFloor); err != nil {
		return err
	}
	next := pulse{present, e.Target, e.Waiting, e.Ordered, e.Stream, e.Tick, e.Leaps, e.Templates, e.KeysSaved, e.ProofKeys, e.CertificateFloor, e.Retentions}
	err := onReserve(b, func() error { return update(b, pulseName, next.replace) })
	if errors.Is(err, ErrDamaged) {
		return putOnReserve(b, pulseName, next)
	}
	return err
}

// errOvertaken is an ErrChanged, which is no sign of a full target.
var errOvertaken = fmt.Errorf("the target has a later pulse: %w", ErrChanged)

// replace leaves a later pulse of the same cluster, since a former leader's may come at any time.
// Its time alone does not show that, since clocks may have been ahead.
func (p *pulse) replace(last *pulse) error {
	if last.Stream == p.Stream && last.Tick >= p.Tick && last.Time > p.Time {
		return errOvertaken
	}
	*last = *p
	return nil
}

// ErrNoPulse means that the target has had no pulse since some time.
var ErrNoPulse = errors.New("its peers miss what it has sent to the target, and their pulse does not arrive there, so it sees a clone; lead it to the same target")

// CheckPulse returns nil if the target has had a pulse after a time.
func CheckPulse(b Bucket, after memory.Time) error {
	last, err := getOne[pulse](b, pulseName)
	if err == nil && last.Time <= after {
		return ErrNoPulse
	}
	return err
}

// catchUp takes the waiting policies from a revision that was made after the pulse.
func (p *pulse) catchUp(logged wire.Policies) {
	if waiting := logged.Waiting; waiting != nil && logged.Revision > p.Ordered.Revision {
		p.Waiting, p.Ordered = waiting.Policies, wire.Policies{Revision: logged.Revision, Active: logged.Active, Bindings: waiting.Bindings}
	}
}

// revisions are the policies that any shard has logged since a backup, by revision.
type revisions map[uint64][]wire.Policy

// addTo gives a plan the policies that were set, and that its evidence has no word of.
// One whose floor has been reached may not have been ordered yet, since that waits for
// the whole raise.
func (p *pulse) addTo(plan *wire.RestorePlan, logged revisions) {
	plan.Target = p.Target
	logged = logged.after(p.Ordered.Revision)
	for _, ordered := range p.Ordered.Active {
		if p.Ordered.Revision > plan.Policies.Revision && capOf(plan.Policies.Active, ordered.Namespace) != ordered.MaxTTLSeconds {
			p.addPolicy(plan, ordered)
		}
	}
	for _, waiting := range p.Waiting {
		if !p.isOutdated(waiting, plan, logged) {
			p.addPolicy(plan, waiting)
		}
	}
}

// passOn gives a plan the other settings that a cluster at that store floor can log.
func (p *pulse) passOn(plan *wire.RestorePlan, floor memory.Version) {
	if floor >= memory.KnownTemplates {
		plan.Templates = p.Templates
	}
	if floor >= memory.SignedProofs {
		plan.ProofKeys = p.ProofKeys
	}
	if floor >= memory.KeptRetentions {
		plan.Retentions = p.Retentions
	}
}

// isOutdated reports whether the later revisions have taken a waiting policy's place.
func (p *pulse) isOutdated(waiting wire.Policy, plan *wire.RestorePlan, later revisions) bool {
	return waiting.Version <= plan.Fences.App && later.change(waiting.Namespace, capOf(p.Ordered.Active, waiting.Namespace))
}

// checkOrder is for a pulse that does not say which revisions it follows. One that seems to
// replace a waiting policy may as well have come before it, unless that policy was logged too.
func (p *pulse) checkOrder(plan *wire.RestorePlan, logged revisions) error {
	later := logged.after(p.Ordered.Revision)
	for _, waiting := range p.Waiting {
		gives := func(active []wire.Policy) bool { return capOf(active, waiting.Namespace) == waiting.MaxTTLSeconds }
		if p.isOutdated(waiting, plan, later) && !slices.ContainsFunc(slices.Collect(maps.Values(later)), gives) {
			return fmt.Errorf("the cluster was lost as the policy of %s changed twice, and the target does not show which change came last. To restore without the policies "+
				"that were waiting, delete the object %q at the target; then set those again that should hold: %s", waiting.Namespace, pulseName, wire.JSON(p.Waiting))
		}
	}
	return nil
}

func (r revisions) after(revision uint64) revisions {
	later := maps.Clone(r)
	maps.DeleteFunc(later, func(its uint64, _ []wire.Policy) bool { return its <= revision })
	return later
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
		plan.Policies.Bindings = append(slices.Clip(plan.Policies.Bindings), wire.Binding{Namespace: ns, Commits: min(bound.Commits, commits), Proved: bound.Proved, Follows: bound.Follows})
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
