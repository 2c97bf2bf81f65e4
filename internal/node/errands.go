package node

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// targetRetry is the rest after a failure at the backup target.
const targetRetry = 500 * time.Millisecond

// A runner does one errand at a time for the control group's leader.
type runner struct {
	busy   bool
	last   wire.ErrandKind
	nextAt time.Duration // for another of that kind
}

// runErrands does the control group's work at the backup target. The pulse has a
// runner of its own, since other errands can take long.
func (c *controlGroup) runErrands(now time.Duration) {
	c.run(&c.errands, c.state.Errand, 2*targetRetry, now)
	c.run(&c.pulses, c.state.Pulse, backup.PulseEvery, now)
}

func (c *controlGroup) run(r *runner, next func() *wire.Errand, every, now time.Duration) {
	if r.busy {
		return
	}
	errand, present := next(), c.node.clock.Present(now)
	if errand == nil || present == 0 || errand.Kind == r.last && now < r.nextAt {
		return
	}
	r.busy, r.last = true, errand.Kind
	var result wire.ErrandResult
	nonce := c.node.nonce()
	c.node.atTarget(errand.Target.Location, func(b backup.Bucket) (err error) {
		result, err = backup.Run(b, errand, present, nonce)
		return err
	}, func(err error, now time.Duration) {
		r.busy, r.nextAt, result.Errand = false, now+every, *errand
		if err != nil {
			result.Problem = err.Error()
		}
		if !errors.Is(err, backup.ErrTooSoon) && c.replica.Leading() && c.state.ErrandNews(&result) {
			result.Plan = c.state.SealPlan(result.Plan)
			c.next.Errands, c.urgent = append(c.next.Errands, result), true
			c.submit(now)
		}
	})
}

// nonce tells one attempt at the target from every other.
func (n *Node) nonce() uint64 {
	var random [8]byte
	n.host.Random(random[:])
	return binary.LittleEndian.Uint64(random[:])
}

// atTarget runs work off the loop, and then done on it.
func (n *Node) atTarget(location string, work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	n.host.Go(func() {
		b, err := n.cfg.OpenTarget(location)
		if err == nil {
			err = work(b)
		}
		n.post(func(now time.Duration) { done(err, now) })
	})
}
