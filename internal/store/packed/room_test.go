package packed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A yard is a Store with segments of 256 KiB, whose peak on disk is measured.
type yard struct {
	*Store
	disk     *memkv.Store
	random   *rand.Rand
	now      memory.Time
	peak     int64
	capacity int64 // of its disk, or zero for an endless one
}

func newYard() *yard {
	disk := memkv.New()
	return &yard{Store: must(Open(disk, Options{PageBytes: 256, MemoryBytes: 1 << 20})), disk: disk, random: rand.New(rand.NewPCG(1, 1)), now: 1}
}

func (y *yard) size() (total int64) {
	for _, bytes := range y.appender.sizes {
		total += bytes
	}
	if len(y.retired.segments) > 0 {
		stored := must(y.disk.ListSegments())
		for _, segment := range y.retired.segments {
			total += stored[segment]
		}
	}
	return total
}

func (y *yard) job() {
	now := y.now
	if y.capacity > 0 {
		y.disk.SetFree(uint64(max(y.capacity-y.size(), 0)))
	}
	must(0, y.NextJob(func(memory.Hash) memory.Time { return now }).Commit())
	if y.peak = max(y.peak, y.size()); y.HasLitter() {
		must(0, y.RemoveLitter())
	}
}

func (y *yard) settle() {
	for y.HasJob() || y.HasLitter() {
		if y.HasLitter() {
			must(0, y.RemoveLitter())
		} else {
			y.job()
		}
	}
}

// step gives write-back one Job, and as many more as a node would wait for.
func (y *yard) step() {
	for more := y.HasJob(); more; more = y.Full() {
		y.job()
	}
}

func ownerNumber(owner int) memory.Hash { return memory.Hash{byte(owner), byte(owner >> 8)} }

func (y *yard) put(b Batch, owner int, revision uint64, lapses memory.Time, padding int) {
	b.SetRow(ownerNumber(owner), rowOf(revision, lapses, memory.Name{Owner: "o", Key: fmt.Sprint(revision)}, 0, padding))
}

const yardOwners, yardRows = 256, 100

// fill spreads each owner's pages over all segments, and returns their size.
func (y *yard) fill() int64 {
	for first := uint64(1); first <= yardRows; first += 10 {
		for owner := range yardOwners {
			b := y.Batch()
			for revision := first; revision < first+10; revision++ {
				y.put(b, owner, revision, memory.UntilErased, 200)
			}
			must(0, b.Commit())
			y.settle()
		}
	}
	y.Scrub()
	y.settle()
	y.peak = 0
	return y.size()
}

func (y *yard) deleteRows(deleted func(revision uint64) bool) {
	b := y.Batch()
	for owner := range yardOwners {
		for revision := uint64(1); revision <= yardRows; revision++ {
			if deleted(revision) {
				b.DeleteRow(ownerNumber(owner), revision)
			}
		}
	}
	must(0, b.Commit())
}

func (y *yard) wantPeak(t *testing.T, before, percent int64) {
	t.Helper()
	if t.Logf("from %d KiB to %d KiB, and then %d KiB", before>>10, y.peak>>10, y.size()>>10); y.peak > before*percent/100 {
		t.Errorf("that is over %d%%", percent)
	}
}

func TestAScrubNeedsLittleRoom(t *testing.T) {
	longtest.Mark(t)
	for name, every := range map[string]uint64{"a few rows": yardRows, "a row in every page": 2, "a row in some pages": 11} {
		t.Run(name, func(t *testing.T) {
			y := newYard()
			before := y.fill()
			y.deleteRows(func(revision uint64) bool { return revision%every == 1 })
			y.Scrub()
			if y.settle(); y.Passing() {
				t.Fatal("the Scrub has not ended")
			}
			y.wantPeak(t, before, 125)
		})
	}
}

// changeInTurns gives write-back no time to catch up.
func (y *yard) changeInTurns(owners int, rows uint64, change func(b Batch, owner int, revision uint64)) {
	for first := uint64(1); first <= rows; first += 200 {
		for owner := range owners {
			b := y.Batch()
			for revision := first; revision < first+200; revision++ {
				change(b, owner, revision)
			}
			must(0, b.Commit())
			y.step()
		}
	}
	y.Scrub()
	y.settle()
}

// Nearly every page loses a row, and so must be written anew.
func TestAMassDeleteFitsADiskThatHasNothingToSpare(t *testing.T) {
	longtest.Mark(t)
	for owners, rows := range map[int]uint64{16: 4000, 256: 600} { // of a large owner, each move rewrites the head
		y := newYard()
		y.changeInTurns(owners, rows, func(b Batch, owner int, revision uint64) { y.put(b, owner, revision, memory.UntilErased, 40) })
		y.disk.SetFree(1 << 30)
		before, keptBack := y.size(), 1<<30-int64(y.Spare())
		y.capacity, y.peak = before+keptBack, 0
		y.changeInTurns(owners, rows, func(b Batch, owner int, revision uint64) {
			if revision%4 == 1 {
				b.DeleteRow(ownerNumber(owner), revision)
			}
		})
		if y.Passing() || y.peak > y.capacity {
			t.Errorf("%d KiB grew to %d on a disk of %d; the Scrub has ended: %t", before>>10, y.peak>>10, y.capacity>>10, !y.Passing())
		}
	}
}

