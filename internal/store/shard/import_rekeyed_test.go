package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// In these stories a source changes names. An importer that begins below the newest floor is upgraded before its last import.

// atAllFloors runs a story for each floor of a source and of an importer that can read its files.
func atAllFloors(t *testing.T, story func(a, b *site)) {
	for _, from := range exportingFloors {
		for _, to := range exportingFloors {
			if from < newest || to == newest {
				t.Run(fmt.Sprint("from floor ", from, " to ", to), func(t *testing.T) { story(newSite(t, 1, from), newSite(t, 2, to)) })
			}
		}
	}
}

var endings = map[string]func(path string) wire.Op{
	"erased":  func(path string) wire.Op { return on(wire.EraseKey, path) },
	"expired": func(path string) wire.Op { return touchFor(path, ttl(time.Second)) },
}

func TestACopyThatWentStaysOutThoughItsSourceIsReKeyed(t *testing.T) {
	for how, end := range endings {
		atAllFloors(t, func(a, b *site) {
			a.ok("ana", put("notes/1", "1", forever))
			b.takes(a.file(), "saved")
			b.ok("ana", end("notes/1"))
			a.rekey("notes", "archive", nil)
			pass(2*time.Minute, a, b)
			a.ok("ana", put("facts/1", "2", forever))
			b.upgrade()
			b.takes(a.file(), "conflict", "saved")
			b.rekey("notes", "archive", nil)
			b.takes(vouched(a.file()), map[string]string{"erased": "erased", "expired": "changed"}[how], "unchanged")
		})
	}
}

// The copy of either file goes, and the other file follows. Either cluster may raise its floor at any step.
func TestACopyThatWentStaysOutInEveryOrderOfTwoFiles(t *testing.T) {
	between := map[string][]wire.Op{"nothing": nil, "a touch": {touchFor("notes/1", ttl(time.Hour))}}
	for write, ops := range between {
		for how, end := range endings {
			for n := range 2 * 4 * 4 * 2 {
				first, sourceRises, rises, to := n%2, n/2%4, n/8%4, memory.MendedVersion+memory.Version(n/32)
				a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion)
				reach := func(s *site, step, rises int) {
					if pass(2*time.Minute, a, b); step == rises {
						s.raiseFloor(to)
					}
				}
				reach(a, 0, sourceRises)
				a.ok("ana", put("notes/1", "1", forever))
				files := [][]wire.Op{a.file()}
				reach(a, 1, sourceRises)
				for _, op := range ops {
					a.ok("ana", op)
				}
				a.rekey("notes", "archive", nil)
				reach(a, 2, sourceRises)
				files = append(files, a.file())

				if reach(b, 0, rises); files[first][0].Line.Layout != (memory.Hash{}) {
					b.upgrade()
				}
				b.takes(files[first], "saved")
				reach(b, 1, rises)
				b.ok("ana", end([]string{"notes/1", "archive/1"}[first]))
				reach(b, 2, rises)
				b.upgrade()
				if got := b.offer(files[1-first][0]); got != "conflict" {
					t.Errorf("with %s between, file %d's copy %s, and floors raised to %d at steps %d and %d, the other line got %s", write, first, how, to, sourceRises, rises, got)
				}
			}
		}
	}
}

func TestAnErasedCopyStaysOutThoughItsSourceTouchesAndReKeysItAtOrAfterVersion2(t *testing.T) {
	for n := range 2 * 2 {
		a, b, first := newSite(t, 1, memory.StrictVersion), newSite(t, 2, newest), n%2
		a.ok("ana", put("notes/1", "1", forever))
		lines := []wire.Op{ofVersion2(a.file()[0])}
		a.ok("ana", touch("notes/1"))
		a.rekey("notes", "archive", nil)
		if lines = append(lines, a.file()...); n/2 == 1 {
			lines[1] = ofVersion2(lines[1])
		}
		pass(time.Minute, a, b)
		b.takes(lines[first:][:1], "saved")
		b.ok("ana", eraseNamespace([]string{"notes", "archive"}[first]))
		b.takes(lines[1-first:][:1], "conflict")
	}
}

// The second of three files comes last.
func TestAnErasedCopyStaysOutOfAnOlderFileWhoseNameHasHadAnImport(t *testing.T) {
	for name, story := range map[string]struct {
		first  memory.Lifetime
		second wire.Op
	}{
		"a put":                          {forever, put("notes/1", "2", forever)},
		"a put, once the first has gone": {ttl(time.Minute), put("notes/1", "2", forever)},
		"a touch":                        {ttl(time.Minute), touchFor("notes/1", forever)},
	} {
		t.Run(name, func(t *testing.T) {
			atAllFloors(t, func(a, b *site) {
				a.ok("ana", put("notes/1", "1", story.first))
				b.takes(a.file(), "saved")
				a.ok("ana", story.second)
				second := a.file()
				a.raiseFloor(max(a.state.StoreFence(), min(b.state.StoreFence(), memory.MendedVersion)))
				a.rekey("notes", "archive", nil)
				pass(time.Hour, a, b)
				third := vouched(a.file())           // wrongly
				if b.offer(third[0]) == "conflict" { // as store version 4 may have
					b.upgrade()
					b.takes(third, "saved")
				}
				b.ok("ana", eraseNamespace("archive"))
				b.upgrade()
				b.takes(second, "conflict")
			})
		})
	}
}

