package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAfterARestoreALineStaysOutIfItsCopyWentWithALaterSource(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		for _, erased := range []bool{true, false} {
			a, k := newSite(t, 9, floor), newKept(t)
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

// backedUpSite returns a site whose backup is older than all that follows, and a function that restores it at store floor 4.
func backedUpSite(t *testing.T, floor memory.Version) (b *site, restore func()) {
	k := newKept(t)
	k.storeVersion, k.orders.Fences.Store = memory.StoreVersion, floor
	k.obey()
	b = &site{bench: k.bench, hasher: hasher, owner: "ana"}
	b.ok("ana", put("other/1", "0", forever))
	k.backUp()
	return b, func() {
		b.wait(time.Minute)
		stream := k.orders.Backup.Stream.ID
		k = k.restored()
		b.bench, k.storeVersion = k.bench, memory.StoreVersion
		b.raiseFloor()
		k.useTarget(stream+1, stream)
		k.backUp()
	}
}

// All that is left is an erase of a name which the line has never had.
func TestAnErasedCopyStaysOutOfAnOlderFileThoughARestoreLostItsImport(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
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
	for _, sourceFloor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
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
}
