package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// applyFence applies a FenceEntry. At the fence of store version 7 the shard also
// notes up to when its imports may have left too little evidence.
func (st *step) applyFence(order *wire.FenceOrder) error {
	before := st.StoreFence()
	if err := st.fence(&order.Versions); err != nil {
		return err
	}
	if before < memory.ProvenThreads && st.StoreFence() >= memory.ProvenThreads {
		st.beginThreadProof(before, order)
	}
	if before >= memory.ImportsAsk || st.StoreFence() < memory.ImportsAsk {
		return nil
	}
	until := st.time
	if before >= memory.WholeVersion {
		// Store version 6 did not note from which floor a restore came. Every import that it inherited or lost has a mark.
		restoredAt := memory.Time(st.rules.RevisionBase)
		until = max(order.LeftFloor5, min(restoredAt, st.rules.KnownMarks().Latest()))
	}
	return st.amend(func(r *rules.Rules) { r.UntracedUntil = until })
}
