package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// The evidence lies with the owner's old name, perhaps in another shard. A line cannot give that name, since a
// sealed re-key has destroyed it. So the shard that judges is in the state of a new cluster's, which must take the
// line. Only an index over all shards, from a source's owners to those here, could tell the two apart.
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

// Nothing in a line without a pedigree ties it to its former name, and only an erase sends an import looking. To look
// for every line, a shard would read all of an owner's evidence for each batch, and refuse the large owners.
func TestAnExpiredCopyStaysOutThoughItsSourceIsReKeyedAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, "the expired memory is back") {
		return
	}
	a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", touchFor("notes/1", ttl(time.Second)))
	a.rekey("notes", "archive", nil)
	pass(time.Minute, a, b)
	if b.offer(a.file()[0]); len(b.all()) > 0 {
		t.Error("the expired memory is back")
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
