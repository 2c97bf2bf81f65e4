package cache_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/cache"
)

// A rig draws writes and reads on a few places, and holds the cache to the store.
type rig struct {
	*rand.Rand
	t      *testing.T
	store  *memkv.Store
	budget *cache.Budget
	cache  *cache.Cache
	late   []*cache.Recorder // fills that have yet to land
	hits   int
}

func (r *rig) place() memory.Hash { return memory.Hash{0: byte(r.IntN(3)), 15: byte(r.IntN(2))} }

func (r *rig) key(place memory.Hash) kv.Key {
	key := kv.In(layout.OwnerSpace).Bytes(place[:])
	if r.IntN(8) == 0 {
		return key.Byte('a')
	}
	return key.Byte("bi"[r.IntN(2)]).Byte(byte(r.IntN(12)))
}

func (r *rig) write(b *cache.Batch) {
	b.Begin(r.store.Batch())
	for range r.IntN(6) {
		switch key := r.key(r.place()); r.IntN(40) {
		case 0:
			b.Reset()
		case 1:
			b.DeleteSpan(kv.Under(key))
		case 2, 3, 4, 5, 6, 7, 8, 9:
			b.Delete(key)
		default:
			if got, want := b.Get(key), b.Batch.Get(key); describe(got) != describe(want) {
				r.t.Fatalf("a batch reads %s, and the store has %s", describe(got), describe(want))
			}
			b.Set(key, bytes.Repeat([]byte{byte(r.Uint32())}, []int{0, 1, 9000}[r.IntN(3)]))
		}
	}
	if err := b.Commit(); err != nil {
		r.t.Fatal(err)
	}
}

func describe(value []byte) string {
	return fmt.Sprintf("(%v %d %.1x)", value != nil, len(value), value)
}

func (r *rig) read() {
	place := r.place()
	point, limit := r.key(place), r.IntN(8)
	span := kv.Under(kv.In(layout.OwnerSpace).Bytes(place[:]).Byte('b'))
	if r.IntN(4) == 0 {
		span.Start = append(span.Start, byte(r.IntN(12)))
	}
	query := func(from kv.Reader) (found string) {
		left := limit
		for key, value := range from.Scan(span) {
			if found += fmt.Sprintf("%x%s", key, describe(value)); left == 0 {
				break
			}
			left--
		}
		return found + describe(from.Get(point))
	}

	snapshot := r.store.Snapshot()
	defer snapshot.Close()
	want := query(snapshot)
	if cached := r.cache.Reader(place); cached != nil {
		if got := query(cached); !cached.Missed {
			if r.hits++; got != want {
				r.t.Fatalf("the cache has %s, and the store %s", got, want)
			}
			return
		}
	}
	recorder := r.cache.Record(snapshot, place)
	recorder.Prefetch(kv.Span{Start: span.Start[:18], End: kv.In(layout.OwnerSpace).Bytes(place[:]).Byte('n')})
	if got := query(recorder); got != want {
		r.t.Fatalf("a recorder reads %s, and the store has %s", got, want)
	}
	r.late = append(r.late, recorder)
}

func TestCacheAgreesWithTheStore(t *testing.T) {
	for seed := range uint64(40) {
		budget := &cache.Budget{Limit: []int64{100 << 10, 10 << 20}[seed%2]}
		r := &rig{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, store: memkv.New(), budget: budget, cache: cache.New(budget)}
		batch := r.cache.NewBatch(new(sync.Mutex))
		for range 3000 {
			switch step := r.IntN(10); {
			case step == 0:
				r.write(batch)
			case step < 7 && len(r.late) > 0:
				r.cache.Fill(r.late[0])
				r.late = r.late[1:]
			default:
				r.read()
			}
			if budget.Used() > budget.Limit {
				t.Fatalf("seed %d: %d bytes are cached, of %d allowed", seed, budget.Used(), budget.Limit)
			}
		}
		if r.cache.Clear(); budget.Used() != 0 || r.hits < 50 {
			t.Fatalf("seed %d: %d hits, and %d bytes left after Clear", seed, r.hits, budget.Used())
		}
	}
}

func TestAnOwnerThatOutgrowsItsRunStaysCached(t *testing.T) {
	store, budget := memkv.New(), &cache.Budget{Limit: 1 << 30}
	c := cache.New(budget)
	var place memory.Hash
	key := func(part byte, n uint32) kv.Key {
		return kv.In(layout.OwnerSpace).Bytes(place[:]).Byte(part).Uint32(^n)
	}
	for range 5 { // enough misses to have it loaded whole
		snapshot := store.Snapshot()
		recorder := c.Record(snapshot, place)
		recorder.Prefetch(kv.Span{Start: key('b', 1<<20), End: key('n', 0)})
		snapshot.Close()
		c.Fill(recorder)
	}

	batch, want := c.NewBatch(new(sync.Mutex)), map[string][]byte{}
	write := func(key, value []byte) {
		if batch.Begin(store.Batch()); value == nil {
			batch.Delete(key)
		} else {
			batch.Set(key, value)
		}
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
		want[string(key)] = value
	}
	for n := range uint32(600) {
		write(key('b', n), fmt.Appendf(nil, "%500d", n))
		write(key('i', n), fmt.Append(nil, n))
	}
	for n := range uint32(50) {
		write(key('b', 3*n), []byte("changed"))
		write(key('b', 3*n+1), nil)
	}
	for key, value := range want {
		r := c.Reader(place)
		if got := r.Get([]byte(key)); !bytes.Equal(got, value) || r.Missed {
			t.Fatalf("key %x: got %q, want %q; missed: %v", key, got, value, r.Missed)
		}
	}

	for n := range uint32(20_000) {
		write(key('b', 600+n), make([]byte, 1000))
	}
	if budget.Used() > 5<<20 {
		t.Fatalf("writes alone gave one owner %d bytes", budget.Used())
	}
	for key, value := range want {
		if r := c.Reader(place); !bytes.Equal(r.Get([]byte(key)), value) && !r.Missed {
			t.Fatalf("key %x was let go, and now passes for absent", key)
		}
	}
}
