package search

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestASieveChangesNoResult(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, draw := range map[string]func(i int) float64{
		"normal":          func(int) float64 { return random.NormFloat64() },
		"all alike":       func(int) float64 { return 1 + random.NormFloat64()/1000 },
		"all the same":    func(int) float64 { return -3 },
		"one large":       func(i int) float64 { return random.NormFloat64() + 300/math.Pow(float64(i+1), 9) },
		"tiny":            func(int) float64 { return (random.Float64() + 1) * 1e-44 },
		"huge and sparse": func(i int) float64 { return float64(random.IntN(20)/19+1/(i+1)) * 3e38 / 2 },
	} {
		for _, dimensions := range []int{1, 3, 33, 384, memory.MaxDimensions} {
			vector := func() memory.Vector {
				floats := make([]float32, dimensions)
				for i := range floats {
					floats[i] = float32(draw(i))
				}
				return memory.VectorOf(floats)
			}
			query, vectors := vector(), make([]memory.Vector, min(500, 300_000/dimensions))
			plain, sieved, sketches := NewNearest(query, 5), NewNearest(query, 5), []Sketch{}
			for i := range vectors {
				vectors[i] = vector()
				plain.Offer(uint64(i), vectors[i])
				sketches = append(sketches, NewSketch(uint64(i), vectors[i]))
			}
			fetched := 0
			NewSieve(query, sketches).Release(sieved, func(id uint64) memory.Vector { fetched++; return vectors[id] })
			if !slices.Equal(sieved.Best(), plain.Best()) {
				t.Errorf("%s, %d dimensions: got %v, want %v", name, dimensions, sieved.Best(), plain.Best())
			}
			if name == "normal" && dimensions == 384 && fetched > 20 {
				t.Errorf("%d embeddings were fetched for 5 hits", fetched)
			}
		}
	}
}
