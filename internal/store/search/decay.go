package search

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Decay halves a score for each half-life of its record's age. The zero Decay leaves scores alone.
//
// Ages count from the newest of the selected records. The present would give the same order, but scores would
// then change between two pages, and all those of an owner who has long been away would be next to zero.
type Decay struct {
	HalfLife time.Duration
	Newest   memory.Time
}

// faint is where a score stops halving. Floats would soon round it to zero, and the order of old records would be lost.
// Below it, n more halvings divide by 1+n instead, which keeps that order.
const faint = 0x1p-900

// Weigh never raises a score, and keeps the order of those of one age. So a negative cosine stays as it is.
// To weigh a score twice is to weigh it once by both ages.
func (d Decay) Weigh(score float64, updatedAt memory.Time) float64 {
	if d.HalfLife == 0 || score <= 0 {
		return score
	}
	halvings := float64(d.Newest-updatedAt) / float64(d.HalfLife.Microseconds())
	if score < faint {
		return faint / (faint/score + halvings)
	}
	if weighed := score * math.Exp2(-halvings); weighed >= faint {
		return weighed
	}
	return faint / (1 + max(0, halvings-math.Log2(score/faint)))
}
