package session

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func largeWrite() Request {
	r := request(wire.Put, wire.Put, wire.Put, wire.Put)
	for i := range r.Ops {
		r.Ops[i].Value = make([]byte, 1_000_000)
	}
	return r
}

// led has one node serve reads at once, and meet writes with the outcome.
func (w *world) led(leader string, writes func(a attempt) outcome) {
	w.data = func(a attempt) outcome {
		switch {
		case a.address != leader:
			return redirect(0)
		case a.Writes():
			return writes(a)
		}
		return serve(a, "")
	}
}

func slowly(a attempt) outcome { return serve(a, "").delayed(4 * time.Second) }

func (w *world) writtenTo() string {
	var addresses []string
	for _, a := range w.attempts {
		if a.Writes() {
			addresses = append(addresses, a.address)
		}
	}
	return strings.Join(addresses, " ")
}

func TestALargeWriteIsSentOnceWhileItsLeaderLeads(t *testing.T) {
	w := newWorld(t)
	w.led("n1", slowly)
	w.expect(largeWrite(), "")
	equal(w, "copies", w.writtenTo(), "n1")
}

func TestALargeWriteFollowsItsScoutToANewLeader(t *testing.T) {
	for _, lately := range []bool{false, true} { // the old leader has served a call
		w := newWorld(t)
		if w.led("n1", slowly); lately {
			w.expect(largeWrite(), "")
		}
		w.attempts, w.down["n1"] = nil, silence
		elected := w.now + time.Second
		w.after(time.Second, func() { w.led("n3", func(a attempt) outcome { return serve(a, "") }) })
		w.expect(largeWrite(), "")
		equal(w, "copies", w.writtenTo(), "n1 n3")
		if late := w.now - elected; late > patience+10*ms {
			t.Fatalf("it was served %v after the election", late)
		}
	}
}

func TestAnUnansweredScoutLeavesNoDoubt(t *testing.T) {
	w := newWorld(t)
	w.down["n2"] = silence
	w.led("n1", func(attempt) outcome { return refusal(memory.BelowFloor).delayed(2 * time.Second) })
	w.expect(largeWrite(), memory.BelowFloor)
	equal(w, "the last attempt", w.last().Ops[0].Kind, wire.Recall)
}

func TestScoutsDoNotHurryARefusedWrite(t *testing.T) {
	w := newWorld(t)
	w.down["n1"] = silence
	w.led("n2", func(attempt) outcome { return refusal(memory.Unavailable) })
	r := request(wire.Put)
	r.Ops[0].Value = make([]byte, largeBytes)
	w.expect(r, memory.OutcomeUnknown)
	if copies := strings.Count(w.writtenTo(), "n2"); copies < 10 || copies > int(2*DefaultTimeout/patience) {
		t.Fatalf("the leader got %d copies", copies)
	}
}