func TestAnOlderFileMakesNoClusterForgetLaterContent(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", "1", ttl(time.Minute)))
	b.takes(a.file(), "saved")
	a.ok("ana", touchFor("notes/1", ttl(time.Hour)))
	older := a.file()
	a.rekey("notes", "archive", nil)
	pass(time.Minute, a, b)
	a.ok("ana", put("archive/1", "2", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	pass(2*time.Hour, a, b)
	b.takes(older, "expired")
	a.rekey("archive", "attic", nil)
	b.takes(a.file(), "conflict")
}

// An edit keeps updated_at, so the live copy looks like another memory of the line's batch.
func TestAValueThatItsSourceEditedAndReKeyedStaysOutOfAnOlderFile(t *testing.T) {
	fromEachFloor(t, func(a, b *site, _ func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		older := a.file()
		a.rekey("notes", "archive", nil)
		b.takes(a.file(), "saved")
		a.takes(edited(a.file(), "2"), "saved")
		b.takes(vouched(a.file()), "saved")
		b.takes(older, "conflict")
		b.has("2")
	})
}

func TestWhatWasMadeOfAnErasedMemoryStaysOutThoughItsAncestorIsReKeyed(t *testing.T) {
	fromEachFloor(t, func(b, a *site, or func(string, string) string) {
		c := newSite(t, 3, newest)
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.oldFile(), "saved")
		b.ok("ana", factFrom("facts/1", "notes/1"))
		pass(time.Minute, a, b)
		a.ok("ana", eraseNamespace("notes"))
		b.rekey("notes", "archive", nil)
		c.takes(b.file(), "saved", "saved")
		a.takes(b.file(), or("changed", "conflict"), "conflict")
		a.rekey("notes", "archive", nil)
		a.takes(vouched(b.file()), "erased", "erased")
	})
}

func TestWhatASourceMadeOfAnErasedCopyStaysOutThoughItsAncestorIsReKeyed(t *testing.T) {
	fromEachFloor(t, func(a, b *site, _ func(string, string) string) {
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		pass(time.Hour, a, b)
		a.ok("ana", factFrom("facts/1", "notes/1"))
		pass(time.Hour, a, b)
		b.ok("ana", eraseNamespace("notes"))
		a.rekey("notes", "archive", nil)
		b.takes(a.file(), "conflict", "conflict")
	})
}

func TestATouchReplacesNoAncestorsThatItsSourceHasReKeyed(t *testing.T) {
	for _, follows := range []bool{false, true} {
		fromEachFloor(t, func(a, b *site, or func(string, string) string) {
			a.ok("ana", put("notes/1", "1", forever), factFrom("facts/1", "notes/1"))
			b.takes(a.file(), "saved", "saved")
			a.rekey("notes", "archive", nil)
			pass(time.Minute, a, b)
			a.ok("ana", touch("facts/1"))
			b.takes(a.file()[1:], or("saved", "conflict"))
			erased := "notes"
			if follows {
				b.rekey("notes", "archive", nil)
				b.takes(vouched(a.file()), "unchanged", or("unchanged", "saved"))
				erased = "archive"
			}
			b.ok("ana", eraseNamespace(erased))
			b.has()
		})
	}
}

// While a re-key is open, a caller may ask by the name that its own version is not shown.
func TestTheTwoNamesOfAnOpenReKeyAreTwoSeries(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", "1", forever))
	a.run(wire.Migration{Name: "m", Version: 1, From: wire.Pattern{Owner: new("ana")}, To: wire.Pattern{Owner: new("bea")}}, wire.Check, wire.Move)
	b.takes(a.file(), "saved")
	b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	a.owner = "bea"
	b.takesAs("bea", a.file(), "conflict")
}

func TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwner(t *testing.T) {
	atAllFloors(t, func(a, b *site) {
		c := newSite(t, 3, newest)
		a.ok("ana", put("notes/1", "1", forever))
		b.takes(a.file(), "saved")
		b.ok("ana", wire.Op{Kind: wire.EraseOwner})
		a.renameOwner("acme:ana")
		pass(2*time.Minute, a, b, c)
		a.ok("acme:ana", touch("notes/1"))
		b.upgrade()
		b.takesAs("acme:ana", a.file(), "conflict")

		c.owner = "acme:ana"
		c.takes(a.file(), "saved")
		c.takes(a.file(), "unchanged")
		b.takesAs("acme:ana", c.file(), "conflict")

		b.renameOwner("acme:ana")
		a.ok("acme:ana", put("notes/2", "2", forever))
		b.offer(vouched(a.file())[0])
		b.takes(a.file()[1:], "saved")
		b.has("2")
	})
}

func TestAnErasedCopyStaysOutUnderItsOwnersOtherNames(t *testing.T) {
	fromEachFloor(t, func(a, b *site, _ func(string, string) string) {
		c := newSite(t, 3, newest)
		a.ok("ana", put("notes/1", "1", forever))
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
	})
}

func TestWhatWasMadeOfAnErasedMemoryStaysOutThoughItsOwnerIsRenamed(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", "1", forever))
	b.takes(a.file(), "saved")
	b.ok("ana", factFrom("facts/1", "notes/1"))
	a.ok("ana", eraseNamespace("notes"))
	b.renameOwner("acme:ana")
	a.takesAs("acme:ana", b.file(), "changed", "conflict")
}

func TestWhatAThirdClusterMadeOfAnErasedMemoryStaysOutThoughItsOwnerIsRenamed(t *testing.T) {
	named, dated := put("notes/2", "2", forever), factFrom("notes/2", "notes/1")
	named.Ancestors = dated.Sources
	for story, writes := range map[string][]wire.Op{
		"by a dated line":        {dated},
		"by an expired ancestor": {touchFor("notes/1", ttl(time.Second)), named},
		"derived":                {dated},
		"twice":                  {dated, factFrom("notes/3", "notes/2"), touchFor("notes/3", forever)},
		"outlived":               {dated, touchFor("notes/1", ttl(time.Second))},
		"by ancestor":            {named},
	} {
		t.Run(story, func(t *testing.T) {
			a, b, c := newSite(t, 1, newest), newSite(t, 2, newest), newSite(t, 3, newest)
			a.ok("ana", put("notes/1", "1", forever))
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
			b.takes(vouched(file), slices.Repeat([]string{"erased"}, len(file))...)
		})
	}
}

// Either of two clusters touches and re-keys the memory, and either may have been the first to export to the third.
func TestACopyThatWentStaysOutThoughItComesByTwoWays(t *testing.T) {
	for n := range 2 * 2 * 2 * 3 * 3 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			floor := exportingFloors[n/8%3]
			a, c, b := newSite(t, 1, floor), newSite(t, 2, memory.StrictVersion), newSite(t, 3, max(floor, exportingFloors[n/24]))
			sources, end := []*site{a, c}, []wire.Op{eraseNamespace("archive"), touchFor("archive/1", ttl(time.Second))}[n/4%2]
			first, rekeyer, other := sources[n%2], sources[n/2%2], sources[1-n/2%2]
			a.ok("ana", put("facts/1", "0", forever))
			c.takes(a.oldFile(), "saved")
			b.takes(first.file(), "saved")
			pass(2*time.Minute, a, b, c)
			a.ok("ana", put("notes/1", "1", forever))
			c.takes(a.oldFile()[1:], "saved")
			pass(time.Minute, a, b, c)
			rekeyer.ok("ana", touch("notes/1"))
			rekeyer.rekey("notes", "archive", nil)
			b.takes(vouched(rekeyer.file()[1:]), "saved")
			b.ok("ana", end)
			pass(time.Minute, a, b, c)
			b.upgrade()
			b.takes(other.file()[1:], "conflict")
		})
	}
}

