package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkConditions judges each applied write that depended on the state before it.
func (o *owner) checkConditions() {
	for _, r := range o.log {
		for _, w := range r.writes {
			op := w.op
			if op.IfEpoch != nil || op.IfRevision != nil {
				o.test(Linearizable, ConditionHeld)
			}
			if op.IfEpoch != nil && r.minEpoch > *op.IfEpoch {
				o.violate(r.end, []Promise{Gone, Linearizable}, "a write applied though an erase came after its if_epoch").cite(w)
			}
			o.checkEpochs(w)
			switch {
			case w.record == nil:
			case op.IfRevision != nil && *op.IfRevision == 0:
				o.checkWasAbsent(w)
			case op.IfRevision != nil || op.Kind == wire.Touch:
				o.checkWasLive(w)
			}
		}
	}
}

// asCall returns the write's call, with the times between which it applied.
func (w *write) asCall() *Call {
	call := *w.call
	call.Start, call.End = w.start, w.end
	return &call
}

func (o *owner) checkWasAbsent(w *write) {
	v, call := w.previous, w.asCall()
	switch {
	case v == nil || v.isErasedAt(w.lowEpoch()):
	case o.mayBeGone(v, &probe{Call: call, snapshot: snapshot{w.position, w.highEpoch()}, exact: true}):
	default:
		o.violate(w.end, o.blame(v, call, Saved, Linearizable), "a write with if_revision 0 applied over a live record").cite(v, w)
	}
}

func (o *owner) checkWasLive(w *write) {
	v, call := w.previous, w.asCall()
	if want := w.op.IfRevision; want != nil {
		if named := o.byRevision[*want]; named != nil && named.record == nil {
			return
		}
		if v == nil || v.revision != *want && v.revision != 0 {
			o.violate(w.end, []Promise{Linearizable}, "a write applied though its if_revision was not the record's").cite(v, w)
			return
		}
	} else if w.record.mayGet(wire.Put, w.end) && (w.source == nil || slices.Contains(w.record.loose, w.source)) {
		return
	}
	// A touch that nobody saw may have come between, and given the record more time.
	mayBeTouched := v != nil && w.op.IfRevision == nil && w.record.mayGet(wire.Touch, min(v.closes, w.end)) &&
		w.start <= o.keptUntil(w.record, v.closes, w.end)
	switch {
	case v == nil:
		o.violate(w.end, []Promise{Linearizable}, "a touch applied to a record that was never put").cite(w)
	case v.isErasedAt(w.lowEpoch()) || v.closes < w.start && !mayBeTouched:
		o.violate(w.end, o.blame(v, call, Gone, Linearizable), "a write took an erased or expired record for a live one").cite(v, v.erasedBy, w)
	case w.op.Kind == wire.Touch && v.source != nil && w.source != nil && v.source != w.source:
		o.violate(w.end, []Promise{Linearizable}, "a touch changed the value to an earlier one").cite(w.source, v, w)
	case !mayBeTouched:
		v.sawLive(call)
	}
}

// checkRefusals demands a cause for each refusal that says something of the state.
func (o *owner) checkRefusals(calls []*Call) {
	for _, r := range o.requests {
		if r.outcome != refused || !r.call.isSettled() {
			continue
		}
		o.test(Linearizable, ConditionFailed)
		if !slices.ContainsFunc(r.writes, o.mayFail) {
			var latest *write
			if w := r.writes[0]; w.record != nil {
				latest = w.record.latest(o.knownBefore(r.start).position)
			}
			o.violate(r.end, []Promise{Linearizable}, "a write got %s, but nothing can have caused that", r.call.Err).cite(latest, r.call)
		}
	}
	for _, call := range calls {
		isRetired := func(op Op) bool { return o.mayBeRetired(call, &op) }
		switch {
		case call.Err != memory.NameRetired:
		case slices.ContainsFunc(call.Ops, isRetired):
			o.count(RetiredRefused)
		default:
			o.violate(call.End, []Promise{Linearizable}, "a call got name_retired, but it is an erase or its names are live").cite(call)
		}
	}
}

