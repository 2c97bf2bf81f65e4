package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A Bequest says for how much longer the replies of a shard's term, and of all before it, may be handed on.
type Bequest struct {
	Term   uint64
	ForAll time.Duration
	Longer []SlotValidity
}

// A SlotValidity holds for the places that end in the same two bytes.
type SlotValidity struct {
	Slot uint32
	Left time.Duration
}

// Code is the binary form.
func (b *Bequest) Code(c *codec.Coder) {
	codec.Uint(c, &b.Term)
	codec.Int(c, &b.ForAll)
	codec.Each(c, &b.Longer, func(v *SlotValidity, c *codec.Coder) {
		codec.Uint(c, &v.Slot)
		codec.Int(c, &v.Left)
	})
}
