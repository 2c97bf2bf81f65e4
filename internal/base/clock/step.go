package clock

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Clocks that go wrong together, as those of one machine or one time server do,
// cannot be outvoted. But the elapsed clock shows their step. Either time may then
// be the true one, so the node has no present until the step is undone, has lasted
// longer than it is large, or is forgotten in a restart.

// maxStep is more than the agreed time can move while only one clock is wild.
// A sole clock has no others to move it, so its limit is MaxSpread.
const maxStep = 3 * time.Second

// A step is an agreement that is too far from the last one to be believed yet.
type step struct {
	sample  // the new time, from when it was first seen
	refusal *memory.Error
}

// apart reports whether more than a step and drift lie between two clocks.
func (s sample) apart(origin memory.Time, limit, now time.Duration) bool {
	return origin.Sub(s.origin).Abs() > limit+maxDrift(now-s.takenAt)
}

// checkStep returns why an agreement of some clocks cannot be believed yet, or nil.
func (a *Agreement) checkStep(origin memory.Time, clocks int, now time.Duration) *memory.Error {
	limit := maxStep
	if clocks == 1 {
		limit = MaxSpread
	}
	if a.last.origin == 0 {
		a.settled = origin
		if refusal := a.contradiction(origin, now); refusal != nil {
			return refusal
		}
		return a.start.checkGap(origin, now)
	}
	// Small steps add up, unless they too have lasted for as long as they are large.
	lasted := now - a.last.takenAt
	settled := sample{nearest(a.last.origin, a.settled.Add(-lasted), a.settled.Add(lasted)), a.last.takenAt}
	if !settled.apart(origin, limit, now) {
		a.step, a.settled = nil, settled.origin
		return nil
	}
	size := origin.Sub(settled.origin)
	if a.step == nil || a.step.apart(origin, limit, now) {
		a.step = &step{sample{origin, now}, stepped(size, "this node")}
	}
	if now-a.step.takenAt <= size.Abs() {
		return a.step.refusal
	}
	a.step, a.settled = nil, origin
	return nil
}

// noteUndoing forgets the earlier samples if a clock has left an agreement that was refused. They are from
// while most clocks were wrong, so two of them may be wild, and the median would then be the nearer of those.
func (a *Agreement) noteUndoing(id wire.NodeID, origin memory.Time, now time.Duration) {
	previous, heard := a.samples[id]
	wasRefused := heard && a.refused.origin != 0 && !a.refused.apart(previous.origin, MaxSpread, now)
	if wasRefused && previous.apart(origin, MaxSpread, now) {
		maps.DeleteFunc(a.samples, func(_ wire.NodeID, s sample) bool { return s.takenAt < now })
		a.undoneAt = now
	}
}

// contradiction holds a node's first agreement against the last ones of its peers.
// Otherwise one crash during a step would accept it for all.
func (a *Agreement) contradiction(origin memory.Time, now time.Duration) *memory.Error {
	for _, peer := range slices.Sorted(maps.Keys(a.peersLast)) {
		if r := a.peersLast[peer]; now-r.takenAt <= wildSampleLife && r.apart(origin, maxStep, now) {
			return stepped(origin.Sub(r.origin), fmt.Sprint("node ", peer))
		}
	}
	return nil
}

func stepped(size time.Duration, who string) *memory.Error {
	direction := "ahead"
	if size < 0 {
		direction = "back"
	}
	return memory.Errorf(memory.Unavailable, "the clocks have stepped %s by %v since %s last agreed on the time, and either time may be the true one; "+
		"undo the step, wait for as long as it is large, or restart all nodes to accept it", direction, size.Abs().Round(time.Second), who)
}

// LastTime returns the last agreement, carried forward, for a peer that may have just
// started. It returns zero if there has been none.
func (a *Agreement) LastTime(now time.Duration) memory.Time {
	if a.last.origin == 0 {
		return 0
	}
	return a.last.origin.Add(now)
}

// Step describes the step or the gap that keeps the node from having a present, if one does.
func (a *Agreement) Step() string {
	if refusal := a.Refusal(); refusal != errNoMajority {
		return refusal.Message
	}
	return ""
}
