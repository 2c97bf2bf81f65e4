package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// newWorldAt has a lease that says nothing of the floor, as one from before a raise does.
func newWorldAt(t *testing.T, floor *wire.FloorStatus) *world {
	w := newWorld(t)
	w.control = func(_ string, call *wire.Call) *outcome {
		if call.Verb != wire.GetFloor {
			return nil
		}
		return &outcome{reply: wire.Reply{Floor: floor}}
	}
	w.expect(request(wire.Get), "")
	return w
}

func listByPrefix() Request {
	return Request{Ops: []wire.Op{{Kind: wire.ListOwners, Key: "acme:", Limit: 5}}}
}

// An evicted leader of version 6 would take a listing by prefix for one of all owners.
func TestNoRequestLeavesBeforeTheFloorThatItNeeds(t *testing.T) {
	floor := wire.FloorStatus{Floor: 6, Target: 7, State: wire.Fencing}
	w := newWorldAt(t, &floor)
	w.expect(listByPrefix(), memory.NeedsFloor)
	equal(w, "attempts", len(w.attempts), 1)

	floor = wire.FloorStatus{Floor: 7, Target: 7, State: wire.Raised}
	w.runFor(ms)
	w.expect(listByPrefix(), "")
	w.expect(listByPrefix(), "")
	equal(w, "questions about the floor", len(w.callsOf(wire.GetFloor)), 2)
}

func TestTheStraightRiseServesAllFromItsFenceOn(t *testing.T) {
	w := newWorldAt(t, &wire.FloorStatus{Floor: 5, Target: memory.StoreVersion, State: wire.Fencing})
	w.expect(listByPrefix(), "")
}

func TestCallsShareTheirQuestionAboutTheFloor(t *testing.T) {
	w := newWorldAt(t, &wire.FloorStatus{Floor: 6, Target: 7, State: wire.Fencing})
	var calls []*Call
	for range 50 {
		calls = append(calls, w.start(listByPrefix()))
	}
	for _, c := range calls {
		w.ends(c, memory.NeedsFloor)
	}
	equal(w, "questions about the floor", len(w.callsOf(wire.GetFloor)), 1)
}

func TestNoRequestLeavesWhileTheFloorThatItNeedsIsUnknown(t *testing.T) {
	w := newWorldAt(t, nil)
	w.control = func(string, *wire.Call) *outcome { return controlRefusal(memory.Unavailable) }
	w.expect(request(wire.Put), "")
	sent := len(w.attempts)
	w.expect(listByPrefix(), memory.Unavailable)
	equal(w, "attempts", len(w.attempts), sent)
}
