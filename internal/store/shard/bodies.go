package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/rules"
)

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
