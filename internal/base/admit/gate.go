package admit

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// A Config describes a Gate. Only Now and Limit are required.
type Config struct {
	// Now is not called while nobody waits and the limit is at its most.
	Now func() time.Duration
	// Limit is the most that all tickets hold together.
	Limit int64

	// Observe lowers the limit while work queues for longer than Target behind the gate.
	// It goes below Least only for a queue many times as long.
	Least  int64
	Target time.Duration
	// OneOfMany lets it fall further, since thousands of gates may feed one queue, and their Least be too much together.
	OneOfMany bool

	// Turns come only as others leave. Where work may stay for long, these keep room for newcomers.
	// Each is the part of the limit that an owner or a tenant may hold in one class, or Bulk in all.
	// Zero is all of it. Who holds nothing may pass its share, and what entered an idle gate is nobody's.
	OwnerShare, TenantShare, BulkShare float64

	// Grace is how long a queue may stand before it is shed, where capacity may well come back.
	// New work goes first meanwhile, and work with under a second left is shed all the same.
	Grace time.Duration
	// Stalls, if set, keeps the Grace for the time after one, and lifts MaxImpatient then.
	Stalls *Stalls
	// Brisk is for work that leaves within moments, so that an empty queue shows time to spare. Elsewhere each commit may empty a flood's.
	Brisk bool

	// MaxWaiting bounds the queue, of which an owner gets half, and a tenant eight ninths. Zero is 16,384.
	MaxWaiting int
	// MaxImpatient, if set, is the longest queue of its tenant that Impatient work joins, standing or not. The work's own Stalls lift it too.
	MaxImpatient int
}

// A Gate shares something scarce. While it is full, whoever holds and asks least goes
// next: among classes by weight, then among tenants, then among owners.
//
// It is safe for concurrent use. Callbacks run outside its lock, on the goroutine of
// whichever call settled them, so they must not block or take a lock that such a caller holds.
type Gate struct {
	config  Config
	limit   atomic.Int64
	state   atomic.Int64 // what is held, plus crowded
	steered atomic.Bool  // Observe has a span under way

	mu        sync.Mutex
	root      party
	classes   [Classes]party
	parties   map[name]*party // the tenants and owners that hold or wait
	floods    map[name]trend  // of tenants whose queue stood when they last did
	deadlines ranking[*Waiter]
	steering  steering
	ceiling   int64 // on what Observe may set
	stats     [Classes]ClassStats
	due       *Waiter   // its turn has come, and it does not fit yet; or nil
	settled   []*Waiter // whose callbacks are due at unlock
}

// crowded is in a gate's state while anybody waits.
const crowded = 1 << 62

// NewGate returns an empty Gate.
func NewGate(config Config) *Gate {
	config.MaxWaiting = cmp.Or(config.MaxWaiting, 16<<10)
	g := &Gate{config: config, parties: map[name]*party{}, floods: map[name]trend{}, ceiling: config.Limit}
	g.limit.Store(config.Limit)
	for class := range Classes {
		g.classes[class] = party{parent: &g.root, weight: weights[class]}
	}
	g.classes[Bulk].share = config.BulkShare
	return g
}

