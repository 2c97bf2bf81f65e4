package search_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

func TestLeastEqualsASortWhateverFitsInMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(rapid.IntRange(0, 60), 30, 200).Draw(t, "names")
		count, bytes := rapid.IntRange(0, 70).Draw(t, "count"), rapid.SampledFrom([]int{1, 100 << 10, 700 << 10, 3 << 20}).Draw(t, "bytes")
		least := search.NewLeast(count, search.Order[int]{
			Compare: func(a, b int) int { return a - b },
			Clone:   func(name int) int { return name },
			Bytes:   func(int) int { return bytes },
			Of:      func(id uint64) (int, bool) { return names[id], true },
		})
		for id, name := range names {
			least.Offer(uint64(id), name)
		}
		var want []uint64
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			want = append(want, uint64(slices.Index(names, name)))
		}
		if got, want := least.IDs(), want[:min(count, len(want))]; !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAListingDoesNotHoldTheNamespacesBeforeItsOffset(t *testing.T) {
	const count = 10_000
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	of := func(id uint64) (memory.Namespace, bool) {
		return memory.NewNamespace(fmt.Sprintf("%s%05d", strings.Repeat("n", 3000), id)), true
	}
	before, listing := heap(), search.NewNamespaces(search.NamespaceQuery{Offset: count - 1, Limit: 1}, of)
	for id := range uint64(count) {
		ns, _ := of(id)
		listing.Offer(id, ns)
	}
	held := heap() - before
	if ids := listing.IDs(); held > 8<<20 || len(ids) != count || !slices.IsSorted(ids) {
		t.Errorf("it held %d bytes, and found %d namespaces", held, len(ids))
	}
}
