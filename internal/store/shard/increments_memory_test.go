package shard_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A loader that has let go of a parcel's changes misses them if the parcel goes, unless a bundle has them.
func TestARestoreHoldsOnlySomeParcelsAndFollowsThemIntoBundles(t *testing.T) {
	const records = 80
	k := newKept(t)
	base := k.backUp()
	for i := range records {
		k.ok("ana", put(fmt.Sprint("a/", i), `"`+strings.Repeat("x", 500_000)+`"`, forever))
		k.ship()
	}
	for _, meanwhile := range []string{"left", "bundled", "deleted"} {
		target := k.withIncrements()
		plan, _, err := backup.NewPlan(target, 0)
		loader := backup.NewLoader(must(plan, err), wire.Everywhere, backup.Checkpoint{})
		load := must(loader.Step(target))
		for more := meanwhile == "bundled"; more; {
			more = must(k.tray(base).Bundle(target, memory.LastTime, rand.Uint64()))
		}
		for name := range target {
			if meanwhile == "deleted" && strings.Contains(name, "/node-") {
				delete(target, name)
			}
		}
		for err == nil && !load.Next.Done {
			load, err = loader.Step(target)
		}
		if isWhole := err == nil && load.Next.Tally.Restored == records; isWhole == (meanwhile == "deleted") {
			t.Errorf("with the parcels %s, the restore has %+v: %v", meanwhile, load.Next.Tally, err)
		}
	}
}
