package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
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

func TestARestoreLoadsTheSameHoweverFewNotesItHolds(t *testing.T) {
	k := newKept(t)
	for owner := range 40 {
		k.keep(fmt.Sprint("owner", owner), "a/1", "b/1", "c/1")
	}
	at := k.backUp()
	for i := range 200 { // of owners with many notes and with few, in the backup and newer
		k.ok(fmt.Sprint("owner", i*i%61), wire.Op{Kind: wire.EraseNamespace, Namespace: ns([]string{"a", "b"}[i%2])})
	}
	k.ship()
	plan, _, err := backup.NewPlan(k.target, at)
	if err != nil {
		t.Fatal(err)
	}
	plan.Time = k.tick()
	load := func(maxNotes int) (items []byte, tally wire.Tally) {
		loader := backup.NewLoader(plan, wire.Everywhere, backup.Checkpoint{})
		for loader.MaxNotes = maxNotes; ; {
			step := must(loader.Step(k.target))
			if items = append(items, step.Items...); step.Next.Done {
				return items, step.Next.Tally
			}
		}
	}
	whole, tally := load(1000)
	if tally.Erased < 20 || tally.Restored < 40 {
		t.Fatalf("the restore counts %+v", tally)
	}
	for maxNotes := 1; maxNotes < 200; maxNotes *= 3 {
		if items, inParts := load(maxNotes); !slices.Equal(items, whole) || inParts != tally {
			t.Errorf("with %d notes at a time it loads %d bytes and counts %+v; want %d and %+v", maxNotes, len(items), inParts, len(whole), tally)
		}
	}
}

func TestARestoreTakesManyChangedOwnersInParts(t *testing.T) {
	k := newKept(t)
	k.backUp()
	for i := range 200 { // which leave no notes
		k.keep(fmt.Sprint("owner", i%50), fmt.Sprint("a/", i%3))
	}
	k.ship()
	target := k.withIncrements()
	plan, _, err := backup.NewPlan(target, 0)
	if err != nil {
		t.Fatal(err)
	}
	load := func(maxNotes int) backup.Checkpoint {
		loader := backup.NewLoader(plan, wire.Everywhere, backup.Checkpoint{})
		for loader.MaxNotes = maxNotes; ; {
			if step := must(loader.Step(target)); step.Next.Done {
				return step.Next
			}
		}
	}
	whole, inParts := load(1000), load(20)
	if whole.Tally.Restored != 150 || inParts.Tally != whole.Tally {
		t.Errorf("it counts %+v at once, and %+v in parts", whole.Tally, inParts.Tally)
	}
	if inParts.Replayed <= whole.Replayed {
		t.Errorf("it has put no owner off, and replayed %d changes", inParts.Replayed)
	}
}
