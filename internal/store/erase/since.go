package erase

import (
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
	if s.Epoch <= epoch {
		return false
	}
	for range r.Scan(kv.Span{Start: layout.CascadeCount(place, epoch+1), End: layout.CascadeCount(place, s.Epoch+1)}) {
		return true
	}
	return len(s.Cascades) > 0 && s.Cascades[len(s.Cascades)-1].Epoch > epoch
}
