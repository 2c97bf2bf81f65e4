package packed

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// learnFloor is what a node does some time after each start. Its shards change leaders too.
func (t *trial) learnFloor() {
	t.store.UseNewForms()
	t.store.SetLed([]wire.Range{{First: skewed(t.random, places).Point(), Last: skewed(t.random, places).Point()}})
}

// writeWorkingMemories puts a few rows that lapse, with write-back keeping up.
func (t *trial) writeWorkingMemories() {
	place := skewed(t.random, places)
	for range 1 + t.random.IntN(5) {
		b, next := t.store.Batch(), t.model.editing(place)
		o := next.owners[place]
		for range 1 + t.random.IntN(4)/3 {
			t.markers++
			t.revision++
			row := rowOf(t.revision, t.model.now+1+memory.Time(t.random.IntN(120)), drawName(t.random), t.markers, 0)
			b.SetRow(place, row)
			o.rows[row.Revision], o.state = row, []byte("working")
		}
		next.owners[place] = o
		b.Set(layout.EraseState(place), o.state)
		b.Rewritten(place, true) // which hurries it
		t.commit(b, next)
		for range 3 {
			t.stepJob()
		}
	}
}

// turns gives each of some owners a working memory, and writes them back. It returns the bytes that this has appended.
func (y *yard) turns(owners int, revision uint64, lifetime memory.Time) (appended int) {
	y.now++
	b := y.Batch()
	for owner := range owners {
		y.put(b, owner, revision, y.now+lifetime, 0)
	}
	must(0, b.Commit())
	return y.tidy()
}

func (y *yard) tidy() (appended int) {
	for y.Tidy(); y.HasJob() || y.HasLitter(); {
		if must(0, y.RemoveLitter()); !y.HasJob() {
			continue
		}
		job := y.NextJob(func(memory.Hash) memory.Time { return y.now })
		must(0, job.Commit())
		appended += job.bytes
	}
	return appended
}

func (y *yard) rootOf(owner int) (r root) {
	keys := y.disk.Snapshot()
	defer keys.Close()
	must(0, codec.Decode(keys.Get(layout.Root(ownerNumber(owner))), &r))
	return r
}

func TestAFollowerWritesAWorkingMemoryOnce(t *testing.T) {
	const owners, lifetime = 50, 8
	y := newYard()
	y.UseNewForms()
	y.sizes.segment, y.appender.limit = 1, 1 // so that each round has its own
	first := y.turns(owners, 1, lifetime)
	for revision := uint64(2); revision < 10; revision++ {
		if appended := y.turns(owners, revision, lifetime); appended != first {
			t.Fatalf("round %d has appended %d bytes, and the first %d", revision, appended, first)
		}
	}
	y.now += lifetime - 1
	if moved := y.tidy(); moved > 0 || y.size() > int64(first+first/livePerGarbage) {
		t.Errorf("once all rounds but the last have lapsed, %d bytes were moved and %d are left", moved, y.size())
	}
}

func TestALeaderKeepsFewLinks(t *testing.T) {
	y := newYard()
	y.UseNewForms()
	for revision := uint64(1); revision < 20; revision++ {
		if revision == 7 {
			y.SetLed([]wire.Range{wire.Everywhere})
		}
		y.turns(1, revision, 100)
		count := 0
		for range y.rootOf(0).links.all() {
			count++
		}
		if revision >= 7 && count > maxLinksWhereLed || revision < 7 && count != int(revision) {
			t.Fatalf("after %d write-backs there are %d links", revision, count)
		}
	}
}

func TestRootsKeepTheirFormUntilTheStoreIsTold(t *testing.T) {
	y := newYard()
	for revision := uint64(1); revision < 20; revision++ {
		if y.turns(1, revision, 100); y.rootOf(0).last != 0 {
			t.Fatalf("store version 6 cannot read the root %+v", y.rootOf(0))
		}
	}
}

func TestAScrubTakesALapsedRowOutOfALinkThatLives(t *testing.T) {
	tr := newTrial(t, 3, map[string]int{})
	tr.store.UseNewForms()
	b, next := tr.store.Batch(), tr.model.editing(places[0])
	for _, row := range []Row{rowOf(1, 5, drawName(tr.random), 1, 0), rowOf(2, 500, drawName(tr.random), 2, 0)} {
		b.SetRow(places[0], row)
		next.owners[places[0]].rows[row.Revision] = row
	}
	tr.commit(b, next)
	tr.store.Tidy()
	tr.drain()
	if links, _ := NewTiers(tr.disk.Snapshot().Get(layout.Root(places[0]))); !links {
		t.Fatal("the rows are in no link")
	}
	tr.model.now = 5
	tr.scrub()
	tr.drain()
	if found := tr.markersOnDisk(); len(found) != 1 || !found["<row 2>"] {
		t.Errorf("the disk has %v", found)
	}
}
