package node

import (
	"sync"
	"time"
)

// A commit costs about the same in messages, wake-ups and syncs whatever it
// carries. So while writes overlap, a node logs them in rounds, and syncs once a
// round. It stops if that slows their rate, as it does for a few callers who each
// wait for their last write.
const (
	roundEvery = 4 * time.Millisecond
	// After each try that slowed the writes, the next waits twice as long.
	minRoundsPause, maxRoundsPause = 200 * time.Millisecond, 10 * time.Second
)

type rounds struct {
	mu               sync.Mutex
	on               bool // changed only on the loop, which may read it without the lock
	waiting          []func(now time.Duration)
	writes, overlaps int // since the last beat; an overlap came before another was answered

	// Of the loop.
	spare   []func(now time.Duration)
	nextAt  time.Duration
	maySync bool // a round has begun since the last sync did
	usual   int  // writes between two beats, lately
	since   time.Duration
	pause   time.Duration
	retryAt time.Duration
}

// inRound runs a write on the loop: with the next round, or else at once.
func (n *Node) inRound(write func(now time.Duration)) {
	r := &n.rounds
	r.mu.Lock()
	if r.writes++; n.load.requests.Load() > 1 {
		r.overlaps++
	}
	gathers := r.on
	if gathers {
		r.waiting = append(r.waiting, write)
	}
	r.mu.Unlock()
	if !gathers {
		n.post(write)
	}
}

// beginIfDue runs the writes that have gathered.
func (r *rounds) beginIfDue(now time.Duration) {
	if r.on && now >= r.nextAt {
		r.begin(now)
	}
}

func (r *rounds) begin(now time.Duration) {
	r.mu.Lock()
	writes := r.waiting
	r.waiting = r.spare
	r.mu.Unlock()
	for _, write := range writes {
		write(now)
	}
	clear(writes)
	r.spare, r.nextAt, r.maySync = writes[:0], now+roundEvery, true
}

// takeSync reports whether a sync may start now.
func (r *rounds) takeSync() bool {
	may := r.maySync || !r.on
	r.maySync = false
	return may
}

// review decides, on each beat, whether to go by rounds until the next.
func (r *rounds) review(enoughOverlaps int, now time.Duration) {
	r.mu.Lock()
	was := r.on
	if was && r.writes < r.usual*2/3 {
		if now-r.since > time.Second {
			r.pause = 0 // the load has fallen by itself
		}
		r.pause = min(max(2*r.pause, minRoundsPause), maxRoundsPause)
		r.retryAt = now + r.pause
	}
	r.on = r.overlaps >= enoughOverlaps && now >= r.retryAt
	r.usual += (r.writes - r.usual) / 4
	r.writes, r.overlaps = 0, 0
	r.mu.Unlock()
	if !was {
		r.since = now
	} else if !r.on {
		r.begin(now)
	}
}
