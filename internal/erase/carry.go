package erase

import (
	"encoding/binary"
	"iter"

	"github.com/lanternway/lethe/internal/codec"
	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/memory"
)

// AllEvidence yields an owner's evidence by epoch. What cannot be read is left out.
func AllEvidence(r kv.Reader, place memory.Hash) iter.Seq2[uint64, Evidence] {
	return func(yield func(uint64, Evidence) bool) {
		for key, stored := range r.Scan(kv.Under(Key(place, evidencePart))) {
			var e Evidence
			if codec.Decode(stored, &e) == nil && !yield(binary.BigEndian.Uint64(key[len(key)-8:]), e) {
				return
			}
		}
	}
}

// Add adds an erase to a dossier that is gathered from outside the store.
func (d *Dossier) Add(place, scope memory.Hash, epoch uint64) {
	if d.latest == nil {
		d.place, d.latest = place, map[memory.Hash]uint64{}
	}
	d.Found++
	d.latest[scope] = max(d.latest[scope], epoch)
}
