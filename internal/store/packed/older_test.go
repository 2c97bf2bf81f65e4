package packed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func bodyOf(revision uint64) []byte { return fmt.Appendf(nil, "%200s<body %d>", "", revision) }

func bodies(annex Annex, revisions ...uint64) run {
	var entries []entry
	for _, revision := range revisions {
		entries = append(entries, entry{Row: Row{uint64(annex) | revision, memory.UntilErased, bodyOf(revision)}})
	}
	return runOf(entries)
}

// loadSpoilt has what store version 6 makes of an owner's annexes: the large values 1 to 6 in pages of two, and an embedding.
func (y *yard) loadSpoilt() *Arrival {
	values, embeddings := LargeValues.beside(places[0]), Embeddings.beside(places[0])
	listed := postingOf(1, uint64(LargeValues)|1)
	pieces := []piece{
		{kind: pagePiece, place: values, rows: bodies(LargeValues, 1, 2)},
		{kind: pagePiece, place: values, rows: bodies(LargeValues, 3, 4)},
		{kind: pagePiece, place: values, rows: bodies(LargeValues, 5, 6)},
		{kind: headPiece, place: values, postings: listed[:]},
		{kind: recentPiece, place: embeddings, rows: bodies(Embeddings, 1)},
	}
	slices.SortStableFunc(pieces, func(a, b piece) int { return a.place.Compare(b.place) })
	a := y.Arrive(1, 1024)
	for i := range pieces {
		must(0, a.Write(codec.Append(nil, &pieces[i])))
	}
	must(0, a.End())
	b := y.disk.Batch()
	a.Accept(b)
	must(0, errors.Join(b.Commit(), a.Load()))
	return a
}

func newSpoiltYard() *yard {
	y := newYard()
	must(0, y.loadSpoilt().Finish(wire.Everywhere))
	b := y.disk.Batch()
	for _, annex := range annexes {
		place := annex.beside(places[0])
		var r root
		must(0, codec.Decode(b.Get(layout.Root(place)), &r))
		r.last = 0
		b.Set(layout.Root(place), codec.Append(nil, &r))
	}
	must(0, b.Commit())
	y.restart()
	return y
}

// wantValues also looks for the others on the disk, after a Scrub.
func (y *yard) wantValues(t *testing.T, want ...uint64) {
	t.Helper()
	y.scrub()
	snapshot := y.Snapshot()
	defer snapshot.Close()
	var stored []byte
	for _, part := range snapshot.Scan(layout.SegmentParts()) {
		stored = append(stored, part...)
	}
	for revision := uint64(2); revision <= 6; revision++ {
		found := bytes.Equal(LargeValues.Get(snapshot, places[0], revision), bodyOf(revision))
		onDisk := bytes.Contains(stored, bodyOf(revision))
		if wanted := slices.Contains(want, revision); found != wanted || onDisk != wanted {
			t.Errorf("value %d is found: %t, and on the disk: %t", revision, found, onDisk)
		}
	}
}

func TestADeleteTakesJustItsValueFromASharedPage(t *testing.T) {
	y := newSpoiltYard()
	for _, revision := range []uint64{4, 5} { // the top of its page, and one below
		b := y.Batch()
		LargeValues.Delete(b, places[0], revision)
		must(0, b.Commit())
		y.scrub()
	}
	y.wantValues(t, 2, 3, 6)
}

func TestTheAnnexesThatAnOlderBinaryHasWrittenAreMended(t *testing.T) {
	y := newSpoiltYard()
	inUse := func(_ Reader, owner memory.Hash) (map[uint64]bool, error) {
		if owner != places[0] {
			t.Errorf("%s is no owner", owner)
		}
		return map[uint64]bool{1: true, 2: true, 4: true, 6: true}, nil
	}
	if found := must(y.MendAnnexes(inUse)); found != 2 {
		t.Errorf("it has found %d annexes", found)
	}
	snapshot := y.Snapshot()
	snapshot.Holders(memory.Hash{}, ^uint32(0), y.now, func(place memory.Hash) bool {
		t.Errorf("the annex %s passes for an owner", place)
		return true
	})
	must(0, snapshot.Close())
	y.wantValues(t, 2, 4, 6)

	must(0, y.Latch())
	y.restart()
	if found := must(y.MendAnnexes(inUse)); found != 0 {
		t.Errorf("a latched store is searched again")
	}
}

func allBut3And5(Reader, memory.Hash) (map[uint64]bool, error) {
	return map[uint64]bool{1: true, 2: true, 4: true, 6: true}, nil
}

// The first release of store version 7 would take a neighbour along with a value.
func TestNoMendedValueSharesItsPage(t *testing.T) {
	y := newSpoiltYard()
	must(y.MendAnnexes(func(Reader, memory.Hash) (map[uint64]bool, error) {
		return map[uint64]bool{1: true, 2: true, 3: true, 4: true, 5: true, 6: true}, nil
	}))
	y.wantValues(t, 2, 3, 4, 5, 6)
	if shared := must(y.valuesThatSharePages(LargeValues.beside(places[0]))); len(shared) > 0 {
		t.Errorf("%d values share pages", len(shared))
	}
}

func TestSpoiltAnnexesAreMendedWhenTheyArrive(t *testing.T) {
	for steps := range 3 { // before a crash
		y := newYard()
		must(0, y.Latch())
		a := y.loadSpoilt()
		if steps > 0 {
			must(0, a.Finish(wire.Everywhere))
		}
		if steps > 1 {
			must(0, a.MendAnnexes(allBut3And5))
		}
		y.restart()
		if latched := y.latched.Load(); latched != (steps > 1) {
			t.Errorf("after %d steps the store is latched: %t", steps, latched)
		}
		must(y.MendAnnexes(allBut3And5))
		y.wantValues(t, 2, 4, 6)
	}
}

func TestALatchedStoreAlwaysHasARootInTheNewForm(t *testing.T) {
	y := newYard()
	must(0, y.Latch())
	y.restart()
	b := y.Batch()
	b.DropRows(wire.Everywhere)
	must(0, b.Commit())
	y.scrub()

	snapshot := y.Snapshot()
	defer snapshot.Close()
	inNewForm := 0
	for _, value := range snapshot.Scan(layout.RootsFrom(memory.Hash{})) {
		var r root
		if must(0, codec.Decode(value, &r)); r.last != 0 {
			inNewForm++
		}
	}
	snapshot.Holders(memory.Hash{}, ^uint32(0), y.now, func(memory.Hash) bool {
		t.Error("the latch passes for an owner")
		return true
	})
	if inNewForm != 1 {
		t.Errorf("%d roots have the new form", inNewForm)
	}
}

func TestCheckRootsTellsDamageFromTheNewForm(t *testing.T) {
	y := newYard()
	must(0, errors.Join(y.Latch(), CheckRoots(y.disk)))
	b := y.disk.Batch()
	b.Set(layout.Root(places[0]), []byte{1})
	must(0, b.Commit())
	if err := CheckRoots(y.disk); !errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("a root that is cut short gets %v", err)
	}
}
