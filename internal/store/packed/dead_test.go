package packed

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

const wipeOwners, wipeRows = 64, 40

// newWipeYard has two rows of each owner in a page, and few segments.
func newWipeYard() *yard {
	y := newYard()
	y.UseNewForms()
	b := y.Batch()
	for owner := range wipeOwners {
		for revision := range uint64(wipeRows) {
			y.put(b, owner, 1+revision, memory.UntilErased, 100)
		}
	}
	must(0, b.Commit())
	y.scrub()
	return y
}

// scrub returns the bytes that it has appended.
func (y *yard) scrub() (appended int) {
	y.Scrub()
	return y.tidy()
}

func (y *yard) deleteRow(owner int) {
	b := y.Batch()
	b.DeleteRow(ownerNumber(owner), 5)
	must(0, b.Commit())
}

func (y *yard) restart() {
	y.Store = must(Open(y.disk, Options{PageBytes: 256, MemoryBytes: 1 << 20}))
	y.UseNewForms()
}

func TestAScrubWritesLittleMoreThanTheOwnersThatHaveLostRows(t *testing.T) {
	y := newWipeYard()
	for owner := range 3 {
		y.deleteRow(owner)
		if appended := y.scrub(); y.Passing() || int64(appended) > y.size()/wipeOwners {
			t.Fatalf("it has appended %d bytes of %d; it goes on: %t", appended, y.size(), y.Passing())
		}
		y.restart()
	}
	if appended := y.scrub(); appended > 0 {
		t.Errorf("with nothing dead it has appended %d bytes", appended)
	}
}

func TestAWipeWaitsForTheSnapshotsThatCanReadItsValues(t *testing.T) {
	y := newWipeYard()
	older := y.Snapshot()
	y.deleteRow(0)
	if y.scrub(); !y.Passing() {
		t.Fatal("the Scrub has ended, and a snapshot can read the deleted row")
	}
	newer := y.Snapshot()
	y.deleteRow(1)
	y.Scrub() // which has owner 1 leave the same segments
	y.tidy()
	y.wantRows(t, older, wipeOwners, wipeOwners*wipeRows)
	if y.tidy(); !y.retired.wiping() || y.retired.wipes[0].pins < y.retired.opened {
		t.Error("the first wipes have waited for a snapshot that is later than their census")
	}
	y.wantRows(t, newer, wipeOwners, wipeOwners*wipeRows-1)
	if y.tidy(); y.Passing() {
		t.Error("the Scrub has not ended")
	}
}

func TestAWrongNoteDestroysNoLiveValue(t *testing.T) {
	for name, spoil := range map[string]func(y *yard, n note) note{
		"lost":        func(*yard, note) note { return nil },
		"shifted":     func(_ *yard, n note) note { n[0].offset++; return n },
		"given twice": func(_ *yard, n note) note { return append(n, n[0]) },
		"of a live head too": func(y *yard, n note) note {
			if head := y.rootOf(1).head; head.segment == n[0].segment {
				return append(n, head)
			}
			return n
		},
	} {
		t.Run(name, func(t *testing.T) {
			y := newWipeYard()
			y.deleteRow(0)
			for y.Scrub(); y.passes.asked.kind == clearing; {
				y.job()
			}
			b, spoilt := y.disk.Batch(), map[uint32]bool{}
			for key, value := range b.Scan(layout.Everything()) {
				var n note
				if key[0] == layout.DeadSpace && codec.Decode(value, &n) == nil && len(n) > 0 {
					segment := n[0].segment
					next := codec.Append(nil, new(spoil(y, n)))
					b.Set(key, next)
					spoilt[segment] = spoilt[segment] || !slices.Equal(next, value)
				}
			}
			must(0, b.Commit())
			if y.tidy(); y.Passing() || !slices.Contains(slices.Collect(maps.Values(spoilt)), true) {
				t.Fatalf("the Scrub goes on (%t), or no note was spoilt", y.Passing())
			}
			for segment := range must(y.disk.ListSegments()) {
				if spoilt[segment] {
					t.Errorf("segment %d was not emptied", segment)
				}
			}
			y.wantRows(t, y.Snapshot(), wipeOwners, wipeOwners*wipeRows-1)
		})
	}
}

// scrubBesideAView leaves a little garbage that a snapshot can still read, and has a Scrub go as far as it can.
func (t *trial) scrubBesideAView() {
	for len(t.views) > 0 {
		t.closeView()
	}
	t.learnFloor()
	t.store.Tidy()
	t.drain()
	t.openView()
	t.write()
	t.scrub()
	t.disk.SetFree(1 << 30)
	t.drain()
	t.closeView()
}

// A reader that met a wiped value would fail its checksum. Litter goes on a goroutine of its own, as a node's does.
func TestReadersBesideWipes(t *testing.T) {
	y := newWipeYard()
	var (
		done    atomic.Bool
		others  sync.WaitGroup
		opening sync.RWMutex // a node keeps Cached.Open apart from commits to that place
	)
	count := func(r Reader, owner int) (rows int) {
		r.Rows(Query{Place: ownerNumber(owner), From: wipeRows}, func(Row) bool {
			runtime.Gosched()
			rows++
			return true
		})
		return rows
	}
	read := func(owner, way int) (rows int, err error) {
		switch way {
		case 0:
			snapshot := y.Snapshot()
			return count(snapshot, owner), snapshot.Close()
		case 1:
			b := y.Batch()
			b.Passing()
			return count(b, owner), b.Discard()
		}
		var cached Cached
		defer cached.Close()
		opening.RLock()
		cached.Open(y.Store, ownerNumber(owner), func() bool { return true })
		opening.RUnlock()
		if rows = count(&cached, owner); cached.missed {
			return wipeRows, nil
		}
		return rows, cached.err
	}
	y.Lend(1 << 30) // so that nothing is cached
	const written = 4
	for way := range 3 {
		others.Go(func() {
			for owner := 0; !done.Load(); owner = (owner + 1) % written {
				if rows, err := read(owner, way); rows != wipeRows || err != nil {
					t.Errorf("a reader finds %d rows: %v", rows, err)
					return
				}
			}
		})
	}
	others.Go(func() {
		for ; !done.Load(); runtime.Gosched() {
			if y.HasLitter() {
				must(0, y.RemoveLitter())
			}
		}
	})
	for round := range 40 {
		b := y.Batch()
		y.put(b, round%written, 1+uint64(round%wipeRows), memory.UntilErased, 100)
		opening.Lock()
		must(0, b.Commit())
		opening.Unlock()
		for y.Scrub(); y.Passing(); runtime.Gosched() {
			if y.HasJob() {
				must(0, y.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit())
			}
		}
	}
	done.Store(true)
	others.Wait()
	keys := y.disk.Snapshot()
	defer keys.Close()
	if !slices.ContainsFunc(slices.Collect(maps.Keys(y.appender.sizes)), func(segment uint32) bool { return wipedIn(keys, segment) > 0 }) {
		t.Error("nothing was wiped")
	}
}
