package check

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A read that renews gives each record that it returns the lifetime of its last write
// anew, and makes no revision. An attempt whose reply nobody saw may have renewed any
// record in its scope. So all such reads widen a version's window, and those that
// returned it narrow it again.

// An attempt renews nothing later than this after its send: 2 s by its sender's idea of
// the cluster's time, which may be wrong, as may the clock that stamps the entry.
const renewsWithin = 2*second + 2*clockError

// A renewer is a read that may have renewed records within a span.
type renewer struct {
	call *Call
	op   *Op
	span
}

func (c *Call) renews() bool { return slices.ContainsFunc(c.Ops, func(op Op) bool { return op.Renew }) }

// collectRenewers takes calls in order of start.
func (o *owner) collectRenewers(calls []*Call) {
	for _, call := range calls {
		until := call.End.plus(renewsWithin)
		if call.writes() {
			until = Never
		}
		for i := range call.Ops {
			if op := &call.Ops[i]; op.Renew {
				o.renewers = append(o.renewers, renewer{call, op, span{call.Start, until}})
			}
		}
	}
}

// renewal returns the write that a renewal of op amounts to, if op applied at the given time.
func (op *Op) renewal(applied Time) *Op {
	if op.TTL != 0 || op.Deadline == Never {
		return op
	}
	const longest = Time(250 * 365 * 24 * time.Hour / time.Microsecond) // that a Duration holds
	if op.Deadline-applied > longest {
		return op
	}
	return &Op{TTL: time.Duration(max(op.Deadline-applied, 1)) * time.Microsecond}
}

// renewedWindowOf widens windowOf by every renewal that can have met the record alive.
func (o *owner) renewedWindowOf(op *Op, r *record, applied span) window {
	w, longest := o.windowOf(op, r, applied), op.renewal(applied.from-clockError)
	for _, by := range o.renewers {
		if by.from > w.closes {
			break
		}
		// Whether it covered the record hardly matters if that outlives the history.
		if by.until < applied.from || w.closes <= o.finish && !o.mayRenew(by, r) {
			continue
		}
		renewed := o.windowOf(longest, r, span{applied.from, by.until})
		if w.shown.until = max(w.shown.until, renewed.shown.until); renewed.closes > w.closes {
			w.closes, w.cappedUntil = renewed.closes, renewed.cappedUntil
		}
	}
	return w
}

func (o *owner) mayRenew(by renewer, r *record) bool {
	s, during := scopeOf(by.call, by.op), o.erasOf(by.from, by.until)
	for e := during.first; e <= during.last; e++ {
		if o.faceIn(r, s, e, by.call.Version) != nil {
			return true
		}
	}
	return false
}

// checkRenewals holds each record that such a read returned with a deadline to its new lifetime.
func (o *owner) checkRenewals() {
	for _, r := range o.reads {
		if !r.op.Renew {
			continue
		}
		for _, row := range r.result.Rows {
			v := o.byRevision[row.Revision]
			if v == nil || v.record == nil || v.orElse != nil || row.ExpiresAt == Never || !o.surelyRenewed(v, r) {
				continue
			}
			o.test(Saved, Renewed)
			renewed := o.windowOf(v.op.renewal(v.end.plus(clockError)), v.record, span{r.Start, r.End})
			if row.ExpiresAt < renewed.shown.from {
				o.violate(r.End, []Promise{Saved}, "a read that renews returned %s", o.describeExpiry(row.ExpiresAt, &write{window: renewed})).cite(v, r.Call)
			}
			v.opens = max(v.opens, renewed.opens)
		}
	}
}

// surelyRenewed reports whether nothing can have ended the version between the read and its renewal.
func (o *owner) surelyRenewed(v *write, r *read) bool {
	mayBeReplaced := v.replacedBy != nil && v.replacedBy.start <= r.End || v.record.mayGet(wire.Put, r.End) || v.record.mayGet(wire.Touch, r.End)
	mayExpire := v.opens <= r.End && (r.writes() || len(o.limitsOf(v.record)) > 0)
	return !mayBeReplaced && !mayExpire && v.end != Never && !o.mayBeErased(v, anyEpoch, r.End)
}
