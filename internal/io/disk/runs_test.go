package disk_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/io/disk"
)

// Keys in runs, and keys cut short anywhere, spread over many tables.
func TestRunsReadAsOtherKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	few := func() uint64 { return []uint64{0, 1, 2, 1<<64 - 1}[random.IntN(4)] }
	pair := func() (a, b kv.Key) {
		run := kv.In(layout.OwnerSpace).Uint64(0).Uint64(few())
		switch random.IntN(4) {
		case 0:
			run = run.Byte(byte(layout.RowPart))
		case 1:
			run = run.Byte('n').Uint64(0).Uint64(few())
		case 2:
			run = run.Byte('i').Uint64(few())
		default:
			run = kv.In(layout.ExpirySpace).Uint64(few())
		}
		a, b = slices.Clone(run).Uint64(random.Uint64N(40)), run.Uint64(random.Uint64N(40))
		if random.IntN(8) == 0 {
			a = a[:1+random.IntN(len(a))]
		}
		if random.IntN(8) == 0 {
			b = b[:1+random.IntN(len(b))]
		}
		return a, b
	}
	read := func(r kv.Reader, a, b kv.Key) (found []string) {
		for key, value := range r.Scan(kv.Span{Start: a, End: b}) {
			found = append(found, fmt.Sprintf("%x=%s", key, value))
		}
		return append(found, string(r.Get(a)), string(r.Get(b)))
	}
	store, want := open(t, vfs.NewMem()), memkv.New()
	for n := range 3000 {
		a, b := pair()
		c, d := pair()
		var found [2][]string
		for i, s := range []kv.Store{store, want} {
			batch, snapshot := s.Batch(), s.Snapshot()
			switch {
			case n%97 == 0:
				batch.DeleteSpan(kv.Span{Start: a, End: b})
			case n%3 == 0:
				batch.Delete(a)
			default:
				batch.Set(a, fmt.Append(nil, "value ", n))
			}
			found[i] = slices.Concat(read(batch, a, b), read(batch, c, d), read(snapshot, a, b), read(snapshot, c, d))
			must(t, snapshot.Close())
			must(t, batch.Commit())
		}
		if !slices.Equal(found[0], found[1]) {
			t.Fatalf("step %d read %q, want %q", n, found[0], found[1])
		}
		if n%60 == 0 {
			must(t, disk.Flush(store))
		}
	}
	must(t, store.Close())
}
