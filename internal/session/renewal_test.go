package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARenewingReadKeepsItsIDUntilThatIsRefused(t *testing.T) {
	w, none := newWorld(t), memory.Hash{}
	w.session.config.Versions.Store = memory.StoreVersion
	w.control = func(_ string, call *wire.Call) *outcome {
		if call.Verb != wire.GetFloor {
			return nil
		}
		return &outcome{reply: wire.Reply{Floor: &wire.FloorStatus{Floor: memory.StoreVersion.OldestFloor()}}}
	}
	w.expect(request(wire.Get), "")
	equal(w, "a plain read's id", w.last().ID, none)
	read := request(wire.Get)
	read.Ops[0].Renew = true
	ids := func(r Request, first, want memory.Code) (memory.Hash, memory.Hash) {
		before := len(w.attempts)
		w.script(refusal(first), served)
		w.expect(r, want)
		return w.attempts[before].ID, w.last().ID
	}
	if first, last := ids(read, memory.Unavailable, ""); first == none || first != last {
		t.Errorf("its attempts have %s and %s", first, last)
	}
	if first, last := ids(read, memory.NotRepeatable, ""); last == none || first == last {
		t.Errorf("once %s has ended, it has %s", first, last)
	}

	read.IdempotencyKey = "k"
	keyed, _ := ids(read, memory.NotRepeatable, memory.NotRepeatable)
	w.expect(read, "")
	equal(w, "the id of a repeat", w.last().ID, keyed)
	read.Ops[0].Key = "another"
	w.expect(read, "")
	equal(w, "another read under the key has that id", w.last().ID == keyed, false)
}
