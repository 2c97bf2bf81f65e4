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
		"Below store floor 5, a restored cluster honours the erases of the one that was lost, but cannot report on its disks")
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
	if evidence.Time != op.ErasedAt || r.ofLostCluster(evidence.Time) && r.StoreFence() < memory.PlainVersion {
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

// ofLostCluster reports whether an erase came before a restore, which sets RevisionBase to its time.
func (s *State) ofLostCluster(erased memory.Time) bool { return uint64(erased) < s.rules.RevisionBase }

// purgeOf needs nothing of this cluster's nodes for an erase of the lost one, since a restore loads no erased row.
func (r *reading) purgeOf(op *wire.Op) (*wire.Purge, error) {
	if r.ofLostCluster(op.ErasedAt) {
		return &wire.Purge{At: r.work.Copying.LostDestroyed, LostCluster: true, Uncounted: true}, nil
	}
	report, err := r.rules.Holders.Report(r.reader, r.id, op.ErasedAt)
	if err == nil {
		r.reportDerivedCount(op, report)
	}
	return report, err
}

// reportPurge answers a receipt.
func (r *reading) reportPurge(op *wire.Op, result *wire.Result) *memory.Error {
	if err := r.checkReceipt(op); err != nil {
		return err
	}
	report, err := r.purgeOf(op)
	if r.corrupt = err; err == nil {
		report.BackupsUntil, report.ScopeChecked = r.work.Copying.Kept.Until(op.ErasedAt), r.req.Owner != ""
		result.Report = codec.Append(nil, report)
		r.statement = r.attestPurge(op, report)
	}
	return nil
}
