package barrier

import (
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// ErasedSince reports whether the whole owner may have been erased after an epoch.
func (o *Owner) ErasedSince(epoch uint64) bool {
	return o.state.MinEpoch > epoch || o.restoredSince(epoch)
}

// ErasedAt returns when the whole owner was last erased, at the latest, or zero.
func (o *Owner) ErasedAt() memory.Time {
	if o.state.MinEpoch == 0 && o.state.Epoch > 0 {
		return memory.Time(max(o.RevisionBase, 1) - 1) // just before the restore, if there was one
	}
	return erase.TimeOf(o.reader, o.place, o.state.MinEpoch, o.Now)
}

// LastErase returns the epoch and the time of the last erase that may have covered a name, from a time on, or zeros.
// It looks at no more than MaxLooks erases, and the one before those may have covered anything.
// Unless before is zero, only lower epochs count.
func (o *Owner) LastErase(name memory.Name, from memory.Time, before uint64) (uint64, memory.Time) {
	then := erase.State{Epoch: o.Epoch()}
	if before != 0 {
		then.Epoch = min(then.Epoch, before-1)
	}
	unseen := then.Epoch - min(then.Epoch, erase.MaxLooks)
	recent := then.Recent(o.reader, o.place, unseen, from)
	last := unseen + uint64(sort.Search(int(then.Epoch-unseen), func(i int) bool { return !o.Erased(recent, name, Lineage{}, unseen+uint64(i)) }))
	if recent.Missing != 0 {
		last = then.Epoch
	}
	if at := erase.TimeOf(o.reader, o.place, last, o.Now); at >= from {
		return last, at
	}
	return 0, 0
}

// CascadeSince reports whether an erase after an epoch may have taken a derived record.
func (o *Owner) CascadeSince(epoch uint64) bool {
	return o.state.CascadeSince(o.reader, o.place, epoch) || o.restoredSince(epoch)
}

// CascadeBetween is CascadeSince up to an epoch, for the erases that count.
func (o *Owner) CascadeBetween(after, upTo uint64, counts func(epoch uint64) bool) bool {
	for epoch := range o.state.CascadesBetween(o.reader, o.place, after, upTo) {
		if counts(epoch) {
			return true
		}
	}
	return o.restoredSince(after)
}

// A restore brings back neither the minimum epoch nor the counts of derived
// records, so any erase from before it may have been of either kind.
func (o *Owner) restoredSince(epoch uint64) bool {
	return o.state.ErasedBetween(o.reader, o.place, epoch, memory.Time(o.RevisionBase))
}
