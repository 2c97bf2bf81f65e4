package session

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A silent node may be dead, or busy with an erase or a long search. So no attempt
// is ever timed out. After a little patience the call asks the other replicas too,
// which costs them only a NotLeader while the first still leads, and it takes
// whichever answer comes.
const (
	patience = 250 * time.Millisecond
	// patiencePerByte allows for sending a large request at 10 MB/s.
	patiencePerByte = 100 * time.Nanosecond
	// firstResend is how long a node is left alone with an attempt before it gets
	// another. It doubles with each that this node has left unanswered.
	firstResend = time.Second

	// Between rounds in which every node has refused. While an outage lasts, calls
	// pile up, so an older call waits for up to an eighth of its age.
	minBackoff   = 5 * time.Millisecond
	youngBackoff = 100 * time.Millisecond
	maxBackoff   = 750 * time.Millisecond

	// A call looks at the clock several times a second. A longer gap is a pause of
	// this process, which is no reason to give up on the cluster.
	longestGap = time.Second
)

// A job is what sets one kind of call apart from another.
type job interface {
	// route returns the nodes that could answer. It returns nil if the call has
	// ended, or must wait for a map or a lease.
	route(c *Call) *group
	appendFrame(buf []byte, c *Call) []byte
	// receive ends the call, or passes a refusal to Call.refused. It returns an
	// error for a reply that makes no sense.
	receive(c *Call, f flight, reply []byte) error
}

// A flight is an attempt that has not been answered.
type flight struct {
	attempt  int
	group    *group
	address  string
	sent     time.Duration
	resendAt time.Duration
	patient  bool
}

// A Call is one request and all its attempts. Only one goroutine at a time may
// use it. The wake function that it was started with must neither block nor call
// the Session.
type Call struct {
	mailbox
	session  *Session
	sender   Sender
	job      job
	key      *wire.Credential
	ownCall  bool
	writes   bool // so the caller must be told if its outcome is in doubt
	keyed    bool // an earlier request may have had its id
	demand   demand
	place    memory.Hash // the owner's, at the latest attempt
	follows  kind        // of the read whose sequel it is, if any
	seat     seat
	intake   intakePlace
	counted  admit.Ticket // among all of the process
	stranded bool         // it has met a silent shard, and counts among such calls instead

	started, now time.Duration
	polled       bool
	budget       time.Duration // how much longer to keep trying
	spent        time.Duration // of that, which leaves out pauses
	timeout      time.Duration // its caller's, from the start, or zero
	next         time.Duration // when to send another attempt
	waiting      bool          // for a map, a lease or another call's answer
	backoff      time.Duration
	leisure      time.Duration // a backoff that would cost it nothing
	resend       time.Duration // firstResend, or more for a scan

	attempts int
	first    firstAttempt
	disowned int // attempts whose key was refused
	flights  []flight
	scouting scouting
	deferral deferral
	arrears  arrears
	tried    []string // in this round
	failover failover
	doubt    bool          // an attempt that is no longer in flight may have applied
	obstacle *memory.Error // the latest reason for another attempt

	done  bool
	err   *memory.Error
	reply Reply
}

func (s *Session) newCall(j job, wake func()) *Call {
	c := new(Call)
	c.prepare(s, j, wake)
	return c
}

func (c *Call) prepare(s *Session, j job, wake func()) {
	c.session, c.sender, c.job, c.wake = s, s.host, j, wake
	c.key, c.budget, c.resend = s.config.Key, s.config.Timeout, firstResend
}

// Through has the call's attempts sent by another than the Host. It must come before the first Poll.
func (c *Call) Through(sender Sender) *Call {
	c.sender = sender
	return c
}

// Within tells nodes that the caller stops waiting after so long. It must come before the first Poll.
func (c *Call) Within(timeout time.Duration) { c.timeout = max(timeout, 1) }

func (c *Call) timeLeft() time.Duration {
	if c.timeout == 0 {
		return c.budget
	}
	return max(min(c.budget, c.started+c.timeout-c.now), 1)
}

