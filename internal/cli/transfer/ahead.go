package transfer

import (
	"context"
	"sync"

	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	mostAhead      = 16 // pages
	mostAheadBytes = 24 << 20
)

// A readAhead fetches pages before their turn. It goes further while they come fresh, and falls back when they
// have aged: because the reader is slow, or because the cluster has other work. The zero one begins with none.
type readAhead struct {
	pages int
}

type fetched struct {
	exportPage
	err error
}

// write writes the stretches in their order.
func (a *readAhead) write(ctx context.Context, e *Exporter, stretches []stretch) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []chan fetched
	for i, s := range stretches {
		for len(queue) <= a.pages && i+len(queue) < len(stretches) {
			next, done := stretches[i+len(queue)], make(chan fetched, 1)
			queue = append(queue, done)
			fetching.Go(func() {
				page, err := e.fetch(ctx, next)
				done <- fetched{page, err}
			})
		}
		got := <-queue[0]
		queue = queue[1:]
		left := got.validUntil - host.Elapsed()
		if left > wire.MaxValidity/2 {
			a.pages = min(a.pages+1, mostAhead, mostAheadBytes/got.bytes)
		} else {
			a.pages /= 2
		}
		if got.err == nil && left <= 0 || remote.Passing(got.err) { // perhaps only because it was one of many
			got.exportPage, got.err = e.fetch(ctx, s)
		}
		if got.err != nil {
			return got.err
		}
		if err := e.finish(ctx, got.exportPage); err != nil {
			return err
		}
	}
	return nil
}
