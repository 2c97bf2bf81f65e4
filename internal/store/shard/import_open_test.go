package shard_test

import (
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
