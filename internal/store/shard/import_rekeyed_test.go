package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnErasedCopyStaysOutThoughItsSourceIsReKeyedAtFloor3(t *testing.T) {
	for name, meanwhile := range map[string]func(a *site){
		"nothing":    func(*site) {},
		"a touch":    func(a *site) { a.ok("ana", touch("notes/1")) },
		"an upgrade": (*site).raiseFloor, // so the second line has a pedigree, and the first had none
	} {
		for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
			t.Run(fmt.Sprint(name, " at floor ", floor), func(t *testing.T) {
				a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, floor)
				a.ok("ana", put("notes/1", "1", forever))
				b.takes(a.file(), "saved")
				pass(time.Minute, a, b)
				meanwhile(a)
				a.ok("ana", put("facts/1", "2", forever))
				pass(time.Minute, a, b)
				b.ok("ana", eraseNamespace("notes"))
				a.rekey("notes", "archive", nil)
				pass(time.Minute, a, b)
				b.takes(a.file(), "conflict", "saved")
				b.rekey("notes", "archive", nil)
				b.takes(a.file(), "erased", "unchanged")
			})
		}
	}
}

func TestAnEraseOfOtherRecordsRefusesNoNewLineWithoutAPedigree(t *testing.T) {
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever), put("notes/2", "2", forever))
	file := a.file()
	b.takes(file[:1], "saved")
	b.ok("ana", put("other/1", "3", forever))
	b.ok("ana", eraseNamespace("other"))
	b.takes(file, "unchanged", "saved")
}

func siteWithManyCopies(t *testing.T) *site {
	b := newSite(t, 1, memory.MendedVersion)
	for batch := range uint64(33) {
		var lines []wire.Op
		for i := range uint64(1000) {
			lines = append(lines, b.foreign(fmt.Sprint("notes/", batch, "-", i), batch*1000+i+1))
		}
		b.ok("ana", lines...)
	}
	return b
}

func TestAnEraseAmongTooManyCopiesRefusesANewLineWithoutAPedigree(t *testing.T) {
	b := siteWithManyCopies(t)
	b.ok("ana", on(wire.EraseKey, "notes/0-0"))
	b.takes([]wire.Op{b.foreign("archive/0-0", 1)}, "conflict")
}

// Such a line can only be held against all of the owner's copies, which are too many for one entry.
func TestAnExpiredCopyOfALargeOwnerStaysOutThoughItsSourceIsReKeyedAtFloor3(t *testing.T) {
	b := siteWithManyCopies(t)
	b.ok("ana", touchFor("notes/0-0", ttl(time.Second)))
	b.wait(time.Minute)
	rekeyed := b.foreign("archive/0-0", 1)
	if rekeyed.Line.UpdatedAt = dawn.Add(time.Hour - time.Minute); b.offer(rekeyed) == "saved" {
		t.Error("the expired memory is back")
	}
	b.takes([]wire.Op{b.foreign("archive/new", 40_000)}, "saved")
}

func TestACopyThatRunsOutDuringALargeImportStopsNoTouchedLine(t *testing.T) {
	b, source := newSite(t, 1, memory.MendedVersion), memory.Hash{7}
	line := func(key string, createdAt, updatedAt, exportedAt time.Duration) wire.Op {
		op := put("notes/"+key, "1", forever)
		op.Line = &wire.Line{
			Record: wire.RecordID(source.String(), memory.Name{Owner: "ana", Namespace: op.Namespace, Key: key}), Revision: 1, Trail: memory.Trail{Clusters: []memory.Hash{source}},
			CreatedAt: dawn.Add(createdAt), UpdatedAt: dawn.Add(updatedAt), ExportedAt: dawn.Add(exportedAt),
		}
		return op
	}
	for batch := range 33 {
		var lines []wire.Op
		for i := range 1000 {
			lines = append(lines, line(fmt.Sprint(batch, "-", i), time.Minute, time.Minute, 10*time.Minute))
		}
		b.ok("ana", lines...)
	}
	b.ok("ana", touchFor("notes/0-0", ttl(time.Second)))
	b.wait(time.Minute)
	touchedBeforeItsExport, touchedSince := line("a", 0, 5*time.Minute, 11*time.Minute), line("b", 0, 20*time.Minute, 30*time.Minute)
	b.takes([]wire.Op{touchedBeforeItsExport, touchedSince}, "saved", "conflict")
}

func TestWhatWasMadeOfAnErasedMemoryStaysOutThoughItsAncestorIsReKeyedAtFloor3(t *testing.T) {
	a, b, c := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.StrictVersion), newSite(t, 3, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	fact := put("facts/1", "2", forever)
	fact.Sources = []memory.Source{{Namespace: ns("notes"), Key: "1"}}
	b.ok("ana", fact)
	pass(time.Minute, a, b)
	a.ok("ana", eraseNamespace("notes"))
	b.rekey("notes", "archive", nil)
	c.takes(b.file(), "saved", "saved")
	a.takes(b.file(), "conflict", "conflict")
}

