// Package abreast runs one call for each of many items, a bounded number at once.
package abreast

import (
	"context"
	"iter"
)

// Map yields each item with its result, in the order of the items. It takes at most width items beyond
// those that it has yielded. Once the loop is left, the calls under way are cancelled and awaited.
func Map[Item, Result any](ctx context.Context, items iter.Seq[Item], width int, call func(context.Context, Item) Result) iter.Seq2[Item, Result] {
	type job struct {
		item   Item
		result chan Result
	}
	return func(yield func(Item, Result) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var running []job
		defer func() {
			cancel()
			for _, j := range running {
				<-j.result
			}
		}()
		yieldFirst := func() bool {
			first := running[0]
			running = running[1:]
			return yield(first.item, <-first.result)
		}
		for item := range items {
			j := job{item, make(chan Result, 1)}
			go func() { j.result <- call(ctx, item) }()
			if running = append(running, j); len(running) == width && !yieldFirst() {
				return
			}
		}
		for len(running) > 0 {
			if !yieldFirst() {
				return
			}
		}
	}
}
