package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestCallsThatWaitForAFailoverDoNotAllAsk(t *testing.T) {
	for name, leader := range map[string]outcome{"killed": refusedDial, "cut off": silence} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.expect(request(wire.Get), "")
			w.runFor(time.Second)
			electedAt := w.now + 1400*ms
			w.down["n1"] = leader
			w.data = func(a attempt) outcome {
				if w.now < electedAt || a.address != "n3" {
					return redirect(0)
				}
				return serve(a, "fresh")
			}
			var calls []*Call
			for w.now < electedAt {
				calls = append(calls, w.start(request([]wire.OpKind{wire.Get, wire.Put}[len(calls)%2])))
				w.runFor(10 * ms)
			}
			w.runFor(2 * patience)
			for i, c := range calls {
				if !c.done || c.err != nil {
					t.Fatalf("call %d has not followed the asker: %v", i, c.err)
				}
			}
			if each := float64(len(w.attempts)) / float64(len(calls)); each > 5.5 {
				t.Errorf("each call made %.1f attempts", each)
			}
		})
	}
}

func TestACallDoesNotWaitLongForAnAskerThatIsRefusedAlone(t *testing.T) {
	w := newWorld(t)
	mendedAt := w.now + 200*ms
	w.data = func(a attempt) outcome {
		if w.now < mendedAt || a.Writes() {
			return refusal(memory.Unavailable)
		}
		return serve(a, "fresh")
	}
	w.start(request(wire.Put))
	w.runFor(100 * ms)
	if w.expect(request(wire.Get), ""); w.now > mendedAt+leastDeferral+patience {
		t.Errorf("the read was answered %v after it could have been", w.now-mendedAt)
	}
}

func TestACallBelievesAFollowerThatConfirmsItsLeader(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	promisedUntil := w.now + 900*ms
	w.attempts, w.down["n1"] = nil, silence
	w.data = func(a attempt) outcome {
		if w.now >= promisedUntil {
			return serve(a, "fresh")
		}
		return outcome{reply: &wire.Response{Err: &memory.Error{Code: wire.NotLeader, RetryAfter: promisedUntil - w.now}, Leader: 1, Timed: true}}
	}
	if w.expect(request(wire.Put), ""); len(w.attempts) != 3 || w.now > promisedUntil+5*ms {
		t.Errorf("it asked %v, and ended %v after the promise", w.addresses(), w.now-promisedUntil)
	}
}

func TestAWriteThatIsAlwaysRefusedIsTriedEverMoreSeldom(t *testing.T) {
	w := newWorld(t)
	w.script(refusal(memory.Overloaded))
	began := w.now
	if w.expect(request(wire.Put), memory.Overloaded); len(w.attempts) > 22 || (w.now-began-DefaultTimeout).Abs() > 10*ms {
		t.Errorf("it made %d attempts in %v", len(w.attempts), w.now-began)
	}
}
