package controller

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore takes waiting policies, owner templates, the schedule and the certificate floor from the last pulse.
// So a call that changes them is answered only once a pulse has taken them to the target.

// pulsePatience is how long a call waits for a pulse. It is shorter than its caller's wait for an answer.
const pulsePatience = 2 * time.Second

var (
	errUnsaved = memory.Errorf(memory.OutcomeUnknown,
		"the change is made, but the backup target has not taken it, so a restore would undo it; `lethe backup status` shows the cause")
	errTargetNotLost = memory.Errorf(memory.Conflict,
		"the target is not lost: the cluster has just written to it, and a restore from its backups would undo all later erases; "+
			"give it up with `lethe backup stop --delete-backups`")
	errTargetSlow = memory.Errorf(memory.Conflict, "the target has not answered yet, and counts as lost only after 30 s of silence; try again then")
)

// A pulseWaiter hears once whether a pulse that began after it has reached a target which is this cluster's.
type pulseWaiter struct {
	done func(arrived bool, now time.Duration) // nil once it has been called
}

func (w *pulseWaiter) end(arrived bool, now time.Duration) {
	if done := w.done; done != nil {
		w.done = nil
		done(arrived, now)
	}
}

// awaitPulse has the next pulse leave at once.
func (c *Controller) awaitPulse(now time.Duration, done func(arrived bool, now time.Duration)) {
	w := &pulseWaiter{done}
	c.pulses.waiters = append(c.pulses.waiters, w)
	c.Loop.At(now+pulsePatience, func(now time.Duration) {
		c.pulses.waiters = slices.DeleteFunc(c.pulses.waiters, func(other *pulseWaiter) bool { return other == w })
		w.end(false, now)
	})
	c.Loop.At(now, c.runPulse)
}

// settings returns those that a pulse would carry in this term, or nil if there is no target.
func (c *Controller) settings() []byte {
	p := c.state.Pulse()
	if p == nil {
		return nil
	}
	return wire.JSON([]any{c.group.LeadsSince(), p.Stream, p.Target, p.Waiting, p.Ordered, p.Templates, p.CertificateFloor})
}

// onceSaved holds back the reply to a change of the settings.
func (c *Controller) onceSaved(verb wire.Verb, reply func(wire.Reply)) func(wire.Reply) {
	changesSettings := []wire.Verb{
		wire.SetPolicy, wire.DeletePolicy, wire.RegisterTemplates, wire.AllowTemplates, wire.ForgetTemplates, wire.SetTarget, wire.RaiseCertificateFloor,
	}
	if !slices.Contains(changesSettings, verb) {
		return reply
	}
	return func(r wire.Reply) {
		isInEvidence := r.Policy != nil && len(r.Policy.WaitingFor) == 0
		if r.Err != nil || isInEvidence {
			reply(r)
			return
		}
		wanted := c.settings()
		if wanted == nil || bytes.Equal(wanted, c.savedSettings) { // callers repeat a call to follow it
			reply(r)
			return
		}
		c.saveSettings(c.Loop.Now(), func(saved bool, _ time.Duration) {
			if !saved {
				r = unsaved(verb, r)
			} else if bytes.Equal(wanted, c.settings()) {
				c.savedSettings = wanted
			}
			reply(r)
		})
	}
}

func (c *Controller) saveSettings(began time.Duration, done func(saved bool, now time.Duration)) {
	c.awaitPulse(began, func(arrived bool, now time.Duration) {
		if arrived {
			c.canvassPulse(c.pulses.began, began+pulsePatience, now, done)
		} else {
			done(false, now)
		}
	})
}

// unsaved is the reply to a change that no pulse has taken. A status says so in place of an error, since callers follow it.
func unsaved(verb wire.Verb, r wire.Reply) wire.Reply {
	const wait = "the backup target to take this change, which a restore would undo until then"
	switch {
	case verb == wire.RegisterTemplates: // an application's puts do not wait for the target, so it may lack their templates too
	case r.Policy != nil:
		r.Policy = new(*r.Policy)
		r.Policy.WaitingFor = append(slices.Clip(r.Policy.WaitingFor), wait)
	case r.Backups != nil:
		r.Backups = new(*r.Backups)
		r.Backups.WaitingFor = append(slices.Clip(r.Backups.WaitingFor), wait)
	default:
		r = wire.Reply{Err: errUnsaved}
	}
	return r
}

// givesUpTarget reports whether a call says that a target in use is lost.
func (c *Controller) givesUpTarget(call *wire.Call) bool {
	return call.Verb == wire.StopBackups && call.Backup != nil && call.Backup.TargetLost && c.state.Pulse() != nil
}

// giveUpIfLost logs that call only if a pulse has failed, and no peer can use the target either. The backups would
// stay behind, and get no more evidence. A peer's probe also passes at a target that a restore has claimed.
func (c *Controller) giveUpIfLost(call *wire.Call, askedAt time.Duration, reply func(wire.Reply)) {
	decide := func(now time.Duration) {
		switch failure := c.pulses.failure; {
		case !c.group.Leading():
			c.redirect(now, reply)
		case c.group.PeerProbedAt() >= askedAt && !errors.Is(failure, backup.ErrClaimed):
			reply(wire.Reply{Err: errTargetNotLost, Unlogged: true})
		case failure == nil:
			reply(wire.Reply{Err: errTargetSlow, Unlogged: true})
		default:
			c.enqueue(call, now, reply)
		}
	}
	c.group.AskPeersToProbe()
	c.awaitPulse(askedAt, func(arrived bool, _ time.Duration) {
		if arrived {
			reply(wire.Reply{Err: errTargetNotLost, Unlogged: true})
		} else {
			c.Loop.At(askedAt+pulsePatience, decide)
		}
	})
}
