package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A leader logs an erase only with a shard.Proof, which must still be true when the entry
// applies. So the erase waits for the entries ahead of it that could make it false, and
// the owner's other writes wait for the erase to be logged. Orders never wait: a proof
// that they overtake is made again.

// A hold is one erase's turn with its owner.
type hold struct {
	by      *write
	place   memory.Hash
	waiting bool     // the erase has more to wait for
	behind  []*write // in order

	proof *shard.Proof
	term  uint64 // in which that began
}

// order has a write wait for its owner's erase, and an erase for its proof.
func (w *write) order(now time.Duration) verdict {
	s, e, proves := w.shard, &w.entry, w.Erases()
	h := s.holds[w.place]
	switch {
	case h != nil && h.by != w:
		h.behind = append(h.behind, w)
		return wait
	case !proves:
		return next
	case h == nil:
		h = &hold{by: w, place: w.place}
	}
	if h.waiting = s.awaitProof(h, now); h.waiting {
		s.holds[w.place] = h
		return wait
	}
	if h.proof == nil || h.proof.Refusal == nil {
		e.Aim = s.state.Aim(h.proof)
		return next
	}
	if e.Body = shard.RefusedBody(w.wire(), h.proof.Refusal); e.Body == nil {
		return refuseIfLeading(h.proof.Refusal)
	}
	w.refusal, e.Fresh = h.proof.Refusal, nil
	return verdict{action: logRefusal}
}

// awaitProof takes an erase one step toward its proof, and reports false once none is left.
func (s *shardGroup) awaitProof(h *hold, now time.Duration) (waiting bool) {
	req := h.by
	// A timer runs before the next batch of a migration is logged, so the erase finds a gap.
	resume := func() { s.node.loop.At(now, func(now time.Duration) { s.resume(h, now) }) }
	if s.awaitLast(func(p *proposal) bool { return s.state.MayRename(p.kind) || p.kind == wire.PolicyEntry }, resume) {
		return true
	}
	ofOwner := func(p *proposal) bool { return p.request != nil && s.state.Place(p.request.Owner) == h.place }
	if h.proof == nil || h.term != s.term || !h.proof.Stands(s.state) {
		if h.proof, h.term = s.state.NewProof(req.wire()), s.term; h.proof == nil {
			return false
		}
		h.proof.Blind = !req.Permit.MayRead()
	}
	if h.proof.Done {
		return false
	}
	// Other erases only take records away, but an earlier attempt has the answer.
	matters := func(p *proposal) bool {
		return ofOwner(p) && (slices.ContainsFunc(p.request.Ops, saves) || p.request.ID == req.ID)
	}
	if !s.awaitLast(matters, resume) {
		s.reads.Prove(req.Owner, h.proof, req.Present, func(err error) {
			s.node.loop.Post(func(now time.Duration) {
				if s.node.stop(err); err != nil {
					req.refuse(errStopped)
				} else {
					s.resume(h, now)
				}
			})
		})
	}
	return true
}

func saves(op wire.Op) bool { return op.Kind.Writes() && !op.Kind.Erases() }

// awaitLast calls then once the last of some proposals is over, or reports that there is none.
func (g *group) awaitLast(among func(*proposal) bool, then func()) (found bool) {
	for i := range slices.Backward(g.proposals) {
		if p := &g.proposals[i]; among(p) {
			done := p.done
			p.done = func(result *applied) {
				done(result)
				then()
			}
			return true
		}
	}
	return false
}

// resume goes on with a held erase and, once that waits no more, with the writes behind it.
func (s *shardGroup) resume(h *hold, now time.Duration) {
	h.waiting = false
	if h.by.run(now); h.waiting {
		return
	}
	delete(s.holds, h.place)
	for i, w := range h.behind {
		if w.run(now); s.holds[h.place] != nil {
			next := s.holds[h.place]
			next.behind = append(next.behind, h.behind[i+1:]...)
			return
		}
	}
}
