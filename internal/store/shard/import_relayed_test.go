package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// The third cluster's line is an older write in a later export, as on a later page of one file.
func TestAnErasedCopyStaysOutOfAThirdClustersFileThoughItsSourceTouchedAndReKeyedIt(t *testing.T) {
	if openbug.Reproduces(t, `got ["saved"`) {
		return
	}
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		a, b, c := newSite(t, 1, memory.StrictVersion), newSite(t, 2, floor), newSite(t, 3, memory.StrictVersion)
		a.ok("ana", put("notes/1", "1", forever))
		c.takes(a.file(), "saved")
		a.ok("ana", touch("notes/1"))
		a.rekey("notes", "archive", nil)
		b.takes(a.file(), "saved")
		b.ok("ana", eraseNamespace("archive"))
		pass(time.Minute, a, b, c)
		c.ok("ana", put("facts/1", "2", forever))
		b.takes(c.file(), "conflict", "saved")
	}
}

// Either of two clusters touches and re-keys the memory, and either may have been the first to export to the third.
func TestACopyThatWentStaysOutThoughItComesByTwoWays(t *testing.T) {
	if openbug.Reproduces(t, `got ["saved"`) {
		return
	}
	for n := range 2 * 2 * 2 * 2 {
		a, c, b := newSite(t, 1, memory.StrictVersion+memory.Version(n/8)), newSite(t, 2, memory.StrictVersion), newSite(t, 3, memory.MendedVersion)
		sources, end := []*site{a, c}, []wire.Op{eraseNamespace("archive"), touchFor("archive/1", ttl(time.Second))}[n/4%2]
		first, rekeyer, other := sources[n%2], sources[n/2%2], sources[1-n/2%2]
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			b.TB = t
			a.ok("ana", put("facts/1", "0", forever))
			c.takes(a.file(), "saved")
			b.takes(first.file(), "saved")
			pass(time.Minute, a, b, c)
			a.ok("ana", put("notes/1", "1", forever))
			c.takes(a.file()[1:], "saved")
			pass(time.Minute, a, b, c)
			rekeyer.ok("ana", touch("notes/1"))
			rekeyer.rekey("notes", "archive", nil)
			b.takes(rekeyer.file()[1:], "saved")
			b.ok("ana", end)
			pass(time.Minute, a, b, c)
			b.takes(other.file()[1:], "conflict")
		})
	}
}

func TestAClusterThatHasImportedMovesWholeThoughACopyGoesMeanwhile(t *testing.T) {
	a, c, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion), newSite(t, 3, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	pass(time.Minute, a, b, c)
	c.ok("ana", put("turns/1", "2", forever))
	c.takes(a.file(), "saved")
	b.takes(c.file()[:1], "saved")
	b.ok("ana", eraseNamespace("turns"))
	pass(time.Second, a, b, c)
	b.takes(c.file()[1:], "saved") // the next page
}

func TestTwoUnrelatedClustersMergeThoughACopyHasGone(t *testing.T) {
	x, y, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion), newSite(t, 3, memory.MendedVersion)
	y.ok("ana", put("notes/1", "1", forever))
	y.ok("ana", put("notes/2", "2", forever))
	pass(time.Minute, x, y, b)
	x.ok("ana", put("turns/1", "3", ttl(time.Minute)))
	b.takes(x.file(), "saved")
	pass(time.Hour, x, y, b)
	b.takes(y.file(), "saved", "saved")
}

func TestALargeOwnerWhoCameByTwoWaysTakesNewMemoriesAfterAnErase(t *testing.T) {
	a, c, b := newSite(t, 8, memory.MendedVersion), newSite(t, 9, memory.MendedVersion), siteWithManyCopies(t)
	a.ok("ana", put("facts/1", "1", forever))
	c.takes(a.file(), "saved")
	b.ok("ana", on(wire.EraseKey, "notes/0-0"))
	pass(time.Minute, a, b, c)
	c.ok("ana", put("facts/2", "2", forever))
	b.takes(c.file()[1:], "saved")
}

func TestASourceOfVersion3IsFollowedThoughAThirdClusterHasAddedAMemory(t *testing.T) {
	a, c, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion), newSite(t, 3, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	a.ok("ana", put("turns/1", "2", ttl(time.Minute)))
	file := a.file()
	c.takes(file, "saved", "saved")
	b.takes(file, "saved", "saved")
	c.ok("ana", put("facts/1", "3", forever))
	b.takes(c.file()[2:], "saved")
	pass(time.Hour, a, b, c)
	a.ok("ana", put("notes/1", "4", forever))
	b.takes(a.file(), "saved")
}

func TestASourceOfVersion3IsFollowedThoughAThirdClustersMemoryHasExpired(t *testing.T) {
	a, c, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion), newSite(t, 3, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	file := a.file()
	c.takes(file, "saved")
	b.takes(file, "saved")
	pass(time.Minute, a, b, c)
	c.ok("ana", put("turns/1", "2", ttl(time.Minute)))
	b.takes(c.file()[1:], "saved")
	pass(time.Hour, a, b, c)
	a.ok("ana", put("notes/1", "3", forever))
	b.takes(a.file(), "saved")
}

func TestASourcesOtherMemoriesComeInThoughARelayedOneHasExpired(t *testing.T) {
	a, c, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion), newSite(t, 3, memory.MendedVersion)
	a.ok("ana", put("notes/1", "1", forever))
	pass(time.Minute, a, b, c)
	a.ok("ana", put("turns/1", "2", ttl(time.Minute)))
	c.takes(a.file()[1:], "saved")
	b.takes(c.file(), "saved")
	pass(time.Hour, a, b, c)
	b.takes(a.file(), "saved")
}
