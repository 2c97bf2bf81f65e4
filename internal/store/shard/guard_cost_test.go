package shard_test

import (
	"fmt"
	"runtime"
	"slices"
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
