package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// The leader is silent. The follower holds the attempt, wins, and names itself.
func TestACallGoesStraightBackToANodeThatHasWon(t *testing.T) {
	w := newWorld(t)
	w.down["n1"] = silence
	w.script(redirect(2).delayed(100*ms), served)
	w.expect(request(wire.Get), "")
	if got := w.addresses(); !slices.Equal(got, []string{"n1", "n2", "n2"}) {
		t.Fatalf("it asked %v", got)
	}
	equal(w, "the time between the last two attempts", w.last().at-w.attempts[1].at, 100*ms)
}

func TestNodesThatNameEachOtherAreNotAskedWithoutAPause(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome { return redirect(map[string]wire.NodeID{"n1": 2, "n2": 1, "n3": 1}[a.address]) }
	w.start(request(wire.Get))
	if w.runFor(time.Second); len(w.attempts) > 80 {
		t.Fatalf("it made %d attempts in a second", len(w.attempts))
	}
}

func TestHeldAttemptsLeaveAFollowersLaneFree(t *testing.T) {
	w := newWorld(t)
	w.down["n1"] = refusedDial
	w.script(redirect(3).delayed(150 * ms))
	for range 20 {
		w.start(request(wire.Get))
	}
	w.runFor(100 * ms)
	equal(w, "attempts", len(w.attempts), 40)
	equal(w, "seats taken", w.session.laneTo("n2", shortRead).Held(), 0)
}

// The leader's last answer, to another call, comes just after this one was sent.
func TestALastAnswerDelaysTheNextAttemptOnlyByItsAge(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.runFor(time.Second)
	w.data = func(a attempt) outcome { return serve(a, "last").delayed(20 * ms) }
	w.start(request(wire.Get))
	w.runFor(ms)
	w.down["n1"] = silence
	sent := w.now
	w.expect(request(wire.Get), "")
	if waited := w.last().at - sent; waited > patience+30*ms {
		t.Fatalf("it asked another node after %v", waited)
	}
}
