package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestACursorHoldsOnlyForItsOwner(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "a/1", "b/2")
	b.keep("bea", "a/1", "b/2")
	for _, op := range []wire.Op{list("", 1), byKey("", 1, wire.KeyOrder{}), {Kind: wire.ListNamespaces, Limit: 1}} {
		op.Cursor = b.ok("ana", op).Cursor
		for _, op.Cursor = range [][]byte{op.Cursor, b.slowPage(op).Report} {
			if got := records(b.ok("ana", op)); len(got) != 1 {
				t.Errorf("the second page is %v", got)
			}
			b.refused(memory.Conflict, b.request("bea", op))
		}
	}
}

func TestAWalkGoesOnAcrossTheRaiseToStoreFloor6(t *testing.T) {
	for _, op := range []wire.Op{list("", 1), byKey("", 1, wire.KeyOrder{Descending: true})} {
		b := newBenchAt(t, memory.PlainVersion)
		b.keep("ana", "a/1", "b/2")
		op.Cursor = b.ok("ana", op).Cursor
		if got := records(b.fenceStore(memory.WholeVersion).ok("ana", op)); len(got) != 1 || got[0].Key != "1" {
			t.Errorf("the second page is %v", got)
		}
	}
}
