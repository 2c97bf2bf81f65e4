package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// While names change, a call may go by any era that it overlaps. But an owner's names
// only move forward: no call goes by earlier ones than a call that ended before it began.

// A fit is the first and the last era that explain a call which overlaps several.
type fit struct {
	*Call
	eras
}

// appendFit adds that of a call, unless it has only one era, or none explains it.
func appendFit(fits []fit, call *Call, during eras, explains func(era) bool) []fit {
	var good []era
	for e := during.first; e <= during.last && during.first < during.last; e++ {
		if explains(e) {
			good = append(good, e)
		}
	}
	if good == nil {
		return fits
	}
	return append(fits, fit{call, eras{good[0], good[len(good)-1]}})
}

// fitsIn hears a read in an era, and keeps none of the losses that this assumes.
func (h *hearing) fitsIn(e era) bool {
	h.era = e
	h.hear()
	h.retract()
	return len(h.findings) == 0
}

// checkForward takes the fits of the reads that were answered, and adds the gets that were refused.
func (o *owner) checkForward(fits []fit, calls []*Call) {
	for _, call := range calls {
		if call.Err == memory.NameRetired && call.ID == "" && len(call.Ops) == 1 && call.Ops[0].Kind == wire.Get {
			retired := func(e era) bool { return o.meaning(scopeOf(call, &call.Ops[0]), e).standing != live }
			fits = appendFit(fits, call, o.erasOf(call.Start, call.End), retired)
		}
	}
	for _, later := range fits {
		if i := slices.IndexFunc(fits, func(f fit) bool { return f.End < later.Start && f.first > later.last }); i >= 0 {
			o.violate(later.End, []Promise{Linearizable}, "a read went back to earlier names").cite(fits[i].Call, later.Call)
			return
		}
	}
}
