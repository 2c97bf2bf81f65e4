package shard

import (
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkOwnerLabel refuses an erase that spells out the owner's name where that
// owner's records have memory.OwnerLabel. It would miss them, and still get a
// receipt. The refusal is remembered, so it holds no name.
func (w *writing) checkOwnerLabel(op *wire.Op) *memory.Error {
	if w.StoreFence() < memory.StrictVersion || op.Namespace.HasOwnerLabel() {
		return nil
	}
	for at, label := range op.Namespace.Labels() {
		if label == w.req.Owner && w.missesOwnerLabel(op, at) {
			return memory.Errorf(memory.InvalidRequest, "label %d of the namespace is the owner's name, which LangGraph's store saves as the text %[2]s; "+
				"to erase those records, give %[2]s in its place. Records that really have the name as a label can be erased by key", at+1, memory.OwnerLabel)
		}
	}
	return nil
}

// An erase that finds a record under the name as it is given goes ahead, unless it
// is of a namespace that has records under both spellings.
func (w *writing) missesOwnerLabel(op *wire.Op, at int) bool {
	stored := op.Namespace.WithOwnerLabel(at)
	if op.Kind == wire.EraseKey {
		current, _ := w.names().Resolve(nameOf(w.req, op))
		if _, alive := w.live(current); alive {
			return false
		}
	} else if holds, sure := w.holds(op.Namespace); holds || !sure {
		both, _ := w.holds(stored)
		return both
	}
	// The records that were meant may have expired, and left others derived from them.
	holds, sure := w.holds(memory.NewNamespace(stored.Labels()[:at+1]...))
	return holds || !sure
}
