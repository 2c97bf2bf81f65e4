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
		began := k.cfg.Loop.Now()
		rows, more, err := in.Step(rows)
		ended := k.cfg.Loop.Now()
		restUntil := k.cfg.Pacer.Worked(admit.Rekey, admit.Unhurried, ended-time.Duration(float64(ended-began)/cores), ended)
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
