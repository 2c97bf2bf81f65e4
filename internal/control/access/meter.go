package access

import (
	"sync/atomic"
	"time"
)

const (
	// burst is how far a key may run ahead of its rate.
	burst = time.Second
	// latestGrain lets most calls leave a meter's latest time as it is.
	latestGrain = 10 * time.Millisecond
)

// A meter holds a key to one of its rates. It is safe for concurrent use.
type meter struct {
	paidUntil atomic.Int64 // the elapsed time at which the use so far is within the rate
	// A request may pause after it has read the clock. By that old time, the use that has come
	// since would lie far ahead of any rate. So it goes by the latest time that any has told.
	latest atomic.Int64
}

// charge returns zero, or else by how much the use so far is too far ahead to add to.
func (m *meter) charge(cost, now time.Duration) (excess time.Duration) {
	for {
		paid, latest := m.paidUntil.Load(), m.latest.Load()
		now = max(now, time.Duration(latest))
		if now > time.Duration(latest)+latestGrain && !m.latest.CompareAndSwap(latest, int64(now)) {
			continue
		}
		from := max(time.Duration(paid), now)
		if from > now+burst {
			return from - now - burst
		}
		if m.paidUntil.CompareAndSwap(paid, int64(from+cost)) {
			return 0
		}
	}
}

func (m *meter) refund(cost time.Duration) { m.paidUntil.Add(-int64(cost)) }
