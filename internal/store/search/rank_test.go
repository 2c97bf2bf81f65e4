package search_test

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

func vector(floats ...float32) memory.Vector { return memory.VectorOf(floats) }

func TestCosineIgnoresMagnitude(t *testing.T) {
	scales := []float32{math.SmallestNonzeroFloat32, 0x1p-100, 1, 0x1p100, 0x1p125}
	for _, q := range scales {
		for _, s := range scales {
			n := search.NewNearest(vector(3*q, 4*q), 10)
			for id, v := range [][2]float32{{3, 4}, {4, 3}, {-4, 3}, {-3, -4}} {
				n.Offer(uint64(id), vector(v[0]*s, v[1]*s))
			}
			if want := []search.Hit{{0, 1}, {1, 0.96}, {2, 0}, {3, -1}}; !slices.Equal(n.Best(), want) {
				t.Errorf("at scales %g and %g: got %v, want %v", q, s, n.Best(), want)
			}
		}
	}
}

func TestNearestSkipsWhatItCannotCompare(t *testing.T) {
	n := search.NewNearest(vector(1, 2), 10)
	for _, v := range []memory.Vector{nil, vector(1), vector(1, 2, 3), vector(0, 0), vector(1, float32(math.Inf(1)))} {
		if n.Offer(1, v) || len(n.Best()) > 0 {
			t.Errorf("ranked %v", v.AppendTo(nil))
		}
	}
}

func TestNearestKeepsTheBest(t *testing.T) {
	// Few directions, so that ties are common.
	points := rapid.Custom(func(t *rapid.T) [2]float64 {
		return [2]float64{float64(rapid.IntRange(-3, 3).Draw(t, "x")), float64(rapid.IntRange(1, 2).Draw(t, "y"))}
	})
	rapid.Check(t, func(t *rapid.T) {
		q, keep := points.Draw(t, "query"), rapid.IntRange(0, 8).Draw(t, "keep")
		n := search.NewNearest(vector(float32(q[0]), float32(q[1])), keep)
		var want []search.Hit
		for i, p := range rapid.SliceOfN(points, 0, 60).Draw(t, "points") {
			id := uint64(i * 37 % 61)
			if !n.Offer(id, vector(float32(p[0]), float32(p[1]))) {
				t.Fatal("not ranked")
			}
			want = append(want, search.Hit{id, (p[0]*q[0] + p[1]*q[1]) / math.Sqrt((p[0]*p[0]+p[1]*p[1])*(q[0]*q[0]+q[1]*q[1]))})
		}
		slices.SortFunc(want, func(a, b search.Hit) int { return -cmp.Or(cmp.Compare(a.Score, b.Score), cmp.Compare(a.ID, b.ID)) })
		if want = want[:min(keep, len(want))]; !slices.Equal(n.Best(), want) {
			t.Fatalf("got %v, want %v", n.Best(), want)
		}
	})
}

func TestNamespacesPage(t *testing.T) {
	labels := func(most int, from ...string) *rapid.Generator[[]string] {
		return rapid.SliceOfN(rapid.SampledFrom(from), 0, most)
	}
	fits := func(pattern, labels []string, at int) bool {
		for i, label := range pattern {
			if at < 0 || at+i >= len(labels) || label != "*" && label != labels[at+i] {
				return false
			}
		}
		return true
	}
	rapid.Check(t, func(t *rapid.T) {
		prefix, suffix := labels(2, "*", "aa", "b").Draw(t, "prefix"), labels(1, "*", "b").Draw(t, "suffix")
		query := search.NamespaceQuery{
			Prefix: memory.NewNamespace(prefix...), Suffix: memory.NewNamespace(suffix...),
			MaxDepth: rapid.IntRange(0, 3).Draw(t, "depth"), Offset: rapid.IntRange(0, 3).Draw(t, "offset"), Limit: rapid.IntRange(1, 5).Draw(t, "limit"),
		}
		records := rapid.SliceOfN(labels(4, "", "aa", "b"), 20, 80).Draw(t, "records")
		n := search.NewNamespaces(query, func(id uint64) (memory.Namespace, bool) { return memory.NewNamespace(records[id]...), true })
		type witness struct {
			Namespace memory.Namespace
			ID        uint64
		}
		var got, want []witness
		for id, l := range records {
			n.Offer(uint64(id), memory.NewNamespace(l...))
			ns := memory.NewNamespace(l[:min(len(l), cmp.Or(query.MaxDepth, len(l)))]...)
			if fits(prefix, l, 0) && fits(suffix, l, len(l)-len(suffix)) && !slices.ContainsFunc(want, func(w witness) bool { return w.Namespace == ns }) {
				want = append(want, witness{ns, uint64(id)})
			}
		}
		slices.SortFunc(want, func(a, b witness) int { return slices.Compare(a.Namespace.Labels(), b.Namespace.Labels()) })
		for _, id := range n.IDs() {
			got = append(got, witness{query.Cut(memory.NewNamespace(records[id]...)), id})
		}
		if want = want[:min(len(want), query.Offset+query.Limit)]; !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
