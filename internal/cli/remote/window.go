package remote

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// An outage leaves thousands of calls. Sent at once, they would queue in sockets and for processors while their
// validity ran, so that each was read again and the queue never cleared. So they wait here, before any clock starts.
const (
	windowSize = 512
	// A call that takes longer most likely waits for its shard. It leaves the window, lest it keep out those for others.
	placeLasts = 250 * time.Millisecond
	// maxConnections fit into a gateway's default room, of which calls for silent shards get no more than 8,191.
	// All are kept, since to dial costs several calls.
	maxConnections = 10_000
)

// A window bounds the calls that are under way.
type window struct{ places, connections chan struct{} }

func newWindow() window {
	return window{make(chan struct{}, windowSize), make(chan struct{}, maxConnections)}
}

// enter waits for a call's turn, which comes in the order of arrival.
func (w window) enter(ctx context.Context) (leave func(), err error) {
	if err := take(ctx, w.connections); err != nil {
		return nil, err
	}
	if err := take(ctx, w.places); err != nil {
		<-w.connections
		return nil, err
	}
	overdue := time.AfterFunc(placeLasts, func() { <-w.places })
	return func() {
		if overdue.Stop() {
			<-w.places
		}
		<-w.connections
	}, nil
}

func take(ctx context.Context, slots chan<- struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A slowSpell is the second after a reply has lapsed. Others would too, so they ask for the longest validity at once.
type slowSpell struct{ began atomic.Pointer[time.Time] }

func (s *slowSpell) begin() { s.began.Store(new(time.Now())) }

// validity returns zero for the gateway's default.
func (s *slowSpell) validity() time.Duration {
	if began := s.began.Load(); began != nil && time.Since(*began) < time.Second {
		return wire.MaxValidity
	}
	return 0
}
