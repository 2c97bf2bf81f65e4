package session

import (
	"slices"
	"time"
)

// A mailbox is the part of a Call that others reach. The Session's lock guards it.
type mailbox struct {
	wake     func()
	arrivals []arrival
	slot     int           // one more than its index in Session.sleepers; zero while awake
	due      time.Duration // when to wake it, at the latest
	parked   bool          // Session.announce wakes it too
}

// An arrival is what became of one attempt.
type arrival struct {
	attempt int
	reply   []byte
	err     error
}

func (m *mailbox) asleep() bool { return m.slot != 0 }

func (s *Session) deliver(c *Call, a arrival) {
	s.mu.Lock()
	c.arrivals = append(c.arrivals, a)
	wake := c.asleep() && !c.errand
	if s.unlist(c); c.errand {
		s.tickAt(0)
	}
	s.mu.Unlock()
	if wake {
		c.wake() // outside the lock, since it may cost a system call
	}
}

// collect takes what has arrived for a call, which is awake from then on.
func (s *Session) collect(c *Call) []arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlist(c)
	arrivals := c.arrivals
	c.arrivals = nil
	return arrivals
}

// sleep has the call woken by an arrival, or when it is due. It reports false if
// there is more to do already, as when news has come since the count given.
func (s *Session) sleep(c *Call, due time.Duration, parked bool, news uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(c.arrivals) > 0 || s.news.Load() != news {
		return false
	}
	s.sleepers = append(s.sleepers, c)
	c.slot, c.due, c.parked = len(s.sleepers), due, parked
	s.tickAt(due)
	return true
}

func (s *Session) wakeIf(should func(*Call) bool) {
	// Backwards, because unlist fills each hole from the end.
	for _, c := range slices.Backward(s.sleepers) {
		if should(c) {
			s.unlist(c)
			c.wake()
		}
	}
}

func (s *Session) unlist(c *Call) {
	if !c.asleep() {
		return
	}
	last := len(s.sleepers) - 1
	moved := s.sleepers[last]
	s.sleepers[c.slot-1], moved.slot = moved, c.slot
	s.sleepers[last], s.sleepers, c.slot = nil, s.sleepers[:last], 0
}
