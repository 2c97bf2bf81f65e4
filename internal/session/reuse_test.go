package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestALateReplyNeverReachesTheNextCall(t *testing.T) {
	for range 20 { // the pool of calls drops some at random
		w := newWorld(t)
		w.expect(request(wire.Get), "")
		w.data = func(a attempt) outcome {
			switch {
			case a.Owner == "bob":
				return serve(a, "bob's").delayed(700 * ms)
			case a.address == "n1":
				return serve(a, "ada's").delayed(300 * ms)
			}
			return serve(a, "ada's")
		}
		read := request(wire.Get)
		read.Validity = wire.MaxValidity
		w.expect(read, "").Release()
		read.Owner = "bob"
		equal(w, "the value", valueOf(w.expect(read, "")), "bob's")
	}
}

func TestAReusedCallKeepsNothingOfTheLast(t *testing.T) {
	w := newWorld(t)
	ids := map[any]bool{}
	for range 20 {
		w.expect(request(wire.Get, wire.List, wire.Put), "").Release()
		ids[w.last().ID] = true
		w.runFor(time.Second)
		c := w.expect(request(wire.Get), "")
		equal(w, "results", len(c.Reply().Results), 1)
		equal(w, "the value", valueOf(c), "fresh")
		equal(w, "validity", w.last().Validity, wire.DefaultValidity)
		c.Release()
	}
	equal(w, "different ids", len(ids), 20)
}
