package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	second = Time(time.Second / time.Microsecond)
	// A record may go this much before its deadline, since two clocks can differ by as much.
	clockError = 1 * second
	// No record is returned this long after its deadline.
	grace = 2 * second
)

func (t Time) plus(d Time) Time {
	if t == Never {
		return Never
	}
	return t + d
}

// deadline returns the operation's deadline if it applied at the given time.
func (op *Op) deadline(applied Time) Time {
	if op.TTL != 0 {
		return applied.plus(Time(op.TTL.Microseconds()))
	}
	return op.Deadline
}

// A span is the time from one instant to another.
type span struct{ from, until Time }

// A policy is one cap on one namespace, from when it was set until the next change there.
type policy struct {
	wire.Policy
	began, ended moment
	deleted      bool
	calls        []*Step
	asked        Time // when its namespace first got a policy, and has had one since
	binding      binding
}

// readPolicies follows the changes of each namespace's policy. A change may
// take hold at any time from its first call until one is reported done.
func (j *judge) readPolicies() {
	var changes []*policy
	for _, step := range slices.SortedStableFunc(slices.Values(j.steps), func(a, b *Step) int { return cmp.Compare(a.Start, b.Start) }) {
		deleted := step.Call.Verb == wire.DeletePolicy
		if step.Call.Policy == nil || step.Call.Verb != wire.SetPolicy && !deleted || step.wasRefused() {
			continue
		}
		change := &policy{Policy: *step.Call.Policy, began: moment{step.Start, Never}, ended: moment{Never, Never}, asked: step.Start, deleted: deleted}
		if !deleted {
			change.began.earliest = max(step.Start, j.floors.asked(change.Version))
		}
		earlier := slices.DeleteFunc(slices.Clone(changes), func(p *policy) bool { return p.Namespace != change.Namespace })
		if n := len(earlier); n > 0 && earlier[n-1].deleted == deleted && (deleted || earlier[n-1].Policy == change.Policy) {
			change, earlier = earlier[n-1], earlier[:n-1]
		} else {
			changes = append(changes, change)
		}
		change.calls = append(change.calls, step)
		if status := step.Reply.Policy; status != nil && status.State != wire.PolicyWaiting {
			change.began.latest = min(change.began.latest, step.End)
		}
		for _, p := range earlier {
			p.ended = moment{min(p.ended.earliest, change.began.earliest), min(p.ended.latest, change.began.latest)}
		}
	}
	named := map[memory.Namespace]*policy{}
	for _, p := range changes {
		if first, has := named[p.Namespace]; p.deleted {
			delete(named, p.Namespace)
		} else {
			if p.binding = unbound; has {
				p.asked, p.binding = first.asked, first.binding
			}
			p.binding, named[p.Namespace] = j.bind(p.binding, p), p
		}
	}
	j.policies = slices.DeleteFunc(changes, func(p *policy) bool { return p.deleted })
}

func (s *Step) wasRefused() bool {
	return s.Reply.Err != nil && slices.Contains([]memory.Code{memory.InvalidRequest, memory.NeedsFloor, memory.Conflict}, s.Reply.Err.Code)
}

// A limit is a policy's cap while it covers one record.
type limit struct {
	cap           Time
	maybe, surely span
}

// limitsOf returns the caps that a record comes under.
func (o *owner) limitsOf(r *record) []limit {
	if r.limits != nil || len(o.policies) == 0 {
		return r.limits
	}
	r.limits = []limit{}
	for _, p := range o.policies {
		r.limits = append(r.limits, o.limitsBy(p, func(e era) bool { _, surely := o.caps(p, r, e); return surely })...)
		for _, l := range o.limitsBy(p, func(e era) bool { maybe, _ := o.caps(p, r, e); return maybe }) {
			l.surely = span{Never, math.MinInt64}
			r.limits = append(r.limits, l)
		}
	}
	return r.limits
}

// limitsBy returns a limit for each run of eras in which a policy covers a record.
func (o *owner) limitsBy(p *policy, covered func(era) bool) (limits []limit) {
	during, last := o.erasOf(p.began.earliest, p.ended.latest), era(len(o.eraBegins)-1)
	for e := during.first; e <= during.last; e++ {
		if !covered(e) {
			continue
		}
		from, until := moment{math.MinInt64, math.MinInt64}, moment{Never, Never}
		if e > during.first {
			from = moment{o.eraBegins[e].earliest, o.eraBegins[e].latest.plus(grace)}
		}
		for e < during.last && covered(e+1) {
			e++
		}
		if e < last {
			until = o.eraBegins[e+1]
		}
		limits = append(limits, limit{
			cap:    Time(p.MaxTTLSeconds) * second,
			maybe:  span{max(p.began.earliest, from.earliest), min(p.ended.latest, until.latest)},
			surely: span{max(p.began.latest, from.latest), min(p.ended.earliest, until.earliest)},
		})
	}
	return limits
}

// A window is when a write expires. A read that ends before it must see the
// record, and one that ends after it must not.
type window struct {
	opens, closes Time
	shown         span // where its expires_at can lie
	cappedUntil   Time // if a policy closes it, when that policy was gone
}

// windowOf returns the window of an operation on r that applied within a span.
func (o *owner) windowOf(op *Op, r *record, applied span) window {
	earliest, latest := op.deadline(applied.from), op.deadline(applied.until)
	w := window{opens: earliest.plus(-clockError), closes: latest.plus(grace), shown: span{earliest, latest}}
	if op.TTL != 0 {
		w.shown = span{w.opens, latest.plus(clockError)}
	}
	for _, l := range o.limitsOf(r) {
		if l.maybe.until < applied.from {
			continue
		}
		capped := applied.from + l.cap - clockError
		w.shown.from = min(w.shown.from, capped)
		if at := max(capped, l.maybe.from); at <= l.maybe.until {
			w.opens = min(w.opens, at)
		}
		if at := max(applied.until.plus(l.cap+grace), l.surely.from); at <= l.surely.until && at < w.closes {
			w.closes, w.cappedUntil = at, l.maybe.until
		}
	}
	return w
}

// windowOfAny returns the widest window of the operations that a write may be.
func (o *owner) windowOfAny(w *write, r *record, applied span) window {
	all := o.renewedWindowOf(w.op, r, applied)
	for _, op := range w.orElse {
		one := o.renewedWindowOf(op, r, applied)
		all = window{
			opens: min(all.opens, one.opens), closes: max(all.closes, one.closes),
			shown: span{min(all.shown.from, one.shown.from), max(all.shown.until, one.shown.until)},
		}
	}
	return all
}

func (s span) has(t Time) bool { return s.from <= t && t <= s.until }
