package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A line of store version 3 gives no former names, so it is that of an owner who was always called so.
func TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwnerAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, "the erased memory is back") {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	a.renameOwner("acme:ana")
	pass(time.Minute, a, b)
	b.owner = a.owner
	if b.offer(a.file()[0]); len(b.all()) > 0 {
		t.Error("the erased memory is back")
	}
}

// Store version 3 keeps no evidence of a line that has expired, and a line of version 2 does not show that it
// replaced another. To refuse them all would fail every such file in which one memory has run out.
func TestAReplacedValueOfVersion2StaysOutAfterItsExpiredReplacementAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, "the replaced value is live") {
		return
	}
	b := newSite(t, 1, memory.StrictVersion)
	older, newer := ofVersion2(b.foreign("notes/1", 1)), ofVersion2(b.foreign("notes/1", 2))
	newer.Lifetime = memory.Lifetime{Deadline: dawn}
	b.takes([]wire.Op{newer}, "expired")
	if b.offer(older); len(b.all()) > 0 {
		t.Error("the replaced value is live")
	}
}

// A refusal stores nothing, so the older line meets a cluster that has never heard of the newer.
func TestAReplacedValueStaysOutAfterItsExpiredReplacementWasRefusedAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, "the replaced value is live") {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion)
	a.ok("ana", put("notes/1", "1", forever))
	older := a.file()
	a.ok("ana", put("notes/1", "2", ttl(time.Second)))
	newer := a.file()
	pass(time.Minute, a, b)
	b.takes(newer, "conflict")
	if b.offer(older[0]); len(b.all()) > 0 {
		t.Error("the replaced value is live")
	}
}

// The two lines share no field, and could be those of two records in one file.
func TestAnErasedCopyOfVersion2StaysOutThoughItIsTouchedAndReKeyed(t *testing.T) {
	if openbug.Reproduces(t, "the erased memory is back") {
		return
	}
	b := newSite(t, 1, memory.MendedVersion)
	b.takes([]wire.Op{ofVersion2(b.foreign("notes/1", 1))}, "saved")
	b.ok("ana", eraseNamespace("notes"))
	if b.offer(ofVersion2(b.foreign("archive/1", 2))); len(b.all()) > 0 {
		t.Error("the erased memory is back")
	}
}

