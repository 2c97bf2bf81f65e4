package admit

import (
	"sync/atomic"
	"time"
)

// recovery is how long after a stall a queue may still be its backlog.
const recovery = 3 * time.Second

// Stalls tell a backlog from a flood, though both make a queue grow. A backlog follows a time in which
// no work came, or in which work that had entered was held up. The zero value is ready, and safe for concurrent use.
type Stalls struct{ arrived, ended atomic.Int64 }

// Arrived takes in that work has come.
func (s *Stalls) Arrived(now time.Duration) {
	gap := now - time.Duration(s.arrived.Load())
	if gap > stallGap {
		s.ended.Store(int64(now))
	}
	if gap > stallGap/16 { // so that it is seldom written
		s.arrived.Store(int64(now))
	}
}

// Served takes in that work which is usually quick has ended.
func (s *Stalls) Served(entered, now time.Duration) {
	if now-entered > burstWait {
		s.ended.Store(int64(now))
	}
}

func (s *Stalls) lately(now time.Duration) bool {
	return s == nil || now-time.Duration(s.ended.Load()) < recovery
}
