package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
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

func TestOneStallLengthensNoOtherReadsValidity(t *testing.T) {
	w := newWorld(t)
	w.staleOnce(200 * ms)
	w.expect(request(wire.Get), "")
	w.expect(request(wire.Get), "")
	equal(w, "attempts for two reads", len(w.attempts), 3)
	equal(w, "the next read's validity", w.last().Validity, wire.DefaultValidity)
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

func TestSlowSearchKeepsItsScores(t *testing.T) {
	ranked := &wire.Response{Results: []wire.Result{{Ranked: []uint64{2, 1}, Scores: []float64{7, 3}}}}
	fetched := &wire.Response{Results: make([]wire.Result, 1)}
	fetched.Results[0].Records.Add(&memory.Record{Revision: 2})
	fetched.Results[0].Records.Add(&memory.Record{Revision: 1})
	var scores []float64
	answer := newRanking([]wire.Op{{Kind: wire.Search}}, ranked).refreshed(fetched, 0)
	err := answer.Results[0].Records.Each(func(r memory.Record) { scores = append(scores, r.Score) })
	if err != nil || !slices.Equal(scores, []float64{7, 3}) {
		t.Errorf("the scores are %v (%v)", scores, err)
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

// records returns a result with a record for each revision, whose value is that digit.
func records(revisions ...uint64) (result wire.Result) {
	for _, revision := range revisions {
		result.Records.Add(&memory.Record{Revision: revision, Value: []byte{'0' + byte(revision)}, ExpiresAt: memory.UntilErased})
	}
	return result
}

// Between a slow scan and its follow-up come a put of revision 5 and an erase of
// something else. A reply with the erase's epoch but without the put is no state
// that the store was ever in.
func TestASlowScanAnswersFromOneSnapshot(t *testing.T) {
	type results = []wire.Result
	none, ranked := records(), wire.Result{Ranked: []uint64{2, 1}}
	for name, test := range map[string]struct {
		kinds                []wire.OpKind
		first, followUp, now results
		want                 string // the epoch, and each operation's revisions
	}{
		"ranked":               {[]wire.OpKind{wire.Search}, results{ranked}, results{records(2, 1)}, nil, "10 21"},
		"empty":                {[]wire.OpKind{wire.Search}, results{none}, results{none}, nil, "10 "},
		"lapsed with content":  {[]wire.OpKind{wire.Search}, results{records(2)}, results{records(2)}, nil, "10 2"},
		"beside a write":       {[]wire.OpKind{wire.Search, wire.EraseKey}, results{none, none}, results{none, none}, nil, "10  "},
		"a get that was empty": {[]wire.OpKind{wire.Search, wire.Get}, results{ranked, none}, results{records(2, 1), records(5)}, nil, "10 21 "},
		"a get that changed": {
			[]wire.OpKind{wire.Search, wire.Get}, results{ranked, records(3)}, results{records(2, 1), records(5)},
			results{records(5, 2, 1), records(5)}, "11 521 5",
		},
		"content that was erased": {
			[]wire.OpKind{wire.List, wire.Search}, results{records(3, 2), none}, results{records(2), none},
			results{records(5, 2), records(5)}, "11 52 5",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.data = func(a attempt) outcome {
				epoch, took, o := uint64(11), ms, answer(a, test.now...)
				switch {
				case a.address != "n1":
					return redirect(1)
				case len(w.attempts) == 1:
					epoch, took, o = 10, 800*ms, answer(a, test.first...)
				case a.Ops[0].Only != nil:
					o = answer(a, test.followUp...)
				}
				o.reply.(*wire.Response).Epoch = epoch
				return o.delayed(took)
			}
			reply := w.expect(request(test.kinds...), "").Reply()
			got := fmt.Sprint(reply.Epoch)
			for _, result := range reply.Results {
				got += " "
				w.must(result.Records.Each(func(r memory.Record) { got += string(r.Value) }))
			}
			equal(w, "reply", got, test.want)
		})
	}
}

// A node that is unsure of the present holds such a read, and adds that time.
func TestARenewingReadMayBeHeldBeyondTheLongestValidity(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		a.Validity += time.Second
		return serve(a, "held").delayed(time.Second)
	}
	r := request(wire.Get)
	r.Ops[0].Renew = true
	equal(w, "value", valueOf(w.expect(r, "")), "held")
}
