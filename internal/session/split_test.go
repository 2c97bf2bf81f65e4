package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestCallFollowsASplitThatNoMapShows(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.data = func(a attempt) outcome {
		switch {
		case a.Shard == 1 && a.address == "n1":
			return outcome{reply: &wire.Response{Err: memory.Errorf(wire.Misrouted, "scripted"), SplitChild: 2}}
		case a.Shard == 1:
			return redirect(1)
		case a.address != "n3":
			return redirect(3)
		}
		return serve(a, "fresh")
	}
	before, began := len(w.attempts), w.now
	w.expect(request(wire.Put), "")
	equal(w, "attempts", len(w.attempts)-before, 3)
	equal(w, "the id of the last", w.last().ID, w.attempts[before].ID)
	equal(w, "the time taken, at a millisecond for each", w.now-began, 3*ms)
}
