package shard_test

import (
	"math"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// withPast asks a name's abandoned places, as a session does.
func (b *bench) withPast(req *wire.Request) *wire.Request {
	names, told := b.state.Naming().(interface {
		GivenBy(string) (int, bool)
		AbandonedPlaces(memory.Hasher, string) []memory.Hash
	}), *req
	told.Past.GivenBy, _ = names.GivenBy(req.Owner)
	for _, place := range names.AbandonedPlaces(hasher, req.Owner) {
		if resp, _ := b.do(b.tick(), b.request(req.Owner, wire.Op{Kind: wire.Recall, Row: wire.RowRef{Place: place}}), nil); resp.Err == nil {
			facts, _ := resp.Results[0].EraseFacts()
			told.Past.Closed = told.Past.Closed || facts.Has(wire.LeftClosed)
		}
	}
	return &told
}

func prefixingOwners(from, to string) wire.Migration {
	return wire.Migration{Name: to, Version: 1, From: wire.Pattern{Owner: new(from + "{id}")}, To: wire.Pattern{Owner: new(to + "{id}")}}
}

func (b *bench) refusesName(owners ...string) {
	b.Helper()
	for _, owner := range owners {
		b.refused(memory.OwnerClosed, b.request(owner, put("late", `1`, forever)))
	}
}

func TestARekeyOpensNoClosedName(t *testing.T) {
	b := newBenchAt(t, memory.ClosedNames)
	b.isOpen("old:ana", "old:bo")
	for _, owner := range []string{"new:bo", "new:cy", "third:ana"} {
		b.ok(owner, wire.ClosingErase())
	}
	b.run(prefixingOwners("old:", "new:"), wire.Check, wire.Move)
	b.isOpen("old:bo", "old:cy", "new:ana", "new:di")
	b.refusesName("new:bo", "new:cy")
	touch, line := on(wire.Touch, "probe"), put("late", `1`, forever)
	touch.Lifetime, line.Line = forever, &wire.Line{FormerPlaces: math.MaxInt32}
	b.refused(memory.OwnerClosed, b.request("new:bo", touch))
	if verdict := wire.Verdict(b.ok("new:bo", line).Report); verdict != wire.LineErased {
		t.Errorf("a line for the closed name is %s", verdict)
	}
	b.ok("old:bo", reopening) // which is not the name that was closed
	b.ok("new:cy", reopening)
	b.run(prefixingOwners("old:", "new:"), wire.Commit)
	b.reload()
	b.refusesName("new:bo")
	b.holds("new:bo", "probe")
	b.isOpen("new:cy")

	b.run(prefixingOwners("new:", "third:"), wire.Check, wire.Move)
	b.isOpen("third:bo", "new:ana")
	b.refusesName("third:ana", "new:bo")
}

func TestANameStaysReopenedWhenItIsGivenAgain(t *testing.T) {
	b := newBenchAt(t, memory.ClosedNames)
	b.ok("new:bo", wire.ClosingErase())
	b.ok("new:cy", wire.ClosingErase())
	b.run(prefixingOwners("old:", "new:"), wire.Check, wire.Move)
	b.ok("new:bo", reopening)
	b.run(prefixingOwners("old:", "new:"), wire.Audit, wire.Restore)
	for _, prefixes := range [][2]string{{"old:", "new:"}, {"new:", "third:"}, {"third:", "new:"}} {
		again := prefixingOwners(prefixes[0], prefixes[1])
		again.Name += prefixes[0]
		if b.run(again, wire.Check, wire.Move, wire.Commit); prefixes[1] == "new:" {
			b.isOpen("new:bo")
			b.refusesName("new:cy")
		}
	}
}

func TestOnlyTheFirstWriteByAGivenNameNeedsItsPast(t *testing.T) {
	b := newBenchAt(t, memory.ClosedNames)
	b.run(prefixingOwners("old:", "new:"), wire.Check, wire.Move)
	needsPast := func(owner string, op wire.Op, past wire.Past) bool {
		req := b.request(owner, op)
		req.Past = past
		resp, _ := b.do(b.tick(), req, nil)
		return resp.Err != nil && resp.Err.Code == wire.PastNeeded
	}
	note := put("note", `1`, forever)
	if needsPast("old:ana", note, wire.Past{}) || needsPast("new:ana", clearing, wire.Past{}) {
		t.Error("a put by the old name, or an erase, needs the past")
	}
	if !needsPast("new:ana", note, wire.Past{}) || !needsPast("new:ana", note, wire.Past{GivenBy: 2}) {
		t.Error("the first put passes without the past of its name")
	}
	if needsPast("new:ana", note, wire.Past{GivenBy: 1}) || needsPast("new:ana", note, wire.Past{}) {
		t.Error("the past is needed again")
	}
}

// Its owners may have been writing under such names ever since.
func TestARekeyFromBelowTheirFloorLeavesItsNamesOpen(t *testing.T) {
	b := newBenchAt(t, memory.ClosedNames-1)
	b.ok("new:bo", wire.ClosingErase())
	b.run(prefixingOwners("old:", "new:"), wire.Check, wire.Move)
	b.isOpen("new:bo")
	b.fenceStore(memory.ClosedNames).isOpen("new:bo")
}

func TestARestoreHasTheClosedNamesAsTheyAreNow(t *testing.T) {
	k := newBenchAt(t, memory.ClosedNames).withTarget()
	for _, owner := range []string{"new:closed", "new:before", "new:after"} {
		k.ok(owner, wire.ClosingErase())
	}
	k.run(prefixingOwners("old:", "new:"), wire.Check, wire.Move, wire.Commit)
	k.ok("new:before", reopening)
	k.backUp()
	k.ok("new:after", reopening)
	k.ship()
	for _, steps := range []int{1, math.MaxInt} {
		n := must(k.restore(0, wire.Everywhere, steps))
		n.refusesName("new:closed")
		n.isOpen("new:before", "new:after")
	}
}