func TestAnErasedCopyStaysOutThoughARestoreLostItsImportAndItsSourceIsReKeyed(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		k, a := newKeptAt(t, 1), newSite(t, 9, floor)
		b := &site{bench: k.bench, hasher: hasher, owner: "ana"}
		b.storeVersion = memory.StoreVersion
		b.raiseFloor()
		b.ok("ana", put("other/1", "0", forever))
		k.backUp()
		pass(time.Minute, a, b)
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		b.ok("ana", eraseNamespace("notes"))
		pass(time.Minute, a, b)

		b.bench = k.restored().bench
		b.storeVersion = memory.StoreVersion
		a.rekey("notes", "archive", nil)
		pass(time.Minute, a, b)
		a.ok("ana", put("archive/2", "2", forever))
		b.takes(a.file()[:1], "conflict")
		b.rekey("notes", "archive", nil)
		b.takes(a.file(), "erased", "saved")
	}
}

func TestAnExpiredCopyStaysOutThoughItsSourceIsReKeyedAtFloor3(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, floor)
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		b.ok("ana", touchFor("notes/1", ttl(time.Second)))
		a.rekey("notes", "archive", nil)
		pass(time.Minute, a, b)
		a.ok("ana", put("facts/1", "2", forever))
		b.takes(a.file(), "conflict", "saved")
		b.rekey("notes", "archive", nil)
		b.takes(a.file(), "changed", "unchanged")
	}
}

// The copy of either file goes, and the other file follows. Either cluster may raise its floor at any step.
func TestACopyThatWentStaysOutInEveryOrderOfTwoFiles(t *testing.T) {
	between := map[string][]wire.Op{"nothing": nil, "a touch": {touchFor("notes/1", ttl(time.Hour))}}
	ends := map[string]func(path string) wire.Op{
		"erased":  func(path string) wire.Op { return on(wire.EraseKey, path) },
		"expired": func(path string) wire.Op { return touchFor(path, ttl(time.Second)) },
	}
	for write, ops := range between {
		for how, end := range ends {
			for n := range 2 * 4 * 4 {
				first, sourceRises, rises := n%2, n/2%4, n/8
				a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion)
				reach := func(s *site, step, rises int) {
					if pass(2*time.Minute, a, b); step == rises {
						s.raiseFloor()
					}
				}
				reach(a, 0, sourceRises)
				a.ok("ana", put("notes/1", "1", forever))
				files := [][]wire.Op{a.file()}
				reach(a, 1, sourceRises)
				for _, op := range ops {
					a.ok("ana", op)
				}
				a.rekey("notes", "archive", nil)
				reach(a, 2, sourceRises)
				files = append(files, a.file())

				reach(b, 0, rises)
				b.takes(files[first], "saved")
				reach(b, 1, rises)
				b.ok("ana", end([]string{"notes/1", "archive/1"}[first]))
				reach(b, 2, rises)
				if got := b.offer(files[1-first][0]); got != "conflict" {
					t.Errorf("with %s between, file %d's copy %s, and floors raised at steps %d and %d, the other line got %s", write, first, how, sourceRises, rises, got)
				}
			}
		}
	}
}

func TestAnExpiredCopyOfALargeOwnerStaysOutOfAnOlderFile(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		a, b := newSite(t, 9, floor), newSite(t, 1, memory.StrictVersion)
		a.ok("ana", put("notes/1", "1", forever))
		older := a.file()
		pass(time.Hour, a, b)
		a.ok("ana", touch("notes/1"))
		a.rekey("notes", "archive", nil)
		b.takes(a.file(), "saved")
		b.raiseFloor()
		for batch := range 33 {
			var lines []wire.Op
			for i := range 1000 {
				line := b.foreign(fmt.Sprint("fill/", batch, "-", i), 1)
				line.Line.Clusters = older[0].Line.Clusters[:1]
				lines = append(lines, line)
			}
			b.ok("ana", lines...)
		}
		b.ok("ana", touchFor("archive/1", ttl(time.Second)))
		b.wait(time.Minute)
		b.takes(older, "conflict")
	}
}

func TestAnErasedCopyStaysOutThoughItsSourceLeavesVersion2AndTouchesAndReKeysIt(t *testing.T) {
	for first := range 2 {
		a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
		a.ok("ana", put("notes/1", "1", forever))
		lines := []wire.Op{ofVersion2(a.file()[0])}
		a.ok("ana", touch("notes/1"))
		a.rekey("notes", "archive", nil)
		lines = append(lines, a.file()...)
		pass(time.Minute, a, b)
		b.takes(lines[first:][:1], "saved")
		b.ok("ana", eraseNamespace([]string{"notes", "archive"}[first]))
		b.takes(lines[1-first:][:1], "conflict")
	}
}

