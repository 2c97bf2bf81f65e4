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

func putWithModel() Request {
	put := request(wire.Put)
	put.Ops[0].Embedding = memory.VectorOf([]float32{1}).Of("small")
	return put
}

// A leader of the previous version would take a listing by prefix for one of all owners.
func TestNoRequestLeavesBeforeTheFloorThatItNeeds(t *testing.T) {
	floor := wire.FloorStatus{Floor: 6, Target: 7, State: wire.Fencing}
	w := newWorldAt(t, &floor)
	byPrefix := Request{Ops: []wire.Op{{Kind: wire.ListOwners, Key: "acme:", Limit: 5}}}
	w.expect(byPrefix, memory.NeedsFloor)
	equal(w, "attempts", len(w.attempts), 1)

	floor = wire.FloorStatus{Floor: 7, Target: 7, State: wire.Raised}
	w.runFor(ms)
	w.expect(byPrefix, "")
	w.expect(byPrefix, "")
	equal(w, "questions about the floor", len(w.callsOf(wire.GetFloor)), 2)
}

func TestAPutKeepsItsModelFromTheMomentOfTheRaise(t *testing.T) {
	var floor wire.FloorStatus
	for status, want := range map[*wire.FloorStatus]bool{
		{Floor: 6, Target: 6, State: wire.Raised}:  false,
		{Floor: 6, Target: 7, State: wire.Fencing}: false,
		{Floor: 5, Target: 7, State: wire.Fencing}: true, // no shard serves before it has that fence
		{Floor: 7, Target: 7, State: wire.Raised}:  true,
	} {
		floor = wire.FloorStatus{Floor: 6, Target: 6, State: wire.Raised}
		w := newWorldAt(t, &floor)
		w.expect(putWithModel(), "")
		floor = *status
		w.expect(putWithModel(), "")
		sent := w.last()
		equal(w, "the model is named at "+string(wire.JSON(status)), sent.NamesModels(), want)
	}
}

func TestCallsShareTheirQuestionAboutTheFloor(t *testing.T) {
	w := newWorldAt(t, &wire.FloorStatus{Floor: 6, Target: 6, State: wire.Raised})
	var calls []*Call
	for range 50 {
		calls = append(calls, w.start(putWithModel()))
	}
	for _, c := range calls {
		w.ends(c, "")
	}
	equal(w, "questions about the floor", len(w.callsOf(wire.GetFloor)), 1)
}

func TestNoModelIsDroppedWhileTheFloorIsUnknown(t *testing.T) {
	w := newWorldAt(t, nil)
	w.control = func(string, *wire.Call) *outcome { return controlRefusal(memory.Unavailable) }
	w.expect(request(wire.Put), "")
	w.expect(putWithModel(), memory.Unavailable)
}
