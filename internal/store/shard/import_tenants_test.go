package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// offerByKey is offer by a key that is confined to a prefix.
func (s *site) offerByKey(prefix, owner string, line wire.Op) string {
	for {
		e := writeEntry(s.request(owner, line))
		e.Look.Confined = len(prefix)
		if resp := s.apply(s.tick(), e).Response; resp.Err == nil {
			return string(resp.Results[0].Report)
		} else if !s.settleMarks() {
			return string(resp.Err.Code)
		}
	}
}

func TestAConfinedKeysMarksCountForItsOwnOwners(t *testing.T) {
	from, to := newSite(t, 1, newest), newSite(t, 2, newest)
	from.owner = "acme:ana"
	from.ok("acme:ana", put("a/1", "1", forever))
	from.ok("globex:bo", put("a/1", "2", forever))
	expect := func(prefix, want string) {
		t.Helper()
		line := from.file()[0]
		pass(time.Second, from, to)
		if got := to.offerByKey(prefix, from.owner, line); got != want {
			t.Errorf("the line of %s got %s, want %s", from.owner, got, want)
		}
	}
	expect("acme:", "saved")
	to.ok("acme:ana", wire.Op{Kind: wire.EraseOwner})
	from.renameOwner("acme:anna")
	expect("acme:", "conflict")
	from.renameOwner("initech:anna")
	expect("", "conflict")
	expect("initech:", "conflict")
	from.owner = "globex:bo"
	expect("globex:", "saved")
}

func TestARekeyOfRowsBetweenTwoTenantsImportsRefusesOnlyTheFirsts(t *testing.T) {
	for floor, want := range map[memory.Version]string{memory.FirstOwners - 1: "conflict", memory.FirstOwners: "saved"} {
		from, to := newSite(t, 1, floor), newSite(t, 2, newest)
		expect := func(prefix, owner, want string) {
			t.Helper()
			from.owner = owner
			line := from.file()[0]
			pass(time.Second, from, to)
			if got := to.offerByKey(prefix, owner, line); got != want {
				t.Errorf("from floor %d, the line of %s got %s, want %s", floor, owner, got, want)
			}
		}
		for _, owner := range []string{"acme:ana", "acme:cy", "globex:bo"} {
			from.ok(owner, put("a/1", "1", forever))
		}
		for _, owner := range []string{"acme:ana", "acme:cy"} {
			expect("acme:", owner, "saved")
			to.ok(owner, eraseNamespace("a"))
		}
		from.rekey("a", "b", nil)
		expect("acme:", "acme:ana", "conflict")
		expect("", "acme:cy", "conflict")
		from.renameOwner("initech:cy")
		expect("initech:", "initech:cy", "conflict")
		expect("globex:", "globex:bo", want)
	}
}

func TestAFloodOfOneTenantsMarksWidensNoOthers(t *testing.T) {
	acme := wire.OwnersLike(hasher, "acme:ana", 5)
	others := wire.Marks{
		{Series: memory.Hash{1}, Cluster: memory.Hash{1}, Until: 1},
		{Series: memory.Hash{2}, Cluster: memory.Hash{2}, Until: 1, Owners: wire.OwnersLike(hasher, "globex:bo", 7)},
	}
	marks := others
	for i := range 1000 {
		id := memory.Hash{9, byte(i), byte(i >> 8)}
		flood := wire.Mark{Series: id, Cluster: id, Until: memory.Time(i + 2), Owners: acme}
		if marks = marks.With(flood); len(marks) > wire.MaxMarks || !marks.Cover(flood) {
			t.Fatalf("there are %d marks, or they lack the last", len(marks))
		}
	}
	if left := slices.DeleteFunc(marks, func(m wire.Mark) bool { return m.Owners == acme }); !slices.Equal(left, others) {
		t.Errorf("the others' marks are %v", left)
	}
}

// floodMarks has acme import a re-keyed line from each of more sources than there may be marks.
func (s *site) floodMarks() {
	for id := range byte(wire.MaxMarks + 1) {
		from := newSite(s.TB, 10+id, newest)
		from.ok("ana", put(fmt.Sprint("flood/", id), "1", forever))
		from.renameOwner("acme:flood")
		line := from.file()[0]
		line.Line.SameNames = true
		pass(time.Second, from, s)
		if got := s.offerByKey("acme:", "acme:flood", line); got != "saved" {
			s.Fatalf("a line of the flood got %s", got)
		}
	}
}

func TestATenantsMarkWithoutItsSourceKeepsOutAnOwnersFirstName(t *testing.T) {
	for _, flood := range []bool{true, false} {
		from, to, other := newSite(t, 1, newest), newSite(t, 2, newest), newSite(t, 3, newest)
		from.owner = "globex:ana"
		from.ok("globex:ana", put("a/1", "1", forever))
		older := from.file()[0]
		from.renameOwner("acme:ana")
		newer := from.file()[0]
		pass(time.Second, from, to, other)
		if !flood { // a later line of store version 2, whose mark names no source
			other.owner = "acme:bo"
			other.ok("acme:bo", put("a/1", "1", forever))
			line := other.file()[0]
			line.Line = &wire.Line{Record: line.Line.Record, Revision: line.Line.Revision}
			to.offerByKey("acme:", "acme:bo", line)
		}
		newer.Line.SameNames = !flood
		to.offerByKey("acme:", "acme:ana", newer)
		to.holds("acme:ana", "a/1")
		if to.ok("acme:ana", wire.Op{Kind: wire.EraseOwner}); flood {
			to.floodMarks()
		}
		if got := to.offerByKey("globex:", "globex:ana", older); got != "conflict" {
			t.Errorf("flood: %v; the erased memory's older line got %s", flood, got)
		}
	}
}

func TestAFloodOfOneTenantsSourcesRefusesNoLineOfAnother(t *testing.T) {
	if openbug.Reproduces(t, "got conflict") {
		return
	}
	from, to := newSite(t, 1, newest), newSite(t, 2, newest)
	from.owner = "globex:bo"
	from.ok("globex:bo", put("a/1", "1", forever))
	to.floodMarks()
	if got := to.offerByKey("globex:", "globex:bo", from.file()[0]); got != "saved" {
		t.Errorf("the first line of its source got %s", got)
	}
}
