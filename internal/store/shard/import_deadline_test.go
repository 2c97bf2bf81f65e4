package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnEarlierTouchUndoesNoRenewalUnderAPolicy(t *testing.T) {
	for _, before := range []time.Duration{5 * time.Minute, 30 * time.Minute} { // the policy has run out for the touch, or not yet
		a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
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

func TestATouchReplacesNoAncestorsThatItsSourceHasReKeyed(t *testing.T) {
	atBothFloors(t, func(a, b *site, or func(string, string) string) {
		fact := put("facts/1", "2", forever)
		fact.Sources = []memory.Source{{Namespace: ns("notes"), Key: "1"}}
		a.ok("ana", put("notes/1", "1", forever), fact)
		b.takes(a.file(), "saved", "saved")
		a.rekey("notes", "archive", nil)
		pass(time.Minute, a, b)
		a.ok("ana", touch("facts/1"))
		b.takes(a.file()[1:], "conflict")
		b.rekey("notes", "archive", nil)
		b.takes(a.file(), or("unchanged", "changed"), "saved")
		b.ok("ana", eraseNamespace("archive"))
		b.has()
	})
}

func TestALineThatAPolicyHasEndedKeepsItsElderOut(t *testing.T) {
	a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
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

// Floor 3 cannot note an expired line, so it takes none that is known to have replaced another.
func TestAtFloor3AnExpiredReplacementIsRefused(t *testing.T) {
	atBothFloors(t, func(a, b *site, or func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		a.ok("ana", put("notes/1", "2", ttl(time.Second)), put("notes/2", "3", ttl(time.Second)))
		file := a.file()
		pass(time.Minute, a, b)
		b.takes(file, or("expired", "conflict"), "expired")
	})
}

// A recheck takes a later revision for an overwrite only if it began no later than the one that was read.
func TestAGetTellsACopyThatWasSavedAnewFromAnOverwrite(t *testing.T) {
	a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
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
