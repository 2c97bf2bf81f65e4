package search

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A slow search relies on this when it weighs its last score again.
func TestToWeighTwiceIsToWeighByBothAges(t *testing.T) {
	weigh := func(score float64, seconds int) float64 {
		return Decay{HalfLife: time.Second, Newest: memory.Time(0).Add(time.Duration(seconds) * time.Second)}.Weigh(score, 0)
	}
	ages := []int{0, 1, 500, 899, 902, 1100, 1e9}
	for _, first := range ages {
		for _, second := range ages {
			once, twice := weigh(3, first+second), weigh(weigh(3, first), second)
			if once <= 0 || math.Abs(twice/once-1) > 1e-12 || once <= weigh(2.99, first+second) {
				t.Errorf("%d and %d half-lives give %g at once, and %g in turn", first, second, once, twice)
			}
		}
	}
}
