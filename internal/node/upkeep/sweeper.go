package upkeep

import (
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// sweepEvery is how often a shard's leader looks for dead rows while it finds none.
const sweepEvery = 400 * time.Millisecond

// No purge covers an erase until its shard has been swept clean once. So a sweep
// is late once the shard has not been clean for this share of Config.PurgeWithin.
const sweepsWithin = 32

type sweeping struct {
	lookAt       time.Duration
	cleanAt      time.Duration // when it last found nothing to sweep
	deadRun      wire.RowRef   // of dead rows in the way of reads, or zero
	sweptDeadRun bool          // with its last batch
}

// SweepLag is sweepLag, once that is known. A sweep that finds nothing is seldom logged, so a new leader must first look for itself.
func (r *Replica) SweepLag(now time.Duration) time.Duration {
	if _, tookOver := r.shard.Tenure(); now-tookOver <= 2*sweepEvery {
		return 0
	}
	return r.sweepLag(now)
}

// sweepLag is how long ago the leader last knew that no dead row was left.
func (r *Replica) sweepLag(now time.Duration) time.Duration {
	return min(r.keeper.cfg.Clock.Present(now).Sub(r.shard.State().Swept()), now-r.sweeping.cleanAt)
}

// sweepRows deletes dead rows in batches.
func (k *Keeper) sweepRows(now time.Duration) {
	k.sweeper.next(k, now, func(r *Replica) bool {
		if r.shard.State().Reviewing() && r.shard.AnyIsCramped() {
			return false
		}
		urgency := admit.UrgencyOf(r.sweepLag(now), k.purgeShare(sweepsWithin))
		batch, rows := r.nextSweep(k.cfg.Pacer.Rows(admit.Sweep, urgency, shard.SweepRows, now), now)
		return batch != nil && k.sweeper.log(r, urgency, rows, batch, now, func(result *shard.Outcome) {
			if result == nil || result.Rows == 0 { // which earns no rest, and may have changed nothing
				r.sweeping.lookAt = max(r.sweeping.lookAt, now+moment)
			}
			if r.sweeping.sweptDeadRun {
				r.sweeping.deadRun = wire.RowRef{}
				if result != nil {
					r.sweeping.deadRun = result.DeadRun
				}
			}
		})
	})
}

// nextSweep takes turns between a run of dead rows that a read has met, whose own turn may be
// minutes away, and the rows that are due. Only those may fill more than one entry.
func (r *Replica) nextSweep(allowed int, now time.Duration) (batch []*wire.Entry, rows int) {
	k, hasDeadRun := r.keeper, r.sweeping.deadRun.Revision != 0
	if rows = min(allowed, admit.MaxGrowth*shard.SweepRows); now >= r.sweeping.lookAt && (r.sweeping.sweptDeadRun || !hasDeadRun) {
		keys := k.cfg.Keys.Snapshot()
		due := r.shard.State().NextSweep(keys, k.cfg.Clock.Present(now), rows) != nil
		k.node.Stop(keys.Close())
		switch {
		case r.mayConvert(now) && k.cfg.Pacer.Admits(r.group.Replica().Voters, now):
			batch = append(batch, shard.Convert(rows))
		case due || k.cfg.Clock.Present(now).Sub(r.shard.State().Swept()) > r.logsCleanEvery(): // or only to log that nothing is left
			batch = append(batch, shard.Sweep(rows))
		default:
			r.sweeping.cleanAt, r.sweeping.lookAt = now, now+sweepEvery
		}
		for due && len(batch) < allowed/rows {
			batch = append(batch, shard.Sweep(rows))
		}
	}
	if r.sweeping.sweptDeadRun = batch == nil && hasDeadRun; r.sweeping.sweptDeadRun {
		batch = append(batch, shard.SweepDeadRun(r.sweeping.deadRun, rows))
	}
	return batch, len(batch) * rows
}

// logsCleanEvery is short while a replica needs room, since rows lapse only by the logged time.
func (r *Replica) logsCleanEvery() time.Duration {
	if r.shard.AnyLacksSpace() {
		return min(r.keeper.purgeShare(sweepsEvery), fullPassRest/2)
	}
	return r.keeper.purgeShare(sweepsEvery)
}

// NoteDeadRun keeps to one run of dead rows at a time. Reads will meet the others again.
func (r *Replica) NoteDeadRun(deadRun wire.RowRef) {
	if r.sweeping.deadRun.Revision == 0 {
		r.sweeping.deadRun = deadRun
	}
}
