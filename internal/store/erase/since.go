package erase

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// ErasedBetween reports whether the first erase after an epoch came before a time,
// or has no evidence to tell.
func (s *State) ErasedBetween(r kv.Reader, place memory.Hash, epoch uint64, before memory.Time) bool {
	if s.Epoch <= epoch {
		return false
	}
	first, ok := evidenceOf(r, place, epoch+1)
	return !ok || first.Time < before
}

// CascadeSince reports whether an erase after an epoch has taken a derived record
// with it, or may yet.
func (s *State) CascadeSince(r kv.Reader, place memory.Hash, epoch uint64) bool {
	for range s.CascadesBetween(r, place, epoch, s.Epoch) {
		return true
	}
	return false
}

// CascadesBetween yields the epochs after one, and up to another, whose erases have taken a derived record or may yet.
func (s *State) CascadesBetween(r kv.Reader, place memory.Hash, after, upTo uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		upTo := min(upTo, s.Epoch)
		if upTo <= after {
			return
		}
		for _, pending := range s.Cascades {
			if after < pending.Epoch && pending.Epoch <= upTo && !yield(pending.Epoch) {
				return
			}
		}
		for key := range r.Scan(kv.Span{Start: layout.CascadeCount(place, after+1), End: layout.CascadeCount(place, upTo+1)}) {
			if !yield(layout.EpochOfCascadeCount(key)) {
				return
			}
		}
	}
}
