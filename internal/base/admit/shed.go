package admit

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// What a burst or a stall leaves behind shrinks by itself, and may wait until its deadlines. A
// tenant's queue stands if it is older than a burst, and does not shrink although it is served.
// Waiting then helps nobody, so its calls get a short wait until none has been shed for a while.
const (
	burstWait    = 400 * time.Millisecond
	standingWait = 50 * time.Millisecond
	standsFor    = 500 * time.Millisecond

	// A trend is judged over two spans, with no stall in them.
	trendSpan = 250 * time.Millisecond
	stallGap  = 200 * time.Millisecond

	leastRetryAfter, mostRetryAfter = 100 * time.Millisecond, time.Second
)

type trend struct {
	served   time.Duration // when one last entered
	began    time.Duration // this span
	length   int           // of the queue, then
	grown    int           // spans in a row in which it has not shrunk
	standsTo time.Duration
}

// note takes in that one has entered, and left so many in the queue.
func (t *trend) note(length int, now time.Duration) {
	switch {
	case t.length == 0 || length == 0 || now-t.served > stallGap:
		t.began, t.length, t.grown = now, length, 0
	case now-t.began < trendSpan:
	case length < t.length:
		t.began, t.length, t.grown = now, length, 0
	default:
		t.began, t.length, t.grown = now, length, t.grown+1
	}
	t.served = now
}

// shed follows each turn of a tenant.
func (g *Gate) shed(tenant *party, now time.Duration) {
	t := &tenant.trend
	t.note(tenant.waiting, now)
	for w := tenant.oldest(); w != nil; w = tenant.oldest() {
		waited := now - w.since
		if stands := now < t.standsTo || t.grown >= 2 && waited > burstWait; !stands || waited <= standingWait {
			return
		}
		t.standsTo = now + standsFor
		g.refuse(w, now)
	}
}

// queueIsFull lets each have a part of what is still free, so however many are greedy,
// some is left for one that has nothing in the queue.
func (g *Gate) queueIsFull(owner *party) bool {
	free := g.config.MaxWaiting - g.root.waiting
	return owner.waiting >= free || owner.parent.waiting >= 8*free
}

func (g *Gate) refuse(w *Waiter, now time.Duration) {
	w.refusal = &Refusal{
		Scope:      blame(w.owner),
		RetryAfter: min(max(now-w.owner.parent.oldest().since, leastRetryAfter), mostRetryAfter),
		Late:       w.work.Deadline != 0 && w.work.Deadline <= now,
	}
	g.stats[w.work.Class].Refused++
	g.dequeue(w, now)
	g.settled = append(g.settled, w)
}

// blame returns the narrowest party that has most of its class's queue.
func blame(owner *party) memory.Scope {
	switch tenant, half := owner.parent, max(owner.parent.parent.waiting/2, 1); {
	case owner.waiting > half:
		return memory.OwnerShare
	case tenant.waiting > half:
		return memory.TenantShare
	}
	return memory.ServerShare
}
