package standin

import (
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A moment is a time on the director's elapsed clock. No wall clock has a part in
// a verdict, so a run may set them as it likes.
type moment = ledger.Moment

// driftRatio says that two elapsed clocks drift apart by at most one part in 1,000.
const driftRatio = 1000

// A sharedClock turns this machine's elapsed time into bounds on the director's.
// A call is taken to have begun at the earliest and ended at the latest, so that
// the clock's error can hide a violation shorter than itself, but never make one up.
type sharedClock struct {
	mu     sync.Mutex
	offset offset
}

// An offset is what to add to local time. It was known to lie in a range at one time.
type offset struct{ low, high, at time.Duration }

func (o offset) drift(local time.Duration) time.Duration { return (local - o.at).Abs() / driftRatio }

func (o offset) earliest(local time.Duration) moment { return local + o.low - o.drift(local) }

func (o offset) latest(local time.Duration) moment { return local + o.high + o.drift(local) }

// observe takes in a time that the director read between a send and its reply.
func (c *sharedClock) observe(read moment, sent, received time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := offset{read - received, read - sent + (received-sent)/driftRatio, received}
	if old := c.offset; old.at != 0 {
		next.low = max(next.low, old.earliest(received)-received)
		next.high = min(next.high, old.latest(received)-received)
	}
	if next.low > next.high { // one of the clocks jumped
		next.low, next.high = read-received, read-sent
	}
	c.offset = next
}

func (c *sharedClock) read() offset {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.offset
}
