package sim

import (
	"iter"
	"sync"
)

// Sweep runs seeds on several goroutines, and yields the results as they come.
func Sweep(seeds iter.Seq[uint64], workers int) iter.Seq[*Result] {
	return func(yield func(*Result) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		results, pending := make(chan *Result, workers), 0
		for seed := range seeds {
			if pending == workers {
				if pending--; !yield(<-results) {
					return
				}
			}
			pending++
			running.Go(func() { results <- Run(seed, Options{}) })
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
