package loop

import (
	"slices"
	"time"
)

// A turn may wait without saying so, for a lock or the disk, or just be long. Its worker
// is then replaced. A timer that ends before the kernel's next tick costs eight times
// as much to set, so the limit is short only for a while after a turn has met it.
const (
	usualLimit = 5 * time.Millisecond
	shortLimit = time.Millisecond
	waryFor    = 250 * time.Millisecond

	// A very busy loop sleeps this long at first, which spares it stopping the timer.
	nap = 4 * time.Millisecond

	// No call has a turn while so many for each worker are under way, so most have stalled.
	callsPerWorker = 4
)

// A guard has a timer that runs while any worker is awake, and that each turn puts off.
// So it wakes no thread unless a turn stalls.
type guard struct {
	timer     *watchdog
	endsAt    time.Duration // zero while it is stopped
	waryUntil time.Duration
}

func (g *guard) limit(now time.Duration) time.Duration {
	if now < g.waryUntil {
		return shortLimit
	}
	return usualLimit
}

// postpone comes before each turn.
func (g *guard) postpone(now time.Duration) {
	if limit := g.limit(now); g.endsAt < now+limit {
		g.endsAt = now + limit + limit/4
		g.timer.set(g.endsAt - now)
	}
}

// allowsNap reports whether the timer may run on through a nap.
func (g *guard) allowsNap(now time.Duration) bool { return g.endsAt > now+nap+shortLimit/2 }

// review stops the timer if the only worker is about to sleep, or does.
func (g *guard) review(l *Loop) {
	if g.endsAt != 0 && !l.attended() && !l.closed {
		g.endsAt = 0
		g.timer.stop()
	}
}

func (l *Loop) replaceStalled() (open bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false
	}
	g, now := &l.guard, l.now()
	limit := g.limit(now)
	for _, w := range slices.Clone(l.workers) {
		if w.began != 0 && now-w.began >= limit {
			g.waryUntil = now + waryFor
			l.replace(w)
		}
	}
	if g.endsAt = 0; l.attended() {
		g.postpone(now)
	}
	return true
}
