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
	w.notes.Deadline(replaced, record.ExpiresAt)
	switch {
	case !w.prunes(op, replaced):
		w.notes.Outcome(replaced, nil, record.ExpiresAt)
	case replaced.CutAt() != 0 && record.ExpiresAt == replaced.OwnDeadline() && record.ExpiresAt != memory.UntilErased:
		record.ExpiresWith, record.TTL = replaced.Moves(), replaced.TTL()
	}
}

// prunes reports whether LangGraph's saver puts an emptied record in place of one of a thread.
func (w *writing) prunes(op *wire.Op, replaced barrier.Live) bool {
	if w.StoreFence() < memory.UnnotedPrunes || op.Kind != wire.Put || op.Line != nil || replaced.ExpiresWith() == nil || !op.Namespace.InsideConversation() {
		return false
	}
	var fields map[string]json.RawMessage
	return json.Unmarshal(op.Value, &fields) == nil && fields[memory.EmptiedField] != nil
}
