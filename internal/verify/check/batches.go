package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A batch's reads see the state before its writes. A repeat runs them again later,
// which is right only where those writes do not show. Elsewhere they must fail.

// checkOwnWrites refuses a read that came after a write of its batch to what it reads.
func (h *hearing) checkOwnWrites() {
	own := h.own
	if own == nil || own.outcome != acknowledged {
		return
	}
	if after := own.position != 0 && h.position >= own.position || h.epoch > own.maxEpoch; !after {
		return
	}
	for _, w := range own.writes {
		if w.record != nil && h.faceIn(w.record, h.scope, h.era, h.Version) != nil {
			h.find([]Promise{Linearizable}, "a read of a batch came after that batch's own write", w)
			return
		}
	}
}

// checkFailedRead judges the error of one operation in a call that succeeded. Its
// cause may also be a retry inside the client, which checkService allows only in a fault.
func (o *owner) checkFailedRead(call *Call, i int, own *request) {
	switch op, code := &call.Ops[i], call.Results[i].Err; {
	case own == nil || op.Kind.Writes():
		o.violate(call.End, []Promise{Linearizable}, "an operation failed alone, but it is no read beside writes").cite(call)
	case code == memory.NotRepeatable:
		o.test(Linearizable, ReadNotRepeated)
	case code == memory.Conflict && o.mayBeBoundedByTwin(call, op):
	case code != memory.NameRetired || !o.mayBeRetired(call, op):
		o.violate(call.End, []Promise{Linearizable}, "a read of a batch got %s, but nothing can have caused that", code).cite(call)
	}
}

// excuseRepeats allows a call to lose reads if another may have applied its batch.
func (o *owner) excuseRepeats(calls []*Call) {
	byID := map[string][]*Call{}
	for _, call := range calls {
		if call.ID != "" && call.reads() {
			byID[call.ID] = append(byID[call.ID], call)
		}
	}
	for _, attempts := range byID {
		for _, call := range attempts {
			if call.lostReads() && slices.ContainsFunc(attempts, call.mayRepeat) {
				o.excused[call] = true
			}
		}
	}
}

// mayRepeat reports whether another attempt can have applied the call's batch. One that
// was refused cannot, and two that got no reads cannot each be the other's excuse.
func (c *Call) mayRepeat(other *Call) bool {
	if other.Err == memory.OutcomeUnknown || other.lostReads() {
		return other.Start < c.Start
	}
	return other.Err == "" && other.Start <= c.End
}

func (c *Call) lostReads() bool {
	return slices.ContainsFunc(c.Results, func(r Result) bool { return r.Err == memory.NotRepeatable })
}
