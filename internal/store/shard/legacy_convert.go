package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// This file has sweeps convert the rows of store version 2, and the bodies from below store floor 7.

// Converting reports whether the shard may have rows or bodies in a form from below its store floor.
func (s *State) Converting() bool { return s.hasOldForms() && !s.Closed() }

func (s *State) hasOldForms() bool { return s.work.Converting || s.Founded() && s.rules.LooseBodies }

// Convert returns a Sweep that also converts some of those. It is for the leader to see that there is room.
func Convert(rows int) *wire.Entry {
	return wire.JSONEntry(wire.SweepEntry, sweepBatch{Rows: rows, Convert: true})
}

// beginAnnexing follows the fence from which large values and embeddings have no keys. Sweeps then move those that do.
func (st *step) beginAnnexing(before *State) error {
	raised := before.Founded() && before.StoreFence() < memory.AnnexedBodies && st.StoreFence() >= memory.AnnexedBodies
	if !raised {
		return nil
	}
	return st.amend(func(r *rules.Rules) { r.LooseBodies = true })
}

// annexBodies runs a batch of that pass, and reports whether it was the last.
func (st *step) annexBodies(v *barrier.View, rows int) (ended bool) {
	if !st.rules.LooseBodies {
		return false
	}
	v.Allow(rows)
	return v.Pass(&st.work.Annex, (*barrier.Owner).AnnexBodies)
}
