package outcomes_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/outcomes"
	"github.com/lanternway/lethe/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A disk tells of each commit and snapshot.
type disk struct {
	*memkv.Store
	beforeBatch func()
	snapshots   int
}

func (d *disk) Batch() kv.Batch {
	if hook := d.beforeBatch; hook != nil {
		d.beforeBatch = nil
		hook()
	}
	return d.Store.Batch()
}

func (d *disk) Snapshot() kv.Snapshot {
	d.snapshots++
	return d.Store.Snapshot()
}

type trial struct {
	*testing.T
	random *rand.Rand
	disk   *disk
	store  *outcomes.Store
	model  map[string]string
	used   [][]byte
}

const tableBytes = 2 << 10

func newTrial(t *testing.T, seed uint64) *trial {
	d := &disk{Store: memkv.New()}
	return &trial{T: t, random: rand.New(rand.NewPCG(seed, 0)), disk: d, store: must(outcomes.Open(d, tableBytes)), model: map[string]string{}}
}

// drawRange returns a half, a quarter or an eighth, as if shards split.
func (t *trial) drawRange() wire.Range {
	width := uint32(1) << (29 + t.random.IntN(3))
	first := t.random.Uint32() / width * width
	return wire.Range{First: first, Last: first + width - 1}
}

func (t *trial) drawChange(window uint64, notAfter int) outcomes.Change {
	c := outcomes.Change{Window: window, Places: t.drawRange(), Value: fmt.Append(nil, "outcome ", len(t.used))}
	var place, id memory.Hash
	binary.BigEndian.PutUint32(place[:], []uint32{c.Places.First, c.Places.Last}[t.random.IntN(2)])
	binary.BigEndian.PutUint64(id[4:], t.random.Uint64())
	c.Key = layout.DatedRequest(window, place, id, memory.Time(notAfter))
	t.model[string(c.Key)], t.used = string(c.Value), append(t.used, c.Key)
	return c
}

func (t *trial) remember() {
	var changes []outcomes.Change
	for range 1 + t.random.IntN(6) {
		changes = append(changes, t.drawChange(255+t.random.Uint64N(2), 1+len(t.used)+t.random.IntN(50)))
	}
	must(0, t.store.Commit(t.disk.Batch(), changes))
}

func (t *trial) forget(window uint64, places wire.Range) {
	span := layout.DatedRequests(window, places)
	must(0, t.store.Commit(t.disk.Batch(), []outcomes.Change{{Window: window, Places: layout.RangeOfDated(span)}}))
	maps.DeleteFunc(t.model, func(key, _ string) bool { return span.Contains([]byte(key)) })
}

// seal forgets a window beside a Seal, or loses power before its last commit, or neither.
func (t *trial) seal() {
	var left *memkv.Store
	switch t.random.IntN(12) {
	case 0:
		t.disk.beforeBatch = func() { t.forget(255, wire.Everywhere) }
	case 1:
		t.disk.beforeBatch = func() { t.disk.beforeBatch = func() { left = t.disk.Copy() } }
	}
	must(0, t.store.Seal())
	if t.disk.beforeBatch = nil; left != nil {
		t.disk.Store = left
		t.store = must(outcomes.Open(t.disk, 2*tableBytes))
	}
}

// view returns the check of a View of this moment.
func (t *trial) view() (check func()) {
	view, keys, span := t.store.View(), t.disk.Snapshot(), layout.DatedRequests(255+t.random.Uint64N(2), t.drawRange())
	var got, want []string
	for _, key := range slices.Sorted(maps.Keys(t.model)) {
		if span.Contains([]byte(key)) {
			want = append(want, t.model[key])
		}
	}
	return func() {
		for more := true; more; {
			room := 1 + t.random.IntN(9)
			more = false
			must(0, view.Scan(keys, span, func(key, value []byte) bool {
				if room--; room < 0 {
					span.Start, more = bytes.Clone(key), true
				} else {
					got = append(got, string(value))
				}
				return !more
			}))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("a scan finds %q, not %q", got, want)
		}
	}
}

func TestOutcomesMatchAMap(t *testing.T) {
	for seed := range uint64(20) {
		tr, check := newTrial(t, seed), func() {}
		for range 300 {
			switch tr.remember(); tr.random.IntN(20) {
			case 0:
				tr.forget(255+tr.random.Uint64N(2), tr.drawRange())
			case 1:
				tr.store = must(outcomes.Open(tr.disk, tableBytes))
			case 2, 3:
				check()
				check = tr.view()
			case 4, 5, 6, 7, 8, 9, 10:
				tr.seal()
			}
			for range 8 {
				key := tr.used[tr.random.IntN(len(tr.used))]
				if got := must(tr.store.Get(key)); string(got) != tr.model[string(key)] {
					t.Fatalf("seed %d: %x has %q, not %q", seed, key, got, tr.model[string(key)])
				}
			}
		}
		for len(tr.model) > 0 {
			tr.forget(255+tr.random.Uint64N(2), tr.drawRange())
		}
		tr.forget(255, wire.Everywhere)
		tr.forget(256, wire.Everywhere)
		for key := range tr.disk.Snapshot().Scan(layout.Everything()) {
			t.Fatalf("seed %d: all is forgotten, but not the key %x", seed, key)
		}
		if tr.store.HasFullTable() {
			t.Fatalf("seed %d: a table is left", seed)
		}
	}
}

func TestANewRequestHardlyEverReadsTheDisk(t *testing.T) {
	const requests = 10_000
	tr := newTrial(t, 1)
	for i := range requests {
		c := tr.drawChange(1, 1+i+tr.random.IntN(20))
		if must(tr.store.Get(c.Key)) != nil {
			t.Fatal("it is taken for a repeat")
		}
		must(0, errors.Join(tr.store.Commit(tr.disk.Batch(), []outcomes.Change{c}), tr.store.Seal()))
	}
	if tr.disk.snapshots > requests/50 {
		t.Errorf("%d of %d have", tr.disk.snapshots, requests)
	}
}

func TestShardsRememberBesideSealsAndViews(t *testing.T) {
	const each = 1500
	keys := memkv.New()
	store := must(outcomes.Open(keys, tableBytes))
	var shards, sealer sync.WaitGroup
	var done atomic.Bool
	sealer.Go(func() {
		for !done.Load() {
			must(0, store.Seal())
			runtime.Gosched()
		}
	})
	for shard := range byte(3) {
		shards.Go(func() {
			place := memory.Hash{shard}
			places := wire.Range{First: place.Point(), Last: place.Point()}
			key := func(i int) []byte {
				return layout.DatedRequest(1, place, memory.Hash{byte(i), byte(i >> 8)}, memory.Time(1+i))
			}
			for i := range each {
				must(0, store.Commit(keys.Batch(), []outcomes.Change{{Window: 1, Places: places, Key: key(i), Value: fmt.Append(nil, i)}}))
				if got := must(store.Get(key(i / 2))); string(got) != fmt.Sprint(i/2) {
					t.Errorf("outcome %d is %q", i/2, got)
				}
			}
			view, found := store.View(), 0
			must(0, view.Scan(keys.Snapshot(), layout.DatedRequests(1, places), func(_, _ []byte) bool { found++; return true }))
			if found != each {
				t.Errorf("a scan finds %d of %d", found, each)
			}
		})
	}
	shards.Wait()
	done.Store(true)
	sealer.Wait()
}
