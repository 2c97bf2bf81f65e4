package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Gap is the revisions of one owner, from Top down to just above Above, that
// hold no live row. They never will: death is final, and no revision is given
// out twice.
type Gap struct{ Top, Above uint64 }

// Width is the number of revisions.
func (g Gap) Width() uint64 { return g.Top - g.Above }

// A HintedReader takes one owner's scans over a gap with a seek.
// Stepping through is slow even after a sweep, since the store keeps a mark for
// each deleted key until it compacts.
type HintedReader struct {
	kv.Reader
	Place memory.Hash
	// Known is skipped. It must have been found in this state or an earlier one.
	Known Gap
	// Widest is the widest gap that the scans have passed.
	Widest Gap
	// Sketches, if set, are for the read's one search.
	Sketches *Sketches
}

// worthJudging yields the rows above a revision, less any that a HintedReader can spare
// the caller.
func (o *Owner) worthJudging(from, above uint64) iter.Seq[*Row] {
	if g, ok := o.reader.(*HintedReader); ok && g.Place == o.place {
		return g.rows(o, from, above)
	}
	return o.scan(layout.RowPart, from, above)
}

func (g *HintedReader) rows(o *Owner, from, above uint64) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		top := min(from, o.state.Revision) // of the gap that the scan is in
		for _, part := range [][2]uint64{{from, max(above, g.Known.Top)}, {min(from, g.Known.Above), above}} {
			for row := range o.scan(layout.RowPart, part[0], part[1]) {
				if _, fate := o.Judge(row); fate == Alive {
					g.passed(top, row.revision)
					top = row.revision - 1
				}
				if !yield(row) {
					return
				}
			}
		}
		g.passed(top, above)
	}
}

func (g *HintedReader) passed(top, above uint64) {
	if top > above+g.Widest.Width() {
		g.Widest = Gap{top, above}
	}
}
