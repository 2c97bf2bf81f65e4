// Package floor raises the lowest version that a fleet may run, and proves that
// nothing below it can still act.
//
// A raise has four steps, all in this file:
//
//	close   No lease below the target is granted any more.
//	drain   Every older lease is released or lapses. Eviction refuses renewals.
//	fence   Every shard logs the target, then waits out the replies in flight.
//	raise   The floor moves, and the proof is kept.
//
// Safety rests on the fence alone: a shard checks every read and every entry
// against the fence in its own log. The drain is there so that the fence meets
// no process that still believes in its lease. No step looks at a clock.
package floor

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/wire"
)

// A Floor is the lowest version that one fleet may run. It never falls.
type Floor struct {
	Fleet   memory.Fleet   `json:"fleet"`
	Version memory.Version `json:"version"`
	Raise   *Raise         `json:"raise"` // nil unless one is under way
}

// A Raise is a floor on its way up.
type Raise struct {
	Target memory.Version  `json:"target"`
	Evict  bool            `json:"evict"`
	State  wire.FloorState `json:"state"` // Draining or Fencing

	ClosedTick wire.Tick `json:"closed_tick"`
	FenceTick  wire.Tick `json:"fence_tick"`

	// Old is the leases below the target that were live at the close. No other
	// can be granted, so the drain is over when each has its entry in Ended.
	Old   []wire.LeaseID  `json:"old"`
	Ended []wire.LeaseEnd `json:"-"` // grows often, so it is stored entry by entry
}

// Close begins a raise to a target above the floor. A repeat may turn eviction on.
func (f *Floor) Close(target memory.Version, evict bool, leases *lease.Table) *memory.Error {
	switch {
	case f.Raise == nil:
		f.Raise = &Raise{Target: target, State: wire.Draining, ClosedTick: leases.Now, Old: []wire.LeaseID{}}
		for _, l := range leases.Where(f.Shuts) {
			f.Raise.Old = append(f.Raise.Old, l.ID)
		}
	case f.Raise.Target != target:
		return memory.Errorf(memory.Conflict,
			"the %s floor is being raised to %d; wait for that, or withdraw it, before raising to %d", f.Fleet, f.Raise.Target, target)
	}
	f.Raise.Evict = f.Raise.Evict || evict
	return nil
}

// Target is the lowest version that gets a new lease.
func (f *Floor) Target() memory.Version {
	if f.Raise != nil {
		return f.Raise.Target
	}
	return f.Version
}

// Shuts reports whether the door is closed to these versions.
func (f *Floor) Shuts(v memory.Versions) bool { return *v.Of(f.Fleet) < f.Target() }

// Evicts reports whether leases with these versions are refused renewal.
func (f *Floor) Evicts(v memory.Versions) bool { return f.Raise != nil && f.Raise.Evict && f.Shuts(v) }

// Drain notes how a lease ended. It returns the note, or nil if no raise waits
// for that lease.
func (f *Floor) Drain(l *lease.Lease, how wire.Ending, now wire.Tick) *wire.LeaseEnd {
	if f.Raise == nil || !f.Shuts(l.Versions) {
		return nil
	}
	end := wire.LeaseEnd{Lease: l.ID, Process: l.Process, Versions: l.Versions, LastTick: l.LastTick, Ended: how, AtTick: now}
	f.Raise.Ended = append(f.Raise.Ended, end)
	return &end
}

// Drained reports whether the fence may begin, as far as leases go.
func (f *Floor) Drained() bool {
	return f.State() == wire.Draining && len(f.Raise.Ended) == len(f.Raise.Old)
}

// Withdraw gives up a raise, if there is one, and opens the door again.
func (f *Floor) Withdraw() *memory.Error {
	if f.State() == wire.Fencing {
		return memory.Errorf(memory.Conflict,
			"shards are already fencing the %s fleet at version %d, which cannot be undone; let the raise finish", f.Fleet, f.Raise.Target)
	}
	f.Raise = nil
	return nil
}

// BeginFence orders the fence of a drained raise. This is the point of no
// return: from here on some shard may have logged it.
func (f *Floor) BeginFence(now wire.Tick) { f.Raise.State, f.Raise.FenceTick = wire.Fencing, now }

// Fence is the version that shards are ordered to fence at.
func (f *Floor) Fence() memory.Version {
	if f.State() == wire.Fencing {
		return f.Raise.Target
	}
	return f.Version
}

// Fenced reports whether a shard has said that it logged the ordered fence.
func (f *Floor) Fenced(shard *wire.ShardReport) bool {
	return shard.Fences.Of(f.Fleet).Version >= f.Fence()
}

// Finish raises the floor and returns the proof, once the shards that have
// reported the fence cover the hash space. Until then it returns nil: a silent
// shard may be serving anyone.
func (f *Floor) Finish(shards []wire.ShardReport, now wire.Tick, at memory.Time) *wire.DrainProof {
	if f.State() != wire.Fencing || !Everywhere(shards, f.Fenced) {
		return nil
	}
	proof := &wire.DrainProof{
		Fleet: f.Fleet, From: f.Version, Version: f.Raise.Target, RaisedAt: at,
		ClosedTick: f.Raise.ClosedTick, FenceTick: f.Raise.FenceTick, RaisedTick: now,
		OldLeases: f.Raise.Old,
		Leases:    append([]wire.LeaseEnd{}, f.Raise.Ended...),
	}
	slices.SortFunc(proof.Leases, func(a, b wire.LeaseEnd) int { return cmp.Compare(a.Lease, b.Lease) })
	for _, shard := range shards {
		if f.Fenced(&shard) {
			proof.Shards = append(proof.Shards, wire.ShardFence{Shard: shard.Shard, Range: shard.Range, Fence: *shard.Fences.Of(f.Fleet)})
		}
	}
	f.Version, f.Raise = f.Raise.Target, nil
	return proof
}

// State is how far the raise has come.
func (f *Floor) State() wire.FloorState {
	if f.Raise == nil {
		return wire.Raised
	}
	return f.Raise.State
}
