package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// BenchmarkStoredEmbeddings times a search without an index, and a get with its embedding, on a node whose
// caches hold a tenth of the data. The owners' records came in turns, five at a time.
func BenchmarkStoredEmbeddings(b *testing.B) {
	const owners, rows, dimensions = 200, 300, 384
	keys := must(disk.Open(b.TempDir(), disk.Options{CacheBytes: 8 << 20}))
	defer keys.Close()
	s, random := newBenchOn(b, storeOn(keys, packed.Options{MemoryBytes: 8 << 20})), rand.New(rand.NewPCG(1, 1))
	s.store.random = nil
	embedding := func() memory.Vector {
		floats := make([]float32, dimensions)
		for i := range floats {
			floats[i] = float32(random.NormFloat64())
		}
		return memory.VectorOf(floats)
	}
	for first := 0; first < rows; first += 5 {
		for owner := range owners {
			var ops []wire.Op
			for row := first; row < first+5; row++ {
				op := put(fmt.Sprint("notes/", row), `"a note"`, forever)
				op.Embedding = embedding()
				ops = append(ops, op)
			}
			s.ok(fmt.Sprint(owner), ops...)
		}
	}
	get := on(wire.Get, "notes/7")
	get.WithEmbeddings = true
	for name, op := range map[string]wire.Op{"get": get, "search": {Kind: wire.Search, Embedding: embedding(), Limit: 1}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				req := s.request(fmt.Sprint(random.IntN(owners)), op)
				snapshot := s.store.SnapshotOf(s.state.Place(req.Owner))
				resp, _, err := readFrom(s.state, snapshot, req, s.now, nil)
				if must(0, snapshot.Close()); err != nil || resp.Err != nil || resp.Results[0].Records.Len() != 1 {
					b.Fatal(resp, err)
				}
			}
		})
	}
}
