package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An erase that covers a record covers every version that was derived from it, at
// any remove. What a version came from is settled when it is written.

// A lineage is the records that a version surely came from, and all that it may have.
type lineage struct {
	traced       bool
	sure, likely []*record
}

func union(a []*record, more ...*record) []*record {
	for _, r := range more {
		if !slices.Contains(a, r) {
			a = append(slices.Clip(a), r)
		}
	}
	return a
}

func (op *Op) derives() bool { return len(op.Sources) > 0 }

func sourceScope(call *Call, s memory.Source) scope { return scope{call.Owner, s.Namespace, s.Key} }

// aimAtSources finds the records that each of a put's sources can have meant.
func (o *owner) aimAtSources(w *write) {
	during := o.erasOf(w.start, w.end)
	for _, source := range w.op.Sources {
		var meant []*record
		for e := during.first; e <= during.last; e++ {
			if meaning := o.meaning(sourceScope(w.call, source), e); meaning.standing == live {
				meant = union(meant, o.record(meaning.origin))
			}
		}
		if len(meant) == 0 && w.outcome == acknowledged {
			o.violate(w.end, []Promise{Linearizable}, "a put was acknowledged with a source by a retired name").cite(w.call)
		}
		w.parents = append(w.parents, meant)
		for _, t := range w.targets {
			if w.outcome != refused {
				t.record.parents = union(t.record.parents, meant...)
			}
		}
	}
}

// forebears returns the records, and all that any version of them can have come from.
func forebears(records ...*record) []*record {
	all := union(nil, records...)
	for i := 0; i < len(all); i++ {
		all = union(all, all[i].parents...)
	}
	return all
}

// guessLineage is for a put whose place in the log is not known.
func guessLineage(put *write) (l lineage) {
	for _, meant := range put.parents {
		if l.likely = union(l.likely, forebears(meant...)...); len(meant) == 1 {
			l.sure = union(l.sure, meant...)
		}
	}
	if put.op.KeepSources {
		for _, t := range put.targets {
			l.likely = union(l.likely, forebears(t.record.parents...)...)
		}
	}
	return l
}

// trace works out a version's lineage. The log up to it has been traced.
func (o *owner) trace(v *write) {
	switch {
	case v.op.Kind == wire.Put:
		for _, meant := range v.parents {
			o.inherit(v, meant)
		}
		if v.op.KeepSources {
			o.keepSources(v)
		}
	case v.source == nil:
		v.likely = forebears(v.record.parents...)
	case v.source.traced:
		v.lineage = v.source.lineage
	default:
		v.lineage = guessLineage(v.source)
	}
	v.traced = true
}

// inherit adds one source to a put's lineage, and demands that it was live.
func (o *owner) inherit(v *write, meant []*record) {
	if len(meant) == 1 {
		v.sure = union(v.sure, meant...)
	}
	if len(meant) != 1 || meant[0].mayGet(wire.Put, v.end) {
		v.likely = union(v.likely, forebears(meant...)...)
		return
	}
	r := meant[0]
	parent := r.latest(v.position)
	if parent == nil || parent.isErasedAt(v.lowEpoch()) || o.keptUntil(r, parent.closes, v.end) < v.start {
		o.violate(v.end, []Promise{Gone, Linearizable}, "a record was derived from one that was not live").cite(parent, v)
		return
	}
	v.sure, v.likely = union(v.sure, parent.sure...), union(union(v.likely, r), parent.likely...)
}

// mayGoWithSource reports whether, after a version, a write that is not in the log
// can have given its record a source that was then erased.
func (o *owner) mayGoWithSource(v *write, p *probe) bool {
	return slices.ContainsFunc(v.record.loose, func(w *write) bool {
		return w.start <= p.End && o.mayCover(guessLineage(w).likely, v.lowEpoch(), p.epoch, p.End)
	})
}

// mayLackSource reports whether a put can rightly have found one of its sources dead.
func (o *owner) mayLackSource(w *write) bool {
	return slices.ContainsFunc(w.parents, func(meant []*record) bool {
		return len(meant) != 1 || w.follows(meant[0]) || o.mayBeAbsent(w, meant[0])
	})
}
