package controller

import (
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// A new target or a restore is not refused for a fault of the leader's own, such as a missing mount or a clock that a bucket rejects.
// A leader that cannot use the target asks the other voters to try it, and gives way if a quorum can.

const (
	trialLasts    = 30 * time.Second // as long as a target may be silent; a new bucket's first writes are slow
	askAgainAfter = 2 * time.Second
	handOverLasts = 10 * time.Second // after which the task is tried again, and its failure counts
)

// A trial is the voters' answers so far.
type trial struct {
	nonce  uint64
	passed map[wire.NodeID]bool
	done   func(othersCan bool, now time.Duration)
}

// mayRefuse reports whether the failure of a task, which may be nil, ends what the operator has asked for.
func mayRefuse(task *wire.Task) bool {
	return task != nil && (task.Kind == wire.ListenTask || task.Kind == wire.PlanTask || task.Kind == wire.OwnTask && task.After == 0)
}

// GivesWay reports whether this node should leave the control group's lead to another, until that task is over.
func (c *Controller) GivesWay() bool {
	c.givesWay = c.givesWay && mayRefuse(c.state.Task())
	return c.givesWay
}

// unlessOthersCan calls report, unless this node gives way instead.
func (c *Controller) unlessOthersCan(r *runner, task *wire.Task, failure error, now time.Duration, report func(now time.Duration)) {
	if failure == nil || !mayRefuse(task) || c.givesWay || len(c.group.Roster().Voters) == 1 {
		report(now)
		return
	}
	r.busy = true
	done := func(othersCan bool, now time.Duration) {
		if r.busy, c.givesWay = false, othersCan; !othersCan {
			report(now)
			return
		}
		c.Logger.Warn("the node cannot use the backup target though its peers can, so it gives way", "error", failure)
		r.nextAt = now + handOverLasts
	}
	asked := &wire.Trial{Nonce: c.group.Nonce(), Location: task.Target.Location, Unused: task.Kind == wire.OwnTask, ReadOnly: task.Rehearsal}
	if errors.Is(failure, backup.ErrSilent) {
		c.askVoters(asked, now, done)
		return
	}
	c.try(asked, func(err error, now time.Duration) {
		if err == nil {
			done(false, now)
		} else {
			c.askVoters(asked, now, done)
		}
	})
}

func (c *Controller) try(asked *wire.Trial, done func(error, time.Duration)) {
	c.group.AtTarget(&wire.Task{Target: wire.Target{Location: asked.Location}}, func(b backup.Bucket) error { return backup.Try(b, asked) }, done)
}

func (c *Controller) askVoters(asked *wire.Trial, now time.Duration, done func(bool, time.Duration)) {
	t := &trial{asked.Nonce, map[wire.NodeID]bool{c.Self: false}, done}
	c.trial = t
	c.askSilentVoters(t, asked, now)
	c.Loop.At(now+trialLasts, func(now time.Duration) { c.endTrial(t, false, now) })
}

// askSilentVoters goes on until the trial ends, since mail may be lost.
func (c *Controller) askSilentVoters(t *trial, asked *wire.Trial, now time.Duration) {
	if c.trial != t {
		return
	}
	for _, id := range c.group.Roster().Voters {
		if _, answered := t.passed[id]; !answered {
			c.group.TellTrial(id, wire.TrialAskTopic, asked)
		}
	}
	c.Loop.At(now+askAgainAfter, func(now time.Duration) { c.askSilentVoters(t, asked, now) })
}

func (c *Controller) endTrial(t *trial, othersCan bool, now time.Duration) {
	if c.trial == t {
		c.trial = nil
		t.done(othersCan, now)
	}
}

// TakeTrial takes a leader's question, or a voter's answer.
func (c *Controller) TakeTrial(from wire.NodeID, topic wire.Topic, said *wire.Trial, now time.Duration) {
	switch t, roster := c.trial, c.group.Roster(); {
	case topic == wire.TrialAskTopic:
		c.try(said, func(err error, _ time.Duration) {
			c.group.TellTrial(from, wire.TrialTopic, &wire.Trial{Nonce: said.Nonce, Passed: err == nil})
		})
	case t != nil && t.nonce == said.Nonce:
		t.passed[from] = said.Passed
		mayPass := func(id wire.NodeID) bool {
			passed, answered := t.passed[id]
			return passed || !answered
		}
		if can := roster.HasQuorum(func(id wire.NodeID) bool { return t.passed[id] }); can || !roster.HasQuorum(mayPass) {
			c.endTrial(t, can, now)
		}
	}
}