// An edit keeps updated_at, so the live copy looks like another memory of the line's batch.
func TestAValueThatItsSourceEditedAndReKeyedAtFloor3StaysOutOfAnOlderFile(t *testing.T) {
	if openbug.Reproduces(t, "the replaced value is live") {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	older := a.file()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	a.takes(edited(a.file(), "2"), "saved")
	b.takes(a.file(), "saved")
	if b.offer(older[0]) == "saved" {
		t.Error("the replaced value is live")
	}
}

// Its line is an older write in a later export, as when it has merged two files.
func TestAnErasedCopyStaysOutThoughAThirdClusterExportsItsOlderWriteLater(t *testing.T) {
	if openbug.Reproduces(t, "the erased memory is back") {
		return
	}
	if b, line := olderWriteRelayedLast(t, true); b.offer(line) == "saved" {
		t.Error("the erased memory is back")
	}
}

// Floor 3 stores the same list of clusters as after a merge of two that are unrelated.
func TestACopyThatCameThroughAThirdClusterAtFloor3StaysOutOfItsSourcesFile(t *testing.T) {
	if openbug.Reproduces(t, "the erased memory is back") {
		return
	}
	a, b, c := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion), newSite(t, 3, memory.StrictVersion)
	a.ok("ana", put("notes/1", "1", forever))
	c.takes(a.file(), "saved")
	c.ok("ana", touch("notes/1"))
	c.rekey("notes", "archive", nil)
	b.takes(c.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	pass(time.Minute, a, b, c)
	if b.offer(a.file()[0]) == "saved" {
		t.Error("the erased memory is back")
	}
}

// The leader's search takes a known name only where the line is sure to replace a live copy.
func TestALargeOwnersErasedCopyStaysOutOfAnOlderFileWhoseEarlierCopyHasGone(t *testing.T) {
	if openbug.Reproduces(t, "the erased memory is back") {
		return
	}
	a, b := newSite(t, 9, memory.StrictVersion), siteWithManyCopies(t)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", ttl(time.Minute)))
	b.takes(a.file(), "saved")
	pass(time.Hour, a, b)
	a.ok("ana", put("notes/1", "2", forever))
	older := a.file()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	if b.offer(older[0]) == "saved" {
		t.Error("the erased memory is back")
	}
}

// All that is left is a policy on a namespace which the line has never had.
func TestAReKeyedCopyStaysHiddenThoughARestoreLostItsImport(t *testing.T) {
	if openbug.Reproduces(t, "the expired memory is back") {
		return
	}
	a := newSite(t, 9, memory.StrictVersion)
	b, restore := backedUpSite(t, memory.MendedVersion)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	b.setPolicies(wire.Policy{Namespace: ns("notes"), MaxTTLSeconds: 1})
	b.wait(time.Minute)
	b.has("0")
	restore()
	a.rekey("notes", "archive", nil)
	pass(time.Minute, a, b)
	if b.offer(a.file()[0]) == "saved" {
		t.Error("the expired memory is back")
	}
}

// The target has no note that ties the pedigree to the name which the policy covered.
func TestACopyWithAPedigreeStaysHiddenThoughARestoreLostItsImport(t *testing.T) {
	if openbug.Reproduces(t, "the expired memory is back") {
		return
	}
	for first, covered := range []string{"notes", "archive"} {
		a := newSite(t, 9, memory.MendedVersion)
		b, restore := backedUpSite(t, memory.MendedVersion)
		pass(time.Minute, a, b)
		a.ok("ana", put("notes/1", "1", forever))
		files := [][]wire.Op{a.file()}
		a.rekey("notes", "archive", nil)
		files = append(files, a.file())
		b.takes(files[first], "saved")
		b.setPolicies(wire.Policy{Namespace: ns(covered), MaxTTLSeconds: 1})
		b.wait(time.Minute)
		b.has("0")
		restore()
		if b.offer(files[1-first][0]) == "saved" {
			t.Error("the expired memory is back after a policy on", covered)
		}
	}
}

// A line does not say in which of its clusters a former name was the owner's, so its notice counts for them all.
func TestAClusterThatMergedRenamedOwnersMovesWhole(t *testing.T) {
	if openbug.Reproduces(t, `got ["conflict"]`) {
		return
	}
	forEachMerge(t, func(to *site, files []ownersFile) {
		for _, file := range files {
			to.takesAs(file.owner, file.lines, "saved")
		}
	})
}

func TestAClusterThatMergedRenamedOwnersMovesWithoutFormerOwners(t *testing.T) {
	forEachMerge(t, func(to *site, files []ownersFile) {
		for _, file := range files {
			file.lines[0].Line.FormerOwners = nil
			to.takesAs(file.owner, file.lines, "saved")
		}
	})
}

type ownersFile struct {
	owner string
	lines []wire.Op
}

// forEachMerge gives move an empty cluster, and the export of one that has acme:ana and another who is or was ana, in either order.
func forEachMerge(t *testing.T, move func(to *site, files []ownersFile)) {
	ownAna := func(merged, _ *site) string {
		merged.ok("ana", put("notes/1", "2", forever))
		return "ana"
	}
	for name, addOther := range map[string]func(merged, second *site) (owner string){
		"its own": ownAna,
		"a second source's": func(merged, second *site) string {
			second.ok("ana", put("notes/1", "2", forever))
			second.renameOwner("beta:ana")
			merged.takesAs("beta:ana", second.file(), "saved")
			return "beta:ana"
		},
		"its own and no copy left": func(merged, second *site) string {
			merged.ok("acme:ana", eraseNamespace("notes"))
			merged.ok("acme:ana", put("facts/1", "3", forever))
			return ownAna(merged, second)
		},
	} {
		for first, order := range []string{"before", "after"} {
			t.Run(name+"/"+order, func(t *testing.T) {
				source, merged, second := mendedSites(t)
				source.renameOwner("acme:ana")
				merged.takesAs("acme:ana", source.file(), "saved")
				owners := []string{addOther(merged, second), "acme:ana"}
				var files []ownersFile
				for _, owner := range []string{owners[first], owners[1-first]} {
					merged.owner = owner
					files = append(files, ownersFile{owner, merged.file()})
				}
				move(newSite(t, 4, memory.MendedVersion), files)
			})
		}
	}
}

// An earlier page of one file looks like an older file, from before a touch and a re-key.
func TestAFileOfVersion3IsImportedWholeAfterAPartOfIt(t *testing.T) {
	if openbug.Reproduces(t, `got ["conflict"]`) {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever), put("facts/1", "1", forever))
	pass(time.Minute, a, b)
	a.ok("ana", put("facts/1", "2", forever))
	pass(time.Minute, a, b)
	firstPage := a.file()[:1]
	pass(time.Second, a, b)
	b.takes(a.file()[1:], "saved")
	b.takes(firstPage, "saved")
}

// Each record that is read with its embedding carries the whole list.
func TestManyFormerOwnersDoNotSwellReadsWithEmbeddings(t *testing.T) {
	if openbug.Reproduces(t, "the reply would hold more than") {
		return
	}
	a, b, _ := mendedSites(t)
	file := a.file()
	for i := range memory.MaxFormerOwners {
		file[0].Line.FormerOwners = append(file[0].Line.FormerOwners, fmt.Sprintf("%0255d", i))
	}
	b.takes(file, "saved")
	b.ok("ana", put("facts/1", "2", forever))
	get := on(wire.Get, "facts/1")
	get.WithEmbeddings = true
	if resp := b.send(b.request("ana", slices.Repeat([]wire.Op{get}, 300)...)); resp.Err != nil {
		t.Error(resp.Err)
	}
}

// The copy that has gone was written between the line's first write and its last, so it may be the same record.
func TestAFileOfVersion3IsImportedWholeThoughAMemoryRunsOutMeanwhile(t *testing.T) {
	if openbug.Reproduces(t, `got ["conflict"]`) {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	a.ok("ana", put("turns/1", "1", ttl(time.Minute)))
	a.ok("ana", put("notes/1", "2", forever))
	b.takes(a.file()[:1], "saved")
	pass(time.Hour, a, b)
	b.takes(a.file(), "saved") // the next page
}
