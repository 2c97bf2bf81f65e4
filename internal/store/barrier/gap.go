package barrier

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A Gap is the revisions of one owner, from Top down to just above Above, that hold no
// live row under some namespaces. They never will while the names stay as they are: death is
// final, and no revision is given out twice.
type Gap struct {
	Top, Above uint64
	Cost       uint64 // of crossing it, in rows
	under      []memory.Namespace
	names      *Names
}

func (g *Gap) spares(o *Owner, scope []memory.Namespace) bool {
	return within(Anywhere, g.under) || g.names == o.Names && within(scope, g.under)
}

// within reports whether one scope has no row that another lacks.
func within(inner, outer []memory.Namespace) bool {
	return !slices.ContainsFunc(inner, func(ns memory.Namespace) bool {
		return !slices.ContainsFunc(outer, func(prefix memory.Namespace) bool { return prefix.Covers(ns) })
	})
}

// Gaps are an owner's, one for each of a few namespaces. They are never changed in place.
type Gaps []Gap

const maxGaps = 4

// With puts a gap in place of that of its namespace, or else of the oldest.
func (gs Gaps) With(found Gap) Gaps {
	others := slices.DeleteFunc(slices.Clone(gs), func(g Gap) bool { return slices.Equal(g.under, found.under) })
	return append(others[max(len(others)+1-maxGaps, 0):], found)
}

// costliest returns the one that spares a scan the most, or none.
func (gs Gaps) costliest(o *Owner, scope []memory.Namespace) (best Gap) {
	for i := range gs {
		if gs[i].Cost > best.Cost && gs[i].spares(o, scope) {
			best = gs[i]
		}
	}
	return best
}

// A HintedReader takes one owner's scans over a gap with a seek.
type HintedReader struct {
	packed.Reader
	Place memory.Hash
	// Known are skipped. They must have been found in this state or an earlier one.
	Known Gaps
	// OfAll is Known for a read of many owners, and nil for any other. Place then says whose gap was Found.
	OfAll map[memory.Hash]Gaps
	// Found is the gap that would have spared one of the scans the most, and Gain how many rows.
	Found Gap
	Gain  uint64
}

func (o *Owner) hints() *HintedReader {
	if g, ok := o.reader.(*HintedReader); ok && (g.Place == o.place || g.OfAll != nil) {
		return g
	}
	return nil
}

func (g *HintedReader) knownOf(o *Owner) Gaps {
	if g.OfAll != nil {
		return g.OfAll[o.place]
	}
	return g.Known
}

// A crossing is one scan with hints.
type crossing struct {
	*HintedReader
	owner *Owner
	scope []memory.Namespace
	scan  func(from, above uint64, yield func(*Row) bool) (more bool)
	// A deleted key is as slow to cross as a dead row, until the store compacts it away.
	countsDeleted bool
	known         Gap
}

func (g *HintedReader) packedRows(o *Owner, scope []memory.Namespace, from, above uint64, yield func(*Row) bool) (more bool) {
	scan := func(from, above uint64, yield func(*Row) bool) bool { return o.packedRows(scope, from, above, yield) }
	return (&crossing{HintedReader: g, owner: o, scope: scope, scan: scan}).run(from, above, yield)
}

// keyedWorthJudging yields the keyed rows above a revision, less any that hints can spare the caller.
func (o *Owner) keyedWorthJudging(from, above uint64) iter.Seq[*Row] {
	if o.hints() == nil {
		return o.scan(layout.RowPart, from, above)
	}
	scan := func(from, above uint64, yield func(*Row) bool) bool {
		for row := range o.scan(layout.RowPart, from, above) {
			if !yield(row) {
				return false
			}
		}
		return true
	}
	return func(yield func(*Row) bool) {
		(&crossing{HintedReader: o.hints(), owner: o, scope: Anywhere, scan: scan, countsDeleted: true}).run(from, above, yield)
	}
}

func (c *crossing) run(from, above uint64, yield func(*Row) bool) (more bool) {
	c.known = c.knownOf(c.owner).costliest(c.owner, c.scope)
	in := Gap{Top: min(from, c.owner.state.Revision)}
	judge := func(row *Row) bool {
		if _, fate := c.owner.Judge(row); fate == Alive {
			c.passed(in, row.revision)
			in = Gap{Top: row.revision - 1}
		} else {
			in.Cost++
		}
		return yield(row)
	}
	if !c.scan(from, max(above, c.known.Top), judge) {
		return false
	}
	if in.Cost += c.known.Cost; !c.scan(min(from, c.known.Above), above, judge) {
		return false
	}
	c.passed(in, above)
	return true
}

func (c *crossing) passed(gap Gap, above uint64) {
	if gap.Above = above; gap.Top <= above {
		return
	}
	if c.countsDeleted {
		gap.Cost = gap.Top - above
	}
	// While a migration is open, live rows may move into a scope that lacks their other names.
	mayGain := func(ns memory.Namespace) bool { return !within(c.owner.Names.Reach(ns, false), c.scope) }
	if gap.Cost > c.known.Cost+c.Gain && !slices.ContainsFunc(c.scope, mayGain) {
		gap.names = c.owner.Names
		for _, ns := range c.scope {
			gap.under = append(gap.under, ns.Clone())
		}
		c.Place, c.Found, c.Gain = c.owner.place, gap, gap.Cost-c.known.Cost
	}
}
