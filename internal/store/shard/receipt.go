package shard

import (
	"cmp"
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
// nothing, since every client has the key to it. It returns the time of the erase by this cluster's clocks.
func (r *reading) checkReceipt(op *wire.Op) (memory.Time, *memory.Error) {
	place, stored := op.Row.Place, r.reader.Get(layout.Evidence(op.Row.Place, op.Row.Revision))
	if stored == nil {
		return 0, errNoErase
	}
	var evidence erase.Evidence
	if r.corrupt = codec.Decode(stored, &evidence); r.corrupt != nil {
		return 0, errNoErase
	}
	// Erases from before a restore are those of the lost cluster. A proof can say so.
	if cmp.Or(evidence.Misdated, evidence.Time) != op.ErasedAt || evidence.Time < r.rules.RestoredAt() && !op.Proves {
		return 0, errNoErase
	}
	owner := r.req.Owner
	if owner == "" {
		return evidence.Time, nil
	}
	// The name may have passed to another owner since.
	if r.Place(owner) != place && !slices.Contains(r.rules.FormerPlaces(owner), place) || !r.owner.Aimed(evidence, op.Namespace, op.Key) {
		return 0, errOtherErase
	}
	return evidence.Time, nil
}

// reportPurge answers a receipt.
func (r *reading) reportPurge(op *wire.Op, result *wire.Result) *memory.Error {
	erased, refusal := r.checkReceipt(op)
	if refusal != nil {
		return refusal
	}
	report, err := r.rules.Holders.Report(r.reader, r.id, erased)
	if err == nil {
		err = r.holdBackPurge(report)
	}
	if r.corrupt = err; err == nil {
		report.BackupsUntil, report.ScopeChecked = r.work.Copying.Kept.Until(erased, r.present), r.req.Owner != ""
		r.reportDerivedCount(op, report)
		result.Report = codec.Append(nil, report)
		if op.Proves {
			result.Report = wire.JSON(r.statement(op, erased, report))
		}
	}
	return nil
}

// statement is of an erase that has passed checkReceipt. The node signs it.
func (r *reading) statement(op *wire.Op, erased memory.Time, purge *wire.Purge) *wire.Statement {
	s := &wire.Statement{State: "erased", OwnerID: op.Row.Place, Epoch: op.Row.Revision, ErasedAt: op.ErasedAt.UTC()}
	s.Restored = erased < r.rules.RestoredAt()
	if purge.At != 0 && !s.Restored {
		s.State, s.PurgedAt = "purged", purge.At.UTC()
		s.Vouched = slices.ContainsFunc(purge.Replicas, func(replica wire.ReplicaPurge) bool { return replica.Vouched })
	}
	if purge.BackupsUntil != 0 {
		s.BackupsUntil = purge.BackupsUntil.UTC()
	}
	if r.req.Owner != "" {
		s.Salt = r.rules.Hasher.Text("salt:" + string(codec.Append(nil, &op.Row)))
		s.Scope, s.Subject = wire.Subject(s.Salt, r.req.NameOf(op))
		s.FormerHolder = r.Place(r.req.Owner) != op.Row.Place
	}
	return s
}
