package shard_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/verify/tamper"
	"github.com/lanternway/lethe/internal/wire"
)

// moved returns a shard whose two notes, at revisions 1 and 2, have been moved.
func moved(t *testing.T) (*bench, memory.Hash) { return newBench(t).moveTwoNotes() }

// quarantined is moved by a migration that keeps copies, since it began below store floor 5.
func quarantined(t *testing.T) (*bench, memory.Hash) {
	if onOlderRows(t) {
		return moved(t)
	}
	b, place := newBenchAt(t, memory.MendedVersion).moveTwoNotes()
	return b.fenceStore(memory.StoreVersion), place
}

func (b *bench) moveTwoNotes() (*bench, memory.Hash) {
	b.ok("ada", put("notes/old/doomed", `{"text":"a"}`, forever), put("notes/kept", `{"text":"b"}`, forever))
	b.run(notesToEpisodic, wire.Check, wire.Move)
	return b, must(tamper.Place(b.store.engine, "ada"))
}

// erasesOfDoomed are all the ways to erase the first note and not the second.
var erasesOfDoomed = map[string]wire.Op{
	"old key":       on(wire.EraseKey, "notes/old/doomed"),
	"new key":       on(wire.EraseKey, "episodic/v2/old/note:doomed"),
	"old namespace": eraseNamespace("notes/old"),
	"new namespace": eraseNamespace("episodic/v2/old"),
}

func TestRollbackCountsWhatItDid(t *testing.T) {
	b := newBench(t)
	for _, key := range []string{"erased", "swept", "rewritten", "restored"} {
		b.ok("ada", put("notes/"+key+"/k", `{"text":"before"}`, forever))
	}
	b.ok("ada", put("notes/expired", `{}`, ttl(time.Minute)), put("elsewhere/k", `{}`, forever))
	b.run(notesToEpisodic, wire.Check, wire.Move)
	b.ok("ada", eraseNamespace("notes/swept"))
	b.sweep()
	b.ok("ada", eraseNamespace("episodic/v2/erased"))
	b.ok("ada", put("episodic/v2/rewritten/note:k", `{"content":"after"}`, forever), put("notes/added", `{}`, forever))
	b.wait(time.Minute)

	got := b.run(notesToEpisodic, wire.Audit, wire.Restore).Counts
	want := wire.Counts{ToMove: 5, Moved: 5, Restored: 3, MappedBack: 2, LeftOutErased: 2, LeftOutExpired: 1, EpochsAudited: 2}
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	b.holds("ada", "notes/added", "notes/rewritten/k", "elsewhere/k", "notes/restored/k")
	if value := records(b.ok("ada", on(wire.Get, "notes/rewritten/k")))[0].Value; string(value) != `{"text":"after"}` {
		t.Errorf("the write made meanwhile came back as %s", value)
	}
}

func TestRollbackIsRefusedWithoutEvidence(t *testing.T) {
	b := newBench(t)
	b.ok("ada", on(wire.EraseKey, "before/the/migration"), put("notes/kept", `{}`, forever))
	b.run(notesToEpisodic, wire.Check, wire.Move)
	for range 3 {
		b.ok("ada", on(wire.EraseKey, "notes/absent"))
	}
	place := must(tamper.Place(b.store.engine, "ada"))
	must(tamper.RemoveEvidence(b.store.engine, place, 1))
	saved := must(tamper.RemoveEvidence(b.store.engine, place, 3))

	if gap := b.run(notesToEpisodic, wire.Audit).Gap; gap == nil || *gap != (wire.Gap{Shard: 1, Place: place, Epoch: 3}) {
		t.Fatalf("the gap is %+v", gap)
	}
	if b.begin(notesToEpisodic, wire.Restore) {
		t.Fatal("the shard began to restore despite the gap")
	}
	b.run(notesToEpisodic, wire.Move)
	b.ok("ada", put("episodic/v2/note:still-open", `{}`, forever))

	if err := saved.Plant(b.store.engine); err != nil {
		t.Fatal(err)
	}
	b.run(notesToEpisodic, wire.Audit, wire.Restore)
	b.holds("ada", "notes/still-open", "notes/kept")
}

func TestAFollowerThatAloneLacksEvidenceStopsAtTheRollback(t *testing.T) {
	b, place := moved(t)
	b.ok("ada", on(wire.EraseKey, "notes/old/doomed"))
	must(tamper.RemoveEvidence(b.store.engine, place, 1))
	b.run(notesToEpisodic, wire.Audit)
	logged := wire.JSONEntry(wire.MigrationEntry, nextOrder(b.orders.Migration, notesToEpisodic, wire.Restore))
	if _, err := b.try(b.tick(), logged); !errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("the leader's entry gets %v", err)
	}
}

