package session

import "time"

// A backlog tells a standing queue from what a burst, a stall or a failover leaves
// behind, which shrinks by itself.
type backlog struct {
	seen     time.Duration // when, or zero
	first    slowCall      // that showed it
	standing bool
}

// A slowCall is one that was served late.
type slowCall struct {
	sent, delay  time.Duration
	ahead, under int64 // the calls under way at its start and at its end
	stalled      bool  // the node served nothing for a long while before it
}

// stands takes in a slow call. The queue stands once it has grown for longer than a burst
// lasts, or once a call that was sent after it showed fares no better.
func (b *backlog) stands(c slowCall, longestBurst, now time.Duration) bool {
	switch {
	case b.seen == 0,
		c.stalled && (b.standing || c.delay > 2*b.first.delay),
		!b.standing && c.delay < b.first.delay*7/8:
		*b = backlog{seen: now, first: c}
	case now-b.seen > longestBurst && c.under >= b.first.under && c.delay > b.first.delay*5/4,
		c.sent > b.seen && c.under >= c.ahead*7/8:
		b.standing = true
	}
	return b.standing
}
