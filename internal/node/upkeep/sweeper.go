package upkeep

import (
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// sweepEvery is how often the leader of a shard that changes looks for dead rows, while it finds none.
const sweepEvery = 400 * time.Millisecond

// Between two reads of its expiry index, a shard rests this long for each replica on its node.
const readPerReplica, longestReadGap = 25 * time.Millisecond, 30 * time.Second

// No purge covers an erase until its shard has been swept clean once. So a sweep
// is late once the shard has not been clean for this share of Config.PurgeWithin.
const sweepsWithin = 32

type sweeping struct {
	lookAt       time.Duration
	cleanAt      time.Duration // when it last found nothing to sweep
	deadRun      wire.RowRef   // of dead rows in the way of reads, or zero
	sweptDeadRun bool          // with its last batch

	turnAfter uint64 // the last entry that was applied at its last turn

	// What the expiry index had when it was last read. That holds until an entry is applied.
	nextExpiry memory.Time
	readAfter  uint64
	readAt     time.Duration // the next time
}

func (r *Replica) knowsNextExpiry() bool {
	return r.sweeping.readAfter == r.group.Replica().Log().Applied()
}

func (r *Replica) sweepDueAt() memory.Time { return r.shard.State().SweepDueAt(r.sweeping.nextExpiry) }

// cleanAt returns when the shard last had nothing to sweep, as far as its leader knows.
func (r *Replica) cleanAt(now time.Duration) time.Duration {
	present := r.keeper.cfg.Clock.Present(now)
	if !r.knowsNextExpiry() || present == 0 || r.sweepDueAt() == 0 {
		return r.sweeping.cleanAt
	}
	return max(r.sweeping.cleanAt, now-present.Sub(min(r.sweepDueAt(), present)))
}

// nextSweepAt returns when a leader must next have its turn.
func (r *Replica) nextSweepAt(now time.Duration) time.Duration {
	if r.sweeping.deadRun.Revision != 0 {
		return now
	}
	present := r.keeper.cfg.Clock.Present(now)
	dueAt := min(r.sweepDueAt(), r.shard.State().Swept().Add(r.logsCleanEvery()))
	at := now + max(dueAt, present).Sub(present)
	if !r.knowsNextExpiry() {
		at = min(at, r.sweeping.readAt)
	}
	return at
}

// sweepIsDue reads the expiry index only if the shard has changed since it last did. A put
// seldom brings the next expiry nearer, so a node reads for that no more often with many shards than with few.
func (r *Replica) sweepIsDue(now time.Duration) bool {
	k, s := r.keeper, &r.sweeping
	present := max(k.cfg.Clock.Present(now), r.shard.State().Time())
	if !r.knowsNextExpiry() && (now >= s.readAt || present >= s.nextExpiry) {
		keys := k.cfg.Keys.Snapshot()
		s.nextExpiry, s.readAfter = r.shard.State().NextExpiry(keys), r.group.Replica().Log().Applied()
		s.readAt = now + min(time.Duration(len(k.replicas))*readPerReplica, longestReadGap, k.purgeShare(sweepsWithin)/4)
		k.node.Stop(keys.Close())
	}
	return present >= r.sweepDueAt()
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
	return min(r.keeper.cfg.Clock.Present(now).Sub(r.shard.State().Swept()), now-r.cleanAt(now))
}

// sweepRows deletes dead rows in batches.
func (k *Keeper) sweepRows(now time.Duration) {
	k.sweeper.next(k, now, func(r *Replica) bool {
		if r.shard.State().Reviewing() && r.shard.Space().AnyOverBudget() {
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
		due, applied := r.sweepIsDue(now), r.group.Replica().Log().Applied()
		switch {
		case r.mayConvert(now) && k.cfg.Pacer.Admits(r.group.Replica().Voters, now):
			batch = append(batch, shard.Convert(rows))
		case due || k.cfg.Clock.Present(now).Sub(r.shard.State().Swept()) > r.logsCleanEvery(): // or only to log that nothing is left
			batch = append(batch, shard.Sweep(rows))
		case applied != r.sweeping.turnAfter:
			r.sweeping.turnAfter, r.sweeping.lookAt = applied, now+sweepEvery
		}
		if batch == nil {
			r.sweeping.cleanAt = r.cleanAt(now)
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
	if r.shard.Space().AnyLacksSpace() {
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
