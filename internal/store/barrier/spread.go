package barrier

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// maxOwnSpread bounds the derived rows that one entry deletes, however many erases it has.
const maxOwnSpread = 1024

// EraseDerived hides the rows that have an ancestor in a scope: the origin of a
// key or, without a key, a namespace. RecordErase comes first.
//
// It deletes the first of them itself, and more if the sweeper is behind. As a rule
// those are all, and then reads have nothing more to check.
func (o *Owner) EraseDerived(scope memory.Source, at erase.Moment) {
	waiting, rows := len(o.state.Spreads), firstOwnSweep
	if waiting >= freePending {
		rows = maxOwnSpread
	}
	o.state.CoverDerived(scope, at)
	if o.Allow(min(rows, maxOwnSpread-o.Worked())); o.sweepSpread(&o.state.Spreads[waiting]) {
		o.state.Spreads = o.state.Spreads[:waiting]
	}
	o.enlist()
}

func (o *Owner) sweepSpread(spread *erase.Spread) (done bool) {
	spread.Unswept = o.Visit(o.descendants(spread), func(row *Row) {
		// To judge every derived row would cost as much again for each other spread.
		if spread.At.Exact && !o.Names.hasAncestorIn(spread.At, spread.Scope, row, o.lineage(row)) {
			o.Skip()
			return
		}
		if _, alive := o.Reap(row); alive {
			o.Skip()
		}
	})
	return spread.Unswept == 0
}

// descendants yields the rows that a spread may cover and has yet to look at.
func (o *Owner) descendants(spread *erase.Spread) iter.Seq[*Row] {
	var ancestor memory.Source
	if spread.Scope.Key != "" {
		ancestor = spread.Scope
	}
	return func(yield func(*Row) bool) {
		if spread.Unswept <= spread.Above {
			return
		}
		for key := range o.reader.Scan(kv.Span{Start: o.descendantKey(ancestor, spread.Unswept), End: o.descendantKey(ancestor, spread.Above)}) {
			if row := o.indexed(layout.RevisionIn(key)); row == nil || !yield(row) {
				return
			}
		}
	}
}

// hasAncestorIn reports whether a derived row's lineage meets a spread's scope.
func (n *Names) hasAncestorIn(at erase.Moment, scope memory.Source, row *Row, lineage Lineage) bool {
	if scope.Key != "" {
		return lineage.has(scope)
	}
	return slices.ContainsFunc(lineage.Ancestors, func(origin memory.Source) bool {
		name, _ := n.at(at).Current(row.name.Owner, origin)
		return n.covers(at, scope.Namespace, name)
	})
}

// countToll counts a derived row that is being deleted, for the erase that it went
// with: if it was alive until then, and that erase did not cover it by its own name.
func (o *Owner) countToll(row *Row) {
	spread := o.erasedWithSource(row)
	if spread == nil || row.revision <= spread.Above || o.deadline(row) <= spread.At.Time {
		return
	}
	byName := func(p erase.Pending) bool { return p.At.Time <= spread.At.Time && o.covers(&p, row) }
	byPolicy := func(p endedPolicy) bool { return p.deadline(row) <= spread.At.Time && p.hid(row) }
	ownName := erase.Pending{Namespace: spread.Scope.Namespace, At: spread.At}
	if spread.Scope.Key == "" && byName(ownName) || slices.ContainsFunc(o.state.Pending, byName) || slices.ContainsFunc(o.ended, byPolicy) {
		return
	}
	erase.AddToToll(o.batch, o.place, spread.Epoch)
}

// Toll returns how many derived records went with the erase that made an epoch,
// and whether they have all been counted.
func (o *Owner) Toll(epoch uint64) (toll uint64, final bool) {
	return erase.Toll(o.reader, o.place, epoch), !slices.ContainsFunc(o.state.Spreads, func(s erase.Spread) bool { return s.Epoch == epoch })
}
