package upkeep

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A step takes about a millisecond, which is as long as a call may have to wait for its core.
	inspectionRows = 512
	// An inspection logs what it has after this long, and so lets go of its snapshot.
	inspectionLasts = 250 * time.Millisecond
	// At its least share, a check thus leaves the disk alone for half of the time.
	waitsPerWork = 8
)

// An inspector takes one shard.Inspection through its steps, off the loop. Its snapshot leaves the cache alone.
type inspector struct {
	*shard.Inspection
	of       *Replica
	snapshot packed.Snapshot
	rate     int // rows a second, or negative
	endAt    time.Duration
}

// snapshot returns the rows that go with what the shard's State returns next.
func (r *Replica) snapshot() (rows packed.Snapshot) {
	r.shard.HoldStill(func() { rows = r.keeper.cfg.Store.SnapshotOfRange(r.shard.State().Range()) })
	return rows
}

func (r *Replica) inspect(rate int, now time.Duration) {
	snapshot := r.snapshot()
	r.keeper.mover.inspecting = true
	(&inspector{r.shard.State().Inspect(snapshot, r.keeper.mover.ahead[r.id]), r, snapshot, rate, now + inspectionLasts}).step(now)
}

func (in *inspector) step(time.Duration) {
	k, rows := in.of.keeper, inspectionRows
	if in.rate > 0 {
		rows = min(rows, in.rate)
	}
	// It works on one core, so with a claim to several it rests less, unless calls are in trouble.
	cores := max(k.rekeyCores()*max(k.mover.portion, 1)*k.cfg.Pacer.Spare(), 1)
	k.cfg.Loop.Go(func() {
		var more bool
		var err error
		began := k.cfg.Loop.Now()
		work := k.costOf(func() { rows, more, err = in.Step(rows) })
		ended := k.cfg.Loop.Now()
		restUntil := k.cfg.Pacer.Worked(admit.Rekey, admit.Unhurried, ended-time.Duration(float64(work)/cores), ended)
		k.cfg.Loop.Post(func(now time.Duration) {
			k.mover.begin(began)
			k.mover.charge(rows, in.rate)
			if next := max(restUntil, k.mover.dueAt, now); more && err == nil && next < in.endAt {
				k.cfg.Loop.At(next, in.step)
			} else {
				in.end(err, now)
				sched.Wake(k.cfg.Loop, next)
			}
		})
	})
}

// costOf runs a step, and returns the time that it is to rest for. Its waits for a core or for the disk took
// little from anyone, and a check that paid for them in full would crawl on just the nodes that are slowest anyway.
func (k *Keeper) costOf(step func()) time.Duration {
	began := k.cfg.Loop.Now()
	if k.cfg.CPUOf == nil {
		step()
		return k.cfg.Loop.Now() - began
	}
	computed := k.cfg.CPUOf(step)
	waited := max(k.cfg.Loop.Now()-began-computed, 0)
	return computed + waited/waitsPerWork
}

func (in *inspector) end(err error, now time.Duration) {
	r, k := in.of, in.of.keeper
	if k.mover.inspecting = false; k.node.Stop(cmp.Or(in.snapshot.Close(), err)) || k.replica(r.id) != r {
		return
	}
	if k.mover.ahead == nil {
		k.mover.ahead = map[wire.GroupID]shard.Lookahead{}
	}
	k.mover.ahead[r.id] = in.Ahead
	if r.shard.Log(in.Entry(), now, func(*shard.Outcome, time.Duration) {
		r.batches[admit.Rekey]--
		r.atDeadRow, k.mover.lookAt = in.AtDeadRow, 0
	}) {
		r.batches[admit.Rekey]++
	}
}
