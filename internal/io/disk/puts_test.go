package disk_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// BenchmarkPuts is what a put costs a replica below its shard: the search for a repeat, the commit,
// write-back and Pebble. Its cpu-ns/op has the background work too, and settles after a million.
func BenchmarkPuts(b *testing.B) {
	for _, owners := range []int{2000, 200_000} {
		for _, ids := range []string{"keyed", "dated"} {
			b.Run(fmt.Sprint(owners, "-", ids), func(b *testing.B) { benchmarkPuts(b, owners, ids == "dated") })
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func benchmarkPuts(b *testing.B, owners int, dated bool) {
	keys, err := disk.Open(b.TempDir(), disk.Options{CacheBytes: 122 << 20})
	must(b, err)
	store, err := packed.Open(keys, packed.Options{MemoryBytes: 390 << 20})
	must(b, err)
	source := rand.NewChaCha8([32]byte{})
	places, revisions := make([]memory.Hash, owners), make([]uint64, owners)
	for i := range places {
		_, _ = source.Read(places[i][:])
	}
	busy, value, row := rand.NewZipf(rand.New(source), 1.01, 10, uint64(owners-1)), make([]byte, 400), []byte(nil)
	name, began := memory.Name{Owner: "somebody", Namespace: memory.NewNamespace("working")}, cpuTime()
	for i := uint64(1); b.Loop(); i++ {
		var id memory.Hash
		_, _ = source.Read(id[:])
		owner, batch := busy.Uint64(), store.Batch()
		place, outcome := places[owner], make([]byte, 50)
		if key := layout.DatedRequest(1, place, id, memory.Time(10*i+uint64(id[0]))); dated {
			batch.Get(key)
			batch.Remember(wire.Everywhere, key, outcome)
		} else {
			key = layout.Request(1, place, id)
			batch.Get(key)
			batch.Set(key, outcome)
		}
		revisions[owner]++
		name.Key = strconv.FormatUint(i, 10)
		row = append(codec.Append(row[:0], &name), value...)
		batch.SetRow(place, packed.Row{Revision: revisions[owner], Lapses: memory.LastTime, Bytes: row})
		batch.Set(layout.EraseState(place), id[:12])
		batch.Set(layout.ShardTime(1), id[:])
		if err := batch.Commit(); err != nil {
			b.Fatal(err)
		}
		for i%64 == 0 && (store.HasJob() || store.Outcomes().HasFullTable()) {
			must(b, errors.Join(store.Outcomes().Seal(), store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit()))
		}
	}
	b.ReportMetric(float64(cpuTime()-began)/float64(b.N), "cpu-ns/op")
	must(b, keys.Close())
}
