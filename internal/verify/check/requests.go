package check

import (
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

type outcome int

const (
	refused outcome = iota
	unknown
	acknowledged
)

// A request is the writes of one call, and of its repeats under the same id.
// They apply together, once or never.
type request struct {
	call    *Call // the one that settled it, or else one that may have applied it
	outcome outcome
	writes  []*write
	erases  uint64

	asked Time // when its first call began
	// It applied, if at all, between these.
	start, end Time
	// position is its lowest known revision, or 0 if it has no sure place in the log.
	position uint64
	// The owner's epoch just before it lay between these.
	minEpoch, maxEpoch uint64
}

// A write is one put, touch or erase. Once it has a position and a record, it is
// a version of that record.
type write struct {
	*request
	op      *Op
	index   int    // in the call
	raises  uint64 // the request's erases up to here, itself included
	targets []target
	orElse  []*Op // other operations of unknown outcome that it may be instead

	target
	revision   uint64 // 0 if no reply has shown it
	source     *write // the put whose value it holds, or nil if that is unsure
	renderings []rendering
	claimed    bool // some revision is known to hold this put's value

	parents [][]*record // for each of a put's sources, the records that it can have meant
	lineage

	window
	previous   *write
	replacedBy *write
	erasedBy   *write // the first erase that surely covers it
	firstAcked *write // of all that do
	lastSeen   *Call  // the last to start of the calls that found it live
	firstMiss  *Call  // the first to end of those that found it gone

	seenRenamed, seenConverted bool
	wentWithSource             bool // erasedBy covers an ancestor, and not the record itself
}

// A target is a record that a write's name can have meant, and the layout there.
type target struct {
	record *record
	layout *layout
	since  era
}

// The owner's epoch just after the write lay between these.
func (w *write) lowEpoch() uint64  { return w.minEpoch + w.raises }
func (w *write) highEpoch() uint64 { return w.maxEpoch + w.raises }

func (w *write) scope() scope { return scopeOf(w.call, w.op) }

// anyEpoch stands for no bound, and leaves room to add to it.
const anyEpoch = math.MaxUint64 / 2

// isSettled reports whether a repeat of the call must get the same answer.
func (c *Call) isSettled() bool {
	return c.Err == "" || c.Err == memory.RevisionMismatch || c.Err == memory.StaleEpoch || c.Err == memory.NotFound
}

// collect turns calls, in order of start, into requests and reads.
func (o *owner) collect(calls []*Call) {
	byID := map[string]*request{}
	for _, call := range calls {
		var r *request
		if call.writes() {
			if r = byID[call.ID]; r == nil {
				r = &request{call: call, asked: call.Start, start: call.Start, end: Never, maxEpoch: anyEpoch}
				o.requests = append(o.requests, r)
			}
			if call.ID != "" {
				byID[call.ID] = r
			}
			o.attempt(r, call)
		}
		for i := range call.Results {
			if call.Results[i].Err != "" {
				o.checkFailedRead(call, i, r)
			} else if !call.Ops[i].Kind.Writes() {
				o.reads = append(o.reads, &read{Call: call, op: &call.Ops[i], result: &call.Results[i], own: r})
			}
		}
	}
	for _, r := range o.requests {
		o.split(r)
	}
}

// attempt adds one call's answer to what is known of its request.
func (o *owner) attempt(r *request, call *Call) {
	switch {
	case r.end != Never && call.isSettled():
		o.test(Linearizable, Repeated)
		if !sameOutcome(r.call, call) {
			o.violate(call.End, []Promise{Linearizable}, "a repeat under one idempotency key had another outcome").cite(r.call, call)
		} else if call.End < r.end {
			r.call, r.end = call, call.End
		}
	case call.isSettled():
		r.call, r.end, r.outcome = call, call.End, refused
		if call.Err == "" {
			r.outcome = acknowledged
		}
	case r.end == Never && call.Err == memory.OutcomeUnknown:
		if r.outcome != unknown || o.outlasts(call, r.call) {
			r.call, r.outcome = call, unknown
		}
	}
}

func sameOutcome(a, b *Call) bool {
	if a.Err != b.Err || len(a.Results) != len(b.Results) {
		return false
	}
	for i, x := range a.Results {
		if y := b.Results[i]; a.Ops[i].Kind.Writes() && (x.Revision != y.Revision || x.Epoch != y.Epoch) {
			return false
		}
	}
	return true
}

// split makes a request's writes.
func (o *owner) split(r *request) {
	for i := range r.call.Ops {
		op := &r.call.Ops[i]
		if !op.Kind.Writes() {
			continue
		}
		if op.Kind.Erases() {
			r.erases++
		}
		w := &write{request: r, op: op, index: i, raises: r.erases}
		r.writes = append(r.writes, w)
		if op.Key != "" {
			o.aim(w)
			o.aimAtSources(w)
		}
		if r.outcome == acknowledged {
			o.acknowledge(w, &r.call.Results[i])
		}
	}
	if r.outcome == acknowledged && len(r.writes) > 1 {
		o.count(AtomicBatch)
	}
}

// aim finds the records that a write's name can have meant.
func (o *owner) aim(w *write) {
	s, during, mayMiss := w.scope(), o.erasOf(w.start, w.end), false
	for e := during.first; e <= during.last; e++ {
		meaning := o.meaning(s, e)
		// A put by a void name is refused, but an erase applies, to nothing.
		mayMiss = mayMiss || meaning.standing == void && w.op.Kind == wire.EraseKey
		if meaning.standing == void || meaning.standing != live && w.op.Kind != wire.EraseKey {
			continue
		}
		t := target{record: o.record(meaning.origin), since: e}
		if w.op.Kind == wire.Put {
			if f := o.faceIn(t.record, s, e, 0); f != nil {
				t.layout = f.layout
			}
		}
		if !slices.ContainsFunc(w.targets, func(u target) bool { return u.record == t.record && u.layout == t.layout }) {
			w.targets = append(w.targets, t)
		}
	}
	switch {
	case len(w.targets) == 1 && !mayMiss:
		w.target = w.targets[0]
	case len(w.targets) == 0 && w.outcome == acknowledged && w.op.Kind != wire.EraseKey:
		o.violate(w.end, []Promise{Linearizable}, "a write by a retired name was acknowledged").cite(w.call)
	}
	if w.op.Kind == wire.Put {
		w.source = w
	}
}

// acknowledge takes in a write's result.
func (o *owner) acknowledge(w *write, result *Result) {
	before := result.Epoch - min(w.raises, result.Epoch)
	if result.Epoch < w.raises || len(w.writes) > 1 && before != w.minEpoch {
		o.violate(w.end, []Promise{Linearizable}, "the epochs in a reply do not count its erases").cite(w.call)
	}
	w.minEpoch, w.maxEpoch = before, before
	if w.op.Kind.Erases() {
		return
	}
	if w.op.TTL == 0 && w.op.Deadline == 0 {
		o.violate(w.end, []Promise{Saved}, "a write without expiry was acknowledged").cite(w.call)
	}
	switch other := o.byRevision[result.Revision]; {
	case result.Revision == 0:
		o.violate(w.end, []Promise{Linearizable}, "a write was acknowledged without a revision").cite(w.call)
	case other != nil:
		o.violate(w.end, []Promise{Saved, Linearizable}, "revision %d was given out twice", result.Revision).cite(other.call, w.call)
	default:
		o.number(w, result.Revision)
	}
}

func (o *owner) number(w *write, revision uint64) {
	w.revision, o.byRevision[revision] = revision, w
	if w.position == 0 || revision < w.position {
		w.position = revision
	}
}
