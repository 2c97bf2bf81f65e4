package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAReceiptHoldsOnceItsOwnersNameHasPassedToAnother(t *testing.T) {
	b := newBench(t)
	b.ok("ana", put("k", `{}`, forever))
	b.ok("bea", put("k", `{}`, forever))
	erased := b.ok("bea", wire.Op{Kind: wire.EraseOwner})
	receipt := wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: hasher.Owner("bea"), Revision: erased.Epoch}, ErasedAt: b.state.Time()}
	b.ok("bea", receipt)

	b.run(movingOwners("ana", "bea"), wire.Check, wire.Move, wire.Commit)
	b.ok("bea", receipt)
	b.refused(memory.NotFound, b.request("cy", receipt))
	receipt.Key = "k"
	b.refused(memory.NotFound, b.request("bea", receipt))
}
