package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestCallsThatAreAnsweredInTimeBringNoTick(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	for renewAt := w.session.leases[0].renewAt; w.now < renewAt-patience; {
		w.expect(request(wire.Get), "")
		if w.alarm <= w.now+60*ms {
			t.Fatalf("the alarm goes off in %s, with nothing to do", w.alarm-w.now)
		}
		w.runFor(60 * ms)
	}
}

func TestAnAlarmIsNeverPutOffPastWhatIsDue(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	renewAt := w.session.leases[0].renewAt
	w.data = func(a attempt) outcome {
		if a.Owner == "slow" {
			return silence
		}
		return serve(a, "fresh")
	}
	callUntil := func(end time.Duration) {
		for ; w.now < end; w.runFor(10 * ms) {
			w.expect(request(wire.Get), "")
		}
	}
	callUntil(renewAt + 2*alarmSlack)
	equal(w, "renewals", len(w.callsOf(wire.RenewLease)), 1)

	slow := w.start(Request{Owner: "slow", Ops: []wire.Op{{Kind: wire.EraseOwner}}})
	callUntil(w.now + patience + 2*alarmSlack)
	equal(w, "attempts", slow.attempts, 2)
}
