package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAfterARestoreALineStaysOutIfItsCopyWentWithALaterSource(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		for _, erased := range []bool{true, false} {
			a, k := newSite(t, 9, floor), newKeptAt(t, 1)
			k.storeVersion, k.orders.Fences.Store = memory.StoreVersion, floor
			k.obey()
			b := &site{bench: k.bench, hasher: hasher, owner: "ana"}
			a.ok("ana", put("facts/home", "1", forever))
			file := a.file()
			pass(time.Minute, a, b)
			k.backUp()
			b.takes(file, "saved")
			fact := put("facts/home", "1", forever)
			fact.Sources = []memory.Source{{Namespace: ns("turns"), Key: "17"}}
			if b.ok("ana", put("turns/17", "2", forever), fact); erased {
				b.ok("ana", on(wire.EraseKey, "turns/17"))
			}
			b.bench = k.restored().bench
			if b.offer(file[0]); (len(b.all()) == 0) != erased {
				t.Errorf("at floor %d, with the source erased: %v, the import left %d records", floor, erased, len(b.all()))
			}
		}
	}
}

// backedUpSite returns a site whose backup has these lines and nothing that follows, and a function that restores it at store floor 4.
func backedUpSite(t *testing.T, floor memory.Version, lines ...wire.Op) (b *site, restore func()) {
	k := newKeptAt(t, 1)
	k.storeVersion, k.orders.Fences.Store = memory.StoreVersion, floor
	k.obey()
	b = &site{bench: k.bench, hasher: hasher, owner: "ana"}
	b.ok("ana", put("other/1", "0", forever))
	for _, line := range lines {
		b.takes([]wire.Op{line}, "saved")
	}
	k.backUp()
	return b, func() {
		b.wait(time.Minute)
		stream, migration := k.orders.Backup.Stream.ID, k.orders.Migration
		k = k.restored()
		b.bench, k.storeVersion, k.orders.Migration = k.bench, memory.StoreVersion, migration
		b.raiseFloor()
		k.useTarget(stream+1, stream)
		k.backUp()
	}
}

// All that is left is an erase of a name which the line has never had.
func TestAnErasedCopyStaysOutOfAnOlderFileThoughARestoreLostItsImport(t *testing.T) {
	checkLostCopyStaysErased(t, memory.MendedVersion)
}

func TestAnErasedCopyStaysOutOfAnOlderFileThoughARestoreLostItsImportAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, `got ["saved"`) {
		return
	}
	checkLostCopyStaysErased(t, memory.StrictVersion)
}

func checkLostCopyStaysErased(t *testing.T, floor memory.Version) {
	a := newSite(t, 9, memory.MendedVersion)
	b, restore := backedUpSite(t, floor)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever))
	older := a.file()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	for range 2 {
		restore()
		b.takes(older, "conflict")
	}

	pass(time.Minute, a, b)
	a.ok("ana", put("facts/1", "2", forever))
	b.takes(a.file(), "erased", "saved")
	older[0].Line = &wire.Line{UpdatedAt: older[0].Line.UpdatedAt} // as the refusal advises
	b.takes(older, "saved")
}

func TestAnErasedCopyStaysOutThoughARestoreLostItsImportAfterASharedReKey(t *testing.T) {
	_, b, older, restore := loseErasedCopyAfterSharedReKey(t)
	for range 2 {
		restore()
		b.takes(older, "conflict", "conflict")
	}
}

func TestAnErasedCopyStaysOutThoughASecondRestoreLosesAnotherImport(t *testing.T) {
	_, b, older, restore := loseErasedCopyAfterSharedReKey(t)
	restore()
	c := newSite(t, 8, memory.MendedVersion)
	c.now = b.now
	pass(time.Minute, b, c)
	c.ok("ana", put("drafts/3", "3", forever))
	c.rekey("drafts", "notes", nil)
	b.takes(c.file(), "saved")
	b.ok("ana", on(wire.EraseKey, "other/1"))
	restore()
	b.takes(older, "conflict", "conflict")
}

func TestALostImportCanBeRunAgainOnceTheSourcesLaterReKeyIsMadeHereToo(t *testing.T) {
	a, b, _, restore := loseErasedCopyAfterSharedReKey(t)
	restore()
	b.rekey("notes", "archive", nil)
	b.takes(a.file(), "erased", "saved")
}

// Any later re-key passes for the source's.
func TestAnErasedCopyStaysOutThoughARestoreLostItsImportBetweenTwoReKeys(t *testing.T) {
	if openbug.Reproduces(t, `got ["saved"`) {
		return
	}
	_, b, older, restore := loseErasedCopyAfterSharedReKey(t)
	restore()
	b.rekey("turns", "chats", nil)
	b.takes(older[:1], "conflict")
}

// loseErasedCopyAfterSharedReKey has both sites re-key, and then the source alone. The older file is from between.
func loseErasedCopyAfterSharedReKey(t *testing.T) (a, b *site, older []wire.Op, restore func()) {
	a = newSite(t, 9, memory.MendedVersion)
	b, restore = backedUpSite(t, memory.MendedVersion)
	a.rekey("drafts", "notes", nil)
	b.rekey("drafts", "notes", nil)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever), put("notes/2", "2", forever))
	older = a.file()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved", "saved")
	b.ok("ana", on(wire.EraseKey, "archive/1"))
	return a, b, older, restore
}

