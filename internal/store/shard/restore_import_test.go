package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func keptSite(t testing.TB, floor memory.Version) (*site, *kept) {
	k := newBenchAt(t, floor).withTarget()
	k.storeVersion = memory.StoreVersion
	return &site{bench: k.bench, hasher: hasher, owner: "ana"}, k
}

// withLostImports runs a story for each floor of a source and of an importer whose backup has none of its imports.
// A restore ends at the newest floor, and is backed up in turn.
func withLostImports(t *testing.T, story func(a, b *site, restore func())) {
	atAllFloors(t, func(a, at *site) {
		b, k := keptSite(a.TB, at.state.StoreFence())
		b.ok("ana", put("other/1", "0", forever))
		k.backUp()
		pass(time.Minute, a, b)
		story(a, b, func() {
			b.wait(time.Minute)
			k = b.restoreFrom(k)
			b.upgrade()
			k.backUp()
		})
	})
}

// The copy of either file goes, and the other file follows.
func TestACopyThatWentStaysOutUnderItsOtherNameThoughARestoreLostItsImport(t *testing.T) {
	for how, end := range map[string]func(b *site, space string){
		"erased":  func(b *site, space string) { b.ok("ana", eraseNamespace(space)) },
		"expired": func(b *site, space string) { b.ok("ana", touchFor(space+"/1", ttl(time.Second))) },
		"hidden":  func(b *site, space string) { b.setPolicies(wire.Policy{Namespace: ns(space), MaxTTLSeconds: 1}) },
	} {
		for first, space := range []string{"notes", "archive"} {
			t.Run(how+" in "+space, func(t *testing.T) {
				withLostImports(t, func(a, b *site, restore func()) {
					a.ok("ana", put("notes/1", "1", forever))
					files := [][]wire.Op{a.file()}
					a.rekey("notes", "archive", nil)
					files = append(files, a.file())
					b.takes(files[first], "saved")
					end(b, space)
					for range 2 {
						restore()
						b.takes(files[1-first], "conflict")
						b.offer(vouched(files[first])[0])
						b.has("0")
						b.rekey(fmt.Sprint("turns", b.commits), fmt.Sprint("chats", b.commits), nil) // which is not the source's
					}

					pass(2*time.Minute, a, b)
					a.ok("ana", put("facts/1", "2", forever))
					b.takes(a.file()[1:], "saved")
				})
			})
		}
	}
}

func TestAnErasedCopyStaysOutThoughARestoreLostItsImportAfterASharedReKey(t *testing.T) {
	withLostImports(t, func(a, b *site, restore func()) {
		a.rekey("drafts", "notes", nil)
		b.rekey("drafts", "notes", nil)
		a.ok("ana", put("notes/1", "1", forever), put("notes/2", "2", forever))
		older := a.file()
		a.rekey("notes", "archive", nil)
		b.takes(a.file(), "saved", "saved")
		b.ok("ana", on(wire.EraseKey, "archive/1"))
		restore()
		b.takes(older, "conflict", "conflict")
		b.rekey("notes", "archive", nil)
		b.takes(vouched(a.file()), "erased", "saved")
	})
}

func TestAnErasedCopyStaysOutUnderAKnownNameThoughARestoreLostItsImport(t *testing.T) {
	atAllFloors(t, func(a, at *site) {
		b, k := keptSite(a.TB, at.state.StoreFence())
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		k.backUp()
		pass(2*time.Minute, a, b)
		a.ok("ana", put("notes/1", "2", forever))
		older := a.file()
		a.rekey("notes", "archive", nil)
		b.takes(vouched(a.file()), "saved")
		b.ok("ana", eraseNamespace("archive"))
		b.restoreFrom(k)
		b.upgrade()
		b.takes(older, "conflict")
	})
}

func TestAnErasedCopyStaysOutUnderItsOwnersFormerNameThoughARestoreLostItsImport(t *testing.T) {
	withLostImports(t, func(a, b *site, restore func()) {
		a.ok("ana", put("notes/1", "1", forever))
		older := a.file()
		a.renameOwner("acme:ana")
		b.takesAs("acme:ana", a.file(), "saved")
		b.ok("acme:ana", wire.Op{Kind: wire.EraseOwner})
		restore()
		b.takes(older, "conflict")
		b.takesAs("acme:ana", a.file(), "erased")
	})
}

