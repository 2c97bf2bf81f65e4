package admit

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// recovery is how long after a stall a queue may still be its backlog.
	recovery = 3 * time.Second
	// Work that is just slow ends one by one, and not so much in a moment.
	freedTogether, moment = 32, 100 * time.Millisecond
)

// Stalls tell a backlog from a flood, though both make a queue grow. A backlog follows a time in which
// no work came, or in which much that had entered was held up. Waits then leap, where in a flood they creep.
// The zero value is ready, and safe for concurrent use.
type Stalls struct {
	arrived, ended, shedsUntil atomic.Int64

	mu              sync.Mutex
	began           time.Duration // this moment
	usual, creeping time.Duration // the longest wait that was no leap, in the last moment and in this one
	leaps           int           // in this one
}

// Arrived takes in that work has come.
func (s *Stalls) Arrived(now time.Duration) {
	gap := now - time.Duration(s.arrived.Load())
	if gap > stallGap {
		s.Note(now)
	}
	if gap > moment/10 { // so that it is seldom written
		s.arrived.Store(int64(now))
	}
}

// Served takes in that work which is usually quick has ended.
func (s *Stalls) Served(entered, now time.Duration) {
	waited := now - entered
	if waited <= stallGap {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.began > moment+stallGap {
		s.creeping = 0
	}
	if now-s.began > moment {
		s.began, s.usual, s.creeping, s.leaps = now, max(s.creeping, stallGap), 0, 0
	}
	if waited <= s.usual+stallGap {
		s.creeping = max(s.creeping, waited)
	} else if s.leaps++; s.leaps >= freedTogether && int64(now) >= s.shedsUntil.Load() {
		s.Note(now)
	}
}

// Shed takes in that work which had entered was refused further on. A queue that is shed serves new work
// first and old work when there is a gap, so waits then leap without any stall.
func (s *Stalls) Shed(now time.Duration) { s.shedsUntil.Store(int64(now + standsFor)) }

// Note takes in a stall that has lasted until now.
func (s *Stalls) Note(now time.Duration) { s.ended.Store(int64(now)) }

// Lately reports whether a queue may still be the backlog of a stall.
func (s *Stalls) Lately(now time.Duration) bool {
	return s != nil && now-time.Duration(s.ended.Load()) < recovery
}
