package sim

import (
	"errors"
	"fmt"
	"runtime/metrics"
	"time"
)

// A watchdog ends the wait for a run that loops within one event, or in the checker,
// where the simulated time and the count of events both stand still.
type watchdog struct {
	every     time.Duration
	looks     int // counted, so that a paused machine fails no seed
	heapBytes uint64
}

// errAbandoned marks a run that goes on until the process ends.
var errAbandoned = errors.New("the run was abandoned")

// HeapLimit is the most live memory that a Sweep with so many workers may have.
func HeapLimit(workers int) uint64 { return 1<<30 + uint64(workers)<<28 }

func (d watchdog) watch(seed uint64, run func(seed uint64) *Result) *Result {
	done, ticker := make(chan *Result, 1), time.NewTicker(d.every)
	defer ticker.Stop()
	go func() { done <- run(seed) }()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for range d.looks {
		select {
		case result := <-done:
			return result
		case <-ticker.C:
		}
		if metrics.Read(live); live[0].Value.Uint64() > d.heapBytes {
			return &Result{Seed: seed, Err: fmt.Errorf("%w: it, or one beside it, has filled the heap to %d MiB", errAbandoned, live[0].Value.Uint64()>>20)}
		}
	}
	return &Result{Seed: seed, Err: fmt.Errorf("%w: it has not ended in %v", errAbandoned, time.Duration(d.looks)*d.every)}
}
