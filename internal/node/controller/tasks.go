package controller

import (
	"bytes"
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/wire"
)

// A runner does one task at a time for the control group's leader.
type runner struct {
	busy    bool
	last    wire.TaskKind
	nextAt  time.Duration // for another of that kind
	began   memory.Time   // the present of the last task
	heard   wire.Hearing
	keys    uint64         // the latest revision of the API keys that it has tried to save
	unlucky int            // tries in a row that have ended in a failure which passes
	waiters []*pulseWaiter // for the next pulse
	failure error          // of the last task
}

// passingTries is how often a task is tried, about three seconds apart, before such a failure refuses a restore or a new target.
const passingTries = 20

// triesAgain reports whether a failure is kept from the state.
func (r *runner) triesAgain(task *wire.Task, err error) bool {
	if r.unlucky++; mayRefuse(task) && errors.Is(err, backup.ErrPassing) && r.unlucky < passingTries {
		return true
	}
	r.unlucky = 0
	return errors.Is(err, backup.ErrTooSoon)
}

// runTasks does the control group's work at the backup target. The pulse has a
// runner of its own, since other tasks can take long.
func (c *Controller) runTasks(now time.Duration) {
	c.run(&c.tasks, c.state.Task, 2*evidence.Retry, now)
	c.runPulse(now)
}

func (c *Controller) runPulse(now time.Duration) {
	if c.group.Ready() {
		c.run(&c.pulses, c.state.Pulse, backup.PulseEvery, now)
	}
}

func (c *Controller) run(r *runner, next func() *wire.Task, every, now time.Duration) {
	if r.busy {
		return
	}
	task, present := next(), c.group.Present(now)
	if task == nil || present == 0 {
		return
	}
	hasNewKeys := task.APIKeys != nil && task.APIKeys.Revision > r.keys && c.mostHaveSaved(task.APIKeys.Revision) // a revocation waits for them
	if task.Kind == r.last && now < r.nextAt && !hasNewKeys && len(r.waiters) == 0 {
		return
	}
	if hasNewKeys {
		r.keys = task.APIKeys.Revision
	}
	r.busy, r.last, r.began, task.Heard = true, task.Kind, present, r.heard
	if task.Kind == wire.PulseTask && task.Identity.Encrypted {
		task.Key = c.keyHolders(now).preferred()
	}
	if task.Kind == wire.PulseTask && c.savedSettings != nil && !bytes.Equal(c.savedSettings, c.settings()) {
		c.savedSettings = nil // this pulse replaces them
	}
	waiters := r.waiters
	r.waiters, task.Awaited = nil, len(waiters) > 0
	task.NeedsEncryption = c.keyHolders(now).anyKey()
	var result wire.TaskResult
	nonce := c.group.Nonce()
	c.group.AtTarget(task, func(b backup.Bucket) (err error) {
		result, err = backup.Run(b, task, present, nonce)
		if err == nil {
			result, err = refuseNewerBackup(task, result)
		}
		return err
	}, func(err error, now time.Duration) {
		r.busy, r.nextAt, r.heard, r.failure, result.Task = false, now+every, result.Heard, err, *task
		for _, w := range waiters {
			w.end(result.Arrived, now)
		}
		if err == nil {
			err = c.inheritCertificateFloor(result.CertificateFloor, now)
		}
		if err != nil {
			result.Plan = nil
			result.Problem = err.Error()
		}
		if result.KeysSaved != 0 && !c.mostHaveSaved(result.KeysSaved) {
			result.KeysSaved = 0
		}
		if !r.triesAgain(task, err) {
			c.unlessOthersCan(r, task, err, now, func(now time.Duration) { c.logResult(result, now) })
		}
		c.retakeIfLapsed(task, err, now)
	})
}

func (c *Controller) logResult(result wire.TaskResult, now time.Duration) {
	if c.group.Leading() && c.state.TaskNews(&result) {
		result.Plan = c.state.SealPlan(result.Plan)
		c.next.Tasks, c.urgent = append(c.next.Tasks, result), true
		c.submit(now)
	}
}
