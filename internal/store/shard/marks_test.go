package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestALineWaitsUntilItsMarkIsSettled(t *testing.T) {
	a := newSite(t, 9, newest)
	b, k := keptSite(t, newest)
	a.ok("ana", put("notes/1", "1", forever), put("notes/2", "2", forever))
	file := a.file()
	pass(time.Second, a, b)
	req := b.request("ana", file[0])
	waits := func() {
		t.Helper()
		if resp, _ := b.do(b.tick(), req, nil); resp.Err == nil || resp.Err.Code != memory.Unavailable {
			t.Fatalf("the line got %+v", resp)
		}
		b.has()
	}
	waits()
	wanted := b.state.Report().WantedMarks
	b.orders.Marks = wire.MarksOrder{Revision: 1, Next: wanted}
	b.obey()
	waits()
	if report := b.state.Report(); report.Marks != 0 || report.WantedMarks != nil {
		t.Errorf("before the target has the mark, the shard reports %+v", report)
	}
	if k.ship(); b.state.Report().Marks != 1 {
		t.Error("the shard does not report the mark that the target has")
	}

	b.orders.Marks = wire.MarksOrder{Revision: 2, Settled: wanted}
	b.obey()
	notes := b.state.Journal().Last
	for _, req := range []*wire.Request{req, b.request("ana", file[1])} {
		if resp, _ := b.do(b.tick(), req, nil); resp.Err != nil {
			t.Fatal(resp.Err)
		}
	}
	if b.has("2", "1"); b.state.Journal().Last != notes {
		t.Error("a line left a note for the target")
	}
}

func TestALineThatIsNotTakenRaisesNoMark(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", "1", forever), put("facts/1", "2", forever))
	first := a.file()
	b.takes(first[:1], "saved")
	a.rekey("notes", "archive", nil)
	b.takes(a.file()[:1], "conflict")
	b.takes(first, "unchanged", "saved")
}

func TestTheRaiseToFloor5MarksEveryOwnersSources(t *testing.T) {
	a, other := newSite(t, 9, memory.StrictVersion), newSite(t, 8, memory.StrictVersion)
	b, k := keptSite(t, memory.MendedVersion)
	last := "ana"
	for i := range 1500 {
		owner := fmt.Sprint("user", i)
		if b.ok(owner, put("notes/0", "0", forever)); hasher.Owner(owner).Compare(hasher.Owner(last)) > 0 {
			last = owner
		}
	}
	other.ok("ana", put("facts/1", "2", forever))
	a.owner = last
	a.ok(last, put("notes/1", "1", forever))
	b.takesAs(last, a.file(), "saved")
	b.ok(last, wire.Op{Kind: wire.EraseOwner})
	a.renameOwner("renamed")

	b.orders.Fences.Store, b.orders.Marks.Revision = newest, 1
	for range 2 {
		b.apply(b.tick(), b.state.NextOrder(&b.orders))
	}
	if report := b.state.Report(); report.Marks != 0 || report.WantedMarks != nil {
		t.Errorf("part of the way through its owners, the shard reports %+v", report)
	}
	b.upgrade()
	b.takesAs("renamed", a.file(), "conflict")
	b.takes(other.file(), "saved")
	k.backUp()
	b.restoreFrom(k)
	b.takesAs("renamed", a.file(), "conflict")
}

func TestBelowFloor5ALeaderLogsNoLineOfAnotherCluster(t *testing.T) {
	a, b := newSite(t, 1, memory.MendedVersion), newSite(t, 2, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	b.ok("ana", put("notes/2", "2", forever))
	unnamed := func(s *site) wire.Op {
		return amended(s.file(), func(line *wire.Line) { line.File = memory.Hash{} })[0]
	}
	foreign, renamed, own := b.request("ana", unnamed(a)), b.request("ana", unnamed(a)), b.request("ana", unnamed(b))
	renamed.Ops[0].Key = "copy"
	screen := func(req *wire.Request) *wire.Response {
		batch := b.store.Batch()
		outcome := must(b.state.Screen(batch, req, &wire.Entry{Time: b.tick()}))
		return must(outcome.Response, batch.Commit())
	}
	if got := screen(foreign); got == nil || got.Err.Code != memory.NeedsFloor || screen(renamed) != nil || screen(own) != nil {
		t.Errorf("another cluster's line gets %+v, a renamed one %+v, and its own %+v", got, screen(renamed), screen(own))
	}
	b.send(foreign) // as a leader of version 4 has
	if got := screen(foreign); got.Err != nil || string(got.Results[0].Report) != "saved" {
		t.Errorf("the repeat gets %+v", got)
	}
}
