package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestALeaseIsKeptWithoutAWayToTheLeader(t *testing.T) {
	for name, way := range map[string]outcome{"silent": silence, "refused": refusedDial, "open": {}} {
		w, passedOn := newWorld(t), 0
		if name != "open" {
			w.down["n3"] = way
		}
		w.control = func(address string, call *wire.Call) *outcome {
			if call.PassOn {
				passedOn++
			}
			if address == "n3" || call.PassOn {
				return nil
			}
			return &outcome{reply: wire.Reply{Err: memory.Errorf(wire.NotLeader, "scripted"), Leader: 3}}
		}
		for range 20 {
			w.runFor(leasePeriod / 4)
			w.expect(request(wire.Get), "")
		}
		if token := w.last().Lease; token.ID != w.attempts[0].Lease.ID || token.LastTick <= wire.Tick(w.now/wire.TickPeriod) || (passedOn == 0) != (name == "open") {
			t.Errorf("the way is %s: after %d calls that were passed on, the token is %+v", name, passedOn, token)
		}
	}
}
