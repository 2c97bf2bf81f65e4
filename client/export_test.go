package client

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync"

	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// ReadTogether leads a party, under ctx, once all the reads have joined it. They get its reply after meanwhile has run.
// It returns the leader's error if ctx has ended the request.
func (c *Client) ReadTogether(ctx context.Context, owner string, meanwhile func(), reads ...func()) error {
	j := &c.link.joiner
	place := &j.places[maphash.String(ownerSeed, owner)%uint64(len(j.places))]
	j.shy.Store(0)
	j.company.Note(true)
	p, _ := place.join(ctx, c, &session.Request{Owner: owner, Ops: []wire.Op{{Kind: wire.Get, Key: "the leader's"}}})
	var readers sync.WaitGroup
	for _, read := range reads {
		readers.Go(read)
	}
	for joined := 0; joined < len(reads); runtime.Gosched() {
		place.mu.Lock()
		joined = len(p.exchange.request.Ops) - 1
		place.mu.Unlock()
	}
	j.lead(place, p)
	meanwhile()
	close(p.done)
	readers.Wait()
	return p.ended
}
