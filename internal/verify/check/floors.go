package check

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A milestone is a time by which a floor had reached some stage.
type milestone struct {
	version memory.Version
	at      Time
}

type milestones []milestone

// first returns when the stage was first reached for this version or a higher one.
func (all milestones) first(version memory.Version) Time {
	if version <= 1 {
		return math.MinInt64
	}
	first := Never
	for _, m := range all {
		if m.version >= version {
			first = min(first, m.at)
		}
	}
	return first
}

func (all *milestones) note(version memory.Version, at Time) {
	if at < all.first(version) {
		*all = append(*all, milestone{version, at})
	}
}

// floors is one fleet's floor over time.
type floors struct{ asks, fences, raises milestones }

// asked is the earliest that the floor can have reached a version.
func (f *floors) asked(version memory.Version) Time { return f.asks.first(version) }

// fenced is when a fence at the version was seen to have begun.
func (f *floors) fenced(version memory.Version) Time { return f.fences.first(version) }

// raised is when the floor was seen to have reached the version.
func (f *floors) raised(version memory.Version) Time { return f.raises.first(version) }

func (j *judge) floorsOf(fleet memory.Fleet) *floors {
	if fleet == memory.StoreFleet {
		return &j.storeFloors
	}
	return &j.floors
}

// overtaken returns when some floor, by one of the measures above, passed a caller.
func (j *judge) overtaken(call *Call, measure func(*floors, memory.Version) Time) Time {
	at := measure(&j.floors, call.Version+1)
	if call.StoreVersion != 0 {
		at = min(at, measure(&j.storeFloors, call.StoreVersion+1))
	}
	return at
}

// outlasts reports whether the floors passed one caller later than another.
func (j *judge) outlasts(a, b *Call) bool {
	return j.overtaken(a, (*floors).raised) > j.overtaken(b, (*floors).raised)
}

// readFloors fills in the floors, and judges what the admin replies say of floors.
func (j *judge) readFloors() {
	for _, stage := range []*milestones{&j.storeFloors.asks, &j.storeFloors.fences, &j.storeFloors.raises} {
		stage.note(j.StoreFloor, math.MinInt64)
	}
	for _, step := range j.steps {
		if step.Call.Verb == wire.RaiseFloor {
			j.floorsOf(step.Call.Fleet).asks.note(step.Call.Version, step.Start)
		}
	}
	type raise struct {
		fleet   memory.Fleet
		version memory.Version
	}
	verified := map[raise]bool{}
	for _, step := range j.steps {
		proofs := step.Reply.Proofs
		if status := step.Reply.Status; status != nil {
			j.observeFloor(memory.AppFleet, status.Floors.App, step)
			j.observeFloor(memory.StoreFleet, status.Floors.Store, step)
		}
		if floor := step.Reply.Floor; floor != nil {
			if floor.Proof != nil {
				proofs = append(slices.Clip(proofs), *floor.Proof)
			}
			j.observeRaise(floor, step)
		}
		for _, proof := range proofs {
			key := raise{proof.Fleet, proof.Version}
			if verified[key] {
				continue
			}
			verified[key] = true
			j.test(Fenced, ProofVerified)
			if err := errors.Join(verifyLeases(&proof), verifyShards(&proof), j.verifyHoldouts(&proof)); err != nil {
				j.violate(step.End, []Promise{Fenced}, "the proof of %s floor %d is wrong: %v", proof.Fleet, proof.Version, err).cite(step)
			}
		}
	}
}

func (j *judge) observeRaise(floor *wire.FloorStatus, step *Step) {
	j.observeFloor(floor.Fleet, floor.Floor, step)
	switch {
	case floor.State == wire.Fencing:
		j.floorsOf(floor.Fleet).fences.note(floor.Target, step.End)
	case floor.State == wire.Raised && floor.Floor > 1 && floor.Fleet == memory.AppFleet &&
		(floor.Proof == nil || floor.Proof.Version != floor.Floor):
		j.violate(step.End, []Promise{Fenced}, "the %s floor is %d, and there is no proof of it", floor.Fleet, floor.Floor).cite(step)
	}
}

