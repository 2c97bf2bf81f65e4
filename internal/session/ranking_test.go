package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestASlowPageEndsBesideAWriterOfItsRecords(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		switch op := a.Ops[0]; {
		case op.Only != nil:
			return answer(a, wire.Result{})
		case string(op.Cursor) == "found":
			return serve(a, "rewritten")
		}
		return answer(a, wire.Result{Ranked: []uint64{1}, Report: []byte("found")})
	}
	equal(w, "value", valueOf(w.expect(request(wire.List), "")), "rewritten")
}

// A renewal, a policy or a put to its thread moves a record's deadline, and leaves its revision alone.
func TestALapsedReplyShowsItsOwnDeadlinesUnlessTheyHavePassed(t *testing.T) {
	passed, ahead, moved := genesis, genesis.Add(2*time.Hour), genesis.Add(3*time.Hour)
	for name, read := range map[string]struct {
		kinds  []wire.OpKind
		score  float64
		ranked bool
	}{
		"a search":         {[]wire.OpKind{wire.Search}, 7, false},
		"a slow search":    {[]wire.OpKind{wire.Search}, 7, true},
		"a batch's get":    {[]wire.OpKind{wire.Get, wire.Put}, 0, false},
		"a batch's list":   {[]wire.OpKind{wire.List, wire.Put}, 0, false},
		"a batch's search": {[]wire.OpKind{wire.Search, wire.Put}, 7, false},
	} {
		for story, test := range map[string]struct {
			first, want memory.Time
			renews      bool
			attempts    int
		}{
			"is ahead":   {ahead, ahead, false, 2},
			"has passed": {passed, moved, false, 3},
			"is renewed": {ahead, moved, true, 2},
		} {
			t.Run(name+" whose deadline "+story, func(t *testing.T) {
				w := newWorld(t)
				w.data = func(a attempt) outcome {
					results := make([]wire.Result, len(a.Ops))
					record := memory.Record{Revision: 5, ExpiresAt: moved, Score: read.score}
					if len(w.attempts) == 1 {
						a.Validity, record.ExpiresAt = time.Nanosecond, test.first
					} else if a.Ops[0].Only != nil {
						record.Score = 0
					}
					if len(w.attempts) == 1 && read.ranked {
						results[0].Ranked, results[0].Scores, record.Score = []uint64{5}, []float64{read.score}, 0
					}
					results[0].Records.Add(&record)
					return answer(a, results...)
				}
				req := request(read.kinds...)
				req.Ops[0].Renew = test.renews
				got := recordsOf(w.expect(req, "").Reply().Results[0])[0]
				equal(w, "deadline", got.ExpiresAt, test.want)
				equal(w, "score", got.Score, read.score)
				equal(w, "attempts", len(w.attempts), test.attempts)
			})
		}
	}
}

func TestAnotherOwnersRecordsConfirmNoScan(t *testing.T) {
	for _, first := range []wire.Result{records(2, 1), {Ranked: []uint64{2, 1}}} {
		w := newWorld(t)
		w.data = func(a attempt) outcome {
			place, o := memory.Hash{2}, answer(a, records(3))
			if len(w.attempts) == 1 {
				a.Validity = time.Nanosecond
				place, o = memory.Hash{1}, answer(a, first)
			} else if a.Ops[0].Only != nil {
				o = answer(a, records(2, 1))
			}
			o.reply.(*wire.Response).Place = place
			return o
		}
		c := w.expect(request(wire.Search), "")
		equal(w, "records", valueOf(c), "3")
		equal(w, "owner", c.Reply().Place, memory.Hash{2})
	}
}

func TestAFetchHasNoFilterAndCountsOnlyInTheLayoutOfItsScan(t *testing.T) {
	t.Run("a re-key ends", func(t *testing.T) {
		testLayouts(t, func(first bool, result *wire.Result) { result.SetLayout(1, first) })
	})
	t.Run("the first re-key begins", func(t *testing.T) {
		testLayouts(t, func(first bool, result *wire.Result) {
			if !first {
				result.SetLayout(1, true)
			}
		})
	})
}

// testLayouts has the layout change after the first scan.
func testLayouts(t *testing.T, setLayout func(first bool, result *wire.Result)) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		result := wire.Result{Ranked: []uint64{1}}
		if op := a.Ops[0]; op.Only != nil {
			equal(w, "the fetch's filter", string(op.Filter), "")
			result = wire.Result{}
			result.Records.Add(&memory.Record{Revision: 1, Value: fmt.Append(nil, len(w.attempts))})
		}
		setLayout(len(w.attempts) == 1, &result)
		return answer(a, result)
	}
	req := request(wire.List)
	req.Ops[0].Filter = []byte(`{"text": "tea"}`)
	equal(w, "the attempt that is shown", valueOf(w.expect(req, "")), "4")
}