// mayFail reports whether this write can be why its request was refused.
func (o *owner) mayFail(w *write) bool {
	op, code := w.op, w.call.Err
	switch {
	case code == memory.StaleEpoch:
		return op.IfEpoch != nil && o.mayHaveEpochAbove(*op.IfEpoch, w.end) || o.mayBeStale(w)
	case code == memory.NotFound && op.derives():
		return o.mayLackSource(w)
	case op.Kind != wire.Touch && op.IfRevision == nil, code == memory.NotFound && op.Kind != wire.Touch:
		return false
	case w.record == nil || w.follows(w.record):
		return true
	}

	r := w.record
	v, absent := o.foundBy(w, r)
	next := first(r.versions)
	if v != nil {
		next = v.replacedBy
	}
	mayChange := next != nil && next.start <= w.end || slices.ContainsFunc(r.loose, func(l *write) bool { return l.start <= w.end })
	switch {
	case code == memory.NotFound:
		return o.mayBeAbsent(w, r)
	case op.IfRevision == nil:
		return false
	case *op.IfRevision == 0:
		return mayChange || !absent
	}
	return mayChange || absent || v.revision != *op.IfRevision || o.mayBeAbsent(w, r)
}

// follows reports whether an earlier write of the same batch can have been aimed at a record.
func (w *write) follows(r *record) bool {
	return slices.ContainsFunc(w.writes, func(earlier *write) bool {
		return earlier.index < w.index && slices.ContainsFunc(earlier.targets, func(t target) bool { return t.record == r })
	})
}

// foundBy returns the earliest version of a record that a write can have met, and
// whether that was surely dead.
func (o *owner) foundBy(w *write, r *record) (v *write, absent bool) {
	known := o.knownBefore(w.start)
	v = r.latest(max(known.position, o.positionAt(known.epoch)))
	return v, v == nil || v.isErasedAt(known.epoch) || v.closes < w.start
}

func (o *owner) mayBeAbsent(w *write, r *record) bool {
	v, absent := o.foundBy(w, r)
	return absent || o.mayBeGone(v, &probe{Call: w.asCall(), snapshot: snapshot{epoch: anyEpoch}}) ||
		slices.ContainsFunc(forebears(r.parents...), w.erasesFirst)
}

// erasesFirst reports whether an earlier write of the same batch can have erased a record.
func (w *write) erasesFirst(r *record) bool { return w.raises > 0 && w.follows(r) }

// mayBeRetired reports whether an operation can rightly get name_retired.
func (o *owner) mayBeRetired(call *Call, op *Op) bool {
	s, during := scopeOf(call, op), o.erasOf(call.Start, call.End)
	if op.Kind.Erases() {
		return false
	}
	if call.ID != "" {
		during.first = 0 // a repeat gets the first call's refusal
	}
	for _, page := range o.pagesBefore(call) { // a walk ends even if its name is live again
		during.first = min(during.first, o.erasOf(page.Start, page.End).first)
	}
	if op.Key == "" {
		s.key = "any key"
	}
	for e := during.first; e <= during.last; e++ {
		isRetired := func(source memory.Source) bool { return o.meaning(sourceScope(call, source), e).standing != live }
		if o.meaning(s, e).standing != live || slices.ContainsFunc(op.Sources, isRetired) {
			return true
		}
	}
	// A namespace may also be retired by a pattern that only some keys fit.
	for e := era(2); op.Key == "" && e <= during.last; e += 2 {
		m := o.migrationOf(e)
		dropped := &m.from
		if m.outcome == wire.RolledBack {
			dropped = &m.to
		}
		s.owner = o.called[e][0]
		if _, fits := dropped.bindScope(s.name(), map[string]string{}); fits && dropped.key != nil {
			return true
		}
	}
	return false
}
