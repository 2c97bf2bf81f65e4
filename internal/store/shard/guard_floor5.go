package shard

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkErasedItems is the leader's refusal of a put that store version 5 would let undo an erase by key.
func (st *step) checkErasedItems(place memory.Hash, req *wire.Request) *memory.Error {
	if st.StoreFence() != memory.PlainVersion || req.Guard == nil {
		return nil
	}
	w := &writing{step: st, owner: st.edit().Owner(place), req: req}
	if w.epoch = w.owner.Epoch(); !w.guardMissesErases() {
		return nil
	}
	defer st.batch.Reset() // of the erases that it has indexed
	if w.indexErases() != nil {
		return nil // the log refuses it too, as it does if the guard cannot begin
	}
	g, _ := w.beginGuard()
	if g == nil {
		return nil
	}
	g.heedsKeyErases = true
	for i := range req.Ops {
		if _, err := g.admit(&req.Ops[i]); err == errItemErased {
			return cmp.Or(st.failureBefore(i, place, req), wire.InOp(err, i, len(req.Ops)))
		} else if err != nil {
			break
		}
	}
	return nil
}

// failureBefore tries a request that fails at an operation, for the refusal of an earlier one. It changes the batch.
func (st *step) failureBefore(op int, place memory.Hash, req *wire.Request) *memory.Error {
	if op == 0 {
		return nil
	}
	st.batch.Reset()
	st.trial, st.unlogged = true, true
	if outcome, err := st.writeScreened(place, req); err == nil && outcome.Response.Settled {
		return outcome.Response.Err
	}
	return nil
}

// ErasesToAwait tells the requests of the same owner that must apply before checkErasedItems can
// judge this one: those that erase an item which it puts. It returns nil if there can be none.
func (s *State) ErasesToAwait(req *wire.Request) func(ahead *wire.Request) bool {
	if s.StoreFence() != memory.PlainVersion || req.Guard == nil || len(req.Guard.Reads) == 0 {
		return nil
	}
	originOf := func(op *wire.Op) memory.Source {
		origin, _ := s.originOfName(req.NameOf(op))
		return origin
	}
	isPut := map[memory.Source]bool{}
	for i := range req.Ops {
		if op := &req.Ops[i]; op.Kind == wire.Put {
			isPut[originOf(op)] = true
		}
	}
	return func(ahead *wire.Request) bool {
		return slices.ContainsFunc(ahead.Ops, func(op wire.Op) bool { return op.Kind == wire.EraseKey && isPut[originOf(&op)] })
	}
}