func TestALostImportCanBeRunAgainThoughBothClustersHadReKeyed(t *testing.T) {
	a := newSite(t, 9, memory.MendedVersion)
	b, restore := backedUpSite(t, memory.MendedVersion)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever))
	a.rekey("notes", "archive", nil)
	b.rekey("notes", "archive", nil)
	file := a.file()
	b.takes(file, "saved")
	b.ok("ana", on(wire.EraseKey, "other/1"))
	restore()
	b.takes(file, "saved")
}

func TestALostImportOfReKeyedLinesCanBeRunAgainThoughAnotherNamespaceHasAPolicy(t *testing.T) {
	a := newSite(t, 9, memory.MendedVersion)
	b, restore := backedUpSite(t, memory.MendedVersion)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever))
	a.rekey("notes", "archive", nil)
	file := a.file()
	b.takes(file, "saved")
	b.setPolicies(wire.Policy{Namespace: ns("turns"), MaxTTLSeconds: 1})
	restore()
	b.takes(file, "saved")
}

// The older file looks like an increment that must be run again.
func TestAnErasedCopyOfVersion3StaysOutUnderAKnownNameThoughARestoreLostItsImport(t *testing.T) {
	if openbug.Reproduces(t, `got ["saved"`) {
		return
	}
	a := newSite(t, 9, memory.StrictVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b, restore := backedUpSite(t, memory.MendedVersion, a.file()...)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "2", forever))
	older := a.file()
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	restore()
	b.takes(older, "conflict")
}

func TestALostImportCanBeRunAgainThoughAnotherMemoryWasErased(t *testing.T) {
	a := newSite(t, 9, memory.MendedVersion)
	b, restore := backedUpSite(t, memory.MendedVersion)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever), put("turns/1", "2", forever))
	file := a.file()
	b.takes(file, "saved", "saved")
	b.ok("ana", eraseNamespace("turns"))
	restore()
	b.takes(file, "saved", "erased")
}

func TestAnExpiredCopyStaysOutUnderItsOtherNameThoughARestoreLostItsImport(t *testing.T) {
	checkLostCopyStaysExpired(t, memory.MendedVersion)
}

func TestAnExpiredCopyOfVersion3StaysOutUnderItsOtherNameThoughARestoreLostItsImport(t *testing.T) {
	if openbug.Reproduces(t, `got ["saved"`) {
		return
	}
	checkLostCopyStaysExpired(t, memory.StrictVersion)
}

func checkLostCopyStaysExpired(t *testing.T, sourceFloor memory.Version) {
	for first, path := range []string{"notes/1", "archive/1"} {
		a := newSite(t, 9, sourceFloor)
		b, restore := backedUpSite(t, memory.MendedVersion)
		pass(time.Minute, a, b)
		a.ok("ana", put("notes/1", "1", forever))
		a.ok("ana", put("facts/2", "2", forever))
		files := [][]wire.Op{a.file()}
		a.rekey("notes", "archive", nil)
		files = append(files, a.file())
		b.takes(files[first], "saved", "saved")
		b.ok("ana", touchFor(path, ttl(time.Second)))
		restore()
		b.takes(files[1-first], "conflict", "saved")
		b.takes(files[first], "changed", "unchanged")
	}
}

func TestALostImportOfVersion3CanBeRunAgainThoughACopyWasGivenAnEarlierDeadline(t *testing.T) {
	a := newSite(t, 9, memory.StrictVersion)
	b, restore := backedUpSite(t, memory.MendedVersion)
	pass(time.Minute, a, b)
	a.ok("ana", put("notes/1", "1", forever))
	a.ok("ana", put("notes/2", "2", forever))
	file := pagedFile(a, b)
	b.takes(file, "saved", "saved")
	b.ok("ana", touchFor("notes/2", ttl(30*24*time.Hour)))
	restore()
	b.takes(file, "saved", "changed")
}

func TestAFirstMoveFollowsARestoreOfFloor3ThoughAnotherMemoryWasErased(t *testing.T) {
	a := newSite(t, 9, memory.MendedVersion)
	b, restore := backedUpSite(t, memory.StrictVersion)
	a.ok("ana", put("notes/1", "1", forever))
	pass(time.Minute, a, b)
	b.ok("ana", on(wire.EraseKey, "other/1"))
	restore()
	pass(2*time.Minute, a, b)
	b.takes(a.file(), "saved")
}

func TestALostIncrementOfVersion3CanBeRunAgainThoughAnotherMemoryWasErased(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		a := newSite(t, 9, memory.StrictVersion)
		a.ok("ana", put("notes/1", "1", forever))
		b, restore := backedUpSite(t, floor, a.file()...)
		pass(time.Minute, a, b)
		a.ok("ana", put("notes/1", "2", forever))
		file := a.file()
		b.takes(file, "saved")
		b.ok("ana", on(wire.EraseKey, "other/1"))
		restore()
		b.takes(file, "saved")
	}
}

// A new leader's puts wait until it has read the notes that the target lacks.
func TestAMoveWithoutAReKeyLeavesNoNoteForTheTarget(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		a := newSite(t, 9, floor)
		b, _ := backedUpSite(t, memory.MendedVersion)
		a.ok("ana", put("notes/1", "1", forever))
		before := b.state.Journal().Last
		if b.takes(a.file(), "saved"); b.state.Journal().Last != before {
			t.Errorf("a file of floor %d left a note", floor)
		}
	}
}
