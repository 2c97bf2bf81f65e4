package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Room says whether a replica's disk has enough free space to convert its shard.
type Room struct{ Enough bool }

// Code is the binary form.
func (r *Room) Code(c *codec.Coder) { codec.Bools(c, &r.Enough) }
