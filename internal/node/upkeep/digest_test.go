package upkeep

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/openbug"
)

func TestDigestsKeepToTheirRateInBytes(t *testing.T) {
	const draws = 1000
	for storeBytes, want := range map[uint64]float64{0: 0, 3600e6: 1e6, 60e9: 2e6, 2e12: 2e6} {
		var sum time.Duration
		for i := range draws {
			gap := digestGap(time.Hour, storeBytes, (float64(i)+0.5)/draws)
			if sum += gap; gap < time.Hour/2 {
				t.Fatalf("with %d bytes a gap is %v", storeBytes, gap)
			}
		}
		if got := float64(storeBytes) / (sum / draws).Seconds(); math.Abs(got-want) > 1000 {
			t.Errorf("a store of %d bytes hashes %.0f a second, want %.0f", storeBytes, got, want)
		}
	}
}

func TestALargeStoreIsComparedAsOftenAsAskedFor(t *testing.T) {
	if openbug.Reproduces(t, "a difference stays unseen") {
		return
	}
	if gap := digestGap(time.Hour, 60e9, 0.5); gap > 90*time.Minute {
		t.Errorf("in 60 GB a difference stays unseen for %v", gap)
	}
}
