package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// How many rows a question may look at, since it holds up the node's loop.
const (
	maxProbed       = 64
	maxProbedStrays = 1024 // only before the raise to store floor 3, or for an erase that covers nothing
)

// Holds reports whether a record lives that a read of the namespace showed in an
// era. It is not sure if it gave up among other rows.
func (o *Owner) Holds(ns memory.Namespace, era rekey.Era) (holds, sure bool) {
	return o.holds(ns, era, maxProbed)
}

// MayHold is Holds for a caller who must take a doubt for a yes. So it looks further.
func (o *Owner) MayHold(ns memory.Namespace, era rekey.Era) bool {
	holds, sure := o.holds(ns, era, maxProbedStrays)
	return holds || !sure
}

func (o *Owner) holds(ns memory.Namespace, era rekey.Era, limit int) (holds, sure bool) {
	rows := o.Rows(o.Names.Reach(ns, era != o.Names.Era()), Newest)
	return o.probe(rows, limit, func(row *Row) bool { return o.Names.Shows(era, ns, row.name) })
}

// Overreaches reports whether store version 2's erase of the namespace may destroy
// a record that version 3's, of that era, would leave.
func (o *Owner) Overreaches(ns memory.Namespace, era rekey.Era) bool {
	covered := func(at erase.Moment, row *Row) bool {
		return o.Names.covers(at, ns, row.name) || o.Names.hasAncestorIn(at, memory.Source{Namespace: ns}, row, o.lineage(row))
	}
	stray := func(row *Row) bool {
		return covered(o.Names.Moment(o.Now), row) && !covered(o.Names.Exactly(o.Now, era), row)
	}
	for _, rows := range []iter.Seq[*Row]{
		o.Rows(o.Names.Reach(ns, true), Newest),
		o.descendants(&erase.Cascade{Unswept: Newest, Above: o.state.ErasedRevision}),
	} {
		if found, sure := o.probe(rows, maxProbedStrays, stray); found || !sure {
			return true
		}
	}
	return false
}

// probe looks for a live row that fits.
func (o *Owner) probe(rows iter.Seq[*Row], limit int, fits func(*Row) bool) (found, sure bool) {
	for row := range rows {
		if _, fate := o.Judge(row); fate == Alive && fits(row) {
			return true, true
		}
		if limit--; limit == 0 {
			return false, false
		}
	}
	return false, true
}
