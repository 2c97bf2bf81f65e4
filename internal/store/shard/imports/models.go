package imports

import (
	"bytes"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// As it applies, a line is compared with its record without the name of the embedding's model.
// One that differs only in that would be called unchanged, so the leader keeps it out of the log.

var errOnlyModel = memory.Errorf(memory.Conflict, "the memory is there with another embedding_model, or none, and an import cannot change only that; put it anew")

// CheckModels refuses a request with a line that would change only the model of a live record.
func (e Evidence) CheckModels(req *wire.Request) *memory.Error {
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Line != nil && op.Line.Copies() && op.Embedding.NamesModel() && e.changesOnlyModel(op, req.NameOf(op)) {
			return wire.InOp(errOnlyModel, i, len(req.Ops))
		}
	}
	return nil
}

func (e Evidence) changesOnlyModel(op *wire.Op, name memory.Name) bool {
	row := e.owner.Find(name)
	if row == nil {
		return false
	}
	live, fate := e.owner.Judge(row)
	if fate != barrier.Alive || live.Embedding().Model() == op.Embedding.Model() {
		return false
	}
	held, written := e.pedigreeOf(live).WrittenAt, knownPut(op.Line)
	isOtherPut := held != 0 && written != 0 && held != written
	// A copy that came below store floor 7 has lost its model, and must still follow its source's deadline.
	keepsAlive := !live.Embedding().NamesModel() && refreshedAt(op.Line) > max(live.Header().UpdatedAt, live.RenewedAt())
	return !isOtherPut && !keepsAlive && bytes.Equal(op.Embedding.Floats(), live.Embedding().Floats()) &&
		bytes.Equal(memory.OnOneLine(op.Value), memory.OnOneLine(e.owner.ValueAs(live, name)))
}
