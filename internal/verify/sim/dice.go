package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// dice are a run's only randomness.
type dice struct{ *rand.Rand }

// oneIn is never true for zero.
func (d dice) oneIn(n int) bool { return n > 0 && d.IntN(n) == 0 }

func (d dice) between(low, high time.Duration) time.Duration {
	return low + time.Duration(d.Int64N(int64(high-low)+1))
}

// anyScale makes each order of magnitude from low to high equally likely.
func (d dice) anyScale(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), d.Float64()))
}

func (d dice) fill(b []byte) {
	for i := range b {
		b[i] = byte(d.Uint32())
	}
}

func pick[T any](d dice, among ...T) T { return among[d.IntN(len(among))] }
