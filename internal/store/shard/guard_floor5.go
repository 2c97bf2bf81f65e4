package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkErasedItems is the leader's refusal of a put that store version 5 would let undo an erase by key.
func (st *step) checkErasedItems(place memory.Hash, req *wire.Request) (_ *memory.Error, doomed *wire.Request) {
	if st.StoreFence() != memory.PlainVersion || req.Guard == nil {
		return nil, nil
	}
	w := &writing{step: st, owner: st.edit().Owner(place), req: req}
	if w.epoch = w.owner.Epoch(); !w.guardMissesErases() {
		return nil, nil
	}
	defer st.batch.Reset() // of the erases that it has indexed
	if w.indexErases() != nil {
		return nil, nil // the log refuses it too, as it does if the guard cannot begin
	}
	g, _ := w.beginGuard()
	if g == nil {
		return nil, nil
	}
	g.heedsKeyErases = true
	for i := range req.Ops {
		if _, err := g.admit(&req.Ops[i]); err != nil && err.Message == g.advising(errItemErased).Message {
			return wire.InOp(err, i, len(req.Ops)), doomedAt(i, req)
		} else if err != nil {
			break
		}
	}
	return nil, nil
}

// doomedAt returns nil for an import, whose line may be skipped before any condition counts.
func doomedAt(i int, req *wire.Request) *wire.Request {
	if req.Imports() {
		return nil
	}
	doomed := *req
	doomed.Ops = slices.Clone(req.Ops)
	doomed.Ops[i] = staleForSure(req.Ops[i])
	return &doomed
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
