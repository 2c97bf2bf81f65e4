package upkeep

import (
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A rota has the shards that a node leads take turns at a chore, so that
// it is as light with a hundred shards as with one.
type rota struct {
	chore  admit.Chore
	turn   int
	lookAt time.Duration // again, since no shard had work
}

// next offers the turn to each shard until one starts a batch.
func (o *rota) next(k *Keeper, now time.Duration, start func(*Replica) bool) {
	if now < o.lookAt || now < k.cfg.Pacer.NextAt(o.chore) {
		return
	}
	for range k.awake {
		o.turn = (o.turn + 1) % len(k.awake)
		if r := k.awake[o.turn]; r.shard != nil && r.batches[o.chore] == 0 && r.group.Replica().Ready() && r.shard.State().Founded() && !r.shard.State().Repairing() && start(r) {
			return
		}
	}
	o.lookAt = now + 2*moment
}

// log logs the entries of one batch of so many rows. If it reports true, done gets the last one's result.
func (o *rota) log(r *Replica, urgency admit.Urgency, rows int, entries []*wire.Entry, now time.Duration, done func(*shard.Outcome)) bool {
	k, left := r.keeper, &r.batches[o.chore]
	var worked int
	var work time.Duration
	ended := func(result *shard.Outcome, took time.Duration) {
		if result != nil {
			worked, work = worked+result.Rows, work+took
		}
		if *left--; *left == 0 {
			k.cfg.Pacer.Applied(o.chore, urgency, worked, work, now, k.cfg.Loop.Now())
			sched.Wake(k.cfg.Loop, k.cfg.Pacer.NextAt(o.chore))
			o.lookAt = 0
			done(result)
		}
	}
	for _, e := range entries {
		if r.shard.Log(e, now, ended) {
			*left++
		}
	}
	if *left > 0 {
		k.cfg.Pacer.Logged(o.chore, urgency, rows, now)
		sched.Wake(k.cfg.Loop, k.cfg.Pacer.NextAt(o.chore))
	}
	return *left > 0
}
