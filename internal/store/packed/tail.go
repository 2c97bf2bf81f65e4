package packed

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A tail is an owner's changes since its last write-back. It is a value: a change makes
// a new one, and whoever holds the old one reads on.
type tail struct {
	place  memory.Hash
	runs   []run // oldest first
	frozen int   // so many are being written back
	closed int   // so many take no more: those, and any up to the last long run of rewrites
}

// with adds changes. A put goes to the end of the last run. Any other change starts a
// run, and runs of like length merge, so that they stay few.
func (t tail) with(changes ...entry) tail {
	t.runs = append(make([]run, 0, len(t.runs)+1), t.runs...)
	for len(changes) > 0 {
		rising := 1
		for rising < len(changes) && changes[rising].Revision > changes[rising-1].Revision {
			rising++
		}
		if len(t.runs) == t.closed || changes[0].Revision <= t.runs[len(t.runs)-1].top() {
			t.runs = append(t.runs, run{})
		}
		last := &t.runs[len(t.runs)-1]
		last.grow(rising, sizeOf(changes[:rising])-slotBytes*rising)
		for i := range rising {
			last.append(&changes[i])
		}
		t, changes = t.merging(t.runs), changes[rising:]
	}
	return t
}

// withRun adds many changes at once. A run of longBytes is not copied again.
func (t tail) withRun(r run, longBytes int) tail {
	if t.runs = append(slices.Clip(t.runs), r); len(r.rows) < longBytes {
		t = t.merging(t.runs)
	}
	if len(t.runs[len(t.runs)-1].rows) >= longBytes {
		t.closed = len(t.runs)
	}
	return t
}

func (t tail) merging(runs []run) tail {
	last := len(runs) - 1
	for ; last > t.closed && 2*runs[last].len() > runs[last-1].len(); last-- {
		runs[last-1], runs[last] = runOf(overlay(runs[last].entries(), runs[last-1].entries())), run{}
	}
	t.runs = runs[:last+1]
	return t
}

// size is the memory that it takes.
func (t tail) size() (size int) {
	const overhead = 192
	for i := range t.runs {
		size += overhead + cap(t.runs[i].slots) + cap(t.runs[i].rows)
	}
	return size
}

// tails has all of a node's tails. It is in stripes by place, so that reads share no lock.
type tails struct {
	stripes [stripes]stripe
	bytes   atomic.Int64
}

const stripes = 32

func stripeOf(place memory.Hash) int { return int(place[0]) * stripes / 256 }

type (
	tailTree = btree.BTreeG[tail]
	stripe   struct {
		mu   sync.RWMutex
		tree *tailTree
		copy *tailTree // for snapshots, until the next change
	}
)

func (ts *tails) init() {
	for i := range ts.stripes {
		ts.stripes[i].tree = btree.NewG(8, func(a, b tail) bool {
			if x, y := binary.BigEndian.Uint64(a.place[:]), binary.BigEndian.Uint64(b.place[:]); x != y {
				return x < y
			}
			return a.place.Compare(b.place) < 0
		})
	}
}

func tailIn(tree *tailTree, place memory.Hash) tail {
	t, _ := tree.Get(tail{place: place})
	t.place = place
	return t
}

func (ts *tails) get(place memory.Hash) tail {
	s := &ts.stripes[stripeOf(place)]
	s.mu.RLock()
	defer s.mu.RUnlock()
	return tailIn(s.tree, place)
}

func (ts *tails) set(t tail) {
	s := &ts.stripes[stripeOf(t.place)]
	s.mu.Lock()
	defer s.mu.Unlock()
	var old tail
	if s.copy = nil; len(t.runs) == 0 {
		old, _ = s.tree.Delete(t)
	} else {
		old, _ = s.tree.ReplaceOrInsert(t)
	}
	ts.bytes.Add(int64(t.size() - old.size()))
}

// freeze returns the runs that a write-back is to take.
func (ts *tails) freeze(place memory.Hash) []run {
	t := ts.get(place)
	t.frozen, t.closed = len(t.runs), len(t.runs)
	ts.set(t)
	return t.runs
}

// release drops them, once they are on disk.
func (ts *tails) release(place memory.Hash) {
	t := ts.get(place)
	ts.set(tail{place: place, runs: slices.Clone(t.runs[t.frozen:]), closed: t.closed - t.frozen})
}

// snapshot returns a copy of a stripe, in constant time.
func (ts *tails) snapshot(stripe int) *tailTree {
	s := &ts.stripes[stripe]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.copy == nil {
		s.copy = s.tree.Clone()
	}
	return s.copy
}

// each visits the tails in a range, as they were before the first visit to their stripe.
func (ts *tails) each(places wire.Range, visit func(tail)) {
	first := firstPlace(places.First)
	for i := stripeOf(first); i <= stripeOf(firstPlace(places.Last)); i++ {
		ts.snapshot(i).AscendGreaterOrEqual(tail{place: first}, func(t tail) bool {
			within := places.Contains(t.place)
			if within {
				visit(t)
			}
			return within
		})
	}
}

func firstPlace(point uint32) (place memory.Hash) {
	binary.BigEndian.PutUint32(place[:], point)
	return place
}

func (ts *tails) size(places wire.Range) (size uint64) {
	ts.each(places, func(t tail) { size += uint64(bytesIn(t.runs)) })
	return size
}

func bytesIn(runs []run) (bytes int) {
	for i := range runs {
		bytes += len(runs[i].slots) + len(runs[i].rows)
	}
	return bytes
}
