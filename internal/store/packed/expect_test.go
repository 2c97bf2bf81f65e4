package packed

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A watchedDisk knows which reads were expected.
type watchedDisk struct {
	kv.Store
	expected               []extent
	reads, sudden          int
	readBytes, wantedBytes int
}

func (d *watchedDisk) expects(id, offset, size uint32) bool {
	return slices.ContainsFunc(d.expected, func(e extent) bool { return e.segment == id && e.offset <= offset && offset+size <= e.offset+e.size })
}

func (d *watchedDisk) ExpectRead(id, offset, size uint32) {
	if !d.expects(id, offset, size) {
		d.expected, d.wantedBytes = append(d.expected, extent{id, offset, size}), d.wantedBytes+int(size)
	}
}

func (d *watchedDisk) ReadSegment(id, offset uint32, into []byte) error {
	if d.reads, d.readBytes = d.reads+1, d.readBytes+len(into); !d.expects(id, offset, uint32(len(into))) {
		d.sudden++
	}
	return d.Store.ReadSegment(id, offset, into)
}

func TestLongWorkExpectsItsReadsAndLittleElse(t *testing.T) {
	y := newYard()
	write := func(owners int, first, last uint64) {
		b := y.Batch()
		for owner := range owners {
			for revision := first; revision <= last; revision++ {
				y.put(b, owner, revision, memory.UntilErased, 50)
			}
		}
		must(0, b.Commit())
		y.Tidy()
		y.settle()
	}
	watch := func(what string, work func()) {
		disk := &watchedDisk{Store: y.disk}
		y.keys = disk
		if work(); disk.reads < 20 || disk.sudden > disk.reads/5 || disk.wantedBytes > 2*disk.readBytes {
			t.Errorf("%s has not expected %d of %d reads, and has asked for %d bytes to read %d", what, disk.sudden, disk.reads, disk.wantedBytes, disk.readBytes)
		}
	}
	write(100, 1, 8)
	write(100, 9, 9)
	watch("write-back", func() { write(100, 1, 1) })
	watch("a Scrub", func() {
		y.Scrub()
		y.settle()
	})
	watch("a pass over all owners", func() {
		var places []memory.Hash
		for owner := range 100 {
			places = append(places, ownerNumber(owner))
		}
		slices.SortFunc(places, memory.Hash.Compare)
		y.values.forgetAll(func(memory.Hash) bool { return true })
		snapshot := y.Snapshot()
		for _, place := range places {
			snapshot.Rows(Query{Place: place, From: math.MaxUint64}, func(Row) bool { return true })
		}
		must(0, snapshot.Close())
	})
	write(1, 10, 3000)
	for _, above := range []uint64{0, 2900} {
		watch("a scan", func() {
			snapshot := y.Snapshot()
			snapshot.Rows(Query{Place: ownerNumber(0), From: math.MaxUint64}, func(row Row) bool { return row.Revision > above })
			must(0, snapshot.Close())
		})
	}
	watch("a fold", func() { write(1, 1000, 1150) })
}
