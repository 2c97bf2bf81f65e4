package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

func (s *site) renameOwner(to string) {
	m := wire.Migration{Name: to, Version: 1, From: wire.Pattern{Owner: new(s.owner)}, To: wire.Pattern{Owner: &to}}
	s.run(m, wire.Check, wire.Move, wire.Commit)
	s.owner, s.ownerRenames = to, append(s.ownerRenames, wire.Rename{Migration: m, State: wire.NewNames})
}

func (s *site) renameOwnerAndBack(to string) {
	m := wire.Migration{Name: to, Version: 1, From: wire.Pattern{Owner: new(s.owner)}, To: wire.Pattern{Owner: &to}}
	s.run(m, wire.Check, wire.Move, wire.Audit, wire.Restore)
	s.ownerRenames = append(s.ownerRenames, wire.Rename{Migration: m, State: wire.OldNames})
}

// takesAs is takes for the file of an owner with this name.
func (s *site) takesAs(owner string, file []wire.Op, want ...string) {
	s.Helper()
	defer func(before string) { s.owner = before }(s.owner)
	s.owner = owner
	s.takes(file, want...)
}

func mendedSites(t *testing.T) (a, b, c *site) {
	a, b, c = newSite(t, 9, memory.MendedVersion), newSite(t, 2, memory.MendedVersion), newSite(t, 3, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	return a, b, c
}

func TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwner(t *testing.T) {
	a, b, c := mendedSites(t)
	b.takes(a.file(), "saved")
	b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	a.renameOwner("acme:ana")
	pass(time.Minute, a, b, c)
	a.ok("acme:ana", put("notes/2", "2", forever))
	b.takesAs("acme:ana", a.file(), "conflict", "conflict") // the new one would collide with the re-key here

	c.owner = "acme:ana"
	c.takes(a.file(), "saved", "saved")
	c.takes(a.file(), "unchanged", "unchanged")
	b.takesAs("acme:ana", c.file(), "conflict", "conflict")

	b.renameOwner("acme:ana")
	b.takes(a.file(), "erased", "saved")
}

func TestAnErasedCopyStaysOutUnderItsOwnersOtherNames(t *testing.T) {
	a, b, c := mendedSites(t)
	older := a.file()
	c.takes(older, "saved")
	a.renameOwner("acme:ana")
	b.owner = "acme:ana"
	b.takes(a.file(), "saved")
	b.ok("acme:ana", wire.Op{Kind: wire.EraseOwner})
	b.takesAs("ana", older, "conflict")
	b.takesAs("ana", []wire.Op{ofVersion2(older[0])}, "conflict")
	c.renameOwner("globex:ana")
	b.takesAs("globex:ana", c.file(), "conflict")

	a.renameOwner("paid:ana")
	b.takesAs("paid:ana", a.file(), "conflict")
	b.renameOwner("paid:ana")
	b.takes(a.file(), "erased")
}

func TestWhatWasMadeOfAnErasedMemoryStaysOutThoughItsOwnerIsRenamed(t *testing.T) {
	a, b, _ := mendedSites(t)
	b.takes(a.file(), "saved")
	fact := put("facts/1", "2", forever)
	fact.Sources = []memory.Source{{Namespace: ns("notes"), Key: "1"}}
	b.ok("ana", fact)
	a.ok("ana", eraseNamespace("notes"))
	b.renameOwner("acme:ana")
	a.takesAs("acme:ana", b.file(), "conflict", "conflict")
}

func TestARenameKeepsTheOwnersOfTwoClustersApart(t *testing.T) {
	for _, renamedFirst := range []bool{false, true} {
		a, b, c := mendedSites(t)
		c.ok("ana", put("notes/1", "2", forever))
		a.renameOwner("acme:ana")
		if renamedFirst {
			b.takesAs("acme:ana", a.file(), "saved")
		}
		if b.takes(c.file(), "saved"); !renamedFirst {
			b.takesAs("acme:ana", a.file(), "saved")
		}
	}
}

func TestARestoreKeepsAFormerNameClosed(t *testing.T) {
	for _, backedUp := range []bool{false, true} {
		k := newKeptAt(t, 1)
		a, _, _ := mendedSites(t)
		b := &site{bench: k.bench, hasher: hasher, owner: "acme:ana"}
		b.storeVersion = memory.StoreVersion
		b.raiseFloor()
		k.backUp()
		older := a.file()
		a.renameOwner("acme:ana")
		b.takes(a.file(), "saved")
		if b.ok("acme:ana", wire.Op{Kind: wire.EraseOwner}); backedUp {
			k.backUp()
		}
		b.bench = k.restored().bench
		b.storeVersion = memory.StoreVersion
		b.takesAs("ana", older, "conflict")
		b.takes(a.file(), "erased")
	}
}

func TestALineWithoutAPedigreeBringsItsNotices(t *testing.T) {
	a, b, c := newSite(t, 9, memory.StrictVersion), newSite(t, 2, memory.MendedVersion), newSite(t, 3, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	a.ok("ana", put("notes/1", "2", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	pass(time.Minute, a, b, c)
	a.ok("ana", touchFor("notes/1", forever))
	a.raiseFloor()
	a.renameOwner("acme:ana")
	b.takesAs("acme:ana", a.file(), "conflict")
	c.takesAs("acme:ana", a.file(), "saved")
}

func TestWhatAThirdClusterMadeOfAnErasedMemoryStaysOutThoughItsOwnerIsRenamed(t *testing.T) {
	from := func(path, source string) wire.Op {
		op := put(path, "2", forever)
		op.Sources = []memory.Source{{Namespace: ns("notes"), Key: source}}
		return op
	}
	named := put("notes/2", "2", forever)
	named.Ancestors = from("notes/2", "1").Sources
	dated := from("notes/2", "1")
	for story, writes := range map[string][]wire.Op{
		"by a dated line":        {dated},
		"by an expired ancestor": {touchFor("notes/1", ttl(time.Second)), named},
		"derived":                {from("notes/2", "1")},
		"twice":                  {from("notes/2", "1"), from("notes/3", "2"), touchFor("notes/3", forever)},
		"outlived":               {from("notes/2", "1"), touchFor("notes/1", ttl(time.Second))},
		"by ancestor":            {named},
		"overwritten":            {put("notes/1", "2", forever)},
	} {
		t.Run(story, func(t *testing.T) {
			a, b, c := mendedSites(t)
			b.takes(a.file(), "saved")
			a.renameOwner("bea")
			c.owner = "bea"
			c.takes(a.file(), "saved")
			for _, op := range writes {
				switch story {
				case "by a dated line":
					op.Line = &wire.Line{UpdatedAt: c.now}
				case "by an expired ancestor":
					pass(2*time.Second, a, b, c)
				}
				c.ok("bea", op)
			}
			pass(time.Minute, a, b, c)
			b.ok("ana", wire.Op{Kind: wire.EraseOwner})
			file := c.file()
			b.takesAs("bea", file, slices.Repeat([]string{"conflict"}, len(file))...)
			b.renameOwner("bea")
			b.takes(file, slices.Repeat([]string{"erased"}, len(file))...)
		})
	}
}

func TestAnOwnerWhoWasOftenRenamedMoves(t *testing.T) {
	a, b, c := mendedSites(t)
	c.takes(a.file(), "saved")
	c.ok("ana", wire.Op{Kind: wire.EraseOwner})
	for i := range 70 {
		a.renameOwner(fmt.Sprint("ana", i))
	}
	file := a.file()
	if err := shard.Check(a.request(a.owner, file...)); err != nil {
		t.Fatal(err)
	}
	b.takesAs(a.owner, file, "saved")
	c.takesAs(a.owner, file, "conflict")
}

func TestAnOwnerKeepsNoMoreFormerOwnersThanALineMayHave(t *testing.T) {
	a, b, _ := mendedSites(t)
	a.ok("ana", put("notes/2", "2", forever))
	file := a.file()
	for _, line := range file {
		for i := range 600 {
			line.Line.FormerOwners = append(line.Line.FormerOwners, fmt.Sprint(line.Key, "-", i))
		}
	}
	b.refused(memory.TooLarge, b.request("ana", file...))
	b.ok("ana", file[0])
	b.refused(memory.TooLarge, b.request("ana", file[1]))
	if got := b.file(); len(got) != 1 || len(got[0].Line.FormerOwners) != 600 {
		t.Errorf("the export has %d lines, or other former owners than the one that was saved", len(got))
	}
}

func TestFormerOwnersAddNoWorkToADerivedPut(t *testing.T) {
	allocations := func(formers int) float64 {
		a, b, _ := mendedSites(t)
		a.ok("ana", put("notes/2", "2", forever))
		fact := put("facts/1", "3", forever)
		for first, line := range a.file() {
			for i := range formers {
				line.Line.FormerOwners = append(line.Line.FormerOwners, fmt.Sprint("ana", first+i))
			}
			b.ok("ana", line)
			fact.Sources = append(fact.Sources, memory.Source{Namespace: line.Namespace, Key: line.Key})
		}
		return testing.AllocsPerRun(10, func() { b.ok("ana", fact) })
	}
	if few, many := allocations(1), allocations(999); many > 1.5*few {
		t.Errorf("a put takes %v allocations if its sources came with one former owner, and %v with 999", few, many)
	}
}

func TestFormerOwnersAreKeptUntilTheOwnerIsErased(t *testing.T) {
	for story, tt := range map[string]struct {
		erase            wire.Op
		before, restored bool
		want             []string
	}{
		"a namespace":                  {erase: eraseNamespace("notes"), want: []string{"ana"}},
		"a namespace, and a restore":   {erase: eraseNamespace("notes"), restored: true, want: []string{"ana"}},
		"the owner":                    {erase: wire.Op{Kind: wire.EraseOwner}},
		"the owner, before the backup": {erase: wire.Op{Kind: wire.EraseOwner}, before: true, restored: true},
		"the owner, after the backup":  {erase: wire.Op{Kind: wire.EraseOwner}, restored: true},
	} {
		t.Run(story, func(t *testing.T) {
			k := newKeptAt(t, 1)
			a, _, _ := mendedSites(t)
			b := &site{bench: k.bench, hasher: hasher, owner: "bea"}
			b.storeVersion = memory.StoreVersion
			b.raiseFloor()
			a.renameOwner("bea")
			b.takes(a.file(), "saved")
			k.backUp()
			if b.ok("bea", tt.erase); tt.before {
				k.backUp()
			}
			if tt.restored {
				b.bench = k.restored().bench
				b.storeVersion = memory.StoreVersion
			}
			b.ok("bea", put("facts/1", "2", forever))
			if got := b.file()[0].Line.FormerOwners; !slices.Equal(got, tt.want) {
				t.Errorf("the former owners are %q, and should be %q", got, tt.want)
			}
		})
	}
}

func TestFormerOwnersOutliveARenameHere(t *testing.T) {
	a, b, _ := mendedSites(t)
	a.renameOwner("bea")
	b.owner = "bea"
	b.takes(a.file(), "saved")
	b.renameOwner("cy")
	if got := b.file()[0].Line.FormerOwners; !slices.Equal(got, []string{"ana", "bea"}) {
		t.Errorf("the former owners are %q", got)
	}
}

func TestAnOwnerWithFormerOwnersAndOwnMemoriesMovesOnAndBack(t *testing.T) {
	a, b, c := mendedSites(t)
	a.renameOwner("bea")
	b.owner, c.owner = "bea", "bea"
	b.takes(a.file(), "saved")
	b.ok("bea", put("notes/2", "2", forever))
	c.takes(b.file(), "saved", "saved")
	c.ok("bea", put("notes/3", "3", forever))
	b.takes(c.file(), "unchanged", "unchanged", "saved")
	a.takes(c.file(), "unchanged", "saved", "saved")
}

func TestASkippedLineBringsItsFormerOwners(t *testing.T) {
	for verdict, meanwhile := range map[string]wire.Op{
		"unchanged": put("facts/1", "2", forever),
		"changed":   put("notes/1", "2", forever),
		"erased":    {Kind: wire.EraseOwner},
	} {
		t.Run(verdict, func(t *testing.T) {
			a, b, m := newSite(t, 9, memory.StrictVersion), newSite(t, 2, memory.MendedVersion), newSite(t, 3, memory.MendedVersion)
			a.ok("ana", put("notes/1", "1", forever))
			b.takes(a.file(), "saved")
			a.renameOwner("bea")
			m.owner = "bea"
			m.takes(a.file(), "saved")
			pass(time.Minute, a, b, m)
			m.ok("bea", meanwhile)
			a.raiseFloor()
			m.takes(a.file(), verdict)
			b.ok("ana", wire.Op{Kind: wire.EraseOwner})
			m.ok("bea", put("facts/2", "3", forever))
			want := "conflict"
			if verdict == "erased" { // the names went with the owner
				want = "saved"
			}
			b.takesAs("bea", m.file()[:1], want)
		})
	}
}
