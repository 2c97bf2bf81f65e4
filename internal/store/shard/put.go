package shard

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/wire"
)

// put applies a Put or a Touch. Its refusals are remembered, so only those of
// checkName may hold a name.
func (w *writing) put(op *wire.Op, result *wire.Result) *memory.Error {
	o := w.owner
	record := memory.Record{
		Name:      w.req.NameOf(op),
		Value:     op.Value,
		Embedding: op.Embedding,
		Unindexed: op.Unindexed,
		ExpiresAt: op.Lifetime.DeadlineAt(w.time),

		ExpiresWith: w.expiresWith(op),
	}
	if err := cmp.Or(op.Lifetime.Check(), w.rules.CheckName(record.Name)); err != nil {
		return err
	}
	if record.ExpiresAt <= w.time {
		return memory.Errorf(memory.InvalidRequest, "expires_at has passed; give a time after %s", w.time)
	}
	if op.IfEpoch != nil && w.epoch > *op.IfEpoch {
		return memory.Errorf(memory.StaleEpoch,
			"the owner is at epoch %d, so something was erased after epoch %d; read again and redo the work", w.epoch, *op.IfEpoch)
	}
	if err := w.checkEpochs(op); err != nil {
		return err
	}
	if o.Closed() {
		return errOwnerClosed
	}
	if w.nameClosed {
		return errNameClosed
	}

	if refusal := w.checkProven(op); refusal != nil {
		w.unproven = refusal
		return refusal
	}

	lineage, err := w.trace(w.keepingSources(op))
	if err != nil {
		return err
	}

	var revision uint64
	var replaced *barrier.Row
	var former, touched barrier.Live
	if row := w.findReplaced(op, record.Name); row != nil {
		if live, alive := o.Reap(row); alive {
			old := live.Header()
			revision, record.CreatedAt = old.Revision, old.CreatedAt
			if op.Kind == wire.Touch {
				w.takeOver(live, &record)
				record.ExpiresWith = live.TouchedWith()
				lineage = live.Lineage()
				if err := w.spend(len(lineage.Ancestors)); err != nil {
					return err
				}
			}
			w.giveWord(op, &record) // while the lifetime has this row
			w.evidence().Descend(w.batch, w.time, op, live, &record)
			former = live
			w.noteOwnDeadline(op, live, &record)
			w.notes.Lineage(live, lineage)
			w.notes.Sharing(live, record.ExpiresWith)
			if w.StoreFence() >= memory.PlainVersion && live.Derived() && lineage.Includes(live.Lineage()) {
				lineage.From = live.SourcesFrom()
			}
			if op.Kind == wire.Touch && o.Plain {
				touched = live
			} else if o.Delete(row, barrier.Replaced); w.strict() {
				replaced = row
			}
		}
	}
	if err := cmp.Or(checkRevision(op, revision), w.layOut(&record), w.checkMovable(lineage)); err != nil {
		return err
	}
	if revision == 0 {
		w.giveWord(op, &record)
	}
	if origin := record.ExpiresWith; origin != nil {
		defer w.moveParts(op, *origin)
		defer w.noteLifetime(op, *origin, o.SharedDeadline(*origin), former)
	}
	imports.Date(op, &record, w.time)
	if touched != (barrier.Live{}) {
		result.Revision, result.ExpiresAt = touch(touched, &record, lineage)
		return nil
	}
	result.Revision, result.ExpiresAt = o.Put(&record, lineage, replaced)
	return nil
}

// checkRevision is given zero if there is no live record.
func checkRevision(op *wire.Op, revision uint64) *memory.Error {
	switch {
	case op.Kind == wire.Touch && revision == 0:
		return memory.Errorf(memory.NotFound, "there is no live record to touch; put it again")
	case op.IfRevision == nil || *op.IfRevision == revision:
		return nil
	case revision == 0:
		return memory.Errorf(memory.RevisionMismatch, "if_revision is %d, but there is no live record; read it again", *op.IfRevision)
	}
	return memory.Errorf(memory.RevisionMismatch, "if_revision is %d, but the record is at revision %d; read it again", *op.IfRevision, revision)
}
