package admit

import (
	"sync/atomic"
	"time"
)

const (
	// recovery is how long after a stall a queue may still be its backlog.
	recovery = 3 * time.Second
	// Work that is just slow ends one by one.
	freedTogether, lull = 32, 10 * time.Millisecond
)

// Stalls tell a backlog from a flood, though both make a queue grow. A backlog follows a time in which
// no work came, or in which much that had entered was held up. The zero value is ready, and safe for concurrent use.
type Stalls struct {
	arrived, ended atomic.Int64
	freed, freedAt atomic.Int64 // work that was held up, with no lull between
}

// Arrived takes in that work has come.
func (s *Stalls) Arrived(now time.Duration) {
	gap := now - time.Duration(s.arrived.Load())
	if gap > stallGap {
		s.ended.Store(int64(now))
	}
	if gap > lull { // so that it is seldom written
		s.arrived.Store(int64(now))
	}
}

// Served takes in that work which is usually quick has ended.
func (s *Stalls) Served(entered, now time.Duration) {
	if now-entered <= burstWait {
		return
	}
	if now-time.Duration(s.freedAt.Swap(int64(now))) > lull {
		s.freed.Store(0)
	}
	if s.freed.Add(1) >= freedTogether {
		s.ended.Store(int64(now))
	}
}

func (s *Stalls) lately(now time.Duration) bool {
	return s != nil && now-time.Duration(s.ended.Load()) < recovery
}
