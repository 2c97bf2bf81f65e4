package sim

import (
	"errors"
	"iter"
	"sync"
	"time"
)

// Sweep runs seeds on several goroutines, and yields the results as they come. It
// fails a run that hangs or fills the heap, and then starts no more.
func Sweep(seeds iter.Seq[uint64], workers int) iter.Seq[*Result] {
	limits := watchdog{every: time.Second, looks: 300, heapBytes: HeapLimit(workers)}
	return sweep(seeds, workers, limits, func(seed uint64) *Result { return Run(seed, Options{}) })
}

func sweep(seeds iter.Seq[uint64], workers int, limits watchdog, run func(seed uint64) *Result) iter.Seq[*Result] {
	return func(yield func(*Result) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		results, pending := make(chan *Result, workers), 0
		for seed := range seeds {
			if pending == workers {
				result := <-results
				if pending--; !yield(result) {
					return
				}
				if errors.Is(result.Err, errAbandoned) {
					break
				}
			}
			pending++
			running.Go(func() { results <- limits.watch(seed, run) })
		}
		for pending > 0 && yield(<-results) {
			pending--
		}
	}
}

// Seeds yields count seeds in a row.
func Seeds(first, count uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := range count {
			if !yield(first + i) {
				return
			}
		}
	}
}
