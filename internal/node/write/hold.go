package write

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A leader logs an erase only with a shard.Proof, which must still be true when the entry
// applies. So the erase waits for the entries ahead of it that could make it false, and
// the owner's other writes wait for the erase to be logged. Orders never wait: a proof
// that they overtake is made again.

// A hold is one erase's turn with its owner.
type hold struct {
	by      *Write
	place   memory.Hash
	waiting bool     // the erase has more to wait for
	behind  []*Write // in order

	proof *shard.Proof
	term  uint64 // in which that began
}

// order has a write wait for its owner's erase, and an erase for its proof.
func (w *Write) order(now time.Duration) Verdict {
	s, e, proves := w.shard, &w.entry, w.Erases()
	h := s.holds[w.Place]
	switch {
	case h != nil && h.by != w:
		h.behind = append(h.behind, w)
		return w.waitForOwner()
	case !proves:
		return Next
	case w.IsLate(now): // its turn would only make those behind it late too
		return RefuseIfLeading(read.ErrLate)
	case h == nil:
		h = &hold{by: w, place: w.Place}
	}
	if h.waiting = s.awaitProof(h, now); h.waiting {
		s.holds[w.Place] = h
		return w.waitForOwner()
	}
	if h.proof == nil || h.proof.Refusal == nil {
		e.Aim = s.log.State().Aim(h.proof)
		return Next
	}
	return w.refuseForGood(h.proof.Refusal)
}

// waitForOwner gives back any room that the write has got at its gate, or one owner's queue would keep all others out.
func (w *Write) waitForOwner() Verdict {
	w.shard.gate.Leave(w, false)
	return Wait
}

// awaitProof takes an erase one step toward its proof, and reports false once none is left.
func (s *Shard) awaitProof(h *hold, now time.Duration) (waiting bool) {
	erase, state := h.by, s.log.State()
	// A timer runs before the next batch of a migration is logged, so the erase finds a gap.
	resume := func() { s.Loop.At(now, func(now time.Duration) { s.resume(h, now) }) }
	if s.log.AwaitLast(func(kind wire.EntryKind) bool { return state.MayRename(kind) || kind == wire.PolicyEntry }, resume) {
		return true
	}
	if term, _ := s.log.Tenure(); h.proof == nil || h.term != term || !h.proof.Stands(state) {
		if h.proof, h.term = state.NewProof(erase.wire()), term; h.proof == nil {
			return false
		}
		h.proof.Blind = !erase.Permit.MayRead()
	}
	if h.proof.Done {
		return false
	}
	// Other erases only take records away, but an earlier attempt has the answer.
	matters := func(w *Write) bool {
		return (slices.ContainsFunc(w.Ops, saves) || w.ID == erase.ID) && state.Place(w.Owner) == h.place
	}
	if !s.logged.awaitLast(matters, resume) {
		s.rows.Prove(erase.Owner, h.proof, erase.Present, func(err error) {
			if err != nil {
				erase.Node.Fail(err)
			} else {
				s.Loop.Post(func(now time.Duration) { s.resume(h, now) })
			}
		})
	}
	return true
}

func saves(op wire.Op) bool { return op.Kind.Writes() && !op.Kind.Erases() }

// resume goes on with a held erase and, once that waits no more, with the writes behind it.
func (s *Shard) resume(h *hold, now time.Duration) {
	h.waiting = false
	if h.by.Run(now); h.waiting {
		return
	}
	delete(s.holds, h.place)
	for i, w := range h.behind {
		if w.Run(now); s.holds[h.place] != nil {
			next := s.holds[h.place]
			next.behind = append(next.behind, h.behind[i+1:]...)
			return
		}
	}
}
