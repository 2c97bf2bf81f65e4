package upkeep

import (
	"math"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestHalve(t *testing.T) {
	for name, test := range map[string]struct {
		weights map[uint32]uint64 // by point
		want    uint32
	}{
		"even":                       {map[uint32]uint64{10: 1, 20: 1, 30: 1, 40: 1}, 21},
		"a heavy owner goes up":      {map[uint32]uint64{10: 3, 20: 6, 30: 1}, 20},
		"a heavy owner goes down":    {map[uint32]uint64{10: 1, 20: 6, 30: 3}, 21},
		"one owner has nearly all":   {map[uint32]uint64{10: 1, 20: 8, 30: 1}, 0},
		"one owner at the very end":  {map[uint32]uint64{math.MaxUint32: 5}, 0},
		"owners at both of the ends": {map[uint32]uint64{0: 4, math.MaxUint32: 5}, math.MaxUint32},
		"nothing":                    {nil, 0},
	} {
		var total uint64
		for _, weight := range test.weights {
			total += weight
		}
		got := halve(wire.Everywhere, total, func(point uint32) (below uint64) {
			for at, weight := range test.weights {
				if at < point {
					below += weight
				}
			}
			return below
		})
		if got != test.want {
			t.Errorf("%s: cut at %d, want %d", name, got, test.want)
		}
	}
}
