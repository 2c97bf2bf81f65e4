package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Guard says what a piece of work, such as a run of a graph, has read and deleted of one
// owner. The shard holds the puts of its request to that. It needs store version 5.
type Guard struct {
	OwnerID memory.Hash
	Epoch   uint64 // of the first read
	Era     uint64 // likewise, or zero if that gave none
	Reads   []Read
	Deletes []Deleted
	// Partial says that the lists have only the names that are put, and the first read in each namespace.
	Partial bool
}

// A Read is a record as the work has seen it.
type Read struct {
	Basis
	Era       uint64
	Revision  uint64
	Derived   bool
	Ancestors []memory.Source // if the read showed them
}

// Deleted is a record that the work has erased, with the epoch and the era of that response.
type Deleted struct {
	Basis
	Era uint64
}

// MaxGuarded bounds a Guard's reads, and its deletes.
const MaxGuarded = 8192

// Check refuses a Guard that is wrong whatever the store holds.
func (g *Guard) Check() *memory.Error {
	if g == nil {
		return nil
	}
	if count := max(len(g.Reads), len(g.Deletes)); count > MaxGuarded {
		return memory.Errorf(memory.TooLarge, "a list of the guard has %d names; the limit is %d", count, MaxGuarded)
	}
	var names []memory.Source
	for _, read := range g.Reads {
		if err := memory.CheckSourceCounts(0, len(read.Ancestors)); err != nil {
			return err
		}
		if len(read.Ancestors) > 0 && !read.Derived {
			return memory.Errorf(memory.InvalidRequest, "a read of the guard has ancestors, but is not derived")
		}
		names = append(append(names, read.Source), read.Ancestors...)
	}
	for _, deleted := range g.Deletes {
		names = append(names, deleted.Source)
	}
	return memory.CheckSources("the guard", names)
}

// Code is the binary form.
func (g *Guard) Code(c *codec.Coder) {
	codec.Fixed(c, g.OwnerID[:])
	codec.Uint(c, &g.Epoch)
	codec.Uint(c, &g.Era)
	codec.Bool(c, &g.Partial)
	codec.Each(c, &g.Reads, func(read *Read, c *codec.Coder) {
		c.Require(len(g.Reads) <= MaxGuarded)
		read.code(c)
		codec.Uint(c, &read.Era)
		codec.Uint(c, &read.Revision)
		codec.Bool(c, &read.Derived)
		memory.CodeSources(c, &read.Ancestors)
	})
	codec.Each(c, &g.Deletes, func(deleted *Deleted, c *codec.Coder) {
		c.Require(len(g.Deletes) <= MaxGuarded)
		deleted.code(c)
		codec.Uint(c, &deleted.Era)
	})
}
