package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARestoreShortensALifetimeWithItsDeadline(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		k := newKeptAt(t, 1)
		k.storeVersion, k.orders.Fences.Store = memory.StoreVersion, floor
		k.obey()
		s := &site{bench: k.bench, owner: "ana"}
		k.ok("ana", put("n/kept", "1", forever), put("n/timed", "1", ttl(time.Hour)), put("n/renewed", "1", ttl(time.Hour)))
		k.wait(10 * time.Minute)
		s.renew("n/renewed")
		k.backUp()
		paths := []string{"n/kept", "n/timed", "n/renewed"}
		for _, path := range paths {
			k.ok("ana", touchFor(path, ttl(5*time.Minute)), touchFor(path, ttl(time.Minute)))
		}
		s.bench = k.restored().bench
		s.wait(30 * time.Second)
		for _, path := range paths {
			s.renew(path)
			if left := records(s.ok("ana", on(wire.Get, path)))[0].ExpiresAt.Sub(s.now); left.Round(time.Second) != time.Minute {
				t.Errorf("at floor %d a renewal gave %s %v, and its last touch a minute", floor, path, left)
			}
		}
	}
}

// A renewal would make the row longer, and the evidence of imports is further keys.
func TestARestoreBelowFloor3StoresOnlyWhatVersion2Reads(t *testing.T) {
	k := newKeptAt(t, 1)
	k.ok("ana", put("n/timed", "1", ttl(time.Hour)))
	k.backUp()
	sizes := func() (all []int) {
		for _, p := range k.restored().dump(layout.Owners(wire.Everywhere)) {
			all = append(all, len(p.Value))
		}
		return all
	}
	plain := sizes()
	k.ok("ana", touchFor("n/timed", ttl(50*time.Minute)))
	if shortened := sizes(); len(plain) == 0 || !slices.Equal(shortened, plain) {
		t.Errorf("the restore of a shortened record stores values of %v bytes, and that of the others %v", shortened, plain)
	}
}
