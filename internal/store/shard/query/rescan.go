package query

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// A page that was slow to find is fetched afterwards, and one of its records may have
// been rewritten by then. To scan again would take as long and meet the same writer. But
// a row that was no hit stays none while the names stand still. So the second scan looks
// only at the first one's hits, at what was written since, and beyond where that stopped.

// A findings is what a slow scan has learnt. It travels in the cursor of the second.
type findings struct {
	upTo      uint64   // the owner's last revision then
	revisions []uint64 // of the hits, in order
	// It did not get to the revisions from next down, nor to the rewritten records whose
	// first revision is owedTop at most. Both are zero if it got to the end.
	next, owedTop uint64
}

// Code is the binary form.
func (f *findings) Code(c *codec.Coder) {
	for _, revision := range []*uint64{&f.upTo, &f.next, &f.owedTop} {
		codec.Uint(c, revision)
	}
	codec.Each(c, &f.revisions, func(revision *uint64, c *codec.Coder) {
		c.Require(len(f.revisions) <= wire.MaxLimit+1)
		codec.Uint(c, revision)
	})
}

// rescanCursor returns the cursor that finds the selection's page again. Beyond is the
// hit that did not fit the page, or is zero at the end of the walk.
func (s *selection) rescanCursor(page []uint64, beyond stop) []byte {
	w := s.walk
	w.found = &findings{upTo: w.seen, revisions: page}
	switch {
	case beyond.revision > w.top:
		w.found.owedTop = beyond.first - 1
	case beyond.revision > 0:
		w.found.next, w.found.owedTop = beyond.revision-1, barrier.Newest
	default:
		return w.cursor()
	}
	w.found.revisions = append(w.found.revisions, beyond.revision)
	return w.cursor()
}

// A stop is a record's place in a walk.
type stop struct{ first, revision uint64 }

// rowsAgain yields what has been written since a slow scan, newest first, and then its
// hits that are still stored. It keeps to the revisions above one, and up to another.
func (s *selection) rowsAgain(above, upTo uint64) iter.Seq[*barrier.Row] {
	return func(yield func(*barrier.Row) bool) {
		found := s.walk.found
		for row := range s.rowsAbove(found.upTo) {
			if row.Revision() <= upTo && !yield(row) {
				return
			}
		}
		for _, revision := range found.revisions {
			if revision <= above || revision > upTo {
				continue
			}
			if row := s.owner.Row(revision); row != nil && !yield(row) {
				return
			}
		}
	}
}
