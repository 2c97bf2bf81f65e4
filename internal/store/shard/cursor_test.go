package shard_test

import (
	"testing"
	"time"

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

func TestAPageOfNamespacesConfirmsTheEarlierOnesUnlessOneMayHaveGone(t *testing.T) {
	for name, test := range map[string]struct {
		between  func(*bench)
		confirms bool
	}{
		"nothing":           {func(*bench) {}, true},
		"puts":              {func(b *bench) { b.keep("ana", "notes/1", "z/2") }, true},
		"a key's erase":     {func(b *bench) { b.ok("ana", on(wire.EraseKey, "notes/1")) }, false},
		"a namespace erase": {func(b *bench) { b.ok("ana", eraseNamespace("notes")) }, false},
		"an expiry":         {func(b *bench) { b.wait(time.Hour) }, false},
		"a shorter life":    {func(b *bench) { b.ok("ana", put("notes/1", "1", ttl(time.Second))) }, false},
		"a policy":          {func(b *bench) { b.setPolicies(wire.Policy{Namespace: ns("notes"), MaxTTLSeconds: 1}) }, false},
		"a re-key":          {func(b *bench) { b.run(renaming("notes", "a"), wire.Check, wire.Move, wire.Commit) }, false},
	} {
		b, op := newBench(t), wire.Op{Kind: wire.ListNamespaces, Limit: 1}
		b.ok("ana", put("notes/1", "1", ttl(time.Hour)))
		b.keep("ana", "x/1", "y/1", "z/1")
		for page := range 5 {
			if page == 2 {
				test.between(b)
			}
			result := b.ok("ana", op)
			if op.Cursor = result.Cursor; page >= 2 && result.ConfirmsEarlierPages() != test.confirms {
				t.Errorf("after %s, page %d confirms the earlier ones: %v", name, page, !test.confirms)
			}
		}
	}
}