// TryEnter lets work in if it need not wait. While the gate is idle, which is under
// a quarter full with nobody waiting, that is one atomic addition, except for Bulk.
func (g *Gate) TryEnter(w Work) (Ticket, bool) {
	if w.Cost = max(w.Cost, 1); w.fitsWindow(g.Held() + w.Cost) {
		if ticket, ok := g.EnterIdle(w.Class, w.Cost); ok {
			return ticket, true
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.root.ready) > 0 {
		return Ticket{}, false
	}
	owner := g.ownerOf(&w)
	defer g.review(owner)
	if owner.waiting > 0 || !owner.mayTakeUnopposed(&w, g.limit.Load()) || !g.take(w.Cost) {
		return Ticket{}, false
	}
	owner.add(w.Cost, 0)
	return Ticket{g, owner, w.Cost}, true
}

// EnterIdle is the first step of TryEnter, for callers to whom naming a tenant and an owner costs something.
func (g *Gate) EnterIdle(class Class, cost int64) (Ticket, bool) {
	cost = max(cost, 1)
	for state := g.state.Load(); class != Bulk && state+cost <= g.limit.Load()/4; state = g.state.Load() {
		if g.state.CompareAndSwap(state, state+cost) {
			return Ticket{gate: g, cost: cost}, true
		}
	}
	return Ticket{}, false
}

// A Waiter is work in a Gate's queue.
type Waiter struct {
	rank // among deadlines
	work Work
	then func(Ticket, *Refusal)

	since             time.Duration
	owner             *party // nil once it has left the queue
	inOwner, inTenant *list.Element

	ticket  Ticket
	refusal *Refusal
}

// Wait queues work that TryEnter has turned away. Unless it is cancelled, then is called
// once, with a ticket or a refusal, and perhaps before Wait returns.
func (g *Gate) Wait(w Work, then func(Ticket, *Refusal)) *Waiter {
	w.Cost = max(w.Cost, 1)
	g.mu.Lock()
	defer g.unlock()
	if refusal := g.refuseSurplus(&w); refusal != nil {
		g.settled = append(g.settled, &Waiter{then: then, refusal: refusal})
		return g.settled[0]
	}
	now := g.config.Now()
	waiter := &Waiter{work: w, then: then, since: now, owner: g.ownerOf(&w)}
	full := g.queueIsFull(waiter.owner)
	if g.enqueue(waiter); full {
		g.refuse(waiter, now)
	}
	g.dispatch(now)
	return waiter
}

// Cancel takes a waiter out of the queue. If it reports false, its callback has run or is about to.
func (g *Gate) Cancel(w *Waiter) bool {
	g.mu.Lock()
	defer g.unlock()
	if w.owner == nil {
		return false
	}
	now := g.config.Now()
	g.stats[w.work.Class].Abandoned++
	g.dequeue(w, now)
	g.dispatch(now)
	return true
}

// Expire refuses the waiters whose deadline has come, and returns the next deadline, or zero.
// Every Wait and Leave does so too, so a timer need call it only lest the gate stand still.
func (g *Gate) Expire() (next time.Duration) {
	if !g.Crowded() {
		return 0
	}
	g.mu.Lock()
	defer g.unlock()
	if g.dispatch(g.config.Now()); len(g.deadlines) == 0 {
		return 0
	}
	return g.deadlines[0].work.Deadline
}

// Crowded reports whether anybody waits.
func (g *Gate) Crowded() bool { return g.state.Load() >= crowded }

// Held returns what all tickets hold.
func (g *Gate) Held() int64 { return g.state.Load() &^ crowded }

func (g *Gate) take(cost int64) bool {
	for {
		state, limit := g.state.Load(), g.limit.Load()
		if held := state &^ crowded; held+cost > limit && (held > 0 || limit == 0) {
			return false
		}
		if g.state.CompareAndSwap(state, state+cost) {
			return true
		}
	}
}

func (g *Gate) release(owner *party, cost int64) {
	if owner == nil && g.state.Add(-cost) < crowded {
		return
	}
	g.mu.Lock()
	defer g.unlock()
	if owner != nil {
		g.state.Add(-cost)
		owner.add(-cost, 0)
		g.review(owner)
	}
	if g.Crowded() {
		g.dispatch(g.config.Now())
	}
}

// dispatch lets in all that fit. Nobody passes the one whose turn it is, or large work would never enter.
func (g *Gate) dispatch(now time.Duration) {
	for len(g.deadlines) > 0 && g.deadlines[0].work.Deadline <= now {
		g.refuse(g.deadlines[0], now)
	}
	for w := g.turn(now); w != nil; w = g.turn(now) {
		if !g.take(w.work.Cost) {
			// The room that it waits for would otherwise go to the rivals that free it, since they then hold less.
			// Small work fits before that happens, and no erase is to wait for Bulk.
			if w.work.Class != Bulk && w.work.Cost > g.limit.Load()/4 {
				g.due = w
			}
			return
		}
		owner := w.owner
		owner.add(w.work.Cost, 0)
		owner.endTurn(w.work.Cost)
		w.ticket = Ticket{g, owner, w.work.Cost}
		g.dequeue(w, now)
		g.settled = append(g.settled, w)
		if w.work.Class.sheds() {
			g.shed(owner.parent, now)
		}
	}
}

// turn is next, unless a waiter has kept its turn and is still within its shares.
func (g *Gate) turn(now time.Duration) *Waiter {
	if w := g.due; w != nil && w.owner != nil && w.owner.isReady() {
		return w
	}
	g.due = nil
	return g.next(now)
}

func (g *Gate) enqueue(w *Waiter) {
	g.state.Or(crowded)
	w.inOwner, w.inTenant = w.owner.queue.PushBack(w), w.owner.parent.queue.PushBack(w)
	if w.work.Deadline != 0 {
		g.deadlines.set(w, int64(w.work.Deadline))
	}
	w.owner.stale = false
	w.owner.add(0, 1)
	g.review(w.owner)
}

func (g *Gate) dequeue(w *Waiter, now time.Duration) {
	g.stats[w.work.Class].noteWait(now - w.since)
	w.owner.queue.Remove(w.inOwner)
	w.owner.parent.queue.Remove(w.inTenant)
	g.deadlines.remove(w)
	w.owner.add(0, -1)
	g.review(w.owner)
	if w.owner = nil; g.root.waiting == 0 {
		g.state.And(^crowded)
	}
}

func (g *Gate) unlock() {
	settled := g.settled
	g.settled = nil
	g.mu.Unlock()
	for _, w := range settled {
		w.then(w.ticket, w.refusal)
	}
}