// Its later pages may have older writes, which the source has imported.
func TestACopyThatGoesDuringAMoveStopsNoLaterPage(t *testing.T) {
	b := newSite(t, 1, memory.MendedVersion)
	first, second := b.foreign("notes/1", 1), b.foreign("notes/2", 2)
	second.Line.UpdatedAt = dawn
	b.takes([]wire.Op{first}, "saved")
	b.ok("ana", on(wire.EraseKey, "notes/1"))
	b.takes([]wire.Op{second}, "saved")
}

// threeFiles has imported the first and the last of them, and erased the last one's copy. It returns the second.
func threeFiles(b *site) []wire.Op {
	a := newSite(b.TB, 9, memory.StrictVersion)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	a.ok("ana", put("notes/1", "2", forever))
	second := a.file()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	return second
}

func TestAnErasedCopyStaysOutOfAnOlderFileWhoseNameHasHadAnImport(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		b := newSite(t, 1, floor)
		b.takes(threeFiles(b), "conflict")
	}
}

func TestALargeOwnersErasedCopyStaysOutOfAnOlderFileWhoseNameHasHadAnImport(t *testing.T) {
	b := siteWithManyCopies(t)
	b.takes(threeFiles(b), "conflict")
}

// pagedFile puts each line on a page of its own, so the first ones look older than the last.
func pagedFile(from, to *site) (lines []wire.Op) {
	for i := range from.all() {
		pass(time.Second, from, to)
		lines = append(lines, from.file()[i])
	}
	return lines
}

func TestALargeOwnerTakesALaterFileTwiceThoughCopiesHaveGone(t *testing.T) {
	a, b := newSite(t, 9, memory.StrictVersion), siteWithManyCopies(t)
	pass(time.Minute, a, b)
	for _, path := range []string{"facts/same", "facts/erased", "facts/ours", "facts/rewritten", "facts/last"} {
		a.ok("ana", put(path, "1", forever))
	}
	b.takes(pagedFile(a, b), "saved", "saved", "saved", "saved", "saved")
	b.ok("ana", on(wire.EraseKey, "facts/erased"))
	pass(time.Minute, a, b)
	a.ok("ana", put("facts/ours", "2", forever), put("facts/rewritten", "2", forever), put("facts/last", "2", ttl(time.Hour)))
	later := pagedFile(a, b)
	b.ok("ana", put("facts/ours", "3", forever))
	b.takes(later, "unchanged", "erased", "changed", "saved", "saved")
	pass(2*time.Hour, a, b)
	b.takes(later, "unchanged", "erased", "changed", "unchanged", "expired")
}

func TestALargeOwnerTakesALaterFileTwiceThoughItsRewritesWereSkipped(t *testing.T) {
	a, b := newSite(t, 9, memory.StrictVersion), siteWithManyCopies(t)
	pass(time.Minute, a, b)
	for _, path := range []string{"facts/erased", "facts/derived", "facts/last"} {
		a.ok("ana", put(path, "1", forever))
	}
	b.takes(pagedFile(a, b), "saved", "saved", "saved")
	pass(time.Minute, a, b)
	derived := put("facts/derived", "2", forever)
	derived.Sources = []memory.Source{{Namespace: ns("facts"), Key: "erased"}}
	a.ok("ana", put("facts/erased", "2", forever), derived, put("facts/last", "2", ttl(time.Hour)))
	pass(time.Minute, a, b)
	b.ok("ana", on(wire.EraseKey, "facts/erased"))
	later := pagedFile(a, b)
	b.takes(later, "erased", "erased", "saved")
	pass(2*time.Hour, a, b)
	b.takes(later, "erased", "erased", "expired")
}

func TestATouchInAnOlderFileRevivesNoCopyThatWasErasedUnderItsLaterName(t *testing.T) {
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", ttl(time.Minute)))
	b.takes(a.file(), "saved")
	a.ok("ana", touchFor("notes/1", forever))
	second := a.file()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	pass(time.Hour, a, b)
	b.takes(second, "conflict")
}

func TestAnOlderFileMakesNoClusterForgetLaterContent(t *testing.T) {
	a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", ttl(time.Minute)))
	b.takes(a.file(), "saved")
	a.ok("ana", touchFor("notes/1", ttl(time.Hour)))
	older := a.file()
	a.rekey("notes", "archive", nil)
	a.ok("ana", put("archive/1", "2", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	pass(2*time.Hour, a, b)
	b.takes(older, "expired")
	a.rekey("archive", "attic", nil)
	b.takes(a.file(), "conflict")
}

func TestACopyWithAPedigreeStaysOutOfAnOlderFileWithoutOneWhoseNameHasHadAnImport(t *testing.T) {
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", ttl(time.Minute)))
	b.takes(a.file(), "saved")
	pass(time.Hour, a, b)
	a.ok("ana", put("notes/1", "2", forever))
	second := a.file()
	a.raiseFloor()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	b.takes(second, "conflict")
}

func TestABatchOfVersion3IsImportedInParts(t *testing.T) {
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever), put("facts/1", "2", forever))
	file := pagedFile(a, b)
	b.takes(file[1:], "saved")
	b.takes(file, "saved", "unchanged")
}
