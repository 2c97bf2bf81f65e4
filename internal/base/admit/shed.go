package admit

import (
	"maps"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// What a burst or a stall leaves behind shrinks by itself, and may wait until its deadlines. A
// tenant's queue stands if it is older than a burst, and does not shrink although it is served.
// Waiting then helps nobody, so its calls get a short wait until none has been shed for a while.
// Any hiccup sheds some then, so that also ends once a Brisk gate has shown that it has time to spare.
const (
	burstWait    = 400 * time.Millisecond
	standingWait = 50 * time.Millisecond
	standsFor    = time.Second
	spareTime    = 400 * time.Millisecond

	// A trend is judged over two spans, with no stall in them.
	trendSpan = 250 * time.Millisecond
	stallGap  = 200 * time.Millisecond
	// A queue shrinks if it loses one in so many turns. That of a fixed number of callers only wavers.
	leastShrinkage = 16

	leastRetryAfter, mostRetryAfter = 100 * time.Millisecond, time.Second
)

type trend struct {
	served          time.Duration // when one last entered
	gap, earlierGap time.Duration // the longest between two turns, in this span and the last
	began           time.Duration // this span
	length          int           // of the queue, then
	turns           int           // since then
	grown           int           // spans in a row in which it has not shrunk

	stands, pastGrace     bool
	standsSince, standsTo time.Duration
	spare                 time.Duration // with an empty queue, since it last had none for a whole span
	room                  int           // for as many as are served in half of a standingWait
}

// note takes in that one has entered, and left so many in the queue.
func (t *trend) note(length int, now time.Duration) {
	gap := now - t.served
	stalled := gap > max(stallGap, 4*t.earlierGap)
	if t.served = now; t.length > 0 {
		t.gap = max(t.gap, gap)
	} else {
		t.spare += gap
	}
	switch t.turns++; {
	case t.length == 0 || length == 0 || stalled:
		t.grown = 0
	case now-t.began < trendSpan:
		return
	default:
		t.room, t.spare = 1+int(time.Duration(t.turns)*standingWait/2/(now-t.began)), 0
		if t.grown++; length < t.length-t.turns/leastShrinkage {
			t.grown = 0
		}
	}
	t.began, t.length, t.turns, t.gap, t.earlierGap = now, length, 0, 0, t.gap
}

// shed follows each turn of a tenant.
func (g *Gate) shed(tenant *party, now time.Duration) {
	t := &tenant.trend
	if t.note(tenant.waiting, now); g.config.Brisk && t.spare >= spareTime {
		t.standsTo = 0
	}
	if t.stands = now < t.standsTo; t.grown >= 2 && now-tenant.oldest().since > burstWait {
		if !t.stands {
			t.stands, t.standsSince = true, now
		}
		t.standsTo, t.pastGrace = now+standsFor, now-t.standsSince >= g.config.Grace || g.config.Stalls != nil && !g.config.Stalls.Lately(now)
	}
	if !t.stands {
		return
	}
	for at, modest := tenant.queue.Front(), tenant.modestQueue(); at != nil; {
		w := at.Value.(*Waiter)
		if now-w.since <= standingWait || t.spares(&w.work, now) {
			return
		}
		if at = at.Next(); w.owner.waiting > modest {
			t.standsTo = now + standsFor
			g.refuse(w, now)
		}
	}
}

// rememberFlood outlasts a party. Shedding may empty a queue for a moment, and its flood would then have to be found out anew.
func (g *Gate) rememberFlood(p *party) {
	if p.trend.stands {
		maps.DeleteFunc(g.floods, func(_ name, t trend) bool { return t.standsTo <= p.trend.served })
		g.floods[p.name] = p.trend
	}
}

// modestQueue is half of what a tenant's owners have waiting, on average. So much of each is not shed.
// Where they are few, the average of a queue that has been shed says little, and each may have one.
func (p *party) modestQueue() int {
	const fewOwners = 16
	modest := p.waiting / (2 * max(len(p.ready), 1))
	if len(p.ready) < fewOwners {
		return max(modest, 1)
	}
	return modest
}

// spares reports whether work may stay in a queue that stands, since it has the time.
func (t *trend) spares(w *Work, now time.Duration) bool {
	return !t.pastGrace && (w.Deadline == 0 || w.Deadline-now > standsFor) && (w.Stalls == nil || w.Stalls.Lately(now))
}

// next returns the waiter whose turn it is, or nil. In a queue that stands, work that can still be prompt goes first.
func (g *Gate) next(now time.Duration) *Waiter {
	for {
		w := g.root.next()
		if w == nil || w.owner.stale || !w.owner.parent.trend.stands || now-w.since <= standingWait {
			return w
		}
		w.owner.stale = true
		g.review(w.owner)
	}
}

// refuseSurplus spares work a wait that would end in a refusal. An owner with less in the queue than most may still join it.
func (g *Gate) refuseSurplus(w *Work) *Refusal {
	tenant := g.parties[name{class: w.Class, tenant: w.Tenant}]
	if tenant == nil || !w.Class.sheds() {
		return nil
	}
	t, waiting := &tenant.trend, 0
	if owner := g.parties[name{w.Class, true, w.Owner, w.Tenant}]; owner != nil {
		waiting = owner.waiting
	}
	switch now := g.config.Now(); {
	case waiting < tenant.modestQueue():
		return nil
	case now < t.standsTo && tenant.waiting >= t.room && !t.spares(w, now):
		t.standsTo = t.served + standsFor
	case !w.Impatient || g.config.MaxImpatient == 0 || tenant.waiting < g.config.MaxImpatient || g.config.Stalls.Lately(now) || w.Stalls.Lately(now):
		return nil
	}
	g.stats[w.Class].Refused++
	return &Refusal{Scope: blame(tenant, waiting), RetryAfter: leastRetryAfter}
}

// queueIsFull lets each have a part of what is still free, so however many are greedy,
// some is left for one that has nothing in the queue.
func (g *Gate) queueIsFull(owner *party) bool {
	ofTenant := 8 * (g.config.MaxWaiting - g.root.waiting)
	return 8*owner.waiting >= ofTenant-(owner.parent.waiting-owner.waiting)
}

func (g *Gate) refuse(w *Waiter, now time.Duration) {
	w.refusal = &Refusal{
		Scope:      blame(w.owner.parent, w.owner.waiting),
		RetryAfter: min(max(now-w.owner.parent.oldest().since, leastRetryAfter), mostRetryAfter),
		Late:       w.work.Deadline != 0 && w.work.Deadline <= now,
	}
	g.stats[w.work.Class].Refused++
	g.dequeue(w, now)
	g.settled = append(g.settled, w)
}

// blame returns the narrowest party that has most of its class's queue.
func blame(tenant *party, ofOwner int) memory.Scope {
	switch half := max(tenant.parent.waiting/2, 1); {
	case ofOwner > half:
		return memory.OwnerShare
	case tenant.waiting > half:
		return memory.TenantShare
	}
	return memory.ServerShare
}
