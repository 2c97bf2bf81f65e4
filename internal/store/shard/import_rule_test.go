package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// These stories are about lines that keep their names.

const newest = memory.StoreVersion

var exportingFloors = []memory.Version{memory.StrictVersion, memory.MendedVersion, newest}

// fromEachFloor has a source at each floor export to a cluster at the newest. Where the
// result depends on a pedigree, it is given with one and then without.
func fromEachFloor(t *testing.T, story func(a, b *site, or func(with, without string) string)) {
	for _, floor := range exportingFloors {
		t.Run(fmt.Sprint("floor ", floor), func(t *testing.T) {
			story(newSite(t, 1, floor), newSite(t, 2, newest), func(with, without string) string {
				return map[bool]string{true: with, false: without}[floor >= memory.MendedVersion]
			})
		})
	}
}

func factFrom(path, source string) wire.Op {
	fact := put(path, "2", forever)
	from := on(wire.Get, source)
	fact.Sources = []memory.Source{{Namespace: from.Namespace, Key: from.Key}}
	return fact
}

func TestAnErasedMemoryStaysOutThoughItsCopyIsTouchedOrReKeyed(t *testing.T) {
	fromEachFloor(t, func(b, a *site, or func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.oldFile(), "saved")
		a.ok("ana", eraseNamespace("notes"))
		pass(time.Minute, a, b)
		a.takes(b.file(), "erased")
		b.ok("ana", touch("notes/1"))
		a.takes(b.file(), or("erased", "conflict"))
		b.rekey("notes", "archive", nil)
		a.takes(b.file(), or("changed", "conflict"))
		a.takes(vouched(b.file()), or("changed", "conflict"))
		a.has()
	})
}

func TestAnErasedCopyStaysOutThoughItsSourceIsTouched(t *testing.T) {
	fromEachFloor(t, func(a, b *site, or func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		b.ok("ana", eraseNamespace("notes"))
		pass(time.Minute, a, b)
		a.ok("ana", touch("notes/1"))
		b.takes(vouched(a.file()), or("erased", "conflict"))
		b.has()
		a.ok("ana", put("notes/1", "2", forever))
		b.takes(a.file(), or("saved", "conflict"))
	})
}

func TestALineThatHasExpiredEndsWhatItReplaces(t *testing.T) {
	for _, replace := range []wire.Op{put("a/1", "2", ttl(time.Second)), touchFor("a/1", ttl(time.Second))} {
		fromEachFloor(t, func(a, b *site, _ func(string, string) string) {
			a.ok("ana", put("a/1", "1", forever))
			first := a.file()
			a.ok("ana", replace)
			second := inFileOf(first, a.file())
			pass(time.Minute, a, b)
			b.takes(append(first, second...), "saved", "expired")
			b.takes(append(second, first...), "expired", "changed")
			b.has()

			c := newSite(t, 3, newest)
			pass(0, b, c)
			c.takes(append(second, first...), "expired", "changed")
			second[0].Lifetime = forever
			c.takes(second, "saved")
		})
	}
}

func TestAReplacedValueOfVersion2StaysOutAfterItsExpiredReplacement(t *testing.T) {
	b := newSite(t, 1, newest)
	older, newer := ofVersion2(b.foreign("notes/1", 1)), ofVersion2(b.foreign("notes/1", 2))
	newer.Lifetime = memory.Lifetime{Deadline: dawn}
	b.takes([]wire.Op{newer, older}, "expired", "conflict")
	b.has()
}

func TestAReplacedValueStaysOutOfAnOlderFileAfterItsExpiredReplacement(t *testing.T) {
	fromEachFloor(t, func(a, b *site, _ func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		older := a.file()
		a.ok("ana", put("notes/1", "2", ttl(time.Second)))
		newer := a.file()
		pass(time.Minute, a, b)
		b.takes(newer, "expired")
		b.takes(vouched(older), "changed")
		b.has()
	})
}

