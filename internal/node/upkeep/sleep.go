package upkeep

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/node/sched"
)

// Turns and ticks visit only the replicas that are awake. So one may sleep only until its next chore is due.

// IdleUntil returns when a shard has its next chore, unless it applies an entry or is told something.
func (r *Replica) IdleUntil(now time.Duration) time.Duration {
	k, state, log := r.keeper, r.shard.State(), r.group.Replica().Log()
	if state.Migrating() || state.Converting() || r.logLength().Exceeds(k.shortLog()) {
		return now
	}
	until := sched.Never
	if log.Applied() > log.Base()+k.leastTrim() {
		until = r.trimming.markAt + keepEntriesFor
	}
	if !r.group.Replica().Ready() {
		return until
	}
	if state.HasJob() || r.owing.lacks() || r.disputed() != "" {
		return now
	}
	if state.OwedPurges() != nil {
		until = min(until, r.askAboutPurgesAt)
	}
	return min(until, r.nextSweepAt(now), r.nextDigestAt(), r.lateAt())
}

// Wake follows the end of a replica's sleep.
func (r *Replica) Wake() {
	k := r.keeper
	k.awake = append(k.awake, r)
	r.sweeping.cleanAt = r.cleanAt(k.cfg.Loop.Now())
}

// DropSleepers follows the start of some replicas' sleep.
func (k *Keeper) DropSleepers() {
	k.awake = slices.DeleteFunc(k.awake, func(r *Replica) bool { return r.group.Replica().Asleep() })
}

// MissesSweep looks at the disk for a leader that has found nothing to sweep until later. It is for the simulator.
func (r *Replica) MissesSweep(now time.Duration) bool {
	k := r.keeper
	present := k.cfg.Clock.Present(now)
	if !r.group.Replica().Ready() || !r.knowsNextExpiry() || present >= r.sweepDueAt() {
		return false
	}
	keys := k.cfg.Keys.Snapshot()
	due := r.shard.State().NextSweep(keys, present, 1) != nil
	return !k.node.Stop(keys.Close()) && due
}
