package session

import (
	"slices"
	"sync"
	"time"
)

// A stripe is where some of the calls sleep. With one lock for all, a busy process's
// goroutines would queue for it, and the replies behind them.
type stripe struct {
	sync.Mutex // taken after the Session's, if both are
	sleepers   []*Call
	_          [96]byte // keeps the next out of this one's cache line
}

const stripes = 31

// A mailbox is the part of a Call that others reach. Its stripe's lock guards it.
type mailbox struct {
	stripe   *stripe // from the first Poll on
	wake     func()
	arrivals []arrival
	slot     int           // one more than its index in the stripe; zero while awake
	due      time.Duration // when to wake it, at the latest
	parked   bool          // Session.announce wakes it too
}

// An arrival is what became of one attempt.
type arrival struct {
	attempt int
	reply   []byte
	err     error
}

func (m *mailbox) asleep() bool {
	if m.stripe == nil {
		return false
	}
	m.stripe.Lock()
	defer m.stripe.Unlock()
	return m.slot != 0
}

func (s *Session) deliver(c *Call, a arrival) {
	c.stripe.Lock()
	c.arrivals = append(c.arrivals, a)
	asleep, own, wake := c.slot != 0, c.ownCall, c.wake // it may be reused once the lock is free
	c.stripe.unlist(c)
	c.stripe.Unlock()
	if own {
		s.needTick(0)
	} else if asleep {
		wake() // outside the lock, since it may cost a system call
	}
}

// collect takes what has arrived for a call, which is awake from then on.
func (c *Call) collect() []arrival {
	c.stripe.Lock()
	defer c.stripe.Unlock()
	c.stripe.unlist(c)
	arrivals := c.arrivals
	c.arrivals = nil
	return arrivals
}

// sleep has the call woken by an arrival, or when it is due. It reports false if
// there is more to do already, as when news has come since the count given.
func (s *Session) sleep(c *Call, due time.Duration, parked bool, news uint64) bool {
	d := c.stripe
	d.Lock()
	if len(c.arrivals) > 0 || s.news.Load() != news {
		d.Unlock()
		return false
	}
	d.sleepers = append(d.sleepers, c)
	c.slot, c.due, c.parked = len(d.sleepers), due, parked
	d.Unlock()
	s.wakeBy(due, c.now)
	return true
}

// wakeIf needs the Session's lock.
func (s *Session) wakeIf(should func(*Call) bool) {
	for i := range s.stripes {
		d := &s.stripes[i]
		d.Lock()
		// Backwards, because unlist fills each hole from the end.
		for _, c := range slices.Backward(d.sleepers) {
			if should(c) {
				d.unlist(c)
				c.wake()
			}
		}
		d.Unlock()
	}
}

func (s *Session) firstDue() (first time.Duration, sleepers int) {
	first = never
	s.wakeIf(func(c *Call) bool {
		first, sleepers = min(first, c.due), sleepers+1
		return false
	})
	return first, sleepers
}

func (d *stripe) unlist(c *Call) {
	if c.slot == 0 {
		return
	}
	last := len(d.sleepers) - 1
	moved := d.sleepers[last]
	d.sleepers[c.slot-1], moved.slot = moved, c.slot
	d.sleepers[last], d.sleepers, c.slot = nil, d.sleepers[:last], 0
}
