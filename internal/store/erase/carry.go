package erase

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// AllEvidence yields an owner's evidence by epoch. What cannot be read is left out.
func AllEvidence(r kv.Reader, place memory.Hash) iter.Seq2[uint64, Evidence] {
	return func(yield func(uint64, Evidence) bool) {
		for key, stored := range r.Scan(layout.AllEvidence(place)) {
			var e Evidence
			if codec.Decode(stored, &e) == nil && !yield(layout.EpochIn(key), e) {
				return
			}
		}
	}
}
