// Package barrier stores rows and decides which of them are visible.
//
// A Row is opaque: it can be counted and deleted, but not read. Its name and
// content are reached through a Live, and only Judge, in this file, makes one.
// Judge needs no sweeper to have run: it works from the row, the owner's erase
// state and the shard's rules, all from one snapshot.
package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// Fate is what has become of a row.
type Fate uint8

// The fates. The zero Fate is none of them, and is not visible.
const (
	Alive Fate = 1 + iota
	Erased
	Expired
	Replaced // by a later write; Judge never sees such a row
)

// Judge returns a row's fate and, if it is Alive, the way to its content.
func (o *Owner) Judge(row *Row) (Live, Fate) {
	if o.erased(row) || o.erasedWithSource(row) != nil {
		return Live{}, Erased
	}
	deadline := o.deadline(row)
	if deadline <= o.Now || o.hiddenByEndedPolicy(row) {
		return Live{}, Expired
	}
	if deadline <= o.present {
		// It has expired by this node's clock but not by the log. Hiding it now
		// would let a leader with a slower clock show it again.
		o.needsTime = true
	}
	o.NoteDeadline(deadline)
	return Live{o, row, deadline}, Alive
}

// erased reports whether an owner erase or a namespace erase covers the row. A
// key erase has deleted its row already.
func (o *Owner) erased(row *Row) bool {
	if row.epoch < o.state.MinEpoch {
		return true
	}
	for i := range o.state.Pending {
		if o.covers(&o.state.Pending[i], row) {
			return true
		}
	}
	return false
}

// A namespace erase goes by the names of its moment. A row that got its stored name
// later was written later, or was judged alive when it was moved.
func (o *Owner) covers(pending *erase.Pending, row *Row) bool {
	return row.namedAt() < pending.At.Time && o.Names.Covers(pending.At, pending.Namespace, row.name)
}

// erasedWithSource returns the first erase since the row was written that covered
// one of its ancestors, or nil. The row names them all, so none need still exist.
func (o *Owner) erasedWithSource(row *Row) *erase.Cascade {
	if row.flags&derived == 0 || len(o.state.Cascades) == 0 {
		return nil
	}
	lineage := o.lineage(row)
	for i := range o.state.Cascades {
		cascade := &o.state.Cascades[i]
		if row.epoch < cascade.Epoch && row.movedAt < cascade.At.Time && o.Names.hasAncestorIn(cascade.At, cascade.Scope, row, lineage) {
			return cascade
		}
	}
	return nil
}

// deadline is the row's own, or an earlier one that a policy sets.
func (o *Owner) deadline(row *Row) memory.Time {
	deadline := row.deadline
	for i := range o.policies {
		policy := &o.policies[i]
		if capped := policy.deadline(row); capped < deadline && policy.covers(row) {
			deadline = capped
		}
	}
	return deadline
}

// hiddenByEndedPolicy reports whether a policy that is no longer in force had
// hidden the row by the time it ended.
func (o *Owner) hiddenByEndedPolicy(row *Row) bool {
	return slices.ContainsFunc(o.ended, func(ended endedPolicy) bool { return ended.hid(row) })
}

func (p *endedPolicy) hid(row *Row) bool {
	return row.namedAt() < p.at && p.deadline(row) <= p.at && p.covers(row)
}