// Poll takes the call as far as it can go, and reports whether it has ended. If
// not, wake will be called when there is more to do. Polling early does no harm.
//
// When a read ends well, the last thing that Poll did was to find its results
// still valid. Hand them on at once.
func (c *Call) Poll() (done bool) {
	s := c.session
	for !c.done {
		news := s.news.Load()
		fresh := !c.polled
		if c.readClock(); !fresh {
			c.receiveAll()
		}
		if c.done {
			break
		}
		if c.tendIntake(); c.done {
			break
		}
		switch c.timePlace(); {
		case s.closed.Load() && !c.ownCall:
			c.fail(memory.Errorf(memory.Unavailable, "the client has been closed"))
		case c.budget <= 0:
			c.giveUp()
		case c.now >= c.next || c.waiting || c.seat.hasItsTurn() || c.arrears.hasItsTurn():
			c.attempt()
		}
		if !c.done && s.sleep(c, min(c.next, c.now+min(c.budget, longestGap)), c.waiting, news) {
			return false
		}
	}
	return true
}

// Abort ends a call that is under way. Its error is OutcomeUnknown if it is a
// write that may have been sent, and otherwise Unavailable.
func (c *Call) Abort() {
	if c.done {
		return
	}
	c.readClock()
	if c.receiveAll(); !c.done {
		c.fail(memory.Errorf(memory.Unavailable, "the caller stopped waiting%s", c.lastObstacle()))
	}
}

// Err returns why a call that has ended failed, or nil. The code is a public one.
func (c *Call) Err() *memory.Error { return c.err }

// Reply returns the answer to a call from Start that has ended well.
func (c *Call) Reply() Reply { return c.reply }

func (c *Call) readClock() {
	now := c.session.host.Elapsed()
	if !c.polled {
		c.polled, c.started, c.now, c.next = true, now, now, now
		if c.stripe == nil {
			c.stripe = &c.session.stripes[uint64(now)%stripes]
		}
	}
	step := min(now-c.now, longestGap)
	c.budget, c.spent, c.now = c.budget-step, c.spent+step, now
}

func (c *Call) attempt() {
	if c.noteDeafness(); c.queued() && c.scouting.found == "" {
		c.sendScouts(c.flights[0].group)
		c.next, c.waiting = c.now+c.seat.lane.silentIn(c.now), false
		return
	}
	g := c.job.route(c)
	if c.waiting = g == nil; c.waiting {
		c.seat.leave()
		c.next = c.nextLook()
		return
	}
	if !c.mayWaitFor(g) {
		return
	}
	address, ok := g.first(func(address string) bool {
		return !slices.Contains(c.tried, address) && !c.mustScout(address) &&
			!slices.ContainsFunc(c.flights, func(f flight) bool { return f.address == address && c.now < f.resendAt })
	})
	if !ok {
		c.sendScouts(g)
		c.seat.leave()
		c.session.suspectMap(unreachableMapGap)
		c.rest()
		return
	}
	if !c.mayAsk(g) || !c.mayCatchUp(g) || !c.affords(address) || !c.mayTakeIn() || !c.seated(address) {
		return
	}
	resend := c.resend
	for _, f := range c.flights {
		if f.address == address {
			resend *= 2
		}
	}
	if c.failover.patient = c.mayBeHeld(g, address); c.failover.patient {
		resend += wire.PatientHold
	}

	c.attempts++
	c.intake.paid = false
	frame, done := c.nextAttempt()
	_, data := c.job.(*dataJob)
	if c.scouting.needed, c.scouting.found = data && c.writes && len(frame) > largeBytes, ""; c.scouting.needed {
		resend += time.Duration(len(frame)) * resendPerByte
	}
	c.flights = append(c.flights, flight{c.attempts, g, address, c.now, c.now + resend, c.failover.patient})
	c.tried, c.deferral.rested = append(c.tried, address), true
	c.next = c.now + patience + time.Duration(len(frame))*patiencePerByte
	c.leaveSeatIfHeld(g, address)
	c.sender.Send(address, frame, done)
}

