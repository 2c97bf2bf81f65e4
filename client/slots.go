package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/memory"
)

// With no bound on the calls under way, an overloaded cluster's queues grow until
// every reply has lapsed on arrival, and nothing is served at all. A burst may
// wait its turn; a flood is refused at once.
const (
	maxCalls   = 4096
	maxWaiting = 8192
	maxWait    = 500 * time.Millisecond
)

var errNoSlot = Error{Code: ErrOverloaded, Message: fmt.Sprintf(
	"this client has %d calls under way, more than the cluster keeps up with; slow down and try again", maxCalls)}

// slots bounds the reads and writes that are under way.
type slots struct {
	taken   chan struct{}
	waiting atomic.Int32
}

// take returns an error if the call must not be sent.
func (s *slots) take(ctx context.Context) error {
	select {
	case s.taken <- struct{}{}:
		return nil
	default:
	}
	defer s.waiting.Add(-1)
	if s.waiting.Add(1) > maxWaiting {
		return new(errNoSlot)
	}
	select {
	case s.taken <- struct{}{}:
		return nil
	case <-time.After(maxWait):
		return new(errNoSlot)
	case <-ctx.Done():
		return fmt.Errorf("%w (%w)", memory.Errorf(ErrUnavailable, "the caller stopped waiting"), ctx.Err())
	}
}

func (s *slots) release() { <-s.taken }
