package shard

import (
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/changes"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A split moves no row. All that belongs to an owner lies under its place, its
// request ids and expiry entries too, so it changes hands with the range. All
// that belongs to the shard as a whole is copied, but for its journal and its ledger of erases.

// A SplitChild is the child of a shard's latest split.
type SplitChild = rules.SplitChild

// SplitChild returns the child of the latest split, or nil. A shard is not ordered to
// split again until the map has that child.
func (s *State) SplitChild() *SplitChild {
	if !s.Founded() {
		return nil
	}
	return s.rules.SplitChild
}

// Range returns the places of a founded shard.
func (s *State) Range() wire.Range { return s.rules.Range }

// split ignores a repeat, whose point is no longer in the range.
func (st *step) split(order *wire.Splitting, outcome *Outcome) error {
	kept, given, ok := st.rules.Range.Cut(order.At)
	if !ok {
		return nil
	}
	child := step{State: new(*st.State), work: st.work, batch: st.batch, index: st.index}
	child.id, child.changes = order.Child, changes.Since(st.time)
	if err := child.amend(func(r *rules.Rules) { r.Range, r.SplitChild = given, nil }); err != nil {
		return err
	}
	// A pass goes on from the same cursor in both, each within its range, so every
	// row is still visited once. What has been counted stays with the parent.
	child.work.Migration.Counts = wire.Counts{}
	child.work.Migration.Covered = wire.Covered{}
	child.work.Copying.Tally, child.work.Copying.Replayed, child.work.Copying.Lack = wire.Tally{}, 0, ""
	child.State.work = &child.work

	for key, value := range st.batch.Scan(layout.ShardWithoutJournal(st.id)) {
		st.batch.Set(layout.ForShard(child.id, key), value)
	}
	st.splitJournal(&child, kept)
	child.store(st.batch, Unfounded(child.id, child.binary))
	outcome.Child = child.State
	return st.amend(func(r *rules.Rules) {
		r.Range, r.SplitChild = kept, &SplitChild{Splitting: *order, Range: given, Index: st.index}
	})
}

// GaveAway returns the refusal for an owner that a split has taken, or nil.
func (s *State) GaveAway(place memory.Hash) *wire.Response {
	if s.SplitChild() == nil {
		return nil
	}
	if !s.rules.Range.Contains(place) {
		return s.refusal(place, s.errElsewhere())
	}
	return nil
}

// refusal names the shard that has taken over the place, since the map may be
// slow to, or the control group down.
func (s *State) refusal(place memory.Hash, err *memory.Error) *wire.Response {
	resp := wire.Refusal(err)
	if splitChild := s.SplitChild(); splitChild != nil && err.Code == wire.Misrouted && splitChild.Range.Contains(place) {
		resp.SplitChild = splitChild.Child
	}
	return resp
}
