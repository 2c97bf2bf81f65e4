package controller

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/wire"
)

var errCallIsDue = memory.Errorf(memory.Unavailable, "an admin call waits in the control group's log beyond its not-after time; check the disks of that group's nodes")

// ErrNotLeader sends a caller on to another replica.
var ErrNotLeader = memory.Errorf(wire.NotLeader, "the node does not lead this group")

// Call answers a call that its caller may make.
func (c *Controller) Call(call *wire.Call, now time.Duration, reply func(wire.Reply)) {
	c.dispatch(call, now, c.date(call, c.onceSaved(call.Verb, reply)))
}

// dispatch runs again for a call that must wait.
func (c *Controller) dispatch(call *wire.Call, now time.Duration, reply func(wire.Reply)) {
	switch {
	case !c.group.Leading():
		c.redirect(now, reply)
	case c.state.View() == nil:
		reply(wire.Reply{Err: ErrStarting})
	case c.awaitsWindow(call):
		reply(wire.Reply{Err: c.ErrBelowWindow, Unlogged: true})
	case call.Verb.Reads() && c.callIsDue(now):
		reply(wire.Reply{Err: errCallIsDue})
	case c.mayBeLate(call, now):
		reply(wire.Reply{Err: write.ErrMayBeLate})
	case (call.Verb == wire.GetStatus || call.Verb == wire.RaiseCertificateFloor) && c.AwaitsCheckIns(now), call.Verb == wire.SetTarget && c.awaitsKeyHolders(now):
		c.Loop.At(now+wire.TickPeriod/4, func(now time.Duration) { c.dispatch(call, now, reply) })
	case call.Verb.Reads():
		c.group.Confirm(now, func(confirmed bool) {
			if confirmed {
				reply(c.answer(call, now))
			} else {
				c.redirect(now, reply)
			}
		})
	case call.Verb == wire.GrantLease && !c.group.Ready():
		// A grant is checked against the state, which lacks a former leader's last grants.
		c.group.Confirm(now, func(confirmed bool) {
			if confirmed {
				c.enqueue(call, c.Loop.Now(), reply)
			} else {
				c.redirect(now, reply)
			}
		})
	case call.Verb == wire.RaiseCertificateFloor:
		c.raiseCertificateFloor(call, now, reply)
	case c.givesUpTarget(call):
		c.giveUpIfLost(call, now, reply)
	case call.Verb == wire.RegisterTemplates:
		// Any key that writes may repeat one, so only a new list takes a turn.
		c.answerUnloggedOr(call, now, reply, func() { c.awaitTurn(waitingCall{call, reply}, c.Loop.Now()) })
	case control.BearsOnNames(call.Verb):
		c.awaitTurn(waitingCall{call, reply}, now)
	default:
		c.enqueue(call, now, reply)
	}
}

func (c *Controller) redirect(now time.Duration, reply func(wire.Reply)) {
	refusal := ErrNotLeader
	if c.group.BelowWindow() { // a caller that gives up shows only its last refusal
		refusal = memory.Errorf(wire.NotLeader, "%s", c.ErrBelowWindow.Message)
	}
	reply(wire.Reply{Err: refusal, Leader: c.group.Leader(now)})
}

func (c *Controller) enqueue(call *wire.Call, now time.Duration, reply func(wire.Reply)) {
	call, err := c.state.Admit(call)
	if err == nil && c.inFlight && c.ordering && c.state.BeginsEviction(call) { // it was admitted without those moves
		err = memory.Errorf(memory.Unavailable, "moves are being ordered; try again")
	}
	if err == nil {
		call, err = c.admitTarget(call, now)
	}
	if err == nil {
		err = c.queue.Add(call, reply)
	}
	if err != nil {
		reply(wire.Reply{Err: err, Unlogged: true})
		return
	}
	if c.queue.Len() == 1 {
		// If this node stops leading, no tick will come to answer for it.
		c.Loop.At(now+2*wire.TickPeriod, c.hurry)
	}
	if call.Verb != wire.RenewLease || c.queue.Full() {
		c.hurry(now)
	}
}

func (c *Controller) hurry(now time.Duration) {
	if c.queue.Len() > 0 {
		c.urgent = true
		c.submit(now)
	}
}

// mayBeLate reports whether an admin call must not be logged. One that is plainly late may be a repeat, which only the log can answer.
func (c *Controller) mayBeLate(call *wire.Call, now time.Duration) bool {
	c.group.NoteTerm(now)
	present := c.group.Present(now)
	return present != 0 && call.NotAfter >= present && c.group.MayHavePassed(call.NotAfter)
}

// date keeps track of an admin call with a not-after time, until the reply that it returns is called.
func (c *Controller) date(call *wire.Call, reply func(wire.Reply)) func(wire.Reply) {
	if !call.Verb.Administers() || call.ID == 0 {
		return reply
	}
	c.dated[call] = struct{}{}
	return func(r wire.Reply) {
		delete(c.dated, call)
		reply(r)
	}
}

func (c *Controller) callIsDue(now time.Duration) bool {
	for call := range c.dated {
		if call.NotAfter < c.group.Present(now) {
			return true
		}
	}
	return false
}
