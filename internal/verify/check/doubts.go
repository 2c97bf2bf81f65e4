package check

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// This file says which erases may get conflict for what their name might mean.

// excuseDoubts excuses and counts those among an owner's calls.
func (o *owner) excuseDoubts(calls []*Call) {
	asked := map[string]Time{} // a repeat gets the refusal of its first attempt
	for _, call := range calls {
		if _, repeats := asked[call.ID]; !repeats || call.ID == "" {
			asked[call.ID] = call.Start
		}
		during := o.erasOf(call.Start, call.End)
		doubtful := func(op Op) bool {
			for e := during.first; op.Kind.Erases() && e <= during.last; e++ {
				standing := o.rowMeaning(memory.Name{Namespace: op.Namespace, Key: cmp.Or(op.Key, probeText)}, e).standing
				if standing > retired ||
					op.Kind == wire.EraseKey && o.passedOnSinceRetired(scopeOf(call, &op), e) ||
					op.Kind == wire.EraseNamespace && (o.isLive(op.Namespace, e) && o.withdrawnFromAny(op.Namespace, e) || o.inDoubt(op.Namespace, e) || o.outdated(call, op.Namespace, e)) ||
					op.Kind == wire.EraseNamespace && o.mayLeaveOnlyMovedKeys(op.Namespace, e, call.Version, span{asked[call.ID], call.End}) {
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

// mayLeaveOnlyMovedKeys reports whether an erase may find nothing in a namespace, while a record
// lives on that the commit of a key pattern has taken out of it.
func (o *owner) mayLeaveOnlyMovedKeys(ns memory.Namespace, e era, version memory.Version, during span) (left bool) {
	aim := o.lastLive(ns, e, version)
	commits := slices.DeleteFunc(o.touching(ns, e), func(open era) bool {
		return o.wasUndone(open) || open == e || o.migrationOf(open).From.Key == nil
	})
	covered := func(r *record) bool { return o.shows(ns, r, aim) || o.shows(ns, r, e) }
	hasMoved := func(t target) bool {
		return !covered(t.record) && slices.ContainsFunc(commits, func(open era) bool { return o.shows(ns, t.record, open) })
	}
	for _, r := range o.requests {
		for _, w := range r.writes {
			if w.end < during.from && w.lastSeen != nil && w.lastSeen.Start > during.until && covered(w.record) {
				return false
			}
			erased := w.firstAcked != nil && w.firstAcked.end < during.from
			expired := w.closes != 0 && w.record != nil && o.keptUntil(w.record, w.closes, during.until) < during.from
			keepsAlive := w.op.Kind == wire.Put || w.op.Kind == wire.Touch && w.closes != 0
			mayLive := keepsAlive && w.start <= during.until && !erased && !expired
			left = left || mayLive && slices.ContainsFunc(w.targets, hasMoved)
		}
	}
	return left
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

// inDoubt reports whether a namespace is neither live, nor was retired whole by one migration since which none has led into it.
func (o *owner) inDoubt(ns memory.Namespace, e era) bool {
	if o.isLive(ns, e) {
		return false
	}
	last, touching := e, o.touching(ns, e)
	for !o.isLive(ns, last) {
		last--
	}
	m := o.migrationOf(last)
	_, kept := m.sides()
	_, side := o.twin(memory.Name{Namespace: ns, Key: probeText}, last)
	ledInto := slices.ContainsFunc(touching, func(open era) bool {
		return open > last && crosses(&o.migrationOf(open).to, &o.migrationOf(open).from, ns)
	})
	return ledInto || side == neither || (side == oldSide) != (m.outcome == wire.Committed) ||
		mayMeet(kept.probe().Namespace, ns) && (m.outcome == wire.Committed || len(touching) > 1)
}

// outdated reports whether a call's owner's name is retired, and a migration has touched a namespace since it first was.
// The commit that has retired the namespace does not count.
func (o *owner) outdated(call *Call, ns memory.Namespace, e era) bool {
	called := func(e era) bool { return slices.Contains(o.called[e], call.Owner) }
	if called(e) {
		return false
	}
	retired := era(1)
	for retired < e && (called(retired) || !called(retired-1)) {
		retired++
	}
	return slices.ContainsFunc(o.touching(ns, e), func(open era) bool {
		return open > retired && (open == e || open != o.lastLive(ns, e, call.Version) || o.wasUndone(open))
	})
}

// touching returns the eras, up to one, of the migrations that may take the owner's records into a namespace or out of it.
func (o *owner) touching(ns memory.Namespace, e era) (open []era) {
	for at := openEra(0); at <= e; at += 2 {
		m := o.migrationOf(at)
		if _, side := o.twin(m.from.probe(), at); side == oldSide && (crosses(&m.to, &m.from, ns) || (at == e || !o.wasUndone(at)) && crosses(&m.from, &m.to, ns)) {
			open = append(open, at)
		}
	}
	return open
}

// crosses reports whether a name that fits one pattern may lie in a namespace while its twin does not.
func crosses(inside, outside *pattern, ns memory.Namespace) bool {
	in, out := inside.probe().Namespace, outside.probe().Namespace
	return in != out && mayMeet(in, ns) && (!ns.Covers(in) || !ns.Covers(out))
}

// mayMeet reports whether a pattern's probe may stand for a namespace in, above or below another.
func mayMeet(probe, ns memory.Namespace) bool {
	a, b := probe.Labels(), ns.Labels()
	n := min(len(a), len(b))
	return slices.EqualFunc(a[:n], b[:n], func(a, b string) bool { return a == b || strings.Contains(a, probeText) })
}
