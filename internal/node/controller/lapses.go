package controller

import (
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// A target that was put back, or a clone that a node has seen, leaves increments with a gap or a backup without
// some parts. Only a new backup mends that, so the leader takes one, as an operator would. If the cause lasts,
// the next one fails too. So the pause between them doubles, and a failed one is deleted, lest they fill the target.

const (
	firstRetakePause = 10 * time.Second
	retakesForgotten = 10 * time.Minute // after so long without a cause
)

type retakes struct {
	pause    time.Duration
	nextAt   time.Duration
	wantedAt time.Duration // the last time that there was a cause
}

func (r *retakes) want(now time.Duration) {
	if now-r.wantedAt > retakesForgotten {
		*r = retakes{}
	}
	r.wantedAt = now
}

// due reports whether a backup that is wanted may begin. The pause grows no longer than the schedule's.
func (r *retakes) due(now, every time.Duration) bool {
	if now < r.nextAt {
		return false
	}
	r.pause = min(max(2*r.pause, firstRetakePause), every)
	r.nextAt = now + r.pause
	return true
}

// retakeIfLapsed follows each task.
func (c *Controller) retakeIfLapsed(task *wire.Task, err error, now time.Duration) {
	lacksBackup := task.Kind == wire.PulseTask && errors.Is(err, backup.ErrBehind)
	lacksWrites := errors.Is(err, backup.ErrLapsed)
	lacksParts := task.Kind == wire.SealTask && errors.Is(err, backup.ErrMissing)
	if !lacksBackup && !lacksWrites && !lacksParts || !c.group.Ready() {
		return
	}
	c.retakes.want(now)
	mayBegin := c.state.RestsOn(task.Newest) || lacksParts && c.state.SealFails()
	if !mayBegin || !c.retakes.due(now, task.Target.Every()) {
		return
	}
	c.Logger.Warn("the target lacks what was sent there, so the cluster takes a new backup", "error", err)
	c.enqueue(&wire.Call{Verb: wire.TakeBackup}, now, func(reply wire.Reply) {
		if lacksParts && reply.Backups != nil && !c.state.RestsOn(task.Backup) {
			c.deleteParts(task)
		}
	})
}

// deleteParts makes room for the backup that follows a failed seal. Whatever it leaves goes when the retention ends.
func (c *Controller) deleteParts(seal *wire.Task) {
	c.group.AtTarget(seal, func(b backup.Bucket) error { return backup.DeleteParts(b, seal) }, func(error, time.Duration) {})
}
