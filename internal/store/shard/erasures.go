package shard

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erasures"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	errNoCursor = memory.Errorf(memory.InvalidRequest, "cursor is not one that the feed returned")
	errNotYet   = memory.Errorf(memory.Unavailable, "the shard's clock has yet to reach another shard's latest erase; try again")
)

// enterErases adds those of a request that has succeeded to the ledger.
func (w *writing) enterErases(results []wire.Result) {
	if w.StoreFence() < memory.EraseFeed {
		return
	}
	_, status := w.names().ResolveOwner(w.req.Owner)
	for i := range w.req.Ops {
		op := &w.req.Ops[i]
		if !op.Kind.Erases() {
			continue
		}
		e := wire.Erasure{ID: wire.ErasureID{Time: w.time, Place: w.owner.Place(), Epoch: results[i].Epoch}}
		e.ErasureFacts = wire.ErasureFacts{Scope: op.Kind.EraseScope(), Reference: op.ReferenceText(), Key: w.look.Key}
		if status == rekey.Gone {
			e.Scope = wire.NoScope // and the place may be a living owner's
		}
		w.work.Ledger.Add(w.batch, w.id, &e)
		w.notes.Describe(e.ID.Epoch, e.ErasureFacts)
	}
}

// listErasures answers a GetPurge that Lists. Each entry of the log has a later time than the one
// before, so the ledger is complete up to the logged time, whoever leads next.
func (s *State) listErasures(r kv.Reader, op *wire.Op, present memory.Time) Found {
	var after wire.ErasureID
	until := op.ErasedAt
	switch {
	case codec.Decode(op.Cursor, &after) != nil:
		return Found{Response: wire.Refusal(errNoCursor)}
	case until > max(s.time, present): // no caller can move the time
		return Found{Response: wire.Refusal(errNotYet)}
	case until > s.time:
		return Found{NeedsTime: true}
	case until == 0:
		until = s.time
	}
	report := wire.Erasures{Range: s.rules.Range, Through: wire.EndOf(until), Dropped: s.work.Ledger.Dropped}
	report.Gap = memory.Time(s.rules.RevisionBase)
	var err error
	if report.Entries, report.More, err = erasures.Read(r, s.id, after, report.Through, op.Limit); err != nil {
		return Found{Corrupt: err}
	}
	if report.More {
		report.Through = report.Entries[op.Limit-1].ID
	}
	return Found{Response: &wire.Response{Results: []wire.Result{{Report: codec.Append(nil, &report)}}}}
}
