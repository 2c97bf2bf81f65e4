package packed

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

const (
	metPagedBodies   = "an annex with pages and recent changes"
	metWiped         = "a segment whose dead values were wiped"
	metHeldWipe      = "a snapshot that held up a wipe"
	metLinks         = "links beside a recent value and a head"
	metLinkAmongRows = "a link below a row of another tier"
	metShelves       = "mixed pages beside other shelves"
	metCommonShelf   = "a row on the shelf of a namespace above its own"
	metManyLinks     = "more links than a leader keeps"
)

// TestTheFormsOfVersion7MatchTheModel is TestStoreMatchesModel for a Store that comes to use them.
func TestTheFormsOfVersion7MatchTheModel(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	met := map[string]int{}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrial(t, seed, met)
			tr.run(step{40, tr.writeBodies}, step{10, tr.readBodies}, step{40, tr.writeWorkingMemories}, step{8, tr.learnFloor}, step{3, tr.scrubBesideAView},
				step{6, tr.writeConversations})
		})
	}
	t.Log(met)
	for _, c := range []string{metPagedBodies, metLinks, metManyLinks, metWiped, metHeldWipe, metLinkAmongRows, metShelves, metCommonShelf} {
		if met[c] == 0 && !t.Failed() {
			t.Errorf("no run met %s", c)
		}
	}
}

var annexes = []Annex{LargeValues, Embeddings}

// everyPlace has the owners' annexes too.
var everyPlace = func() (all []memory.Hash) {
	for _, place := range places {
		all = append(all, place, LargeValues.beside(place), Embeddings.beside(place))
	}
	return all
}()

// writeBodies mostly adds some. It also replaces and deletes them, and adds old ones, as a conversion does.
func (t *trial) writeBodies() {
	place, annex := skewed(t.random, places), annexes[t.random.IntN(2)]
	b, next := t.store.Batch(), t.model.editing(place, annex.beside(place))
	t.change(b, next, place, 100)
	bodies := next.owners[annex.beside(place)].rows
	for range 1 + t.random.IntN(3)*t.random.IntN(12) {
		t.markers++
		t.revision++
		revision, kind := t.revision, t.random.IntN(10)
		if stored := slices.Sorted(maps.Keys(bodies)); kind < 3 && len(stored) > 0 {
			revision = stored[t.random.IntN(len(stored))] &^ uint64(annex)
		} else if kind == 3 {
			revision = 1 + t.random.Uint64N(t.revision)
		}
		var body []byte
		if delete(bodies, uint64(annex)|revision); kind < 2 {
			annex.Delete(b, place, revision)
		} else {
			body = fmt.Appendf(nil, "%*s<row %d>", t.random.IntN(10)*t.random.IntN(t.opts.PageBytes/4), "", t.markers)
			annex.Set(b, place, revision, body)
			bodies[uint64(annex)|revision] = Row{uint64(annex) | revision, memory.UntilErased, body}
		}
		if got := annex.Get(b, place, revision); !bytes.Equal(got, body) {
			t.Fatalf("a batch finds %q, and has set %q", got, body)
		}
	}
	t.commit(b, next)
}

// readBodies reads them late, through a snapshot of their owner, and sees that no annex passes for an owner.
func (t *trial) readBodies() {
	place := skewed(t.random, places)
	snapshot, then := t.store.SnapshotOf(place), t.model
	for range t.random.IntN(6) {
		[]func(){t.writeBodies, t.stepJob, t.stepJob, t.removeLitter}[t.random.IntN(4)]()
	}
	for _, annex := range annexes {
		for _, want := range then.rows(then.all(annex.beside(place))) {
			if got := annex.Get(snapshot, place, want.Revision&^uint64(annex)); !bytes.Equal(got, want.Bytes) {
				t.Fatalf("the body %s is %q", markerIn(want), got)
			}
		}
	}
	t.check(snapshot.Close())

	snapshot = t.store.Snapshot()
	snapshot.Holders(memory.Hash{}, ^uint32(0), t.model.now, func(holder memory.Hash) bool {
		if !slices.Contains(places, holder) || snapshot.Get(layout.EraseState(holder)) == nil {
			t.Fatalf("%s is no owner", holder)
		}
		return true
	})
	t.check(snapshot.Close())
}

// A page of large bodies is many times a usual one, and a fold holds all that it rewrites in memory.
func TestAJobRewritesFewLargeBodies(t *testing.T) {
	const count, bodyBytes = 200, 8 << 10
	for _, annex := range annexes {
		y := newYard()
		for revision := range uint64(count) {
			b := y.Batch()
			annex.Set(b, places[0], 1+revision, make([]byte, bodyBytes))
			must(0, b.Commit())
			y.tidy()
		}
		disk := &watchedDisk{Store: y.disk}
		y.keys = disk
		b := y.Batch()
		for revision := uint64(1); revision <= count; revision += 4 {
			annex.Delete(b, places[0], revision)
		}
		must(0, b.Commit())
		for y.Scrub(); y.HasJob(); {
			before := disk.readBytes
			if y.job(); disk.readBytes-before > maxRewrites*y.sizes.page+4*bodyBytes {
				t.Fatalf("one Job has read %d bytes", disk.readBytes-before)
			}
		}
		if y.Passing() || y.size() > count*bodyBytes*4/5 {
			t.Errorf("%d bytes are left; the Scrub goes on: %t", y.size(), y.Passing())
		}
	}
}
