package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A machine's own link or processors may be what replies queue for. Once that takes longer than a reply is valid,
// each is read again, and so the queue never clears. No lane stops that, since each of hundreds has only a few calls.
// So when most replies come too late, from several nodes, short reads wait at one gate for the whole process.
const (
	// The intake narrows once late replies outnumber the others by so many.
	lateToNarrow = 8
	leastIntake  = 8
	// intakeTarget is the delay that its limit aims at.
	intakeTarget = wire.MaxValidity / 5
	// A place lasts until its reply would be too late anyway, so that silent nodes hold none for long.
	intakePlaceLasts = wire.MaxValidity
)

const ownMachine = "this client's machine, or its link,"

var errWaitsForIntake = (&admit.Refusal{Scope: memory.ServerShare}).Err(ownMachine)

// An intake is that gate. Calls pass it by unless it is narrow.
type intake struct {
	lane
	narrow  atomic.Bool
	late    atomic.Int32 // replies, less the timely ones since
	crowded lately

	mu       sync.Mutex
	lastLate string  // the address of the latest late reply
	window   float64 // its limit
	leniency leniency
}

func (in *intake) open(now func() time.Duration) {
	in.Gate = admit.NewGate(admit.Config{Now: now, Limit: laneLimit, MaxWaiting: 2 * maxCalls})
}

// noteLate takes in a reply that is too late to be valid. One node's are its lane's business.
func (in *intake) noteLate(address string, now time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if address == in.lastLate {
		return
	}
	if in.lastLate = address; in.late.Add(1) >= lateToNarrow {
		in.late.Store(0)
		in.crowded.note(now)
		in.setWindow(leastIntake)
		in.leniency.revoke(now)
		in.narrow.Store(true)
	}
}

// windowStep is what one reply adds to a window, which so doubles or halves in a round trip, as TCP's does.
// One that followed the clock would grow past all bounds before the first delayed reply had come.
func windowStep(delay, target time.Duration) float64 {
	return max(1-float64(delay)/float64(target), -0.5)
}

// noteTimely takes in a reply that is not late.
func (in *intake) noteTimely(onItsWay, quickest, now time.Duration) {
	if late := in.late.Load(); late > 0 {
		in.late.CompareAndSwap(late, late-1)
	}
	if !in.narrow.Load() {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.leniency.note(in.window, leastIntake, now)
	delay, target := max(onItsWay-quickest, 0), in.leniency.target(intakeTarget, quickest)
	if in.Crowded() || delay > target {
		in.crowded.note(now)
		in.setWindow(in.window + windowStep(delay, target))
	} else if in.crowded.ago(now) > slowSpell {
		in.narrow.Store(false)
		in.setWindow(laneLimit)
	}
}

func (in *intake) setWindow(window float64) {
	in.window = min(max(window, leastIntake), laneLimit)
	in.SetLimit(int64(in.window))
}

// An intakePlace is a Call's.
type intakePlace struct {
	seat
	since time.Duration
	paid  bool // it has had a place, and sent nothing since
}

// mayTakeIn has the call wait for its place unless it reports true.
func (c *Call) mayTakeIn() bool {
	p, in := &c.intake, &c.session.intake
	if p.turn == nil {
		if c.demand.kind != shortRead || !in.narrow.Load() || p.paid || p.ticket.Cost() > 0 {
			return true
		}
		if p.lane = &in.lane; p.enter(c, c.intakeWork()) {
			p.since, p.paid = c.now, true
			return true
		}
	}
	c.seat.leave()
	c.next, c.obstacle = c.nextLook(), errWaitsForIntake
	return false
}

// intakeWork is of a class that is not shed, since an outage's backlog grows for a while and then clears. It leaves
// the queue with some time to spare, or in a lasting overload each place would go to a call that is about to give up.
func (c *Call) intakeWork() admit.Work {
	class := admit.Bulk
	if c.attempts > 0 { // it has waited once already
		class = admit.Control
	}
	cost := min(c.demand.cost, c.session.intake.Limit()/2)
	return admit.Work{Class: class, Tenant: c.tenant(), Owner: c.place, Cost: cost, Deadline: c.now + c.timeLeft()*9/10}
}

// tendIntake takes up the call's turn, and ends a place that has lasted long enough.
func (c *Call) tendIntake() {
	p := &c.intake
	if p.hasItsTurn() {
		t := p.turn
		p.turn, p.ticket, p.since, p.paid, c.next = nil, t.ticket, c.now, true, c.now
		if t.refusal != nil {
			c.fail(t.refusal.Err(ownMachine))
		}
	} else if c.now-p.since >= intakePlaceLasts {
		p.ticket.Leave()
	}
}

// gaugeIntake takes in a short read's results, which have waited for so long in their node.
func (c *Call) gaugeIntake(f flight, waited time.Duration) {
	in, onItsWay := &c.session.intake, c.now-f.sent-waited
	if onItsWay >= wire.MaxValidity {
		in.noteLate(f.address, c.now)
	} else {
		quickest := time.Duration(c.seat.lane.path.quickest.Load())
		in.noteTimely(onItsWay, quickest, c.now)
	}
	c.intake.ticket.Leave()
}

// noteDeafness counts a reply as late already if no node answers at all. What is sent meanwhile would be answered all at once.
func (c *Call) noteDeafness() {
	if c.demand.kind != shortRead || len(c.flights) == 0 {
		return
	}
	if f, in := c.flights[0], &c.session.intake; min(c.now-f.sent, in.heard.ago(c.now)) >= wire.MaxValidity {
		in.noteLate(f.address, c.now)
	}
}
