package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAfterARestoreALineStaysOutIfItsCopyWentWithALaterSource(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		for _, erased := range []bool{true, false} {
			a, k := newSite(t, 9, floor), newKept(t)
			k.storeVersion, k.orders.Fences.Store = memory.StoreVersion, floor
			k.obey()
			b := &site{bench: k.bench, hasher: hasher, owner: "ana"}
			a.ok("ana", put("facts/home", "1", forever))
			file := a.file()
			pass(time.Minute, a, b)
			k.backUp()
			b.takes(file, "saved")
			fact := put("facts/home", "1", forever)
			fact.Sources = []memory.Source{{Namespace: ns("turns"), Key: "17"}}
			if b.ok("ana", put("turns/17", "2", forever), fact); erased {
				b.ok("ana", on(wire.EraseKey, "turns/17"))
			}
			b.bench = k.restored().bench
			if b.offer(file[0]); (len(b.all()) == 0) != erased {
				t.Errorf("at floor %d, with the source erased: %v, the import left %d records", floor, erased, len(b.all()))
			}
		}
	}
}
