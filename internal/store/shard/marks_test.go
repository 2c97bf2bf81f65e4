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
	importedAt := b.now
	b.ok(last, wire.Op{Kind: wire.EraseOwner})
	a.renameOwner("renamed")

	b.orders.Fences.Store, b.orders.Marks.Revision = newest, 1
	for range 2 {
		b.apply(b.tick(), b.state.NextOrder(&b.orders))
	}
	if report := b.state.Report(); report.Marks != 0 || report.WantedMarks.Cover(wire.Mark{Cluster: wire.ClusterHash(a.hasher), Until: importedAt}) {
		t.Errorf("part of the way through its owners, the shard reports %+v", report)
	}
	b.upgrade()
	b.takesAs("renamed", a.file(), "conflict")
	b.takes(other.file(), "saved")
	k.backUp()
	b.restoreFrom(k)
	b.takesAs("renamed", a.file(), "conflict")
}

// Below store floor 3 an import was a plain put.
func TestACopyThatCameBelowFloor3StaysOut(t *testing.T) {
	for how, end := range endings {
		t.Run(how, func(t *testing.T) {
			a, b, unused := newSite(t, 1, memory.StrictVersion), newSite(t, 2, 2), newSite(t, 3, 2)
			a.ok("ana", put("notes/1", "1", forever))
			older := a.file()
			b.ok("ana", put("notes/1", "1", forever))
			b.ok("ana", end("notes/1"))
			pass(time.Minute, a, b, unused)
			for _, s := range []*site{b, unused} {
				s.storeVersion = newest
				s.upgrade()
			}
			b.takes([]wire.Op{ofVersion2(older[0])}, "conflict")
			b.takes(older, map[string]string{"erased": "erased", "expired": "conflict"}[how])
			a.rekey("notes", "archive", nil)
			pass(time.Minute, a, b)
			a.ok("ana", put("facts/1", "2", forever))
			b.takes(a.file(), "conflict", "saved")
			unused.takes(a.file(), "saved", "saved")
		})
	}
}

func TestALineOfVersion2MeetsOnlyTheMarksOfItsSource(t *testing.T) {
	a, other, b := newSite(t, 1, memory.StrictVersion), newSite(t, 3, memory.StrictVersion), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", "1", forever))
	other.ok("ana", put("facts/1", "2", forever))
	older := ofVersion2(a.file()[0])
	a.rekey("notes", "archive", nil)
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	b.takes([]wire.Op{older, ofVersion2(other.file()[0])}, "conflict", "saved")
}

// Each story gives the relay's owner so many sources that a path could lose one.
func TestWhatWasMadeOfAnErasedMemoryStaysOutWhateverElseARelayHasTaken(t *testing.T) {
	for story, others := range map[string][2]int{"a file of version 2": {}, "many before": {16, 0}, "many after": {0, 16}} {
		for _, floor := range []memory.Version{memory.MendedVersion, newest} {
			t.Run(fmt.Sprint(story, " at floor ", floor), func(t *testing.T) {
				a, relay, id := newSite(t, 1, floor), newSite(t, 2, floor), byte(2)
				takeAnother := func() []wire.Op {
					id++
					other := newSite(t, id, floor)
					other.ok("ana", put(fmt.Sprint("other/", id), "0", forever))
					return vouched(other.file())
				}
				if others == [2]int{} {
					relay.takes([]wire.Op{ofVersion2(takeAnother()[0])}, "saved")
				}
				for range others[0] {
					relay.takes(takeAnother(), "saved")
				}
				a.ok("ana", put("notes/1", "1", forever))
				relay.takes(vouched(a.file()), "saved")
				for range others[1] {
					relay.takes(takeAnother(), "saved")
				}
				relay.ok("ana", factFrom("facts/1", "notes/1"))
				pass(time.Minute, a, relay)
				a.ok("ana", eraseNamespace("notes"))
				relay.rekey("notes", "archive", nil)
				a.upgrade()
				file := relay.file()
				a.takes(file[len(file)-1:], "conflict")
			})
		}
	}
}

func TestWhatWasPutHereStaysOutAfterManyRelays(t *testing.T) {
	a := newSite(t, 1, newest)
	a.ok("ana", put("notes/1", "1", forever))
	last := a
	for id := range byte(memory.MaxTrailClusters + 2) {
		next := newSite(t, 2+id, newest)
		next.takes(last.file(), "saved")
		last = next
	}
	a.ok("ana", eraseNamespace("notes"))
	last.rekey("notes", "archive", nil)
	a.takes(last.file(), "changed")
}

// A rehearsal has its cluster's id.
func TestTwoReKeysOfOneNameAreTwoSeries(t *testing.T) {
	a, rehearsal, b := newSite(t, 1, newest), newSite(t, 1, newest), newSite(t, 2, newest)
	for to, s := range map[string]*site{"archive": a, "attic": rehearsal} {
		s.ok("ana", put("notes/1", "1", forever))
		m := renaming("notes", to)
		m.Name = "tidy"
		s.commitIfAccepted(m)
	}
	b.takes(rehearsal.file(), "saved")
	b.ok("ana", eraseNamespace("attic"))
	b.takes(a.file(), "conflict")
}

func TestAnOpenReKeysLayoutsGoOnInItsOutcome(t *testing.T) {
	for phase, version := range map[wire.Phase]memory.Version{wire.Commit: 2, wire.Restore: 1} {
		a, m := newSite(t, 1, newest), renaming("notes", "archive")
		a.ok("ana", put("notes/1", "1", forever))
		m.Version, a.version = 2, version
		a.run(m, wire.Check, wire.Move)
		open := a.file()[0]
		if phase == wire.Restore {
			a.run(m, wire.Audit)
		}
		if a.run(m, phase); a.file()[0].Line.Layout != open.Line.Layout || a.file()[0].Namespace != open.Namespace {
			t.Errorf("the %s has changed the series", phase)
		}
	}
}

func TestASplitEndsTheSurveyInBothHalves(t *testing.T) {
	for _, at := range []uint32{1 << 28, 15 << 28} { // behind the survey, and ahead of it
		b, sources := newSite(t, 9, memory.MendedVersion), map[bool]memory.Hash{}
		for i := range 1500 {
			owner := fmt.Sprint("user", i)
			b.ok(owner, put("notes/0", "0", forever))
			if point := b.hasher.Owner(owner).Point(); (point >= at || point > at/2+at/4) && sources[point >= at] == (memory.Hash{}) {
				a := newSite(t, byte(1+len(sources)), memory.MendedVersion)
				a.owner, sources[point >= at] = owner, wire.ClusterHash(a.hasher)
				a.ok(owner, put("notes/1", "1", forever))
				b.takesAs(owner, a.file(), "saved")
			}
		}
		b.orders.Fences.Store = newest
		b.apply(b.tick(), b.state.NextOrder(&b.orders))
		child := *b.bench
		child.replica = &replica{TB: t, store: b.store, id: 2}
		b.apply(b.tick(), wire.JSONEntry(wire.SplitEntry, wire.Split{At: at, Child: 2}))
		child.reload()
		for inChild, half := range map[bool]*bench{false: b.bench, true: &child} {
			if half.obey(); !half.state.Report().WantedMarks.Cover(wire.Mark{Cluster: sources[inChild], Until: dawn}) {
				t.Errorf("after a split at %x, shard %d wants only %v", at, half.id, half.state.Report().WantedMarks)
			}
		}
	}
}
