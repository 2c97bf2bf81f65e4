package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// atBothFloors runs a story between two clusters. At floor 3 the lines that version 3
// would get wrong are refused, so each import gives the result for floor 4 and for floor 3.
func atBothFloors(t *testing.T, story func(a, b *site, or func(at4, at3 string) string)) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		t.Run(fmt.Sprint("floor ", floor), func(t *testing.T) {
			story(newSite(t, 1, floor), newSite(t, 2, floor), func(at4, at3 string) string {
				return map[memory.Version]string{memory.MendedVersion: at4, memory.StrictVersion: at3}[floor]
			})
		})
	}
}

func TestAnErasedMemoryStaysOutThoughItsCopyIsTouchedOrReKeyed(t *testing.T) {
	atBothFloors(t, func(a, b *site, or func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		a.ok("ana", eraseNamespace("notes"))
		pass(time.Minute, a, b)
		a.takes(b.file(), "erased")
		b.ok("ana", touch("notes/1"))
		a.takes(b.file(), or("erased", "conflict"))
		b.rekey("notes", "archive", nil)
		a.takes(b.file(), "conflict")
		a.has()
	})
}

func TestAnErasedCopyStaysOutThoughItsSourceIsTouched(t *testing.T) {
	atBothFloors(t, func(a, b *site, or func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		b.ok("ana", eraseNamespace("notes"))
		pass(time.Minute, a, b)
		a.ok("ana", touch("notes/1"))
		b.takes(a.file(), or("erased", "conflict"))
		b.has()
		a.ok("ana", put("notes/1", "2", forever))
		b.takes(a.file(), or("saved", "conflict"))
	})
}

func TestAnErasedCopyStaysOutThoughItsSourceIsReKeyed(t *testing.T) {
	a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("notes"))
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "conflict")
	b.rekey("notes", "archive", nil)
	b.takes(a.file(), "erased")
}

func TestWhatWasMadeOfAnErasedMemoryStaysOutThoughItsAncestorIsReKeyed(t *testing.T) {
	a, b, c := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion), newSite(t, 3, memory.MendedVersion)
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
	a.rekey("notes", "archive", nil)
	a.takes(b.file(), "erased", "erased")
}

func TestALineThatHasExpiredEndsWhatItReplaces(t *testing.T) {
	for _, replace := range []wire.Op{put("a/1", "2", ttl(time.Second)), touchFor("a/1", ttl(time.Second))} {
		atBothFloors(t, func(a, b *site, or func(string, string) string) {
			a.ok("ana", put("a/1", "1", forever))
			first := a.file()
			a.ok("ana", replace)
			second := a.file()
			pass(time.Minute, a, b)
			b.takes(append(first, second...), "saved", or("expired", "conflict"))
			b.raiseFloor()
			b.takes(append(second, first...), "expired", "changed")
			b.has()

			c := newSite(t, 3, memory.MendedVersion)
			pass(0, b, c)
			c.takes(append(second, first...), "expired", "changed")
			second[0].Lifetime = forever
			c.takes(second, "saved")
		})
	}
}

func TestAnOldLineIsNoEdit(t *testing.T) {
	atBothFloors(t, func(a, b *site, or func(string, string) string) {
		a.ok("ana", put("notes/1", `{"text":"card 4111"}`, forever))
		b.takes(a.file(), "saved")
		a.takes(edited(a.file(), `{"text":"redacted"}`), "saved")
		a.takes(b.file(), or("changed", "conflict"))
		b.takes(a.file(), "saved")
		b.has(`{"text":"redacted"}`)

		file := a.file()
		a.rekey("notes", "moving", map[string]string{"text": "content"})
		a.rekey("moving", "notes", nil)
		a.takes(file, "conflict")
		a.has(`{"content":"redacted"}`)
		a.takes(edited(a.file(), `{"content":"none"}`), "saved")
	})
}

func TestAMoveKeepsWhatRenewalKeepsAlive(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(b *site)
		at4, at3  string
	}{
		"nothing":  {func(*site) {}, "saved", "conflict"},
		"a touch":  {func(b *site) { b.ok("ana", touchFor("a/1", ttl(time.Second))) }, "changed", "conflict"},
		"a put":    {func(b *site) { b.ok("ana", put("a/1", "2", ttl(time.Second))) }, "changed", "conflict"},
		"an erase": {func(b *site) { b.ok("ana", on(wire.EraseKey, "a/1")) }, "erased", "erased"},
		"a policy": {func(b *site) {
			b.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 1})
			b.wait(time.Minute)
			b.setPolicies()
		}, "conflict", "conflict"},
	} {
		t.Run(name, func(t *testing.T) {
			atBothFloors(t, func(a, b *site, or func(string, string) string) {
				a.ok("ana", put("a/1", "1", ttl(time.Hour)))
				first := a.file()
				b.takes(first, "saved")
				test.meanwhile(b)
				for range 2 {
					pass(40*time.Minute, a, b)
					a.renew("a/1")
				}
				b.takes(a.file(), or(test.at4, test.at3))
				a.takes(edited(first, "3"), or("saved", "conflict"))
			})
		})
	}
}

func TestAMoveBackKeepsWhatRenewalKeepsAlive(t *testing.T) {
	for want, meanwhile := range map[string][]wire.Op{"saved": {list("", 1)}, "changed": {touchFor("a/1", ttl(time.Second))}} {
		a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
		a.ok("ana", put("a/1", "1", forever))
		b.takes(a.file(), "saved")
		b.ok("ana", touchFor("a/1", ttl(time.Hour)))
		a.takes(b.file(), "saved")
		a.ok("ana", meanwhile...)
		for range 2 {
			pass(40*time.Minute, a, b)
			b.renew("a/1")
		}
		a.takes(b.file(), want)
	}
}

func TestALineUnderAnotherNameIsANewMemory(t *testing.T) {
	atBothFloors(t, func(a, b *site, or func(string, string) string) {
		a.ok("ana", put("a/1", "1", forever), touch("a/1"))
		b.takes(a.file(), "saved")
		for i, file := range [][]wire.Op{a.file(), b.file()} {
			file[0].Key = fmt.Sprint("copy ", i)
			a.takes(append(file, file...), "saved", "unchanged")
		}
		b.takes(a.file(), "unchanged", or("saved", "conflict"), or("saved", "conflict"))
	})
}

func TestARestoreKeepsPedigrees(t *testing.T) {
	k, a := newKeptAt(t, 1), newSite(t, 9, memory.MendedVersion)
	b := &site{bench: k.bench, hasher: hasher, owner: "ana"}
	b.storeVersion = memory.StoreVersion
	b.raiseFloor()
	a.ok("ana", put("a/kept", "1", forever), put("a/ended", "2", forever))
	b.takes(a.file(), "saved", "saved")
	b.ok("ana", touch("a/kept"), touchFor("a/ended", ttl(time.Second)))
	pass(time.Minute, a, b)
	k.backUp()

	b.bench = k.restored().bench
	b.storeVersion = memory.StoreVersion
	pass(time.Minute, a, b)
	a.ok("ana", touchFor("a/kept", ttl(time.Second)), touch("a/ended"))
	pass(time.Minute, a, b)
	b.takes(a.file(), "changed")
	a.takes(b.file(), "changed")
}
