package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Room says whether a replica's disk has enough free space to convert its shard.
type Room struct{ Enough bool }

// Code is the binary form.
func (r *Room) Code(c *codec.Coder) { codec.Bools(c, &r.Enough) }

// A Spare says how much more a node's disk can take, beyond what its erases and purges need.
type Spare struct {
	Bytes         uint64
	RewriteBudget uint64 // for touches and the like, which may take of what it keeps back
	BudgetsSpent  uint8  // how many times that has been used up
	Needed        bool   // it has lately been full while one of its groups had no well majority without it
}

// Code is the binary form.
func (s *Spare) Code(c *codec.Coder) {
	codec.Uint(c, &s.Bytes)
	codec.Uint(c, &s.RewriteBudget)
	codec.Uint(c, &s.BudgetsSpent)
	codec.Bools(c, &s.Needed)
}