// nextLook is for a call that will be woken when it can go on, and only looks whether to wait for something else.
// Old calls pile up in a process that is short of processor time, so they look seldom, or they would keep it so.
func (c *Call) nextLook() time.Duration { return c.now + min(max(patience, c.spent/2), maxBackoff) }

// nextAttempt returns its frame, and what takes in its outcome.
func (c *Call) nextAttempt() (frame []byte, done func([]byte, error)) {
	if c.attempts > 1 {
		return c.appendFrame(nil), c.deliverer(c.attempts)
	}
	if c.first.done == nil {
		c.first.done = c.deliverer(1)
	}
	c.first.frame = c.appendFrame(c.first.frame[:0])
	return c.first.frame, c.first.done
}

func (c *Call) appendFrame(buf []byte) []byte { return c.job.appendFrame(c.appendKey(buf), c) }

func (c *Call) appendKey(buf []byte) []byte {
	if c.key == nil {
		return buf
	}
	return wire.AppendKey(buf, c.key)
}

func (c *Call) deliverer(attempt int) func([]byte, error) {
	return func(reply []byte, err error) { c.session.deliver(c, arrival{attempt, reply, err}) }
}

// rest ends a round of attempts.
func (c *Call) rest() {
	limit := min(max(youngBackoff, (c.now-c.started)/8, c.leisure), maxBackoff)
	c.backoff = min(max(2*c.backoff, minBackoff), limit)
	if len(c.flights) > 0 {
		c.backoff = max(limit, patience) // most likely the leader is at work on it
	}
	jitter := time.Duration(c.session.random() % uint64(c.backoff/2))
	c.tried, c.next, c.deferral.rested = c.tried[:0], c.now+c.backoff-jitter, true
	c.failover.wentBack, c.failover.toldOfOne = false, false
}

// startOver sends a changed request at once, and forgets the attempts at the old one.
func (c *Call) startOver() {
	c.doubt = true
	c.flights, c.tried, c.next = c.flights[:0], c.tried[:0], c.now
}

func (c *Call) receiveAll() {
	for _, a := range c.collect() {
		if a.attempt < 0 && !c.done {
			c.receiveScout(a)
			continue
		}
		i := slices.IndexFunc(c.flights, func(f flight) bool { return f.attempt == a.attempt })
		if i < 0 || c.done {
			continue
		}
		f := c.flights[i]
		c.flights, c.deferral.rested = slices.Delete(c.flights, i, i+1), false
		if a.err == nil && f.address == c.failover.broken {
			c.failover.broken = ""
		}
		if a.err == nil {
			c.session.intake.heard.note(c.now)
			a.err = c.job.receive(c, f, a.reply)
		}
		if f.address == c.seat.address {
			c.seat.leave()
		}
		if errors.Is(a.err, wire.ErrNotSent) && errors.Is(a.err, memory.TooLarge) {
			c.fail(wire.ErrFrameTooLarge)
		} else if a.err != nil {
			c.doubt, c.failover.broken = c.doubt || !errors.Is(a.err, wire.ErrNotSent), f.address
			c.obstacle, c.next = memory.Errorf(memory.Unavailable, "node %s: %v", f.address, a.err), c.now
		}
	}
}

