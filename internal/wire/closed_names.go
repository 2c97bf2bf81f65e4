package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// PastNeeded refuses a write that lacks the Past of its owner's name. It was not applied, and is not remembered.
const PastNeeded memory.Code = "past_needed"

// A Past is what the places have said that an owner's name led to before a rename. They may lie in other shards.
type Past struct {
	GivenBy int  // as in rekey.History; zero if nobody has asked
	Closed  bool // one of them is
}

// codeTail follows a write's other fields.
func (r *Request) codeTail(c *codec.Coder) {
	hasGuard, hasPast := r.Guard != nil, r.Past != Past{}
	if !codec.Tail(c, hasGuard || hasPast) {
		return
	}
	guard := r.Guard
	if c.Decoding() || !hasGuard {
		guard = new(Guard)
	}
	if guard.Code(c); codec.Tail(c, hasPast) {
		codec.Int(c, &r.Past.GivenBy)
		codec.Bools(c, &r.Past.Closed, &hasGuard)
		c.Require(r.Past.GivenBy > 0 && (hasGuard || guard.isZero()))
	} else {
		hasGuard = true
	}
	if c.Decoding() && hasGuard {
		r.Guard = guard
	}
}

func (g *Guard) isZero() bool {
	return g.OwnerID == memory.Hash{} && g.Epoch == 0 && g.Era == 0 && !g.Partial && len(g.Reads)+len(g.Deletes) == 0
}
