package packed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	metFiltered  = "a page that left with changes to its postings"
	metAbandoned = "an Arrival that was abandoned with segments"
	metReloaded  = "a power loss between an Arrival's switch and its end"
)

func wholeState(kv.Reader) []kv.Span {
	return []kv.Span{layout.PackedRows(wire.Everywhere), layout.Owners(wire.Everywhere)}
}

// travel has the Store's own state arrive, while writes and Jobs go on. That takes the rows back to its departure.
func (t *trial) travel() {
	left, live := t.model, map[string]bool{}
	for _, place := range everyPlace {
		for _, row := range left.rows(left.all(place)) {
			live[markerIn(row)] = true
		}
	}
	t.dead = nil // a Scrub owes nothing for what arrives
	from, to := t.store.Depart(wire.Everywhere, left.now, wholeState), t.store.Arrive(1, 1+t.random.IntN(4000))
	for next, more := []byte(nil), true; more; more = next != nil {
		var block []byte
		block, next = from.Read(nil, next, t.random.IntN(8000))
		t.checkBlock(block, live)
		t.check(to.Write(block))
		[]func(){t.write, t.stepJob, t.stepJob, t.removeLitter, t.read}[t.random.IntN(5)]()
	}
	t.check(errors.Join(from.Close(), to.End()))
	if t.random.IntN(4) == 0 {
		t.count(metAbandoned, len(to.values.sizes) > 0)
		to.Abandon()
		return
	}

	b := t.store.Batch()
	b.DeleteSpan(layout.Owners(wire.Everywhere))
	b.DropRows(wire.Everywhere)
	to.Accept(b)
	t.check(b.Commit())
	t.model = left
	t.checkAll(must(Open(t.disk.PowerLoss(t.disk.Unsynced()), t.opts)))
	t.sync()
	t.check(t.store.SnapshotOf(places[0]).Close())
	for range t.random.IntN(6) {
		t.stepJob()
	}
	t.check(to.Load())
	t.sync()
	for range t.random.IntN(6) {
		t.stepJob()
	}
	if t.random.IntN(4) == 0 {
		t.count(metReloaded, true)
		t.losePower()
		return
	}
	t.check(to.Finish(wire.Everywhere))
	t.committed(false)
	t.checkAll(t.store)
}

func (t *trial) checkBlock(block []byte, live map[string]bool) {
	for _, m := range marker.FindAll(block, -1) {
		if !live[string(m)] {
			t.Fatalf("%s is dead, and was sent", m)
		}
	}
	for c := codec.Decoder(block); len(c.Buffer()) > 0; {
		var p piece
		p.Code(&c)
		t.count(metFiltered, p.kind == pagePiece && len(p.postings) > 0)
	}
}

func TestAnArrivalRefusesWhatNoDepartureMakes(t *testing.T) {
	pair := func(key string) []byte { return codec.Append(nil, &piece{kind: pairPiece, key: []byte(key)}) }
	rows := func(place memory.Hash) []byte {
		return codec.Append(nil, &piece{kind: headPiece, place: place, rows: runOf([]entry{entryOf(place, rowOf(1, 9, memory.Name{}, 1, 0))})})
	}
	for name, block := range map[string][]byte{
		"keys out of order":   slices.Concat(pair("ob"), pair("oa")),
		"owners out of order": slices.Concat(rows(places[1]), rows(places[0])),
		"an empty key":        pair(""),
		"an empty part":       codec.Append(nil, &piece{kind: partPiece}),
		"an unknown piece":    codec.Append(nil, &piece{kind: shelvedPiece + 1}),
		"half a piece":        rows(places[0])[:30],
	} {
		if err := must(Open(memkv.New(), Options{})).Arrive(1, 1).Write(block); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s got %v", name, err)
		}
	}
}

// BenchmarkTravel is the processor's part of a snapshot, at both ends together: 500 owners, of 100 rows or of 3,000.
func TestAnOwnerThatWasDueForWriteBackArrivesWhole(t *testing.T) {
	tr := newTrial(t, 0, map[string]int{})
	b, state := tr.store.Batch(), tr.model.editing(places[0])
	tr.change(b, state, places[0], 100)
	b.Rewritten(places[0], true)
	tr.check(b.Commit())
	tr.check(tr.store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit()) // the first census

	from, to := tr.store.Depart(wire.Everywhere, 1, wholeState), tr.store.Arrive(1, 1)
	block, _ := from.Read(nil, nil, 1<<20)
	tr.check(errors.Join(to.Write(block), from.Close(), to.End()))
	b = tr.store.Batch()
	b.DeleteSpan(layout.Owners(wire.Everywhere))
	b.DropRows(wire.Everywhere)
	to.Accept(b)
	tr.check(b.Commit())

	job := tr.store.NextJob(func(memory.Hash) memory.Time { return 1 })
	for ; job.pass != nil || job.ofRound; job = tr.store.NextJob(job.now) {
		tr.check(job.Commit())
	}
	job.Run()
	tr.check(errors.Join(to.Load(), job.Commit(), to.Finish(wire.Everywhere)))
	tr.model = state
	tr.checkAll(tr.store)
}

func BenchmarkTravel(b *testing.B) {
	store, random := must(Open(memkv.New(), Options{})), rand.New(rand.NewPCG(1, 1))
	for i := range 500 {
		batch, place := store.Batch(), memory.Hash{byte(i / 2), byte(i)}
		for revision := range uint64([]int{100, 3000}[i%50/49]) {
			name := memory.Name{Owner: "o", Namespace: skewed(random, namespaces), Key: fmt.Sprint(revision)}
			batch.SetRow(place, rowOf(revision+1, memory.UntilErased, name, 0, 400))
		}
		if err := batch.Commit(); err != nil {
			b.Fatal(err)
		}
	}
	for store.Tidy(); store.HasJob(); {
		if err := store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit(); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		from, to, total := store.Depart(wire.Everywhere, 1, wholeState), must(Open(memkv.New(), Options{})).Arrive(1, 1<<20), 0
		var err error
		for next, more := []byte(nil), true; more && err == nil; more = next != nil {
			var block []byte
			block, next = from.Read(make([]byte, 0, 1100<<10), next, 1<<20)
			total, err = total+len(block), to.Write(block)
		}
		if err = errors.Join(err, from.Close(), to.End()); err != nil {
			b.Fatal(err)
		}
		b.SetBytes(int64(total))
	}
}