func (j *judge) observeFloor(fleet memory.Fleet, floor memory.Version, step *Step) {
	floors := j.floorsOf(fleet)
	switch {
	case floors.raised(floor+1) < step.Start:
		j.violate(step.End, []Promise{Fenced}, "the %s floor fell to %d", fleet, floor).cite(step)
	case fleet == memory.AppFleet && floors.asked(floor) > step.End: // the store's begins at its binary's version
		j.violate(step.End, []Promise{Fenced}, "the app floor rose to %d unasked", floor).cite(step)
	}
	floors.fences.note(floor, step.End)
	floors.raises.note(floor, step.End)
}

func verifyLeases(p *wire.DrainProof) error {
	if p.Version <= p.From || p.FenceTick < p.ClosedTick || p.RaisedTick < p.FenceTick {
		return errors.New("its versions or ticks are out of order")
	}
	ended := map[wire.LeaseID]bool{}
	for _, end := range p.Leases {
		ranOut := (end.Ended == wire.Lapsed || end.Ended == wire.Evicted) && end.AtTick > end.LastTick
		ended[end.Lease] = (ranOut || end.Ended == wire.Released) && end.AtTick <= p.FenceTick
	}
	for _, id := range p.OldLeases {
		if !ended[id] {
			return fmt.Errorf("lease %d had not ended when the fence began", id)
		}
	}
	return nil
}

func verifyShards(p *wire.DrainProof) error {
	for _, shard := range p.Shards {
		if shard.Version < p.Version || shard.Index == 0 {
			return fmt.Errorf("shard %d has not logged the fence", shard.Shard)
		}
	}
	if !tiles(p.Shards, func(s wire.ShardFence) wire.Range { return s.Range }) {
		return errors.New("its shards do not cover the hash space")
	}
	return nil
}

// verifyHoldouts demands that a proof list each lease that was seen to hold up its raise.
func (j *judge) verifyHoldouts(p *wire.DrainProof) error {
	var since Time // a withdrawn raise has no proof
	for _, step := range j.steps {
		if step.Call.Verb == wire.WithdrawRaise && step.Call.Fleet == p.Fleet {
			since = max(since, step.End)
		}
	}
	for _, step := range j.steps {
		floor := step.Reply.Floor
		if floor == nil || floor.Fleet != p.Fleet || floor.Target != p.Version || floor.State != wire.Draining || step.Start <= since {
			continue
		}
		for _, holder := range floor.Holdouts {
			if holder.Lease != 0 && !slices.Contains(p.OldLeases, holder.Lease) {
				return fmt.Errorf("it leaves out lease %d of %s, which held up the raise", holder.Lease, holder.Process)
			}
		}
	}
	return nil
}

// tiles reports whether the ranges, in order, make up the hash space.
func tiles[T any](parts []T, rangeOf func(T) wire.Range) bool {
	var next uint64
	for _, part := range parts {
		r := rangeOf(part)
		if uint64(r.First) != next || r.Last < r.First {
			return false
		}
		next = uint64(r.Last) + 1
	}
	return next == math.MaxUint32+1
}

// checkFence judges one call by the floor. Content must not arrive after the
// raise; a write may still be acknowledged if it began before.
func (j *judge) checkFence(call *Call) {
	raised := j.overtaken(call, (*floors).raised)
	switch {
	case call.End <= raised || raised == Never:
	case call.Err == memory.BelowFloor:
		j.test(Fenced, FencedCall)
	case call.Err == "" && (call.Start > raised || call.reads()):
		j.violate(call.End, []Promise{Fenced}, "a process was served after the floor rose above it at %s", j.clock(raised)).cite(call)
	}
}

// checkNeedsFloor holds a get of the last erase to the store floor. No other call may be refused for that.
func (j *judge) checkNeedsFloor(call *Call) {
	var needs memory.Version
	if slices.ContainsFunc(call.Ops, func(op Op) bool { return strings.Contains(op.Filter, `"$`) || op.Ranking != nil }) {
		needs = memory.WideFilters
	} else if slices.ContainsFunc(call.Ops, func(op Op) bool { return op.ErasedWithin > 0 }) {
		needs = memory.WholeVersion
	}
	switch {
	case needs > 0 && call.Err == "" && call.End < j.storeFloors.asked(needs):
		j.violate(call.End, []Promise{Fenced}, "a call was served below the store floor that allows it").cite(call)
	case call.Err != memory.NeedsFloor:
	case needs > 0 && call.Start <= j.storeFloors.raised(needs):
		j.excused[call] = true
		j.test(Fenced, NeededFloor)
	default:
		j.violate(call.End, []Promise{Linearizable}, "a call got needs_floor, though the floor allowed it").cite(call)
	}
}