func TestAnOldLineIsNoEdit(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", `{"text":"card 4111"}`, forever))
	b.takes(a.file(), "saved")
	b.takes(edited(a.file(), `{"text":"other"}`), "conflict")
	a.takes(edited(a.file(), `{"text":"redacted"}`), "saved")
	a.takes(b.file(), "changed")
	b.takes(a.file(), "saved")
	b.has(`{"text":"redacted"}`)

	file := a.file()
	a.rekey("notes", "moving", map[string]string{"text": "content"})
	a.rekey("moving", "notes", nil)
	a.takes(file, "conflict")
	a.has(`{"content":"redacted"}`)
	a.takes(edited(a.file(), `{"content":"none"}`), "saved")
}

func TestAMoveKeepsWhatRenewalKeepsAlive(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile     func(b *site)
		with, without string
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
			fromEachFloor(t, func(a, b *site, or func(string, string) string) {
				a.ok("ana", put("a/1", "1", ttl(time.Hour)))
				first := a.file()
				b.takes(first, "saved")
				test.meanwhile(b)
				for range 2 {
					pass(40*time.Minute, a, b)
					a.renew("a/1")
				}
				b.takes(a.file(), or(test.with, test.without))
				a.upgrade()
				a.takes(edited(first, "3"), "saved")
			})
		})
	}
}

// Another cluster can move its deadline while it lives, but cannot make it anew.
func TestWhatWasPutHereNeverComesBack(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("a/1", "1", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", touchFor("a/1", ttl(time.Hour)))
	a.takes(b.file(), "saved")
	for range 2 {
		pass(40*time.Minute, a, b)
		b.renew("a/1")
	}
	a.takes(b.file(), "changed")
	a.has()
}

func TestALineUnderAnotherNameIsANewMemory(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("a/1", "1", forever), touch("a/1"))
	b.takes(a.file(), "saved")
	for i, file := range [][]wire.Op{a.file(), b.file()} {
		file[0].Key = fmt.Sprint("copy ", i)
		a.takes(append(file, file...), "saved", "unchanged")
	}
	b.takes(a.file(), "unchanged", "saved", "saved")
}

func TestAnEarlierTouchUndoesNoRenewalUnderAPolicy(t *testing.T) {
	for _, before := range []time.Duration{5 * time.Minute, 30 * time.Minute} { // the policy has run out for the touch, or not yet
		a, b := newSite(t, 1, newest), newSite(t, 2, newest)
		b.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 3600})
		pass(0, a, b)
		a.ok("ana", put("a/1", "1", ttl(time.Hour)))
		b.takes(a.file(), "saved")
		pass(10*time.Minute, a, b)
		a.ok("ana", touchFor("a/1", forever))
		pass(40*time.Minute, a, b)
		b.renew("a/1")
		pass(before, a, b)
		b.takes(a.file(), "saved")
		pass(55*time.Minute-before, a, b)
		b.has("1")
		pass(10*time.Minute, a, b)
		b.has()
	}
}

func TestALineThatAPolicyHasEndedKeepsItsElderOut(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	b.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 3600})
	pass(0, a, b)
	a.ok("ana", put("a/1", "1", forever))
	older := a.file()
	b.takes(older, "saved")
	pass(time.Minute, a, b)
	a.ok("ana", put("a/1", "2", forever))
	pass(50*time.Minute, a, b)
	b.renew("a/1")
	pass(20*time.Minute, a, b)
	b.takes(append(a.file(), older...), "expired", "changed")
	b.has()
}

// A recheck takes a later revision for an overwrite only if it began no later than the one that was read.
func TestAGetTellsACopyThatWasSavedAnewFromAnOverwrite(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	carry := func(value string) memory.Record {
		pass(time.Minute, a, b)
		a.ok("ana", put("notes/1", value, forever))
		b.takes(a.file(), "saved")
		return records(b.ok("ana", on(wire.Get, "notes/1")))[0]
	}
	seen := carry("1")
	if now := carry("2"); now.First != seen.Revision {
		t.Errorf("an overwrite of revision %d began with %d", seen.Revision, now.First)
	}
	b.ok("ana", touchFor("notes/1", ttl(time.Second)))
	if now := carry("3"); now.First != now.Revision {
		t.Errorf("a copy that was saved anew as revision %d began with %d", now.Revision, now.First)
	}
}
