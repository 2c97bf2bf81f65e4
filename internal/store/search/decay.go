package search

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Decay halves a score for each half-life of its record's age. The zero Decay leaves scores alone.
//
// Ages count from the newest of the selected records. The present would give the same order, but scores would
// then change between two pages, and all those of an owner who has long been away would round to zero.
type Decay struct {
	HalfLife time.Duration
	Newest   memory.Time
}

// Weigh never raises a score, and keeps the order of those of one age. So a negative cosine stays as it is.
func (d Decay) Weigh(score float64, updatedAt memory.Time) float64 {
	if d.HalfLife == 0 || score <= 0 {
		return score
	}
	return score * math.Exp2(float64(updatedAt-d.Newest)/float64(d.HalfLife.Microseconds()))
}
