package cache_test

// Package shard's tests hold the reads of heads to those of the keys.

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/cache"
	"github.com/lanternway/lethe/internal/store/erase"
)

func open(t *testing.T, store *memkv.Store, f *cache.Fill) *cache.Fill {
	snapshot := store.Snapshot()
	defer snapshot.Close()
	if _, err := f.Open(snapshot); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestABatchReadsTheStoresEraseStates(t *testing.T) {
	for seed := range uint64(40) {
		random, store := rand.New(rand.NewPCG(seed, 1)), memkv.New()
		budget := &cache.Budget{Limit: []int64{2 << 10, 10 << 20}[seed%2]}
		c := cache.New(budget)
		b, late := c.NewBatch(new(sync.Mutex)), []*cache.Fill(nil)
		for range 1000 {
			b.Begin(store.Batch())
			for range random.IntN(6) {
				place := memory.Hash{0: byte(random.IntN(6))}
				key := layout.EraseState(place)
				if got, want := b.Get(key), b.Batch.Get(key); !bytes.Equal(got, want) || (got == nil) != (want == nil) {
					t.Fatalf("seed %d: a batch reads %x, and the store has %x", seed, got, want)
				}
				switch n := random.IntN(40); {
				case n == 0:
					b.Reset()
				case n == 1:
					b.DeleteSpan(layout.Owner(place))
				case n < 5:
					b.Delete(key)
				case n < 15:
					late = append(late, open(t, store, c.Begin(place, 1)))
				default:
					(&erase.State{Revision: random.Uint64()}).Store(b, place)
				}
			}
			if err := b.Commit(); err != nil {
				t.Fatal(err)
			}
			for ; len(late) > 0 && random.IntN(2) == 0; late = late[1:] {
				c.End(late[0], true, 0)
			}
			if budget.Used() > budget.Limit {
				t.Fatalf("seed %d: %d bytes are cached, of %d allowed", seed, budget.Used(), budget.Limit)
			}
		}
		if c.Clear(); budget.Used() != 0 {
			t.Fatalf("seed %d: %d bytes are left after Clear", seed, budget.Used())
		}
	}
}

func TestOwnersOfOneTurnDoNotPushOutThoseOfMany(t *testing.T) {
	store, c := memkv.New(), cache.New(&cache.Budget{Limit: 100 << 10}) // about 100 empty heads
	turn := func(place memory.Hash, now time.Duration) (hit bool) {
		if hit = c.Head(place, now) != nil; !hit {
			c.End(open(t, store, c.Begin(place, 1)), true, now)
		}
		for range 8 {
			c.Head(place, now)
		}
		return hit
	}
	for i := range 20_000 {
		now := time.Duration(i) * time.Millisecond
		if i > 1000 {
			turn(memory.Hash{1, byte(i), byte(i >> 8)}, now)
		}
		// Between two turns of one of these come more strangers than would fit.
		if every := 1 + 2*min(i/1000, 1); i%every == 0 && !turn(memory.Hash{2, byte(i / every % 50)}, now) && i > 50 {
			t.Fatalf("a regular owner missed at turn %d", i)
		}
	}
}

func TestReadsWaitForTheOneThatLoads(t *testing.T) {
	store, c := memkv.New(), cache.New(&cache.Budget{Limit: 1 << 20})
	var place memory.Hash
	first := open(t, store, c.Begin(place, 1))
	if c.Await(place, func() {}) {
		t.Fatal("a lone read loads its owner")
	}
	second := open(t, store, c.Begin(place, 1))
	if !c.Await(place, func() {}) || c.Await(memory.Hash{1}, func() {}) {
		t.Fatal("a read must wait for the load of its own owner, and for no other")
	}
	c.Clear()
	if len(c.End(first, true, 0).Waiting) != 0 || len(c.End(second, false, 0).Waiting) != 1 || c.Await(place, func() {}) {
		t.Fatal("the end of a load, good or bad, must hand back the reads that waited")
	}
}
