package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// NextOrder returns an entry for the first order that the log lacks, or nil.
func (s *State) NextOrder(orders *wire.Orders) *wire.Entry {
	switch {
	case !s.Founded():
		return nil
	case orders.Keys > s.rules.Keys:
		return wire.JSONEntry(wire.KeysEntry, orders.Keys)
	case orders.Backup.Step > s.work.Copying.Step: // first, since a restore brings the other rules with it
		return (&backupChange{Order: forRange(orders.Backup, s.rules.Range)}).entry()
	case orders.Fences.App > s.rules.Fences.App.Version, orders.Fences.Store > s.rules.Fences.Store.Version:
		return wire.JSONEntry(wire.FenceEntry, wire.FenceOrder{Versions: orders.Fences, LeftFloor5: orders.LeftFloor5})
	case orders.Policies.Revision > s.rules.PolicyRevision:
		return wire.JSONEntry(wire.PolicyEntry, orders.Policies)
	case orders.Migration != nil && s.work.Migration.Accepts(orders.Migration):
		return wire.JSONEntry(wire.MigrationEntry, orders.Migration)
	case orders.Marks.Revision > s.rules.Marks.Revision:
		return wire.JSONEntry(wire.MarksEntry, orders.Marks)
	case s.work.Survey.Began != 0:
		return &wire.Entry{Kind: wire.SurveyEntry}
	}
	return nil
}

func (st *step) found(founding *wire.Founding) error {
	st.work.Swept = st.time
	if err := st.amend(func(r *rules.Rules) {
		r.Range, r.Hasher, r.Holders = founding.Range, founding.Hasher, r.Holders.With(founding.Replicas, st.time)
	}); err != nil {
		return err
	}
	return st.fence(&founding.Fences)
}

func (st *step) fence(versions *memory.Versions) error {
	if st.StoreFence() == memory.PlainVersion && versions.Store == memory.WholeVersion {
		st.beginRegrouping()
	}
	return st.amend(func(r *rules.Rules) {
		for _, fleet := range memory.Fleets {
			if fence, version := r.Fences.Of(fleet), *versions.Of(fleet); version > fence.Version {
				*fence = wire.Fence{Version: version, Index: st.index}
			}
		}
	})
}

func (st *step) setPolicies(policies *wire.Policies) error {
	if policies.Revision <= st.rules.PolicyRevision {
		return nil
	}
	active := barrier.PoliciesOf(*policies)
	return st.amend(func(r *rules.Rules) {
		st.endPolicies(r, func(p barrier.Policy) bool { return !slices.ContainsFunc(active, p.Is) })
		r.PolicyRevision, r.Policies, r.Waiting = policies.Revision, st.datePolicies(active, r.Policies), policies.Waiting
		r.Restated = policies.Restates
	})
}

// datePolicies returns policies that begin now, but for those that go on.
func (st *step) datePolicies(policies, goingOn []barrier.Policy) []barrier.Policy {
	policies = slices.Clone(policies)
	for i, p := range policies {
		if at := slices.IndexFunc(goingOn, p.Is); at >= 0 {
			policies[i] = goingOn[at]
		} else if st.StoreFence() >= memory.MendedVersion {
			policies[i].Since = st.time
		}
	}
	return policies
}

// endPolicies keeps what the chosen policies have hidden so far hidden, and
// starts a review of every row. The review deletes those rows, and files the
// others under the deadlines that they have from now on.
func (st *step) endPolicies(r *rules.Rules, ends func(barrier.Policy) bool) {
	now := r.Names().Moment(st.time)
	for _, p := range r.Policies {
		if ends(p) {
			r.Ended = append(slices.Clip(r.Ended), barrier.EndedPolicy{Policy: p, At: now})
		}
	}
	st.work.Reviewing, st.work.Review = true, barrier.Cursor{}
}

func (st *step) fenceKeys(revision *uint64) error {
	return st.amend(func(r *rules.Rules) { r.Keys = max(r.Keys, *revision) })
}

func (st *step) noteUpgrade(before *State) error {
	if !before.Founded() || before.strict() || !st.strict() {
		return nil
	}
	st.work.Converting = true
	return st.amend(func(r *rules.Rules) { r.StrictSince = st.time })
}
