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
			t.Log(float64(len(w.attempts)) / float64(len(calls)))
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
