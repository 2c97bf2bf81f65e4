package shard

import (
	"encoding/json"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// notesOwnDeadline reports whether a restore must give the record that a write replaces the deadline of the new one.
func (w *writing) notesOwnDeadline(op *wire.Op, replaced barrier.Live, record *memory.Record) bool {
	return record.ExpiresWith == nil && !w.prunes(op, replaced)
}

// prunes reports whether LangGraph's saver puts an emptied record in place of one of a thread. That leaves the thread,
// but its deadline says nothing of the former content, which a restore that lacks the prune needs for as long as the thread lives.
func (w *writing) prunes(op *wire.Op, replaced barrier.Live) bool {
	if w.StoreFence() < memory.UnnotedPrunes || op.Kind != wire.Put || op.Line != nil || replaced.ExpiresWith() == nil || !op.Namespace.InsideConversation() {
		return false
	}
	var fields map[string]json.RawMessage
	return json.Unmarshal(op.Value, &fields) == nil && fields[memory.EmptiedField] != nil
}
