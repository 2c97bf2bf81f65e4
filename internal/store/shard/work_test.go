package shard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var megabyte = `"` + strings.Repeat("x", memory.MaxValueBytes-2) + `"`

// costs runs a write that must get a code, or none, within so many keys and the bound on bytes.
func (b *bench) costs(keys int, want memory.Code, ops ...wire.Op) {
	b.Helper()
	store := b.store
	store.keys, store.bytes = 0, 0
	var got memory.Code
	if err := b.send(b.request("ada", ops...)).Err; err != nil {
		got = err.Code
	}
	if got != want || store.keys > keys || store.bytes > 66<<20 {
		b.Fatalf("got %q after %d keys and %d bytes, want %q within %d keys", got, store.keys, store.bytes, want, keys)
	}
}

const workKeys = 132_000

func eachFence(t *testing.T, test func(b *bench)) {
	for fence := memory.StoreVersion.OldestFloor(); fence <= memory.StoreVersion; fence++ {
		t.Run(fmt.Sprint("version ", fence), func(t *testing.T) {
			t.Parallel()
			test(newBenchAt(t, fence))
		})
	}
}

func TestNoScanHoldsUpTheLog(t *testing.T) {
	eachFence(t, func(b *bench) {
		b.fill("ada", "notes", 1000, forever)
		scan := list("", 1)
		scan.Filter = []byte(`{"n":-1}`)
		b.costs(20, "", append(slices.Repeat([]wire.Op{scan}, 200), put("k", `1`, forever))...)
	})
}

func TestTouchesOfLargeValuesAreBounded(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion) // where they are copied
	revision := b.ok("ada", put("big", megabyte, forever)).Revision
	touch := on(wire.Touch, "big")
	touch.Lifetime = forever
	b.costs(workKeys, memory.TooLarge, slices.Repeat([]wire.Op{touch}, 100)...)
	touch.IfRevision = &revision // so the refused batch has left nothing
	b.costs(workKeys, "", touch)
}

func TestABatchThatWasTooMuchWorkStaysRefused(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.ok("ada", put("big", megabyte, forever))
	touch := on(wire.Touch, "big")
	touch.Lifetime = ttl(time.Second)
	batch := b.request("ada", slices.Repeat([]wire.Op{touch}, 100)...)
	b.refused(memory.TooLarge, batch)
	b.ok("ada", put("big", "1", forever))
	if err := b.send(batch).Err; err == nil || err.Code != memory.TooLarge {
		b.Errorf("the repeat of a refused batch got %v", err)
	}
}

func TestOverwritesOfLongLineagesAreBounded(t *testing.T) {
	eachFence(t, func(b *bench) {
		var ancestors []memory.Source
		for i := range memory.MaxAncestors {
			ancestors = append(ancestors, source(fmt.Sprint("turns/", i)))
		}
		var overwrites []wire.Op
		for i := range 140 {
			op := put(fmt.Sprint("facts/", i), `1`, forever)
			overwrites, op.Ancestors = append(overwrites, op), ancestors
			b.ok("ada", op)
		}
		b.costs(workKeys, memory.TooLarge, overwrites...)
		b.costs(2*workKeys, "", overwrites[:70]...)
	})
}

func TestTheLargestPlainBatchIsWithinTheBounds(t *testing.T) {
	eachFence(t, func(b *bench) {
		var puts []wire.Op
		for i := range wire.MaxOps {
			puts = append(puts, put(fmt.Sprint(strings.Repeat("label/", memory.MaxLabels), i), `"`+strings.Repeat("x", 8000)+`"`, forever))
		}
		b.costs(2*workKeys, "", puts...)
		b.costs(2*workKeys, "", puts...)
	})
}

func TestErasesThatOutrunTheSweeperAreBounded(t *testing.T) {
	longtest.Mark(t)
	b := newBench(t)
	b.fill("ada", "notes", 28_000, forever)
	for range 64 {
		b.costs(2000, "", eraseNamespace("notes"))
	}
	b.holds("ada")
}

func TestABacklogOfErasesIsBounded(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("turn", `1`, forever), put("lone", `1`, forever))
	b.fan("ada", "facts", 4000, "turn")
	b.costs(workKeys, "", slices.Repeat([]wire.Op{on(wire.EraseKey, "turn")}, 600)...)

	b.costs(workKeys, memory.Overloaded, on(wire.EraseKey, "turn"), on(wire.EraseKey, "turn"), on(wire.EraseKey, "turn"))
	costly := put("k", `1`, forever)
	for i := range 6 {
		costly.Sources = append(costly.Sources, memory.Source{Namespace: ns("sources"), Key: fmt.Sprint(i)})
	}
	b.fill("ada", "sources", len(costly.Sources), forever)
	b.costs(workKeys/9, memory.Overloaded, slices.Repeat([]wire.Op{costly}, wire.MaxOps)...)
	b.costs(100, "", put("k", `1`, forever))
	b.costs(100, "", on(wire.EraseKey, "lone"))
	b.costs(100, "", wire.Op{Kind: wire.EraseOwner})
	b.sweep()
	b.fill("ada", "sources", len(costly.Sources), forever)
	b.costs(workKeys, "", slices.Repeat([]wire.Op{costly}, wire.MaxOps)...)
}
