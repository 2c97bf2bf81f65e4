package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func closeFor(d time.Duration) wire.Op { return wire.Op{Kind: wire.EraseOwner, CloseFor: d} }

var reopen = wire.Op{Kind: wire.ReopenOwner}

func (b *bench) isClosed(owners ...string) {
	b.Helper()
	for _, owner := range owners {
		b.refused(memory.OwnerClosed, b.request(owner, put("k", "1", forever)))
		b.holds(owner)
	}
}

func (b *bench) isOpen(owners ...string) {
	b.Helper()
	for _, owner := range owners {
		b.ok(owner, put("k", "1", forever))
	}
}

func TestAClosedOwnerSavesNothingUntilItsDeadline(t *testing.T) {
	b := newBench(t)
	b.isOpen("ana")
	if erased := b.ok("ana", closeFor(time.Hour)); erased.ClosedUntil() != erased.ExpiresAt.Add(time.Hour) {
		t.Fatalf("an erase at %s has closed the owner until %s", erased.ExpiresAt, erased.ClosedUntil())
	}
	b.sweep()
	b.reload()
	touch, line := on(wire.Touch, "k"), put("k", "1", forever)
	touch.Lifetime, line.Line = forever, &wire.Line{}
	for _, ops := range [][]wire.Op{{touch}, {line}, {say("t/1/a", forever)}, {on(wire.Get, "k"), on(wire.EraseKey, "k"), put("k", "1", forever)}} {
		b.refused(memory.OwnerClosed, b.request("ana", ops...))
	}
	if erased := b.ok("ana", on(wire.Get, "k"), on(wire.EraseKey, "k")); erased.Epoch != 2 {
		t.Fatalf("the second erase has made epoch %d", erased.Epoch)
	}
	b.isOpen("bo")
	b.wait(time.Hour - time.Second)
	b.isClosed("ana")
	b.wait(time.Second)
	b.isOpen("ana")
}

func TestOnlyAReopeningShortensAClosing(t *testing.T) {
	b := newBench(t)
	first, late := b.request("ana", closeFor(time.Second)), b.request("ana", put("late", "1", forever))
	b.send(first)
	longest := b.ok("ana", closeFor(time.Hour))
	b.send(first)
	for _, d := range []time.Duration{0, time.Second} {
		if erased := b.ok("ana", closeFor(d)); erased.ClosedUntil() != longest.ClosedUntil() {
			t.Fatalf("closing for %s has moved the end to %s", d, erased.ClosedUntil())
		}
	}
	b.wait(2 * time.Second)
	b.refused(memory.OwnerClosed, late)

	closing, reopening := b.request("ana", closeFor(time.Hour)), b.request("ana", reopen)
	b.send(closing)
	b.send(reopening)
	b.send(closing)
	b.refused(memory.OwnerClosed, late) // its caller was told that it had not applied
	b.isOpen("ana")
	b.ok("ana", closeFor(time.Hour))
	b.send(reopening)
	b.isClosed("ana")
}

func TestAPutThatWasLookedAtBeforeAClosingIsRefused(t *testing.T) {
	b := newBench(t)
	b.isOpen("ada")
	before := b.lookedAt(put("k", "2", forever))
	b.ok("ada", closeFor(time.Hour))
	b.sweep()
	during := b.lookedAt(put("new", "2", forever))
	if before.Look.Effect == nil || during.Look.Effect == nil {
		t.Fatal("the leader has logged no effect")
	}
	if err := b.apply(b.tick(), before).Response.Err; err == nil || err.Code != memory.OwnerClosed {
		t.Fatalf("the put gets %v", err)
	}
	b.ok("ada", reopen)
	b.apply(b.tick(), during)
	b.holds("ada", "new")
}

func TestAClosingHoldsUnderEveryNameOfItsOwner(t *testing.T) {
	m := wire.Migration{Name: "tenants", Version: 1, From: wire.Pattern{Owner: new("u:{id}")}, To: wire.Pattern{Owner: new("acme:{id}")}}
	for _, end := range []struct {
		phases        []wire.Phase
		live, retired string
	}{{[]wire.Phase{wire.Commit}, "acme:", "u:"}, {[]wire.Phase{wire.Audit, wire.Restore}, "u:", "acme:"}} {
		b := newBench(t)
		b.isOpen("u:1", "u:2", "u:3")
		b.ok("u:1", closeFor(time.Hour))
		b.run(m, wire.Check, wire.Move)
		b.ok("acme:2", closeFor(time.Hour))
		b.isClosed("u:1", "acme:1", "u:2", "acme:2")
		b.run(m, end.phases...)
		b.ok(end.retired+"3", closeFor(time.Hour))
		b.refused(memory.NameRetired, b.request(end.retired+"1", reopen))
		b.isClosed(end.live+"1", end.live+"2", end.live+"3")
		b.ok(end.live+"1", reopen)
		b.isOpen(end.live + "1")
	}
}

func TestARestoreHasTheClosingsAsTheyAreNow(t *testing.T) {
	k := newKept(t)
	k.isOpen("after", "before")
	for _, owner := range []string{"before", "reopened", "again", "erased"} {
		k.ok(owner, closeFor(time.Hour))
	}
	k.backUp()
	for _, owner := range []string{"after", "unknown", "brief"} {
		k.ok(owner, closeFor(time.Hour))
	}
	for _, owner := range []string{"reopened", "again", "brief"} {
		if outcome := k.apply(k.tick(), writeEntry(k.request(owner, reopen))); outcome.Note != k.state.Journal().Last.Note {
			t.Fatalf("a reopening waits for note %d", outcome.Note)
		}
	}
	k.ok("again", closeFor(30*time.Minute))
	k.ok("erased", closeFor(0))
	k.ship()
	r := k.restored()
	r.now = max(r.now, k.now)
	r.isClosed("before", "after", "unknown", "again", "erased")
	r.isOpen("reopened", "brief")
	r.wait(30 * time.Minute)
	r.isOpen("again")
	r.wait(30 * time.Minute)
	r.isOpen("before", "after", "unknown", "erased")
}

func TestAClosingNeedsFloor5AndAWholeOwner(t *testing.T) {
	old, b := newBenchAt(t, memory.MendedVersion), newBench(t)
	for _, op := range []wire.Op{closeFor(time.Hour), reopen} {
		old.refused(memory.NeedsFloor, old.request("ana", op))
	}
	for _, op := range []wire.Op{closeFor(-1), {Kind: wire.EraseKey, Key: "k", CloseFor: 1}} {
		b.refused(memory.InvalidRequest, b.request("ana", op))
	}
	b.refused(memory.InvalidRequest, b.request("ana", reopen, put("k", "1", forever)))
}