func TestPlantedQuarantineIsLeftOut(t *testing.T) {
	for name, op := range erasesOfDoomed {
		t.Run(name, func(t *testing.T) {
			b, place := quarantined(t)
			saved := must(tamper.SaveQuarantined(b.store.engine, wire.RowRef{Place: place, Revision: 1}))
			b.ok("ada", op)
			if b.sweep(); must(saved.In(b.store.engine)) {
				t.Fatal("the erase did not reach the quarantine")
			}
			if err := saved.Plant(b.store.engine); err != nil {
				t.Fatal(err)
			}
			b.holds("ada", "notes/kept")

			progress := b.run(notesToEpisodic, wire.Audit, wire.Restore)
			b.holds("ada", "notes/kept")
			if progress.Restored != 1 || progress.LeftOutErased != 2 || must(saved.In(b.store.engine)) {
				t.Errorf("counts %+v; still in quarantine: %v", progress.Counts, must(saved.In(b.store.engine)))
			}
		})
	}
}

// The barrier has nothing against this row: its erase has been swept, and every
// key of it is back. Only the evidence knows.
func TestEvidenceAloneLeavesOutAnErasedRow(t *testing.T) {
	for name, op := range erasesOfDoomed {
		t.Run(name, func(t *testing.T) {
			b, place := moved(t)
			putBack := b.keepOwner(place)
			b.ok("ada", op)
			b.sweep()
			putBack()
			b.holds("ada", "notes/kept", "notes/old/doomed")
			b.run(notesToEpisodic, wire.Audit, wire.Restore)
			b.holds("ada", "notes/kept")
		})
	}
}

func TestPlantedOldRevisionDoesNotReplaceALaterWrite(t *testing.T) {
	b, place := quarantined(t)
	saved := must(tamper.SaveQuarantined(b.store.engine, wire.RowRef{Place: place, Revision: 2}))
	b.ok("ada", put("notes/kept", `"later"`, forever))
	if err := saved.Plant(b.store.engine); err != nil {
		t.Fatal(err)
	}
	b.run(notesToEpisodic, wire.Audit, wire.Restore)
	b.holds("ada", "notes/kept", "notes/old/doomed")
	if value := records(b.ok("ada", on(wire.Get, "notes/kept")))[0].Value; string(value) != `"later"` {
		t.Errorf("got %s", value)
	}
}

func TestPhasesOutOfTurnAreIgnored(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes", 3, forever)
	ignored := func(phases ...wire.Phase) {
		t.Helper()
		for _, phase := range phases {
			before := b.state.Report()
			b.apply(b.tick(), wire.JSONEntry(wire.MigrationEntry, nextOrder(b.orders.Migration, notesToEpisodic, phase)))
			if !reflect.DeepEqual(b.state.Report(), before) {
				t.Fatalf("%s began during %+v", phase, b.orders.Migration)
			}
		}
	}
	b.begin(notesToEpisodic, wire.Check)
	ignored(wire.Move, wire.Audit, wire.Commit, wire.Restore)
	b.finish()
	b.begin(notesToEpisodic, wire.Move)
	ignored(wire.Check, wire.Abandon, wire.Commit, wire.Restore)
	b.finish()
	b.begin(notesToEpisodic, wire.Commit)
	if ignored(wire.Abandon, wire.Move, wire.Audit, wire.Restore); onOlderRows(t) { // only a commit that has copies to drop takes time
		ignored(wire.Check)
	}
}

func TestCollisionPointsToItsRow(t *testing.T) {
	for path, value := range map[string]string{
		"episodic/v2/note:taken": `{}`,
		"notes/both-fields":      `{"text":1,"content":2}`,
	} {
		b := newBench(t)
		b.ok("ada", put("notes/fine", `{}`, forever), put(path, value, forever))
		progress := b.run(notesToEpisodic, wire.Check)
		if progress.Collisions != 1 || b.begin(notesToEpisodic, wire.Move) {
			t.Fatalf("%s: %+v", path, progress)
		}
		if found := records(b.ok("", wire.Op{Kind: wire.Locate, Row: progress.Collision.Row})); found[0].Key != on(wire.Get, path).Key {
			t.Errorf("%s: the example is %s", path, found[0].Name)
		}
		b.run(notesToEpisodic, wire.Abandon)
		b.ok("ada", put("episodic/v2/note:open-again", `{}`, forever))
	}
}

func TestBatchesAreBounded(t *testing.T) {
	b := newBench(t)
	large := `"` + string(slices.Repeat([]byte("x"), 300<<10)) + `"`
	for _, key := range "abcdefghij" {
		b.ok("large", put("notes/"+string(key), large, forever))
	}
	b.run(notesToEpisodic, wire.Check)
	b.begin(notesToEpisodic, wire.Move)
	if rows := b.apply(b.tick(), b.state.NextMigrate(1)).Rows; rows != 1 {
		t.Errorf("a batch of one row moved %d", rows)
	}
	if rows := b.apply(b.tick(), b.state.NextMigrate(1000)).Rows; rows < 1 || rows > 4 {
		t.Errorf("one batch moved %d rows of 300 KB", rows)
	}
}

