package show

import "time"

// A Ticker says when long work should report again: after a second at first,
// and more rarely as it goes on, so that an hour's work does not fill a log.
type Ticker struct{ start, next time.Time }

// Due reports whether it is time. The first call starts the clock.
func (t *Ticker) Due() bool {
	now := time.Now()
	if t.start.IsZero() {
		t.start, t.next = now, now.Add(time.Second)
	}
	if now.Before(t.next) {
		return false
	}
	t.next = now.Add(min(time.Second+now.Sub(t.start)/5, 30*time.Second))
	return true
}
