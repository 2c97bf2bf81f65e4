package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func embedded(path, text string, x float32) wire.Op {
	op := put(path, fmt.Sprintf(`{"text":%q}`, text), forever)
	op.Embedding = memory.VectorOf([]float32{x, 1})
	return op
}

// scans are the reads that have no walk's cursor to be found again by.
func scans(offset, limit int) map[string]wire.Op {
	toward := memory.VectorOf([]float32{1, 0})
	return map[string]wire.Op{
		"text":       {Kind: wire.Search, Query: "tea", Offset: offset, Limit: limit},
		"embedding":  {Kind: wire.Search, Embedding: toward, Offset: offset, Limit: limit},
		"fused":      {Kind: wire.Search, Query: "tea", Embedding: toward, Offset: offset, Limit: limit},
		"by age":     {Kind: wire.Search, Embedding: toward, Ranking: &wire.Ranking{HalfLife: time.Second}, Offset: offset, Limit: limit},
		"namespaces": {Kind: wire.ListNamespaces, Offset: offset, Limit: limit},
		"offset":     {Kind: wire.List, Filter: []byte(`{"text":"tea"}`), Offset: offset, Limit: limit},
	}
}

func TestASlowScanIsFoundAgainAtACostThatDoesNotGrow(t *testing.T) {
	longtest.Mark(t)
	for name, op := range scans(1, 3) {
		t.Run(name, func(t *testing.T) {
			staysFlat(t, 300, func(b *bench, rows int) int {
				for i := range 4 {
					b.ok("ada", embedded(fmt.Sprint("hits/", i, "/k"), "tea", float32(10+i)))
				}
				for i := range rows {
					b.ok("ada", embedded(fmt.Sprint("others/", i), "milk", -1))
				}
				slow, _ := b.do(b.tick(), b.request("ada", op), func() bool { return true })
				b.ok("ada", embedded("hits/1/k", "tea", 11))
				again := op
				again.Cursor = slow.Results[0].Report
				got, bytes := b.bytesOf("ada", again)
				if want := b.ok("ada", op); got.Records.Len() != 3 || !reflect.DeepEqual(records(got), records(want)) {
					t.Errorf("found again %v, want %v", records(got), records(want))
				}
				return bytes
			})
		})
	}
}

// A search by text keeps its first statistics, so only the other scans must be equal.
func TestAScanThatIsFoundAgainEqualsAFreshOne(t *testing.T) {
	for seed := range uint64(200) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 0))
		change := func(times int) {
			for range times {
				path := fmt.Sprint(random.IntN(8), "/", random.IntN(3))
				if random.IntN(4) == 0 {
					b.ok("ana", on(wire.EraseKey, path))
				} else {
					b.ok("ana", embedded(path, []string{"tea", "milk"}[random.IntN(2)], float32(random.IntN(9)-4)))
				}
			}
		}
		change(30)
		for _, name := range []string{"embedding", "namespaces", "offset"} {
			op := scans(random.IntN(3), 1+random.IntN(9))[name]
			again := op
			for range 1 + random.IntN(3) {
				if slow := b.slowPage(again); slow.Ranked != nil {
					again.Cursor = slow.Report
				}
				change(random.IntN(5))
			}
			if got, want := records(b.ok("ana", again)), records(b.ok("ana", op)); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, %s: found again %v, want %v", seed, name, got, want)
			}
		}
	}
}
