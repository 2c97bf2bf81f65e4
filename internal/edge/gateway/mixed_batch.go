package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/session"
)

// A batch that reads and writes cannot be made again with more room, since its writes may change what it
// has read. So it has room for the largest reply that it could get, or else tries its reads alone first.
// If its memories have far outgrown that room by the time it runs, and no more is free, its reply is dropped and it is repeated.

// expectWorst reports whether the request is such a batch, and has got that much room.
func (c *call) expectWorst(body any, records int) (entered bool) {
	batch, ok := body.(*api.Batch)
	if !ok || records == 0 || !slices.ContainsFunc(batch.Operations, api.Operation.Writes) {
		return false
	}
	c.room.erases = slices.ContainsFunc(batch.Operations, func(op api.Operation) bool { return op.Erase != nil })
	c.room.ticket, entered = c.gates.replies.EnterIdle(admit.Read, 2*min(int64(records)*memory.MaxValueBytes, maxPageBytes))
	c.room.worst, c.room.unsized = entered, !entered
	return entered
}

// tryReads fails with client.ErrReplyTooLarge until the call has room for what they return. Whatever is wrong with them is left to the batch.
func (c *call) tryReads(ctx context.Context, body *api.Batch) error {
	if !c.room.unsized || c.wrote || c.room.step+1 == len(replySizes) {
		return nil
	}
	var reads []client.Operation
	for _, op := range body.Operations {
		switch read := c.operation(body.Owner, op).(type) {
		case client.GetRequest:
			read.RefreshTTL = false
			reads = append(reads, read)
		case client.ListRequest:
			read.RefreshTTL = false
			reads = append(reads, read)
		case client.SearchRequest:
			read.RefreshTTL = false
			reads = append(reads, read)
		}
	}
	_, err := c.sendBatch(ctx, body.Owner, reads, client.MaxReplyBytes(c.maxReplyBytes()))
	c.room.tried = len(reads)
	if errors.Is(err, client.ErrReplyTooLarge) || errors.Is(err, memory.Overloaded) || errors.Is(err, memory.Unavailable) && ctx.Err() != nil {
		return err
	}
	return nil
}

// resultBytes is more than an operation's result takes without its records.
const resultBytes = 512

// keepToRoom returns a batch's option, and what to call once the batch has ended. A reply may have twice what the trial
// allowed, or more if room for it is free: a repeat would lose the reads that its own writes have changed.
func (c *call) keepToRoom() (option client.CallOption, end func()) {
	if !c.room.unsized || c.room.step+1 == len(replySizes) {
		return func(*session.Request) {}, func() {}
	}
	var mu sync.Mutex // the reply comes on another goroutine, and may come after the end
	most, ended := 2*c.maxReplyBytes(), false
	option = func(r *session.Request) {
		results := resultBytes * len(r.Ops)
		r.TakesReply = func(bytes int) bool {
			mu.Lock()
			defer mu.Unlock()
			return bytes <= most+results || !ended && c.room.grow(bytes)
		}
	}
	return option, func() {
		mu.Lock()
		defer mu.Unlock()
		ended = true
	}
}

// growRoom takes what a repeat would, but does not wait.
func (g *gateway) growRoom(w http.ResponseWriter, c *call, bytes int) bool {
	room := &c.room
	if room.lean {
		var entered bool
		if room.ticket, entered = g.gates.replies.TryEnter(c.demand.work(admit.Read, room.cost)); !entered {
			return false
		}
		room.lean = false
	}
	if !g.makeRoom(w, room, bytes, 0) {
		room.bytes = 0
		return false
	}
	return true
}

// sendBatch waits if a trial has used up the key's rate. Otherwise each repeat would be refused after its own trial.
func (c *call) sendBatch(ctx context.Context, owner string, operations []client.Operation, options ...client.CallOption) (client.BatchResult, error) {
	batch, err := c.client.Batch(ctx, owner, operations, options...)
	owed := c.caller.TimeFor(c.room.tried)
	if owed == 0 || !errors.Is(err, memory.Overloaded) || refusalOf(err).Scope != memory.KeyRate || owed >= c.timeLeft() {
		return batch, err
	}
	select {
	case <-ctx.Done():
		return batch, err
	case <-time.After(owed):
		return c.client.Batch(ctx, owner, operations, options...)
	}
}
