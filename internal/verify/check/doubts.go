package check

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// This file says which erases may get conflict for what their name might mean.

// excuseDoubts excuses and counts those among an owner's calls.
func (o *owner) excuseDoubts(calls []*Call) {
	reused := o.reused(func(*migration) bool { return true }) != nil
	for _, call := range calls {
		during := o.erasOf(call.Start, call.End)
		doubtful := func(op Op) bool {
			for e := during.first; op.Kind.Erases() && e <= during.last; e++ {
				standing := o.rowMeaning(memory.Name{Namespace: op.Namespace, Key: cmp.Or(op.Key, probeText)}, e).standing
				if standing > retired || reused && (standing == retired || o.leavesFormerHolder(call, &op, e)) ||
					op.Kind == wire.EraseKey && o.passedOnSinceRetired(scopeOf(call, &op), e) ||
					op.Kind == wire.EraseNamespace && (o.isLive(op.Namespace, e) && o.withdrawnFromAny(op.Namespace, e) || o.changedSinceRetired(call, op.Namespace, e)) {
					return true
				}
			}
			return false
		}
		if call.Err == memory.Conflict && slices.ContainsFunc(call.Ops, doubtful) {
			o.excused[call] = true
			o.count(EraseRefused)
		}
	}
}

// leavesFormerHolder reports whether an erase by a live name may find no record there, and
// would leave one that had the name before it was retired and given to others.
func (o *owner) leavesFormerHolder(call *Call, op *Op, e era) bool {
	row := memory.Name{Namespace: op.Namespace, Key: op.Key}
	shows := func(r *record, e era) bool {
		return slices.ContainsFunc(o.namesOf(r, e).live, func(f face) bool {
			return row.Namespace == f.Namespace && row.Key == f.Key || row.Key == "" && row.Namespace.Covers(f.Namespace)
		})
	}
	formerly := func(r *record) bool {
		for at := e - 1; at >= 0 && !shows(r, e); at-- {
			if shows(r, at) {
				return row.Key != "" || !o.isLive(row.Namespace, at+1)
			}
		}
		return false
	}
	found := slices.ContainsFunc(o.requests, func(r *request) bool {
		return slices.ContainsFunc(r.writes, func(w *write) bool {
			return w.record != nil && w.end < call.Start && w.lastSeen != nil && w.lastSeen.Start > call.End && shows(w.record, e)
		})
	})
	return op.Kind != wire.EraseOwner && !found && slices.ContainsFunc(o.putBy(call.End), formerly)
}

// putBy returns the records that a put may have saved by some time, or named as its sources.
func (o *owner) putBy(t Time) (records []*record) {
	for _, r := range o.requests {
		for _, w := range r.writes {
			if w.op.Kind != wire.Put || r.asked > t {
				continue
			}
			for _, target := range w.targets {
				records = append(records, target.record)
			}
			records = append(records, slices.Concat(w.parents...)...)
		}
	}
	return records
}

// passedOnSinceRetired reports whether a migration has given out a key since its owner's name was last live,
// and another record may have had that key.
func (o *owner) passedOnSinceRetired(s scope, e era) bool {
	row, then, given := s.row(), e, false
	for ; then > 0 && !slices.Contains(o.called[then], s.owner); then-- {
		_, side := o.twin(row, then)
		given = given || then.isOpen() && side == newSide
	}
	for at := era(0); given && at < e; at++ {
		if was := o.rowMeaning(row, at); was.standing != void && was.origin != o.rowMeaning(row, e).origin {
			// A record that a migration would have collided with cannot be there, but may have been meant.
			if len(o.namesOf(&record{origin: was.origin}, e).live) > 0 || at == then && was.origin != row {
				return true
			}
		}
	}
	return false
}

// changedSinceRetired reports whether a call's owner's name is retired, and a namespace has changed
// since both were last live: other names have come into it, or a record that was in it has left.
func (o *owner) changedSinceRetired(call *Call, ns memory.Namespace, e era) bool {
	if slices.Contains(o.called[e], call.Owner) {
		return false
	}
	then, aimed := e, o.lastLive(ns, e, call.Version)
	for then > 0 && (!slices.Contains(o.called[then], call.Owner) || !o.isLive(ns, then)) {
		then--
	}
	inSince := func(r *record) bool { return o.wasIn(ns, r, then, e) }
	return slices.ContainsFunc(o.lines(ns), func(r *record) bool { return inSince(r) && !o.wasIn(ns, r, then, then) }) ||
		slices.ContainsFunc(o.putBy(call.End), func(r *record) bool { return inSince(r) && !o.wasIn(ns, r, aimed, aimed) })
}

// wasIn reports whether a read of a namespace would have shown a record in any of some eras.
func (o *owner) wasIn(ns memory.Namespace, r *record, first, last era) bool {
	for e := first; e <= last; e++ {
		if anyFaceWithin(o.namesOf(r, e).live, ns) {
			return true
		}
	}
	return false
}

// lines returns records that need not exist: one for each way through the migrations of
// the names that any of them has moved, or found in a namespace.
func (o *owner) lines(ns memory.Namespace) (lines []*record) {
	keys, seen := []string{probeText}, map[memory.Name]bool{}
	for i, m := range o.active {
		from, to := m.from.probe(), m.to.probe()
		if !slices.Contains(keys, to.Key) {
			keys = append(keys, to.Key)
		}
		for _, place := range []memory.Namespace{ns, from.Namespace, to.Namespace} {
			for _, key := range append(slices.Clip(keys), from.Key) {
				if found := o.rowMeaning(memory.Name{Namespace: place, Key: key}, openEra(i)); found.standing == live && !seen[found.origin] {
					seen[found.origin], lines = true, append(lines, &record{origin: found.origin})
				}
			}
		}
	}
	return lines
}
