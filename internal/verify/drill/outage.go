package drill

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/verify/check"
)

// A span is a stretch of time.
type span struct{ start, end check.Time }

func (s span) overlaps(t span) bool { return s.start < t.end && t.start < s.end }

// outages is how a round's calls fared, apart from those that a fault in their
// own process held up.
type outages struct {
	waits  []span // in which some owner had calls under way, and none was served
	failed []span // calls that were never served
}

func outagesOf(h *check.History) (o outages) {
	type demand struct {
		owner  string
		writes bool // apart from reads, which may be served while writes are not
	}
	calls := map[demand][]span{}
	served := map[demand][]check.Time{}
	for i := range h.Calls {
		call := &h.Calls[i]
		during := span{call.Start, call.End}
		if call.End == check.Never || slices.ContainsFunc(h.Faults, func(f check.Fault) bool {
			return f.Kind == check.ProcessPaused && f.Target == call.Process && during.overlaps(span{f.Start, f.End})
		}) {
			continue
		}
		key := demand{call.Owner, slices.ContainsFunc(call.Ops, func(op check.Op) bool { return op.Kind.Writes() })}
		calls[key] = append(calls[key], during)
		if unserved(call.Err) {
			o.failed = append(o.failed, during)
		} else {
			served[key] = append(served[key], call.End)
		}
	}
	for key := range calls {
		o.waits = append(o.waits, waits(calls[key], served[key])...)
	}
	return o
}

// waits cuts each call short where any call is next served, and joins those that
// then overlap.
func waits(calls []span, served []check.Time) (joined []span) {
	slices.Sort(served)
	slices.SortFunc(calls, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	for _, call := range calls {
		if next, _ := slices.BinarySearch(served, call.start+1); next < len(served) {
			call.end = min(call.end, served[next])
		}
		if last := len(joined) - 1; last >= 0 && call.start < joined[last].end {
			joined[last].end = max(joined[last].end, call.end)
		} else {
			joined = append(joined, call)
		}
	}
	return joined
}

// during returns the longest wait and the number of failed calls that touch a span.
func (o outages) during(s span) (longest time.Duration, failed int) {
	for _, wait := range o.waits {
		if wait.overlaps(s) {
			longest = max(longest, between(wait.start, wait.end))
		}
	}
	for _, call := range o.failed {
		if call.overlaps(s) {
			failed++
		}
	}
	return longest, failed
}
