package transport

import (
	"cmp"
	"time"
)

// A backlog dates what is read from a socket, without a clock of its own. Bytes came either with the
// event that woke their drained connection, or between two looks at how much the socket held.
type backlog struct {
	now      time.Duration // when the present turn began, on the loop's clock
	came     time.Duration // what was read last
	lookedAt time.Duration // zero once the connection is drained
	wokenAt  time.Duration // likewise
	left     int           // of the bytes that the socket held at that look
}

// read takes note of some bytes. It asks how many follow only if they have filled their buffer.
func (b *backlog) read(bytes int, filled bool, unread func() int) {
	if b.left -= bytes; b.left >= 0 {
		return
	}
	if b.came = b.wokenAt; b.lookedAt != 0 {
		b.came = (b.lookedAt + b.now) / 2
	}
	if b.lookedAt, b.left = b.now, 0; filled {
		b.left = unread()
	}
}

func (b *backlog) beginTurn(woken, now time.Duration) {
	b.wokenAt, b.now = cmp.Or(b.wokenAt, woken), now
	b.came = cmp.Or(b.came, woken) // a connection comes to the loop with its first bytes read
}

func (b *backlog) drained() { b.lookedAt, b.wokenAt, b.left = 0, 0, 0 }

// Waited implements wire.Exchange.
func (a *answerer) Waited() time.Duration { return max(a.backlog.now-a.backlog.came, 0) }
