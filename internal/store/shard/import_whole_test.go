package shard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// These stories are about lines that must not be refused.

// pagedFile puts each line on a page of its own, so the first ones look older than the last.
func pagedFile(from, to *site) (lines []wire.Op) {
	for i := range from.all() {
		pass(time.Second, from, to)
		lines = append(lines, from.file()[i])
	}
	return inFileOf(lines, lines)
}

func TestAFileIsImportedWholeInAnyOrderThoughCopiesGoMeanwhile(t *testing.T) {
	for _, version := range []memory.Version{2, 3, 4, newest} {
		for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {2, 0, 3, 1}} {
			origin, a, b := newSite(t, 3, memory.StrictVersion), newSite(t, 1, max(version, 3)), newSite(t, 2, newest)
			origin.ok("ana", put("taken/1", "1", forever))
			a.ok("ana", put("drafts/1", "1", forever), put("turns/1", "1", forever))
			a.ok("ana", put("drafts/1", "2", forever), factFrom("facts/1", "drafts/1"))
			a.takes(origin.file(), "saved")
			a.rekey("drafts", "notes", nil)
			file := pagedFile(a, b)
			for _, i := range order {
				if version == 2 {
					file[i] = ofVersion2(file[i])
				}
				b.takes(file[i:][:1], "saved")
				b.ok("ana", wire.Op{Kind: wire.Touch, Namespace: file[i].Namespace, Key: file[i].Key, Lifetime: ttl(time.Second)})
				b.ok("ana", eraseNamespace("other"))
				pass(time.Hour, a, b)
			}
		}
	}
}

func TestThePartsOfAnOldFileNeedOneNameOrTheOperatorsWord(t *testing.T) {
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", "1", forever), put("notes/2", "2", forever), put("notes/3", "3", forever))
	first := a.file()[2:]
	b.takes(first, "saved")
	b.takes(a.file()[:2], "conflict", "conflict")
	b.takes(inFileOf(first, a.file()[:1]), "saved")
	b.takes(vouched(a.file()), "unchanged", "saved", "unchanged")
}

func TestTheFilesOfASourceWithoutReKeysNeedNoNameFromFloor4(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, newest} {
		a, b := newSite(t, 1, floor), newSite(t, 2, newest)
		a.ok("ana", put("notes/1", "1", forever), put("notes/2", "2", forever))
		b.takes(a.file()[1:], "saved")
		b.ok("ana", on(wire.EraseKey, "notes/3"))
		a.ok("ana", factFrom("facts/1", "notes/1"))
		a.upgrade()
		b.takes(a.file(), "saved", "unchanged", "saved")
	}
}

func TestALaterFileIsTakenTwiceThoughCopiesHaveGone(t *testing.T) {
	fromEachFloor(t, func(a, b *site, _ func(string, string) string) {
		for _, path := range []string{"facts/same", "facts/erased", "facts/ours", "facts/rewritten", "facts/last"} {
			a.ok("ana", put(path, "1", forever))
		}
		b.takes(pagedFile(a, b), "saved", "saved", "saved", "saved", "saved")
		b.ok("ana", on(wire.EraseKey, "facts/erased"))
		pass(time.Minute, a, b)
		a.ok("ana", put("facts/ours", "2", forever), put("facts/rewritten", "2", forever), put("facts/last", "2", ttl(time.Hour)))
		later := vouched(pagedFile(a, b))
		b.ok("ana", put("facts/ours", "3", forever))
		b.takes(later, "unchanged", "erased", "changed", "saved", "saved")
		pass(2*time.Hour, a, b)
		b.takes(later, "unchanged", "erased", "changed", "unchanged", "expired")
	})
}

func TestALaterFileIsTakenTwiceThoughItsRewritesWereSkipped(t *testing.T) {
	fromEachFloor(t, func(a, b *site, _ func(string, string) string) {
		a.ok("ana", put("facts/erased", "1", forever), put("facts/derived", "1", forever), put("facts/last", "1", forever))
		b.takes(pagedFile(a, b), "saved", "saved", "saved")
		pass(time.Minute, a, b)
		a.ok("ana", put("facts/erased", "2", forever), factFrom("facts/derived", "facts/erased"), put("facts/last", "2", ttl(time.Hour)))
		pass(time.Minute, a, b)
		b.ok("ana", on(wire.EraseKey, "facts/erased"))
		later := vouched(pagedFile(a, b))
		b.takes(later, "erased", "erased", "saved")
		pass(2*time.Hour, a, b)
		b.takes(later, "erased", "erased", "expired")
	})
}

func TestARefusedLineIsSavedAsItsRefusalAdvises(t *testing.T) {
	withLostImports(t, func(a, b *site, restore func()) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		a.rekey("notes", "archive", nil)
		restore()
		rekeyed := a.file()
		b.takes(rekeyed, "conflict")
		b.takes(amended(rekeyed, func(line *wire.Line) { *line = wire.Line{UpdatedAt: line.UpdatedAt} }), "saved")
	})
}

func TestTwoUnrelatedClustersMergeThoughACopyHasGone(t *testing.T) {
	atAllFloors(t, func(x, b *site) {
		y := newSite(t, 3, memory.StrictVersion)
		y.ok("ana", put("notes/1", "1", forever), put("notes/2", "2", forever))
		pass(time.Minute, x, y, b)
		x.ok("ana", put("turns/1", "3", ttl(time.Minute)))
		b.takes(x.file(), "saved")
		pass(time.Hour, x, y, b)
		b.upgrade()
		b.takes(y.file(), "saved", "saved")
	})
}

