package session

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Each attempt waits for its turn in the lane to its node, so an owner pays for its repeats too.
// Only one that asks elsewhere while another is unanswered goes at once. The call then
// gives its place back, so a silent node's lanes never stay full.

// A seat is a call's place in a lane.
type seat struct {
	lane    *lane // of the latest attempt that needed one
	address string
	ticket  admit.Ticket
	turn    *turn // while it waits
	waited  bool  // ever, so that a wake-up may yet come
}

// A turn is settled by whoever leaves the lane.
type turn struct {
	waiter  *admit.Waiter
	ticket  admit.Ticket
	refusal *admit.Refusal
	over    atomic.Bool // it is settled, or the call has given it up
}

var errWaitsForTurn = refusedAtLane(&admit.Refusal{Scope: memory.ServerShare})

// refusedAtLane speaks for no calls but those that go the same way.
func refusedAtLane(refusal *admit.Refusal) *memory.Error {
	err := refusal.Err("a node")
	if err.Scope != memory.OwnerShare {
		err.Scope = memory.ShardShare
	}
	return err
}

// seated reports whether an attempt may go to the address now. If not, the call waits or has ended.
func (c *Call) seated(address string) bool {
	s := &c.seat
	if s.turn == nil || s.address != address {
		c.noteSilence()
		if s.leave(); c.demand.kind == ungated || len(c.flights) > 0 || c.takeSeat(address) {
			return true
		}
	}
	t := s.turn
	if !t.over.Load() {
		c.next, c.obstacle = c.nextLook(), errWaitsForTurn // by then another node may lead
		return false
	}
	if s.turn, s.ticket = nil, t.ticket; t.refusal != nil {
		c.fail(refusedAtLane(t.refusal))
	}
	return !c.done
}

// takeSeat queues the call unless it reports true.
func (c *Call) takeSeat(address string) (taken bool) {
	s := &c.seat
	former := s.lane
	if s.lane, s.address = c.session.laneTo(address, cmp.Or(c.follows, c.demand.kind)), address; s.waited && former != s.lane {
		s.lane.takeQueueOf(former, c.now)
	}
	cost := min(c.demand.cost, s.lane.Limit()/2) // or it would have a narrow lane to itself
	window := c.ownerWindow()
	if window == 0 || s.lane.Held()+cost <= window {
		if s.ticket, taken = s.lane.EnterIdle(c.demand.class, cost); taken {
			return true
		}
	}
	work := admit.Work{Class: c.demand.class, Tenant: c.tenant(), Owner: c.place, Cost: cost, Stalls: c.stalls(), Window: window}
	if c.timeout != 0 {
		work.Deadline = c.started + c.timeout
	}
	if c.inDoubt() && work.Class != admit.Bulk { // to shed it would leave it so
		work.Class = admit.Control
	}
	if c.follows != ungated { // it goes first, and is not shed
		work.Class = admit.Control
	}
	return s.enter(c, work)
}

// enter queues the call at the seat's lane unless it reports true.
func (s *seat) enter(c *Call, work admit.Work) (taken bool) {
	if s.ticket, taken = s.lane.TryEnter(work); taken {
		return true
	}
	c.session.queued.note(c.now)
	t, session := new(turn), c.session
	s.turn, s.waited = t, true
	t.waiter = s.lane.Wait(work, func(ticket admit.Ticket, refusal *admit.Refusal) {
		if t.ticket, t.refusal = ticket, refusal; t.over.Swap(true) {
			ticket.Leave()
		} else {
			session.deliver(c, arrival{})
		}
	})
	return false
}

func (c *Call) stalls() *admit.Stalls {
	if j, data := c.job.(*dataJob); data {
		return j.Stalls
	}
	return nil
}

// noteSilence keeps a silent node's queue from passing for a flood. It too grows while it has turns, as calls give their places back.
func (c *Call) noteSilence() {
	quick := c.demand.kind == shortRead || c.demand.kind == write
	if len(c.flights) > 0 && quick && c.stalls() != nil && c.seat.ticket.Cost() > 0 && c.seat.lane.heard.ago(c.now) >= patience {
		c.stalls().Note(c.now)
	}
}

func (s *seat) leave() {
	if t := s.turn; t != nil && !s.lane.Cancel(t.waiter) && t.over.Swap(true) {
		t.ticket.Leave()
	}
	s.turn = nil
	s.ticket.Leave()
}

func (s *seat) hasItsTurn() bool { return s.turn != nil && s.turn.over.Load() }

// queued reports whether the call has an attempt with a node that is slow but at
// work. More attempts would then only feed the queue, and keep it going for ever.
func (c *Call) queued() bool {
	i := slices.IndexFunc(c.flights, func(f flight) bool { return f.address == c.seat.address && !f.patient })
	if i < 0 {
		return false
	}
	f, l := c.flights[i], c.seat.lane
	return l.working(c.now-f.resendAt, c.now) || l.steered && c.now-f.sent < min(2*l.lastTook(c.now), firstResend)
}

// maxCalls bounds a process's memory while nodes are slow. As many again may be stranded.
const maxCalls = 16 << 10

var errTooManyCalls = memory.Errorf(memory.Overloaded, "this client has over 12,000 calls under way, more than the cluster keeps up with; slow down and try again")

// count ends the call if the process has too many, or its owner or key too many of those.
func (j *dataJob) count(c *Call) (ok bool) {
	if c.counted, ok = c.session.calls.EnterIdle(admit.Control, 1); ok {
		return true
	}
	owner := sha256.Sum256([]byte(j.Owner))                                                                      // there may be no map yet to place it by
	work := admit.Work{Class: min(c.demand.class, admit.Read), Tenant: c.tenant(), Owner: memory.Hash(owner[:])} // erases have shares of their own
	if c.counted, ok = c.session.calls.TryEnter(work); !ok {
		c.fail(errTooManyCalls)
	}
	return ok
}

func (c *Call) tenant() wire.KeyID {
	if c.key == nil {
		return ""
	}
	return c.key.ID()
}
