package shard

import (
	"encoding/json"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// noteOwnDeadline is for a write that names no thread. A restore that lacks a prune keeps the former content in its thread.
// The emptied record must last as long as that could, since a delete of runs erases only what it lists.
// So it stays in a thread that has been shortened, of which a backup may have a later deadline.
func (w *writing) noteOwnDeadline(op *wire.Op, replaced barrier.Live, record *memory.Record) {
	if record.ExpiresWith != nil {
		return
	}
	prunes := w.prunes(op, replaced)
	if prunes && replaced.CutAt() != 0 && keepsDeadline(op, replaced) {
		record.ExpiresWith, record.ExpiresAt, record.TTL = replaced.Moves(), replaced.OwnDeadline(), replaced.TTL()
		return
	}
	w.notes.Deadline(replaced, record.ExpiresAt)
	if !prunes {
		w.notes.Outcome(replaced, nil, record.ExpiresAt)
	}
}

// keepsDeadline reports whether a put names the deadline of a shortened thread, or one that it may have had
// before a renewal: a read can come between a prune's listing and its puts, and changes no revision.
func keepsDeadline(op *wire.Op, replaced barrier.Live) bool {
	named, own := op.Lifetime.Deadline, replaced.OwnDeadline()
	return own != memory.UntilErased && named <= own && named >= min(own, replaced.CutAt().Add(replaced.TTL()))
}

// prunes reports whether LangGraph's saver puts an emptied record in place of one of a thread.
func (w *writing) prunes(op *wire.Op, replaced barrier.Live) bool {
	if w.StoreFence() < memory.UnnotedPrunes || op.Kind != wire.Put || op.Line != nil || replaced.ExpiresWith() == nil || !op.Namespace.InsideConversation() {
		return false
	}
	var fields map[string]json.RawMessage
	return json.Unmarshal(op.Value, &fields) == nil && fields[memory.EmptiedField] != nil
}
