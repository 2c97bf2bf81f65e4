package sim

import (
	"math"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/lanternway/lethe/internal/verify/longtest"
)

func TestASweepNamesTheSeedThatNeverEnds(t *testing.T) {
	runtime.GC() // which measures the live heap
	for words, heapBytes := range map[string]uint64{"has not ended in 1m0s": math.MaxUint64, "filled the heap": 1} {
		synctest.Test(t, func(t *testing.T) {
			never := make(chan struct{})
			defer close(never)
			var total Tally
			var last *Result
			for last = range sweep(Seeds(1, 10), 1, watchdog{time.Second, 60, heapBytes}, func(seed uint64) *Result {
				if seed == 3 {
					<-never
				}
				return &Result{Seed: seed}
			}) {
				total.Add(&last.Tally)
			}
			if last.Seed != 3 || last.Err == nil || !strings.Contains(last.Err.Error(), words) {
				t.Errorf("the sweep ended with seed %d: %v", last.Seed, last.Err)
			}
		})
	}
}

// What outlives a collection sets the size of the next, and a sweep would grow without end.
func TestOneCollectionFreesARun(t *testing.T) {
	longtest.Mark(t)
	trace := new(strings.Builder) // which only the run refers to
	held := weak.Make(trace)
	Run(1, Options{Trace: trace})
	if runtime.GC(); held.Value() != nil {
		t.Error("something still refers to the run")
	}
}
