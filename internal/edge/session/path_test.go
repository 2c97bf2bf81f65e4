package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// servesIn has replies take so long, of which the node reports a part as its own wait.
func (w *world) servesIn(took, atNode time.Duration) {
	w.data = func(a attempt) outcome {
		o := serve(a, "fresh")
		o.reply.(*wire.Response).Timed, o.reply.(*wire.Response).Waited = true, atNode
		return o.delayed(took)
	}
}

// departures makes a hundred calls, at 20 a second, and returns at how many moments they left.
func (w *world) departures() int {
	w.attempts = nil
	var calls []*Call
	for i := range 100 {
		calls = append(calls, w.start(request([]wire.OpKind{wire.Get, wire.List, wire.Put}[i%3])))
		w.runFor(50 * ms)
	}
	for _, c := range calls {
		w.ends(c, "")
	}
	return len(slices.CompactFunc(w.attempts, func(a, b attempt) bool { return (b.at - a.at).Abs() <= alarmSlack }))
}

func newQuickWorld(t *testing.T) *world {
	w := newWorld(t)
	w.servesIn(ms, 0)
	equal(w, "departures on a free link", w.departures(), 100)
	return w
}

func TestCallsLeaveInConvoysWhileReadsQueue(t *testing.T) {
	w := newQuickWorld(t)
	w.servesIn(60*ms, 59*ms)
	if n := w.departures(); n < 100 {
		t.Errorf("a wait in the node left %d departures", n)
	}
	w.servesIn(60*ms, 0)
	if n := w.departures(); n > 30 {
		t.Errorf("%d departures on a full link", n)
	}
	w.servesIn(ms, 0)
	w.departures()
	equal(w, "departures once it is free again", w.departures(), 100)
}

func TestALoneOrHurriedCallWaitsForNoConvoy(t *testing.T) {
	w := newQuickWorld(t)
	w.servesIn(60*ms, 0)
	w.departures()
	began, r := w.now, request(wire.Get)
	w.ends(w.begin(func(wake func()) *Call {
		c := w.session.Start(&r, wake)
		c.Within(100 * ms)
		return c
	}), "")
	equal(w, "a hurried call took", w.now-began, 60*ms)

	w.runFor(overlapLasts)
	began = w.now
	for range 10 {
		w.expect(request(wire.Get), "")
	}
	equal(w, "ten lone calls took", w.now-began, 600*ms)
}

func TestAQueueTakesItsLimitToTheNextLeader(t *testing.T) {
	w := newQuickWorld(t)
	w.session.laneTo("n1", write).SetLimit(2)
	w.attempts, w.down["n1"] = nil, redirect(2)
	w.script(silence)
	for range 50 {
		w.start(request(wire.Put))
	}
	w.runFor(100 * ms)
	equal(w, "puts at the new leader", len(slices.DeleteFunc(w.attempts, func(a attempt) bool { return a.address != "n2" })), 2)
}

func TestAFollowerConfirmsASilentLeaderToAllCalls(t *testing.T) {
	w := newQuickWorld(t)
	w.runFor(time.Second)
	promisedUntil := w.now + time.Second
	w.attempts, w.down["n1"] = nil, silence
	asked := 0
	w.data = func(a attempt) outcome {
		if w.now >= promisedUntil {
			return serve(a, "fresh")
		}
		asked++
		return outcome{reply: &wire.Response{Err: &memory.Error{Code: wire.NotLeader, RetryAfter: promisedUntil - w.now}, Leader: 1, Timed: true}}
	}
	var calls []*Call
	for range 10 {
		calls = append(calls, w.start(request(wire.Get)))
		w.runFor(50 * ms)
	}
	for _, c := range calls {
		w.ends(c, "")
	}
	if asked != 1 || w.now > promisedUntil+vouchOutlasts+5*ms {
		t.Errorf("followers were asked %d times, and the calls ended %v after the promise", asked, w.now-promisedUntil)
	}
}