// refused acts on a refusal that speaks for one attempt alone.
func (c *Call) refused(f flight, err *memory.Error, leader wire.NodeID) {
	switch err.Code {
	case wire.NotLeader:
		promised := err.RetryAfter
		c.noteLeader(f, leader)
		if f.group.hint(leader); leader != 0 && !slices.Contains(f.group.nodes, leader) {
			c.session.suspectMap(misroutedMapGap) // the group has moved
		}
		if c.next = c.now; leader != 0 && c.obstacle != nil && (c.obstacle.Code == memory.Unavailable || c.obstacle.Code == memory.Overloaded) {
			err = memory.Errorf(memory.Unavailable, "%s", c.obstacle.Message) // why the leader has not served it says more
		}
		c.followWinner(f.group, leader)
		if promised > 0 && c.awaits(f.group, leader) { // no other can be elected before then
			c.next, c.deferral.rested = c.now+promised, true
		}
	case memory.OutcomeUnknown:
		c.doubt, c.next = true, c.now
	case memory.Unavailable:
		c.next = c.now
	case wire.Misrouted:
		// The map may be right, and only this node behind. The round ends once all have refused.
		c.session.suspectMap(misroutedMapGap)
		c.next = c.now
	case memory.Unauthenticated: // one node may just not have heard of a new key
		if c.next, c.disowned = c.now, c.disowned+1; c.disowned >= c.session.routes.Load().refusalsOfABadKey() {
			c.fail(err)
		}
	case wire.RateLimited:
		mayLearnMore := len(c.flights) > 0 || err.RetryAfter < c.budget
		if err.Scope == memory.KeyRate && c.inDoubt() && mayLearnMore { // the earlier attempt may be what has used up the rate
			c.rest()
			c.next += err.RetryAfter
			break
		}
		c.fail(&memory.Error{Code: memory.Overloaded, Message: err.Message, Scope: err.Scope, RetryAfter: err.RetryAfter})
	case memory.Overloaded, wire.LeaseLapsed:
		c.noteRefuser(f, err)
		c.rest()
		c.next += err.RetryAfter
	case memory.NeedsFloor:
		// It takes a leader long enough for another attempt to have left. That one's
		// answer will most likely lift the doubt.
		if len(c.flights) > 0 && !c.doubt && c.now-c.started < firstResend {
			c.rest()
		} else {
			c.fail(err)
		}
	default:
		c.fail(err)
	}
	c.obstacle = err
}

// awaits reports whether a node has an attempt that it has yet to answer.
func (c *Call) awaits(g *group, node wire.NodeID) bool {
	i := slices.Index(g.nodes, node)
	return i >= 0 && slices.ContainsFunc(c.flights, func(f flight) bool { return f.address == g.addresses[i] })
}

func (c *Call) giveUp() {
	err := memory.Errorf(memory.Unavailable, "the cluster gave no answer in %s%s; check that a majority of its nodes are up, and try again",
		(c.now - c.started).Round(100*time.Millisecond), c.lastObstacle())
	if last := c.obstacle; last != nil && last.Code == memory.Overloaded {
		err.Code, err.Scope, err.RetryAfter = last.Code, last.Scope, last.RetryAfter
	}
	c.fail(err)
}

func (c *Call) lastObstacle() string {
	if c.obstacle == nil {
		return ""
	}
	return " (last: " + c.obstacle.Message + ")"
}

// inDoubt reports whether the call is a write that may have applied, or may yet.
func (c *Call) inDoubt() bool { return c.writes && (c.doubt || len(c.flights) > 0) }

// fail ends the call without the store's word on its outcome.
func (c *Call) fail(err *memory.Error) {
	if q, ok := c.job.(*inquiry); ok && q.refusal != nil {
		err = q.refusal
	}
	switch {
	case c.inDoubt():
		err = memory.Errorf(memory.OutcomeUnknown, "this may have been applied: %s. To find out, read it back or repeat it under the same idempotency key", err.Message)
	case c.looksUp(err):
		return
	case c.keyed && mayFollowSuccess(err.Code):
		err = new(*err) // with its scope and advice
		err.Message += ". This request changed nothing, but an earlier one with its idempotency key may have"
	}
	c.end(err)
}

// mayFollowSuccess reports whether a request can get the code although its id is
// remembered, because the code can come before anyone has looked.
func mayFollowSuccess(code memory.Code) bool {
	return code == memory.Unavailable || code == memory.Overloaded || code == memory.BelowFloor
}

func (c *Call) end(err *memory.Error) {
	c.seat.leave()
	c.intake.leave()
	c.stopAsking()
	c.leaveBacklog()
	c.leaveStranded()
	c.counted.Leave()
	c.done, c.err = true, err
}
