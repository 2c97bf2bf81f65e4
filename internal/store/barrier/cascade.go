package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// maxOwnCascade bounds the derived rows that one entry deletes, however many erases it has.
const maxOwnCascade = 1024

// EraseDerived hides the rows that have an ancestor in a scope: the origin of a
// key or, without a key, a namespace. RecordErase comes first.
//
// It deletes the first of them itself, and more if the sweeper is behind. As a rule
// those are all, and then reads have nothing more to check.
func (o *Owner) EraseDerived(scope memory.Source, at erase.Moment) {
	waiting, rows := len(o.state.Cascades), firstOwnSweep
	if waiting >= freePending {
		rows = maxOwnCascade
	}
	o.state.CoverDerived(scope, at)
	if o.Allow(min(rows, maxOwnCascade-o.Worked())); o.sweepCascade(&o.state.Cascades[waiting]) {
		o.state.Cascades = o.state.Cascades[:waiting]
	}
	o.enlist()
}

func (o *Owner) sweepCascade(cascade *erase.Cascade) (done bool) {
	cascade.Unswept = o.Visit(o.descendants(cascade), func(row *Row) {
		// To judge every derived row would cost as much again for each other cascade.
		if cascade.At.Exact && !o.Names.hasAncestorIn(cascade.At, cascade.Scope, row, o.lineage(row)) {
			o.passOver(row)
			return
		}
		if _, alive := o.Reap(row); alive {
			o.passOver(row)
		}
	})
	return cascade.Unswept == 0
}

// hasAncestorIn reports whether a derived row's lineage meets a cascade's scope.
func (n *Names) hasAncestorIn(at erase.Moment, scope memory.Source, row *Row, lineage Lineage) bool {
	if scope.Key != "" {
		return lineage.has(scope)
	}
	return slices.ContainsFunc(lineage.Ancestors, func(origin memory.Source) bool {
		name, _ := n.at(at).Current(row.name.Owner, origin)
		return n.Covers(at, scope.Namespace, name)
	})
}

// countDerived counts a derived row that is being deleted, for the erase that it went
// with: if it was alive until then, and that erase did not cover it by its own name.
func (o *Owner) countDerived(row *Row) {
	cascade := o.erasedWithSource(row)
	if cascade == nil || row.revision <= cascade.Above || o.hadExpired(o.asItEnded(row), cascade.At.Time) {
		return
	}
	byName := func(p erase.Pending) bool { return p.At.Time <= cascade.At.Time && o.covers(&p, row) }
	ownName := erase.Pending{Namespace: cascade.Scope.Namespace, At: cascade.At}
	if cascade.Scope.Key == "" && byName(ownName) || slices.ContainsFunc(o.state.Pending, byName) {
		return
	}
	erase.CountDerived(o.batch, o.place, cascade.Epoch)
}

// keepForCascades is given a lifetime that is about to begin anew. Only it tells that its rows were alive at their erase.
func (o *Owner) keepForCascades(s *sharedLifetime) {
	uncounted := func(c erase.Cascade) bool { return c.At.Time < s.deadline && s.first <= c.Unswept }
	if o.Whole && slices.ContainsFunc(o.state.Cascades, uncounted) {
		o.state.Ended = append(o.state.Ended, erase.EndedLifetime{Scope: s.scope, Stored: codec.Append(nil, s)})
	}
}

// asItEnded returns a row with the lifetime that was kept for it, if any was.
func (o *Owner) asItEnded(row *Row) *Row {
	if row.sharing == nil || len(o.state.Ended) == 0 {
		return row
	}
	present := o.lifetime(row.sharing.origin)
	for _, kept := range slices.Backward(o.state.Ended) {
		if kept.Scope != present.scope || present.has(row) {
			continue
		}
		var s sharedLifetime
		if codec.Decode(kept.Stored, &s) != nil {
			o.Corrupt(row.revision, "had a shared lifetime that cannot be decoded")
		} else if s.has(row) {
			ended := *row
			ended.sharing = new(*row.sharing)
			s.giveTo(&ended)
			return &ended
		}
	}
	return row
}

// hadExpired leaves out the policies that came later.
func (o *Owner) hadExpired(row *Row, at memory.Time) bool {
	ranOut := func(p *compiledPolicy) bool { return p.Since <= at && p.deadline(row) <= at }
	return row.deadline <= at ||
		slices.ContainsFunc(o.policies, func(p compiledPolicy) bool { return ranOut(&p) && p.covers(row) }) ||
		slices.ContainsFunc(o.ended, func(p endedPolicy) bool { return ranOut(&p.compiledPolicy) && p.hid(row) })
}

// DerivedCount returns how many derived records went with the erase that made an epoch,
// and whether they have all been counted.
func (o *Owner) DerivedCount(epoch uint64) (derivedCount uint64, final bool) {
	if o.state.Underived {
		return 0, true
	}
	return erase.DerivedCount(o.reader, o.place, epoch), !slices.ContainsFunc(o.state.Cascades, func(s erase.Cascade) bool { return s.Epoch == epoch })
}
