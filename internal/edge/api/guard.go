package api

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Guard holds a Batch's puts to what their sender has read and deleted of the owner.
type Guard struct {
	OwnerID memory.Hash `json:"owner_id"`
	Epoch   uint64      `json:"epoch"`
	Era     uint64      `json:"era,omitzero"`
	Reads   []Read      `json:"reads,omitzero"`
	Deletes []Deleted   `json:"deletes,omitzero"`
	Partial bool        `json:"partial,omitzero"`
}

// A Read is a memory as the sender of a Guard has seen it.
type Read struct {
	Basis
	Era       uint64   `json:"era,omitzero"`
	Revision  uint64   `json:"revision"`
	Derived   bool     `json:"derived,omitzero"`
	Ancestors []Source `json:"ancestors,omitzero"`
}

// Deleted is a memory that the sender of a Guard has erased, with the epoch and the era of that reply.
type Deleted struct {
	Basis
	Era uint64 `json:"era,omitzero"`
}

func (b *Batch) checkGuard() *memory.Error {
	switch {
	case b.Guard == nil:
		return nil
	case b.Guard.OwnerID == memory.Hash{}:
		return invalid("the guard needs the owner_id of a read")
	case slices.ContainsFunc(b.Operations, func(op Operation) bool { return op.Put != nil && op.Put.Copies() }):
		return invalid("a line of an export takes no guard")
	}
	return nil
}
