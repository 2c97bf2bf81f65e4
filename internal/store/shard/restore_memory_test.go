package shard_test

import (
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A weighedBucket notes the bytes of its largest fetch.
type weighedBucket struct {
	backup.Bucket
	most int
}

func (b *weighedBucket) Get(names ...string) ([][]byte, error) {
	objects, err := b.Bucket.Get(names...)
	bytes := 0
	for _, object := range objects {
		bytes += len(object)
	}
	b.most = max(b.most, bytes)
	return objects, err
}

func TestARestoreTakesALongJournalInParts(t *testing.T) {
	if openbug.Reproduces(t, "at once") {
		return
	}
	largestFetch := func(runs int) int {
		k := newKept(t)
		at := k.backUp()
		for run := range runs {
			k.ok(fmt.Sprint("owner", run), wire.Op{Kind: wire.EraseOwner})
			k.ship()
		}
		plan, _, err := backup.NewPlan(k.target, at)
		if err != nil {
			t.Fatal(err)
		}
		plan.Time = k.tick()
		target := &weighedBucket{Bucket: k.target}
		must(backup.NewLoader(plan, wire.Everywhere, backup.Checkpoint{}).Step(target))
		return target.most
	}
	if short, long := largestFetch(500), largestFetch(2000); long > 2*short {
		t.Errorf("a loader holds %d bytes of a journal at once, and %d of one that is four times as long", short, long)
	}
}
