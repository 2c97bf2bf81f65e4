package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// The evidence lies with the owner's old name, perhaps in another shard, and a line does not have that name.
func TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwner(t *testing.T) {
	if openbug.Reproduces(t, "the erased memory is back") {
		return
	}
	a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	a.run(wire.Migration{Name: "m", Version: 1, From: wire.Pattern{Owner: new("ana")}, To: wire.Pattern{Owner: new("acme:ana")}}, wire.Check, wire.Move, wire.Commit)
	a.owner, b.owner = "acme:ana", "acme:ana"
	pass(time.Minute, a, b)
	if b.offer(a.file()[0]); len(b.all()) > 0 {
		t.Error("the erased memory is back")
	}
}

// Nothing in a line without a pedigree ties its name to the one that was erased.
func TestAnErasedCopyStaysOutThoughItsSourceIsReKeyedAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, "the erased memory is back") {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("notes"))
	a.rekey("notes", "archive", nil)
	pass(time.Minute, a, b)
	if b.offer(a.file()[0]); len(b.all()) > 0 {
		t.Error("the erased memory is back")
	}
}

// Store version 3 keeps no evidence of a line that has expired.
func TestAReplacedValueStaysOutAfterItsExpiredReplacementAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, "the replaced value is live") {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion)
	a.ok("ana", put("notes/1", "1", forever))
	older := a.file()
	a.ok("ana", put("notes/1", "2", ttl(time.Second)))
	newer := a.file()
	pass(time.Minute, a, b)
	b.takes(newer, "expired")
	if b.offer(older[0]); len(b.all()) > 0 {
		t.Error("the replaced value is live")
	}
}
