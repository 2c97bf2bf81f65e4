package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// staleOnce has the first attempt answered with "stale" after a delay.
func (w *world) staleOnce(delay time.Duration) {
	w.data = func(a attempt) outcome {
		if len(w.attempts) == 1 {
			return serve(a, "stale").delayed(delay)
		}
		return serve(a, "fresh")
	}
}

func TestValidityCountsFromTheSend(t *testing.T) {
	for delay, want := range map[time.Duration]string{wire.DefaultValidity - 1: "stale", wire.DefaultValidity: "fresh"} {
		w := newWorld(t)
		w.staleOnce(delay)
		c := w.expect(request(wire.Get), "")
		equal(w, "value after "+delay.String(), valueOf(c), want)
		equal(w, "valid until", c.Reply().ValidUntil, w.last().at+w.last().Validity)
	}
}

func TestOnlyTheGrantedValidityCounts(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		a.Validity = 5 * ms
		return serve(a, "stale").delayed(6 * ms)
	}
	w.expect(request(wire.Get), memory.Unavailable)
}

func TestAPauseBeforeThePollReadsAgain(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Put), "")
	w.attempts = nil
	w.staleOnce(ms)
	c := w.session.Start(new(request(wire.Get)), func() {})
	c.Poll()
	w.runFor(time.Minute) // the reply is in hand, and the pause outlasts the timeout
	equal(w, "done with the stale reply", c.Poll(), false)
	w.runFor(ms)
	equal(w, "done", c.Poll(), true)
	equal(w, "value", valueOf(c), "fresh")
}

func TestAPauseWhileDecodingReadsAgain(t *testing.T) {
	w := newWorld(t)
	w.staleOnce(ms)
	r, decoded := request(wire.Get), 0
	r.Decode = func(Reply) error {
		if decoded++; decoded == 1 {
			w.now += time.Second
		}
		return nil
	}
	equal(w, "value", valueOf(w.expect(r, "")), "fresh")
	equal(w, "replies decoded", decoded, 2)
}

func TestASlowLinkAsksForMoreForAWhile(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome { return serve(a, "fresh").delayed(120 * ms) }
	w.expect(request(wire.Get), "")
	w.expect(request(wire.Get), "")
	equal(w, "attempts for two reads", len(w.attempts), 3)

	w.script(served)
	w.runFor(2 * slowSpell)
	w.expect(request(wire.Get), "")
	equal(w, "validity once the link is quick", w.last().Validity, wire.DefaultValidity)

	r := request(wire.Get)
	r.Validity = time.Hour
	w.expect(r, "")
	equal(w, "the most that is asked", w.last().Validity, wire.MaxValidity)
}

func TestALinkTooSlowForAnyValidityGivesNoData(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome { return serve(a, "stale").delayed(wire.MaxValidity) }
	w.expect(request(wire.Get), memory.Unavailable)
}

func TestALapsedBatchIsRepeatedUnderItsID(t *testing.T) {
	w := newWorld(t)
	w.staleOnce(wire.MaxValidity)
	inner := w.data
	w.data = func(a attempt) outcome {
		if a.address != "n1" {
			return redirect(1)
		}
		return inner(a)
	}
	equal(w, "value", valueOf(w.expect(request(wire.Get, wire.Put), "")), "fresh")
	equal(w, "id", w.last().ID, w.attempts[0].ID)
}

func TestABatchThatAppliedIsNeverSaidNotTo(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		if len(w.attempts) > 1 {
			return refusal(memory.BelowFloor)
		}
		a.Validity = 0
		return serve(a, "stale")
	}
	w.expect(request(wire.Get, wire.Put), memory.OutcomeUnknown)
}

// slowScans answers n1's scans after three seconds with the next ranking, and
// fetches at once with those revisions that are live.
func (w *world) slowScans(live []uint64, rankings ...[]uint64) {
	w.data = func(a attempt) outcome {
		var result wire.Result
		switch op := a.Ops[0]; {
		case a.address != "n1":
			return redirect(1)
		case op.Only == nil:
			result.Ranked, result.Cursor, rankings = rankings[0], []byte("next"), rankings[1:]
			return answer(a, result).delayed(3 * time.Second)
		case op.Offset != 0 || op.Cursor != nil:
			w.Errorf("the fetch kept its offset or cursor: %+v", op)
		}
		for _, revision := range a.Ops[0].Only {
			if slices.Contains(live, revision) {
				result.Records.Add(&memory.Record{Value: []byte{'0' + byte(revision)}})
			}
		}
		return answer(a, result)
	}
}

func TestSlowScans(t *testing.T) {
	for name, test := range map[string]struct {
		rankings [][]uint64
		want     string
	}{
		"ranked, then fetched":       {[][]uint64{{3, 1, 2}}, "312"},
		"nothing found":              {[][]uint64{nil}, ""},
		"overwritten before a fetch": {[][]uint64{{3, 9}, {3, 4}}, "34"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.slowScans([]uint64{1, 2, 3, 4}, test.rankings...)
			r := request(wire.List)
			r.Ops[0].Filter, r.Ops[0].Offset, r.Ops[0].Cursor = []byte("{}"), 2, []byte("this")
			c := w.expect(r, "")
			equal(w, "records", valueOf(c), test.want)
			equal(w, "cursor", string(c.Reply().Results[0].Cursor), "next")
			equal(w, "the caller's offset", r.Ops[0].Offset, 2)
		})
	}
}
