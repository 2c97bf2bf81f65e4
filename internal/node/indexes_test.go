package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// The same calls go to a node that has no room for an index.
func TestIndexesChangeNoSearch(t *testing.T) {
	c, random := newCluster(t, 1), rand.New(rand.NewPCG(1, 2))
	scanning := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.CacheBytes = 4 << 10 })
	do := func(op wire.Op) {
		c.do(op)
		scanning.do(op)
	}
	vector := func() memory.Vector {
		floats := make([]float32, 40)
		for i := range floats {
			floats[i] = float32(random.NormFloat64())
		}
		return memory.VectorOf(floats)
	}
	namespace := func() memory.Namespace { return memory.NewNamespace(fmt.Sprint(random.IntN(2))) }
	hits := func(c *cluster, op wire.Op) (found []string) {
		result := c.do(op)
		if err := result.Records.Each(func(r memory.Record) { found = append(found, fmt.Sprint(r.Revision, r.Score)) }); err != nil {
			t.Fatal(err)
		}
		return found
	}
	for step := range 2000 {
		switch key, what := fmt.Sprint(random.IntN(80)), random.IntN(500); {
		case what == 0:
			do(wire.Op{Kind: wire.EraseNamespace, Namespace: namespace()})
		case what < 8:
			do(wire.Op{Kind: wire.EraseKey, Namespace: namespace(), Key: key})
		case what < 20:
			c.wait(time.Second)
			scanning.wait(time.Second)
		case what < 300:
			op := put(key, time.Duration(1+random.IntN(10))*time.Second)
			op.Namespace, op.Embedding, op.Unindexed = namespace(), vector(), what < 40
			if what%16 == 0 { // which lies apart, where a read of memory alone does not reach
				op.Value = fmt.Appendf(nil, "[1%*s]", 9000, "")
			}
			do(op)
		default:
			op := wire.Op{Kind: wire.Search, Namespace: namespace(), Embedding: vector(), Query: "1"[:step%2], Limit: 5}
			if step%4 == 1 {
				op.Embedding = nil
			}
			if got, want := hits(c, op), hits(scanning, op); !slices.Equal(got, want) {
				t.Fatalf("step %d: a search finds %v, want %v", step, got, want)
			}
		}
	}
	const leastIndexBytes = 2 << 10
	if with, without := c.members[0].node.ShelfBytes(), scanning.members[0].node.ShelfBytes(); with < leastIndexBytes || without >= leastIndexBytes {
		t.Errorf("an index was not held against a scan: the shelves have %d and %d bytes", with, without)
	}
}

func TestIndexesHideNoEmbeddingOfAnotherSize(t *testing.T) {
	c := newCluster(t, 1)
	save := func(key string, ttl time.Duration, floats ...float32) {
		op := put(key, ttl)
		op.Embedding = memory.VectorOf(floats)
		c.do(op)
	}
	for i := range 40 {
		save(fmt.Sprint(i), time.Hour, 1, float32(i))
	}
	save("old", 5*time.Second, 1, 2, 3)
	search := wire.Op{Kind: wire.Search, Embedding: memory.VectorOf([]float32{1, 0}), Limit: 1}
	for range 4 { // the first ones make the index
		m := c.members[0]
		if refusal := m.refusalOf(m.request(search)); refusal == nil || refusal.Code != memory.InvalidRequest {
			t.Fatalf("a search that leaves a memory out got %v", refusal)
		}
	}
	c.wait(6 * time.Second)
	if result := c.do(search); result.Records.Len() != 1 {
		t.Errorf("found %d once the other had expired", result.Records.Len())
	}
}

func TestOnlyASecondSearchMakesAnIndexAndAPurgeDropsIt(t *testing.T) {
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.PurgeWithin = 8 * time.Second })
	bytes := c.members[0].node.ShelfBytes
	for i := range 100 {
		c.do(put(fmt.Sprint(i), time.Hour))
	}
	for searches, want := range [][2]int{{0, 0}, {1, 1000}, {4000, 20_000}} {
		if bytes() < want[0] || bytes() > want[1] {
			t.Errorf("after %d searches the node keeps %d bytes, want %v", searches, bytes(), want)
		}
		c.do(wire.Op{Kind: wire.Search, Query: "1", Limit: 1})
	}
	if c.wait(8 * time.Second); bytes() != 0 {
		t.Errorf("a purge has left %d bytes", bytes())
	}
}

func TestALargeIndexIsMadeAfterTheFirstSearchAndBesideLaterOnes(t *testing.T) {
	const records, leastBytes = 3000, 3000 * 40
	search := wire.Op{Kind: wire.Search, Query: "w7", Embedding: memory.VectorOf([]float32{1, 7}), Limit: 3}
	keysOf := func(result wire.Result) (keys []string) {
		if err := result.Records.Each(func(r memory.Record) { keys = append(keys, r.Key) }); err != nil {
			t.Fatal(err)
		}
		return keys
	}
	for name, beside := range map[string][]wire.Op{"alone": nil, "in a batch that writes": {put("note", time.Hour)}} {
		c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.CacheBytes = 64 << 20 })
		m := c.members[0]
		for first := 0; first < records; first += 500 {
			var puts []wire.Op
			for i := first; i < first+500; i++ {
				op := put(fmt.Sprint(i), time.Hour)
				op.Value, op.Embedding = fmt.Appendf(nil, `"w%d"`, i), memory.VectorOf([]float32{1, float32(i)})
				puts = append(puts, op)
			}
			c.do(get("k"))
			m.submit(c.request(puts...))
			c.wait(time.Second)
		}
		first := m.submit(c.request(append([]wire.Op{search}, beside...)...))
		c.wait(time.Second)
		if got := keysOf(first.Results[0]); got[0] != "7" || m.node.ShelfBytes() < leastBytes {
			t.Fatalf("%s: the first search found %v, and left %d bytes", name, got, m.node.ShelfBytes())
		}
		built := m.node.ShelfBytes()
		c.do(wire.Op{Kind: wire.EraseKey, Key: "7"})
		got := keysOf(c.do(search))
		if c.wait(time.Second); len(got) != 3 || slices.Contains(got, "7") || m.node.ShelfBytes() > built*11/10 {
			t.Errorf("%s: after an erase it finds %v, and has grown from %d to %d bytes", name, got, built, m.node.ShelfBytes())
		}
	}
}

// A failed read looks like the end of the rows, and a search on memory alone closes no snapshot that would report it.
func TestNoSearchIsAnsweredFromAnIndexThatAFailedReadHasCutShort(t *testing.T) {
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.CacheBytes = 64 << 20 })
	m := c.members[0]
	for first := 0; first < 3000; first += 500 {
		var puts []wire.Op
		for i := first; i < first+500; i++ {
			op := put(fmt.Sprint(i), time.Hour)
			op.Value = fmt.Appendf(nil, `"w%d"`, i)
			puts = append(puts, op)
		}
		c.do(get("k"))
		m.submit(c.request(puts...))
		c.wait(time.Second)
	}
	search := wire.Op{Kind: wire.Search, Query: "w7", Limit: 3}
	c.do(search)
	c.do(search)
	c.wait(time.Second)
	m.mayStop = true
	m.disk.Fail(memkv.Reads, errors.New("injected"))
	resp := m.submit(c.request(search))
	if c.wait(time.Second); resp.Results != nil {
		t.Error("a search was answered from an index, after a read had failed")
	}
}
