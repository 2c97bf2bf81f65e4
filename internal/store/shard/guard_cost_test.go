package shard_test

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAGuardsAncestorsAreRestoredInLinearSpace(t *testing.T) {
	const reads = 12
	r := newRun(t)
	r.gets("facts/f")
	for i := range memory.MaxAncestors - 1 {
		r.guard.Reads[0].Ancestors = append(r.guard.Reads[0].Ancestors, source(fmt.Sprint("old/", i)))
	}
	r.guard.Reads = slices.Repeat(r.guard.Reads, reads)
	r.resaves("facts/f")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r.refused(memory.TooLarge, r.guarded([]wire.Op{put("facts/f", `{}`, forever)}))
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / (reads * memory.MaxAncestors); each > 20<<10 {
		t.Errorf("it has allocated %d bytes for each ancestor", each)
	}
}

func TestALeaderLogsNoGuardThatTakesTooManySteps(t *testing.T) {
	r := newRun(t)
	r.gets("facts/a")
	r.guard.Reads = slices.Repeat(r.guard.Reads, wire.MaxGuarded)
	same, line := put("facts/a", `{}`, forever), put("facts/b", `{}`, forever)
	line.Line = new(wire.Line)
	for i, c := range []struct {
		op      wire.Op
		times   int
		refused bool
	}{{same, 100, false}, {same, 1000, true}, {put("facts/b", `{}`, forever), 1000, false}, {line, 1000, true}} {
		b := r.store.Batch()
		outcome, err := r.state.Screen(b, r.guarded(slices.Repeat([]wire.Op{c.op}, c.times)), &wire.Entry{})
		if got := outcome.Response; err != nil || b.Discard() != nil || (got != nil) != c.refused || c.refused && got.Err.Code != memory.TooLarge {
			t.Errorf("case %d gets %+v, %v", i, got, err)
		}
	}
}

func TestARequestHoldsFewOfTheLongNamesThatARekeyGivesItsShortOnes(t *testing.T) {
	const lists, length, mostBytes = 100, 1000, 120 << 20 // all names would take 400 MB
	long := strings.Repeat("n", 4000)
	names := func(list int) (all []memory.Source) {
		for i := range length {
			all = append(all, source(fmt.Sprint("short/", list, "/", i)))
		}
		return all
	}
	holdsLittle := func(t *testing.T, send func()) {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}} // as of the last collection
		runtime.GC()
		metrics.Read(live)
		before := live[0].Value.Uint64()
		send()
		if metrics.Read(live); live[0].Value.Uint64() > before+mostBytes {
			t.Errorf("it has held %d MiB", (live[0].Value.Uint64()-before)>>20)
		}
	}
	t.Run("guard", func(t *testing.T) {
		r := newRun(t)
		r.gets("facts/f")
		r.guard.Reads[0].Ancestors = names(0)
		r.guard.Reads = slices.Repeat(r.guard.Reads, lists)
		r.resaves("facts/f")
		r.committed(renaming("short", long))
		op := put("facts/f", `{}`, forever)
		holdsLittle(t, func() { r.refused(memory.TooLarge, r.guarded([]wire.Op{op})) })

		op.Line = new(wire.Line)
		b := r.store.Batch()
		outcome, err := r.state.Screen(b, r.guarded([]wire.Op{op}), &wire.Entry{})
		if got := outcome.Response; err != nil || b.Discard() != nil || got == nil || got.Err.Code != memory.TooLarge {
			t.Errorf("a line gets %+v, %v", got, err)
		}
	})
	t.Run("based_on", func(t *testing.T) {
		b := newBench(t)
		b.committed(renaming(long, "short"))
		var ops []wire.Op
		for list := range lists {
			op := put(fmt.Sprint("facts/", list), `{}`, forever)
			op.IfEpoch = new(uint64(wire.LastEpoch))
			for _, name := range names(list) {
				op.BasedOn = append(op.BasedOn, wire.Basis{Source: name})
			}
			ops = append(ops, op)
		}
		holdsLittle(t, func() { b.ok("ana", ops...) })
	})
}