func TestASourceIsFollowedThoughAThirdClusterHasRelayedItsMemories(t *testing.T) {
	fromEachFloor(t, func(a, b *site, or func(string, string) string) {
		c := newSite(t, 3, newest)
		a.ok("ana", put("notes/1", "1", forever), put("turns/1", "2", ttl(time.Minute)))
		file := a.file()
		c.takes(file, "saved", "saved")
		b.takes(file, "saved", "saved")
		c.ok("ana", put("facts/1", "3", forever))
		b.takes(c.file()[2:], "saved")
		pass(time.Hour, a, b, c)
		a.ok("ana", put("notes/1", "4", forever))
		b.takes(a.file(), or("saved", "conflict"))
		b.takes(vouched(a.file()), or("unchanged", "saved"))
	})
}

func TestARenameKeepsTheOwnersOfTwoClustersApart(t *testing.T) {
	for _, renamedFirst := range []bool{false, true} {
		a, b, c := newSite(t, 1, newest), newSite(t, 2, newest), newSite(t, 3, newest)
		a.ok("ana", put("notes/1", "1", forever))
		c.ok("ana", put("notes/1", "2", forever))
		a.renameOwner("acme:ana")
		if renamedFirst {
			b.takesAs("acme:ana", a.file(), "saved")
		}
		if b.takes(c.file(), "saved"); !renamedFirst {
			b.takesAs("acme:ana", a.file(), "saved")
		}
	}
}

// It has acme:ana, and another who is or was ana.
func TestAClusterThatMergedRenamedOwnersMovesWhole(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, newest} {
		for _, owners := range [][]string{{"ana", "beta:ana", "acme:ana"}, {"acme:ana", "beta:ana", "ana"}} {
			merged, to := newSite(t, 3, floor), newSite(t, 4, newest)
			for id, owner := range []string{"acme:ana", "beta:ana"} {
				source := newSite(t, byte(1+id), floor)
				source.ok("ana", put("notes/1", "1", forever))
				source.renameOwner(owner)
				merged.takesAs(owner, source.file(), "saved")
			}
			merged.ok("ana", put("notes/1", "2", forever))
			whole := merged.file()
			for _, merged.owner = range owners {
				to.takesAs(merged.owner, inFileOf(whole, merged.file()), "saved")
			}
		}
	}
}

func TestARenamedOwnerMovesOnAndBack(t *testing.T) {
	a, b, c := newSite(t, 1, newest), newSite(t, 2, newest), newSite(t, 3, newest)
	erased := newSite(t, 4, newest)
	a.ok("ana", put("notes/1", "1", forever))
	erased.takes(a.file(), "saved")
	erased.ok("ana", wire.Op{Kind: wire.EraseOwner})
	for i := range 70 {
		a.renameOwner(fmt.Sprint("ana", i))
	}
	erased.takesAs(a.owner, a.file(), "conflict")
	b.owner, c.owner = a.owner, a.owner
	b.takes(a.file(), "saved")
	b.ok(b.owner, put("notes/2", "2", forever))
	c.takes(b.file(), "saved", "saved")
	c.ok(c.owner, put("notes/3", "3", forever))
	b.takes(c.file(), "unchanged", "unchanged", "saved")
	a.takes(c.file(), "unchanged", "saved", "saved")
}

// At store floor 4 each record that was read with its embedding carried the whole list.
func TestManyFormerOwnersDoNotSwellReadsWithEmbeddings(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, newest} {
		a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, floor)
		a.ok("ana", put("notes/1", "1", forever))
		file := a.file()
		for i := range memory.MaxFormerOwners {
			file[0].Line.FormerOwners = append(file[0].Line.FormerOwners, fmt.Sprintf("%0255d", i))
		}
		b.takes(file, "saved")
		b.upgrade()
		b.ok("ana", put("facts/1", "2", forever))
		get := on(wire.Get, "facts/1")
		get.WithEmbeddings = true
		b.ok("ana", slices.Repeat([]wire.Op{get}, 300)...)
	}
}

func TestASummaryMovesThoughAReKeyHasLengthenedItsAncestors(t *testing.T) {
	for label, want := range map[int]string{40: "saved", 980: "saved", 1100: "too_large"} {
		a := newSite(t, 9, newest)
		b, k := keptSite(t, newest)
		summary := put("facts/summary", "1", forever)
		for i := range 1000 {
			summary.Ancestors = append(summary.Ancestors, memory.Source{Namespace: ns("turns"), Key: fmt.Sprintf("%036d", i)})
		}
		a.ok("ana", summary)
		longer := strings.Repeat("t", label)
		a.rekey("turns", longer, nil)
		if b.takes(a.file(), want); want != "saved" {
			continue
		}

		k.backUp()
		b.restoreFrom(k)
		revised := put("facts/summary", "2", forever)
		revised.KeepSources = true
		b.ok("ana", revised, touchFor("facts/summary", forever))
		revised.Ancestors = []memory.Source{{Namespace: ns(longer), Key: "one more"}}
		b.refused(memory.TooLarge, b.request("ana", revised))
		b.has("2")
		b.ok("ana", eraseNamespace(longer))
		b.has()
	}
}
