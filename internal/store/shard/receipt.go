package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	errNoErase = memory.Errorf(memory.NotFound, "this cluster made no such erase; check the receipt and the cluster. "+
		"A restored cluster honours the erases of the one that was lost, but cannot report on its disks")
	errOtherErase = memory.Errorf(memory.NotFound, "the receipt is not that of this erase; give the owner, namespace and key exactly as the erase did")
)

// checkReceipt holds a receipt against the evidence of its erase. Its seal proves
// nothing, since every client has the key to it.
func (r *reading) checkReceipt(op *wire.Op) *memory.Error {
	place, stored := op.Row.Place, r.reader.Get(layout.Evidence(op.Row.Place, op.Row.Revision))
	if stored == nil {
		return errNoErase
	}
	var evidence erase.Evidence
	if r.corrupt = codec.Decode(stored, &evidence); r.corrupt != nil {
		return errNoErase
	}
	// Erases from before a restore are those of the lost cluster.
	if evidence.Time != op.ErasedAt || evidence.Time < r.rules.RestoredAt() {
		return errNoErase
	}
	owner := r.req.Owner
	if owner == "" {
		return nil
	}
	// The name may have passed to another owner since.
	if r.Place(owner) != place && !slices.Contains(r.rules.FormerPlaces(owner), place) || !r.owner.Aimed(evidence, op.Namespace, op.Key) {
		return errOtherErase
	}
	return nil
}

// reportPurge answers a receipt.
func (r *reading) reportPurge(op *wire.Op, result *wire.Result) *memory.Error {
	if err := r.checkReceipt(op); err != nil {
		return err
	}
	report, err := r.rules.Holders.Report(r.reader, r.id, op.ErasedAt)
	if r.corrupt = err; err == nil {
		report.BackupsUntil, report.ScopeChecked = r.work.Copying.Kept.Until(op.ErasedAt, r.present), r.req.Owner != ""
		r.reportDerivedCount(op, report)
		result.Report = codec.Append(nil, report)
	}
	return nil
}
