package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An erase that covers a record covers every version that was derived from it, at
// any remove. What a version came from is settled when it is written.

// derivingVersion is the store version that brought that rule.
const derivingVersion = 2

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

// needs returns the store version that brought what a call uses, or zero for the first.
func (c *Call) needs() memory.Version {
	switch {
	case c.renews(), slices.ContainsFunc(c.Ops, func(op Op) bool { return op.revises() }):
		return renewingVersion
	case slices.ContainsFunc(c.Ops, func(op Op) bool { return op.derives() }):
		return derivingVersion
	}
	return 0
}

func (c *Call) erasesAndRevises() bool {
	return slices.ContainsFunc(c.Ops, func(op Op) bool { return op.Kind.Erases() }) &&
		slices.ContainsFunc(c.Ops, func(op Op) bool { return op.IfSourcesEpoch != nil })
}

// revisesItsOwnPut reports whether a batch erases, puts a record, and then puts it with if_sources_epoch, where the first
// put had none or a later one. Either name of a migration counts. Below store floor 4 every such batch is refused.
func (j *judge) revisesItsOwnPut(c *Call) bool {
	erased, saved, during := false, map[memory.Name][]*uint64{}, j.erasOf(c.Start, c.End)
	for _, op := range c.Ops {
		isLaxer := func(epoch *uint64) bool { return epoch == nil || *epoch > *op.IfSourcesEpoch }
		switch name := (memory.Name{Owner: c.Owner, Namespace: op.Namespace, Key: op.Key}); {
		case op.Kind.Erases():
			erased = true
		case op.IfSourcesEpoch != nil && slices.ContainsFunc(saved[name], isLaxer):
			return true
		case op.Kind == wire.Put && erased:
			saved[name] = append(saved[name], op.IfSourcesEpoch)
			for e := during.first; e <= during.last; e++ {
				if e.isOpen() {
					if twin, side := j.migrationOf(e).twin(name); side != neither {
						saved[twin] = append(saved[twin], op.IfSourcesEpoch)
					}
				}
			}
		}
	}
	return false
}

// checkNeedsFloor holds a call that names sources, or renews, to the store floor.
func (j *judge) checkNeedsFloor(call *Call) {
	needs := call.needs()
	switch {
	case needs != 0 && call.Err == "" && call.End < j.storeFloors.asked(needs):
		j.violate(call.End, []Promise{Fenced}, "a call was served below the store floor that allows it").cite(call)
	case call.Err == memory.Conflict && j.revisesItsOwnPut(call) && call.Start <= j.storeFloors.raised(memory.MendedVersion):
		j.excused[call] = true
	case call.Err != memory.NeedsFloor:
	case needs != 0 && call.Start <= j.storeFloors.raised(needs):
		j.excused[call] = true
		j.test(Fenced, NeededFloor)
	case j.mayPassOver(call):
		j.excused[call] = true
	case j.mayOverreach(call):
		j.excused[call] = true
		j.count(EraseRefused)
	default:
		j.violate(call.End, []Promise{Linearizable}, "a call got needs_floor, though the floor allowed it").cite(call)
	}
}