// After a restore from below store floor 5 that takes the operator's word, since any file may have been imported.
func TestALostImportCanBeRunAgain(t *testing.T) {
	withLostImports(t, func(a, b *site, restore func()) {
		marked := b.state.StoreFence() == newest
		a.ok("ana", put("drafts/1", "1", forever), put("turns/1", "2", forever), put("facts/1", "3", forever))
		a.rekey("drafts", "notes", nil)
		file := a.file()
		b.takes(file, "saved", "saved", "saved")
		b.ok("ana", eraseNamespace("turns"))
		b.ok("ana", touchFor("facts/1", ttl(time.Second)))
		b.setPolicies(wire.Policy{Namespace: ns("chats"), MaxTTLSeconds: 1})
		if restore(); !marked {
			b.takes(file[:1], "conflict")
			file = vouched(file)
		}
		b.takes(file, "saved", "erased", "conflict")
	})
}

func TestAFirstMoveFollowsARestore(t *testing.T) {
	withLostImports(t, func(a, b *site, restore func()) {
		marked := b.state.StoreFence() == newest
		a.ok("ana", put("notes/1", "1", forever))
		b.ok("ana", on(wire.EraseKey, "other/1"))
		if restore(); !marked {
			b.takes(a.file(), "conflict")
		}
		b.takes(amended(a.file(), func(line *wire.Line) { line.SameNames = !marked }), "saved")
	})
}

func TestAfterARestoreALineStaysOutIfItsCopyWentWithALaterSource(t *testing.T) {
	for _, erased := range []bool{true, false} {
		withLostImports(t, func(a, b *site, restore func()) {
			a.ok("ana", put("facts/home", "1", forever))
			file := vouched(a.file())
			b.takes(file, "saved")
			if b.ok("ana", put("turns/17", "2", forever), factFrom("facts/home", "turns/17")); erased {
				b.ok("ana", on(wire.EraseKey, "turns/17"))
			}
			restore()
			if b.offer(file[0]); (len(b.all()) == 1) != erased {
				b.Errorf("with the source erased: %v, the import left %d records", erased, len(b.all()))
			}
		})
	}
}

// The policy has gone, and by the line's times it would not have run out.
func TestAHiddenCopyStaysOutThoughARestoreLostItsImportAndItsSourceTouchedIt(t *testing.T) {
	withLostImports(t, func(a, b *site, restore func()) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		b.setPolicies(wire.Policy{Namespace: ns("notes"), MaxTTLSeconds: 1})
		b.wait(time.Minute)
		b.setPolicies()
		restore()
		pass(time.Minute, a, b)
		a.ok("ana", touch("notes/1"))
		b.takes(vouched(a.file()), "conflict")
	})
}

func TestARestoreKeepsPedigrees(t *testing.T) {
	a := newSite(t, 9, newest)
	b, k := keptSite(t, newest)
	a.ok("ana", put("a/kept", "1", forever), put("a/ended", "2", forever))
	b.takes(a.file(), "saved", "saved")
	b.ok("ana", touch("a/kept"), touchFor("a/ended", ttl(time.Second)))
	pass(time.Minute, a, b)
	k.backUp()

	b.restoreFrom(k)
	pass(time.Minute, a, b)
	a.ok("ana", touchFor("a/kept", ttl(time.Second)), touch("a/ended"))
	pass(time.Minute, a, b)
	b.takes(a.file(), "changed")
	a.takes(b.file(), "changed")
}

func TestWhatWasMadeOfALostCopyAfterTheRestoreStaysOutOnceThatIsErased(t *testing.T) {
	withLostImports(t, func(a, b *site, restore func()) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		restore()
		pass(time.Hour, a, b)
		a.ok("ana", factFrom("facts/1", "notes/1"))
		pass(time.Hour, a, b)
		b.ok("ana", eraseNamespace("notes"))
		pass(time.Hour, a, b)
		b.takes(vouched(a.file()), "erased", "erased")
	})
}