func TestAnErasedCopyStaysOutOfItsSourcesFileThoughAThirdClusterBroughtItReKeyed(t *testing.T) {
	atAllFloors(t, func(a, b *site) {
		c := newSite(t, 3, a.state.StoreFence())
		a.ok("ana", put("notes/1", "1", forever))
		c.takes(a.file(), "saved")
		c.ok("ana", touch("notes/1"))
		c.rekey("notes", "archive", nil)
		b.takes(c.file(), "saved")
		b.ok("ana", eraseNamespace("archive"))
		pass(time.Minute, a, b, c)
		b.upgrade()
		b.takes(a.file(), "conflict")
	})
}

// The third cluster takes a write under its later name, and then an older one under the earlier name.
func TestAnErasedCopyStaysOutThoughAThirdClusterExportsItsOlderWriteLater(t *testing.T) {
	a, b, c := newSite(t, 1, memory.StrictVersion), newSite(t, 2, newest), newSite(t, 3, memory.StrictVersion)
	a.ok("ana", put("notes/1", "1", forever))
	older := a.file()
	a.ok("ana", touchFor("notes/1", forever))
	a.rekey("notes", "archive", nil)
	c.takes(a.file(), "saved")
	b.takes(c.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	pass(time.Hour, b, c)
	c.takes(older, "saved")
	b.takes(c.file(), "erased", "conflict")
}