func TestAScrubMakesNoSecondCopyBesideASnapshot(t *testing.T) {
	longtest.Mark(t)
	y := newYard()
	before, snapshot := y.fill(), y.Snapshot()
	y.deleteRows(func(revision uint64) bool { return revision%30 == 1 })
	y.Scrub()
	if y.settle(); !y.Passing() {
		t.Fatal("the Scrub has ended, and a snapshot can read the deleted rows")
	}
	y.wantPeak(t, before, 140)
	must(0, snapshot.Close())
	if y.settle(); y.Passing() {
		t.Fatal("the Scrub has not ended")
	}
}

func TestOnATightDiskCollectingMakesNoSecondCopyBesideASnapshot(t *testing.T) {
	longtest.Mark(t)
	y := newYard()
	before, snapshot := y.fill(), y.Snapshot()
	y.SetTight(true)
	for owner := range yardOwners { // as renewing lists would
		b := y.Batch()
		for revision := range uint64(yardRows / 4) {
			y.put(b, owner, 1+revision, memory.UntilErased, 200)
		}
		must(0, b.Commit())
	}
	y.Tidy()
	y.settle()
	y.wantPeak(t, before, 145) // writing those back takes 140
	must(0, snapshot.Close())
	if y.settle(); y.Tidying() || y.Passing() {
		t.Fatal("the work has not ended")
	}
}

func TestAScrubEndsBesideABusyOwner(t *testing.T) {
	longtest.Mark(t)
	const rows = 10_000
	for name, write := range map[string]func(y *yard, b Batch, n uint64){
		"whose rows keep lapsing": func(y *yard, b Batch, n uint64) { y.put(b, 0, n, y.now+1+memory.Time(y.random.IntN(100)), 0) },
		"who keeps deleting old rows": func(y *yard, b Batch, n uint64) {
			if y.put(b, 0, n, memory.UntilErased, 0); n > rows {
				b.DeleteRow(ownerNumber(0), 1+y.random.Uint64N(n-1))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			y, written := newYard(), uint64(0)
			step := func() {
				b := y.Batch()
				for range 100 {
					written++
					write(y, b, written)
				}
				must(0, b.Commit())
				y.now++
				y.step()
			}
			for written < 2*rows {
				step()
			}
			y.Scrub()
			for steps := 0; y.Passing(); steps++ {
				if step(); steps == 500 {
					t.Fatalf("the Scrub goes on after %d steps", steps)
				}
			}
		})
	}
}

func TestASnapshotHoldsOnlyWhatItCanRead(t *testing.T) {
	longtest.Mark(t)
	y := newYard()
	overwrite := func(from, to int) {
		for owner := from; owner < to; owner++ {
			b := y.Batch()
			for revision := range uint64(yardRows) {
				y.put(b, owner, 1+revision, memory.UntilErased, 200)
			}
			must(0, b.Commit())
			y.settle()
		}
		y.Scrub()
		y.settle()
	}
	const read = yardOwners / 8
	overwrite(0, read)
	overwrite(read, yardOwners)
	before, snapshot := y.size(), y.SnapshotOfRange(wire.Range{Last: ownerNumber(read).Point() - 1})
	y.peak = 0
	for range 3 {
		overwrite(0, yardOwners)
	}
	y.wantPeak(t, before, 150)
	y.wantRows(t, snapshot, read, read*yardRows)
}

func TestASnapshotOutlivesTheDropOfItsRows(t *testing.T) {
	y := newYard()
	y.fill()
	snapshot, b := y.Snapshot(), y.Batch()
	b.DropRows(wire.Everywhere)
	must(0, b.Commit())
	y.settle()
	y.wantRows(t, snapshot, yardOwners, yardOwners*yardRows)
	if y.settle(); y.size() > 0 {
		t.Errorf("%d bytes are left after it", y.size())
	}
}

// wantRows reads the first so many owners, and closes the snapshot.
func (y *yard) wantRows(t *testing.T, snapshot Snapshot, owners, want int) {
	t.Helper()
	rows := 0
	for owner := range owners {
		snapshot.Rows(Query{Place: ownerNumber(owner), From: math.MaxUint64}, func(Row) bool { rows++; return true })
	}
	if err := snapshot.Close(); err != nil || rows != want {
		t.Errorf("the snapshot has %d rows: %v", rows, err)
	}
}
