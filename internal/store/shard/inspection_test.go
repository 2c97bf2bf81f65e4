package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

func TestACheckOffTheLogLeavesWhatOneInItDoes(t *testing.T) {
	checkBothWays(t, memory.NarrowRekeys-1, 81)
	checkBothWays(t, memory.NarrowRekeys, 101) // which leaves bob's other rows to the sweeper
}

func checkBothWays(t *testing.T, floor memory.Version, left int) {
	check := func(next func(*bench) *wire.Entry) (wire.Counts, []pair) {
		b := newBenchAt(t, floor)
		for _, owner := range []string{"ann", "bob", "cy"} {
			b.fill(owner, "notes", 20, forever)
			b.ok(owner, put("episodic/v2/note:3", "{}", forever))
			b.fill(owner, "other", 20, forever)
		}
		b.ok("ann", eraseNamespace("episodic"))
		b.ok("bob", wire.Op{Kind: wire.EraseOwner})
		b.begin(notesToEpisodic, wire.Check)
		for e := next(b); e != nil; e = next(b) {
			b.apply(b.tick(), e)
		}
		return b.state.Report().Migration.Counts, b.dump(layout.PackedRows(wire.Everywhere))
	}
	counts, rows := check(func(b *bench) *wire.Entry { return b.nextOfMigration(7) })
	_, want := check(func(b *bench) *wire.Entry { return b.state.NextMigrate(7) })
	if counts != (wire.Counts{ToMove: 40, Collisions: 1}) || len(rows) != left || !slices.Equal(rows, want) {
		t.Errorf("it counts %+v and leaves %d rows, where the log's leaves %d", counts, len(rows), len(want))
	}
}

func TestOnlyStoreFloor5HasInspections(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.fill("ann", "notes", 20, forever)
	b.begin(notesToEpisodic, wire.Check)
	b.apply(b.tick(), b.state.NextMigrate(5))
	if covered := b.state.Report().Migration.Covered; b.state.Inspects() || covered != (wire.Covered{}) {
		t.Fatalf("below its floor, it inspects or reports %+v", covered)
	}
	b.fenceStore(memory.PlainVersion).finish()
	if got := b.state.Report().Migration; got.ToMove != 20 || got.Covered.Rows != 15 {
		t.Errorf("after the raise: %+v", got)
	}
}

func TestAnInspectionAcrossASplitCountsNoRowTwice(t *testing.T) {
	lower, upper := twoOwners()
	b := newBench(t)
	b.fill(lower, "notes", 20, forever)
	b.fill(upper, "notes", 20, forever)
	b.begin(notesToEpisodic, wire.Check)
	found := b.nextOfMigration(1000)
	child := b.splitAt(upper)
	b.apply(b.tick(), found)
	for _, half := range []*bench{b, child} {
		if half.finish(); half.state.Report().Migration.ToMove != 20 {
			t.Errorf("shard %d reports %+v", half.id, half.state.Report().Migration)
		}
	}
}

func TestADryRunsInspectionCountsForNoLaterCheck(t *testing.T) {
	b := newBench(t)
	b.orders.Migration = nextOrder(nil, notesToEpisodic, wire.Check)
	b.orders.Migration.DryRun = true
	b.obey()
	found := b.nextOfMigration(1000)
	b.ok("ann", put("episodic/v2/note:x", "{}", forever))
	b.run(notesToEpisodic, wire.Abandon)
	b.begin(notesToEpisodic, wire.Check)
	b.apply(b.tick(), found)
	if b.finish(); b.state.Report().Migration.Collisions != 1 {
		t.Error("the collision was missed")
	}
}

func BenchmarkInspection(b *testing.B) {
	const owners, each = 200, 300
	s := newBench(b)
	for i := range owners {
		s.fill(fmt.Sprint("owner", i), "notes", each, forever)
	}
	s.begin(notesToEpisodic, wire.Check)
	for b.Loop() {
		s.view(func(rows packed.Reader) {
			for in, more := s.state.Inspect(rows, s.ahead), true; more; {
				_, more, _ = in.Step(512)
			}
		})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*owners*each), "ns/row")
}
