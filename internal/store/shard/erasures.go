package shard

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/erasures"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	errNoCursor   = memory.Errorf(memory.InvalidRequest, "cursor is not one that the feed returned")
	errCursorLost = memory.Errorf(memory.CursorLost, "the ledger keeps erases for %d days, and has dropped some that came after the cursor; "+
		"check every copy against the store, and start again without a cursor", wire.ErasuresKept/(24*time.Hour))
	errCursorStrange = memory.Errorf(memory.CursorLost, "the cursor ends at an erase that this cluster does not know, so it is another cluster's; "+
		"check every copy against the store, and start again without a cursor")
	errNotYet = memory.Errorf(memory.Unavailable, "the shard's clock has yet to reach another shard's latest erase; try again")
)

// enterErase adds an erase that has just applied to the ledger, and to the evidence.
func (w *writing) enterErase(op *wire.Op) {
	if w.StoreFence() < memory.PlainVersion {
		return
	}
	e := wire.Erasure{ID: wire.ErasureID{Time: w.time, Place: w.owner.Place(), Epoch: w.owner.Epoch()}}
	e.Scope, e.Reference = op.Kind.EraseScope(), op.Reference
	if _, status := w.names().ResolveOwner(w.req.Owner); status == rekey.Gone {
		e.Scope = wire.NoScope // and the place may be a living owner's
	}
	w.work.Ledger.Add(w.batch, w.id, &e)
	w.notes.Enter(&e)
}

// listErasures answers a ListErasures. Each entry of the log has a later time than the one
// before, so the ledger is complete up to the logged time, whoever leads next.
func (s *State) listErasures(r kv.Reader, op *wire.Op, present memory.Time) Found {
	var after wire.ErasureID
	until := op.ErasedAt
	switch {
	case codec.Decode(op.Cursor, &after) != nil:
		return Found{Response: wire.Refusal(errNoCursor)}
	case after.Compare(s.work.Ledger.Dropped) < 0:
		return Found{Response: wire.Refusal(errCursorLost)}
	case after.Epoch != 0 && s.rules.Range.Contains(after.Place) && !erase.Happened(r, after.Place, after.Epoch, after.Time):
		return Found{Response: wire.Refusal(errCursorStrange)}
	case until > max(s.time, present): // no caller can move the time
		return Found{Response: wire.Refusal(errNotYet)}
	case until > s.time:
		return Found{NeedsTime: true}
	case until == 0:
		until = s.time
	}
	report := wire.Erasures{Range: s.rules.Range, Through: wire.EndOf(until)}
	var err error
	if report.Entries, report.More, err = erasures.Read(r, s.id, after, report.Through, op.Limit); err != nil {
		return Found{Corrupt: err}
	}
	if report.More {
		report.Through = report.Entries[op.Limit-1].ID
	}
	return Found{Response: &wire.Response{Results: []wire.Result{{Report: codec.Append(nil, &report)}}}}
}