// Only some keys of the namespace were the migration's, so others may list it.
func TestRolledBackReleaseIsNotToldThatItsNamespaceIsEmpty(t *testing.T) {
	b := newBench(t)
	listAt := func(owner string, version memory.Version) *wire.Request {
		req := b.request(owner, list("episodic/v2", 10))
		req.Lease.Versions.App = version
		return req
	}
	b.ok("ada", put("notes/k", `1`, forever))
	b.run(notesToEpisodic, wire.Check, wire.Move, wire.Audit, wire.Restore)
	if resp := b.refused(memory.NameRetired, listAt("ada", notesToEpisodic.Version)); !strings.Contains(resp.Err.Message, "notes") {
		t.Errorf("the refusal does not give the current namespace: %s", resp.Err)
	}
	if resp := b.send(listAt("ada", notesToEpisodic.Version+1)); resp.Err != nil {
		t.Errorf("a later release is refused: %s", resp.Err)
	}

	again := notesToEpisodic
	again.To.Key = new("other:{id}")
	b.run(again, wire.Check, wire.Move)
	if resp := b.send(listAt("bob", again.Version)); resp.Err != nil {
		t.Errorf("the namespace is in use again, and still refused: %s", resp.Err)
	}
}

func TestAListThatGoesOnAfterARollbackSkipsNoMatch(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("a/last", `{"text":1}`, forever), put("notes/between", `{"text":1}`, forever), put("a/first", `{"text":1}`, forever))
	b.run(notesToEpisodic, wire.Check, wire.Move)
	op := list("", 1)
	b.version, op.Filter = 2, []byte(`{"text":1}`) // which the new layout does not match
	op.Cursor = b.ok("ada", op).Cursor
	b.run(notesToEpisodic, wire.Audit, wire.Restore)
	if got := records(b.ok("ada", op))[0].Key; got != "between" {
		t.Errorf("the second page has %q", got)
	}
}

// A policy that a withdrawn release set on its own names must not go on to
// delete the records under their old ones.
func TestPolicyEndsWithItsRolledBackNames(t *testing.T) {
	b, m := newBench(t), renaming("notes", "journal")
	b.ok("ana", put("notes/old", `1`, ttl(time.Hour)))
	b.run(m, wire.Check, wire.Move)
	b.setPolicies(wire.Policy{Namespace: ns("journal"), MaxTTLSeconds: 60})
	b.wait(50 * time.Second)
	b.ok("ana", put("notes/new", `2`, ttl(time.Hour)))
	b.run(m, wire.Audit)
	b.begin(m, wire.Restore)
	b.wait(20 * time.Second)
	b.finish()

	b.wait(10 * time.Minute)
	b.holds("ana", "notes/new")
	b.sweep()
	b.holds("ana", "notes/new")
}

func TestRowsThatStayCostLittleOfThePace(t *testing.T) {
	b := newBenchAt(t, memory.NarrowRekeys-1) // from then on they cost nothing
	b.fill("ada", "other", 800, forever)
	b.fill("ada", "notes", 10, forever)
	for _, phases := range [][2]wire.Phase{{wire.Check, wire.Move}, {wire.Audit, wire.Restore}} {
		b.run(notesToEpisodic, phases[0])
		b.begin(notesToEpisodic, phases[1])
		rows := 0
		for e := b.state.NextMigrate(16); e != nil; e = b.state.NextMigrate(16) {
			rows += b.apply(b.tick(), e).Rows
		}
		if want := 10 + 800/barrier.LooksPerRow; rows != want {
			t.Errorf("%s was charged for %d rows, want %d", phases[1], rows, want)
		}
	}
}

func TestARollbackMapsNothingBackWithoutItsEvidence(t *testing.T) {
	if openbug.Reproduces(t, "without a proof") {
		return
	}
	b, place := moved(t)
	b.ok("ada", on(wire.EraseKey, "notes/old/doomed"))
	b.run(notesToEpisodic, wire.Audit)
	if !b.begin(notesToEpisodic, wire.Restore) {
		t.Fatal("the rollback does not begin")
	}
	must(tamper.RemoveEvidence(b.store.engine, place, 1))
	b.finish()
	if done := b.state.Report().Migration; done.MappedBack > 0 {
		t.Errorf("%d rows have come back without a proof", done.MappedBack)
	}
}

func TestARollbackProvesARowThatWasNeverMoved(t *testing.T) {
	b, place := moved(t)
	b.keep("ada", "notes/late")
	putBack := b.keepOwner(place)
	b.ok("ada", on(wire.EraseKey, "notes/late"))
	b.sweep()
	putBack()
	b.holds("ada", "notes/late", "notes/kept", "notes/old/doomed")
	b.run(notesToEpisodic, wire.Audit, wire.Restore)
	b.holds("ada", "notes/kept", "notes/old/doomed")
}
