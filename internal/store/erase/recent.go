package erase

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Recent gathers the evidence of the erases that came after an epoch, and at or
// after a time.
func (s *State) Recent(r kv.Reader, place memory.Hash, after uint64, from memory.Time) Dossier {
	d := Dossier{place: place, latest: map[memory.Hash]uint64{}}
	for epoch := s.Epoch; epoch > after; epoch-- {
		e, ok := evidenceOf(r, place, epoch)
		if !ok {
			d.Missing = epoch
			continue
		}
		if e.Time < from {
			break
		}
		d.Found++
		d.latest[e.Scope] = max(d.latest[e.Scope], epoch)
	}
	return d
}
