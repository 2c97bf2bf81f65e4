package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A node cannot see a queue on its own link. There replies lapse and are read again, and replication
// starves among thousands of callers' connections. So each process times its short reads.
//
// What fills a link is often the number of packets, since one of many processes sends each call alone.
// While reads queue, short calls therefore leave in convoys, which share a packet each way. The gap
// between those widens until the queue is short. If that does not help, the lane narrows.
const (
	quickestLasts = time.Minute
	queueTarget   = 20 * time.Millisecond

	leastGap, widestGap = 10 * time.Millisecond, 400 * time.Millisecond
	gapPerQueue         = 8  // bounds the wait where others have made the queue
	fullConvoy          = 32 // a process with so many calls shares its packets anyway
	overlapLasts        = 2 * time.Second
)

// A path is the way to one node and back.
type path struct {
	quickest, until atomic.Int64
	vouchedUntil    atomic.Int64 // see Call.vouchFor

	gap        atomic.Int64 // zero while each call leaves at once; changed under the lock
	mu         sync.Mutex
	steeredAt  time.Duration
	overlapped time.Duration
	departure  time.Duration // of the latest convoy
	calls      int           // in it
}

// queued takes in a short read. It returns how much longer than the quickest that took, if this puts replies at risk.
func (p *path) queued(took, atNode, now time.Duration) time.Duration {
	if took < wire.MaxValidity && (int64(took) < p.quickest.Load() || int64(now) > p.until.Load()) {
		p.quickest.Store(int64(took))
		p.until.Store(int64(now + quickestLasts))
	}
	excess := took - time.Duration(p.quickest.Load())
	switch p.steer(excess-atNode, now-took, now); {
	case took >= wire.MaxValidity:
		return took
	case excess > patience:
		return excess
	}
	return 0
}

func (p *path) steer(queue, sent, now time.Duration) {
	if queue <= queueTarget && p.gap.Load() == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if sent < p.steeredAt { // one stall delays all that are under way
		return
	}
	gap := time.Duration(p.gap.Load())
	if queue > queueTarget {
		gap = max(gap, min(gap+max(gap, queue)/2, gapPerQueue*queue, widestGap))
	} else if gap -= gap / 4; gap < leastGap {
		gap = 0
	}
	p.gap.Store(int64(gap))
	p.steeredAt = now
}

// joinConvoy returns when a call is to leave.
func (p *path) joinConvoy(overlaps bool, longest, now time.Duration) time.Duration {
	if p.gap.Load() == 0 {
		return now
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if overlaps {
		p.overlapped = now
	} else if p.overlapped == 0 || now-p.overlapped > overlapLasts { // nobody would join it
		return now
	}
	if p.calls >= fullConvoy && now < p.departure+overlapLasts {
		return now
	}
	if now > p.departure+alarmSlack {
		p.departure, p.calls = max(now, p.departure+min(time.Duration(p.gap.Load()), longest)), 0
	}
	p.calls++
	return p.departure
}
