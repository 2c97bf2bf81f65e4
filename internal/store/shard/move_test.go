package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAMoveLogsLittleOfARow(t *testing.T) {
	const rows = 200
	for _, size := range []int{400, 20 << 10} {
		b := newBench(t)
		for i := range rows {
			b.ok("ada", put(fmt.Sprint("notes/", i), `{"body":"`+strings.Repeat("x", size)+`"}`, ttl(time.Hour)))
		}
		for _, phases := range [][2]wire.Phase{{wire.Check, wire.Move}, {wire.Audit, wire.Restore}} {
			b.run(notesToEpisodic, phases[0])
			b.begin(notesToEpisodic, phases[1])
			batch := b.store.Batch()
			_, outcome, err := b.state.Apply(batch, 1, b.state.NextMigrate(rows))
			if err != nil || outcome.Rows < 40 || batch.Written() > 100*outcome.Rows {
				t.Errorf("%s wrote %d bytes for %d rows of %d (%v)", phases[1], batch.Written(), outcome.Rows, size, err)
			}
			must(0, batch.Discard())
			b.finish()
		}
	}
}

func TestMovedRowsLapseAndAreStillCounted(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes", 5, ttl(time.Hour))
	b.run(notesToEpisodic, wire.Check, wire.Move, wire.Audit, wire.Restore)
	again := renaming("notes", "journal")
	b.run(again, wire.Check, wire.Move)
	b.wait(30 * time.Minute)
	b.sweep()
	if b.wait(time.Hour); b.state.Rules().Barrier().NextExpiry(b.store.Batch(), barrier.ExpiryCursor{}) <= b.now {
		t.Error("the moved rows wait for a sweep")
	}
	if got, want := b.run(again, wire.Audit, wire.Restore).Counts, (wire.Counts{ToMove: 5, Moved: 5, LeftOutExpired: 5}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestACommittedMigrationAddsNothingToTheNextOnesCounts(t *testing.T) {
	b, second := newBench(t), renaming("drafts", "sketches")
	b.fill("ada", "notes", 3, forever)
	b.ok("ada", put("drafts/k", `1`, forever), put("drafts/touched", `1`, forever))
	b.run(renaming("notes", "journal"), wire.Check, wire.Move, wire.Commit)
	b.run(second, wire.Check, wire.Move)
	touch := on(wire.Touch, "drafts/touched")
	touch.Lifetime = forever
	b.ok("ada", touch)
	b.ok("ada", eraseNamespace("journal"))
	want := wire.Counts{ToMove: 2, Moved: 2, Restored: 2, MappedBack: 1, EpochsAudited: 1}
	if got := b.run(second, wire.Audit, wire.Restore).Counts; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAMigrationKeepsTheFormThatItBeganIn(t *testing.T) {
	for began, copies := range map[memory.Version]int{memory.MendedVersion: 10, memory.PlainVersion: 0} {
		for _, end := range [][]wire.Phase{{wire.Commit}, {wire.Audit, wire.Restore}} {
			b := newBenchAt(t, began)
			b.fill("ada", "notes", 10, ttl(time.Hour))
			quarantine := kv.Under(partOf(b.state.Place("ada"), 'q'))
			b.run(notesToEpisodic, wire.Check)
			b.begin(notesToEpisodic, wire.Move)
			b.apply(b.tick(), b.state.NextMigrate(4))
			b.fenceStore(memory.PlainVersion).finish()
			if kept := b.dump(quarantine); len(kept) != copies {
				t.Errorf("begun at floor %d, it keeps %d copies", began, len(kept))
			}
			b.run(notesToEpisodic, end...)
			if kept, rows := b.dump(quarantine), records(b.ok("ada", list("", 20))); len(kept) > 0 || len(rows) != 10 {
				t.Errorf("begun at floor %d, %s leaves %d copies and %d records", began, end, len(kept), len(rows))
			}
		}
	}
}

func TestAValueThatAMoveSetsApartLeavesWithItsRow(t *testing.T) {
	value := `{"a":"` + strings.Repeat("x", barrier.MaxInlineBytes-len(`{"a":""}`)) + `"}`
	for name, c := range map[string]struct {
		fields        map[string]string
		before, after []wire.Phase
	}{
		"notes/k":   {map[string]string{"a": "ab"}, nil, []wire.Phase{wire.Check, wire.Move}},
		"journal/k": {map[string]string{"ab": "a"}, []wire.Phase{wire.Check, wire.Move}, []wire.Phase{wire.Audit, wire.Restore}},
	} {
		b, m := newBench(t), renaming("notes", "journal")
		m.Fields = c.fields
		b.run(m, c.before...)
		b.ok("ada", put(name, value, ttl(time.Hour)))
		if b.run(m, c.after...); b.bodies("ada") != 1 {
			t.Fatalf("after %v, the value is still in its row", c.after)
		}
		b.wait(2 * time.Hour)
		if b.sweep(); b.bodies("ada") > 0 {
			t.Errorf("after %v, the value has outlasted its row", c.after)
		}
	}
}

func TestMovesMatchModel(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	matchModel(t, *seeds/2, memory.PlainVersion,
		"record", "repeat", "ranked", "erase by a retired name", "doubtful erase", "collision", "dry run", "commit", "rollback",
		"split in a pass", "left out", "mapped back", "name_retired", "stale_epoch", "revision_mismatch", "not_found")
}
