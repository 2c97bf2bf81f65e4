package search

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestProductsAreTheSameOnEveryMachine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(1, 5*lanes).Draw(t, "dimensions")
		floats := rapid.SliceOfN(rapid.Float32Range(-math.MaxFloat32, math.MaxFloat32), n, n)
		query := NewNearest(memory.VectorOf(floats.Draw(t, "query")), 1).query
		v := memory.VectorOf(floats.Draw(t, "v"))
		var plain sums
		plain.add(query, v)
		dot, squares := Products(query, v)
		if dot != total(&plain.dot) || squares != total(&plain.squares) {
			t.Fatalf("got %g and %g, but %g and %g without vector instructions", dot, squares, total(&plain.dot), total(&plain.squares))
		}
		var want float64
		for i := range n {
			want += float64(v.At(i)) * float64(v.At(i))
		}
		if math.Abs(squares-want) > want*1e-12 {
			t.Fatalf("the squares sum to %g, want %g", squares, want)
		}
	})
}
