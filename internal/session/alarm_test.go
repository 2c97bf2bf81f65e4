package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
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

func TestCallsThatPileUpCostFewLooks(t *testing.T) {
	const calls, watched = 500, 4 * time.Second
	w := newWorld(t)
	w.script(refusal(memory.Unavailable))
	wakes := 0
	for range calls {
		c := w.start(request(wire.Get))
		wake := c.wake
		c.wake = func() { wakes++; wake() }
		w.runFor(ms)
	}
	w.runFor(2 * time.Second)
	wakes = 0
	w.runFor(watched)
	if most := calls * int(watched/patience) * 3 / 4; wakes == 0 || wakes > most {
		t.Errorf("the calls were woken %d times, and %d would do", wakes, most)
	}
}

func TestManyCallsThatFallDueShareTicks(t *testing.T) {
	w := newWorld(t)
	w.script(silence)
	for range 2000 {
		w.start(request(wire.Get))
		w.runFor(100 * time.Microsecond)
	}
	alarms := map[time.Duration]bool{}
	w.runUntil(time.Second, func() bool {
		alarms[w.alarm] = true
		return false
	})
	if len(alarms) < 2 || len(alarms) > 50 {
		t.Errorf("2,000 calls had %d alarms in a second", len(alarms))
	}
}
