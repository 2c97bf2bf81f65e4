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

// A renewal or a policy moves a record's deadline, and leaves its revision alone.
func TestALapsedReplyShowsTheDeadlinesOfItsFollowUp(t *testing.T) {
	const passed, renewed memory.Time = 1, 2
	for name, test := range map[string]struct {
		kinds []wire.OpKind
		score float64
	}{
		"a search":         {[]wire.OpKind{wire.Search}, 7},
		"a batch's get":    {[]wire.OpKind{wire.Get, wire.Put}, 0},
		"a batch's list":   {[]wire.OpKind{wire.List, wire.Put}, 0},
		"a batch's search": {[]wire.OpKind{wire.Search, wire.Put}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.data = func(a attempt) outcome {
				record := memory.Record{Revision: 5, ExpiresAt: renewed}
				if len(w.attempts) == 1 {
					a.Validity, record.ExpiresAt, record.Score = time.Nanosecond, passed, test.score
				}
				results := make([]wire.Result, len(a.Ops))
				results[0].Records.Add(&record)
				return answer(a, results...)
			}
			var got memory.Record
			if err := w.expect(request(test.kinds...), "").Reply().Results[0].Records.Each(func(r memory.Record) { got = r }); err != nil {
				t.Fatal(err)
			}
			equal(w, "deadline", got.ExpiresAt, renewed)
			equal(w, "score", got.Score, test.score)
		})
	}
}

func TestAFetchHasNoFilterAndCountsOnlyInTheLayoutOfItsScan(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		result := wire.Result{Ranked: []uint64{1}}
		if op := a.Ops[0]; op.Only != nil {
			equal(w, "the fetch's filter", string(op.Filter), "")
			result = wire.Result{}
			result.Records.Add(&memory.Record{Revision: 1, Value: fmt.Append(nil, len(w.attempts))})
		}
		result.SetLayout(1, len(w.attempts) == 1) // the re-key ends after the first scan
		return answer(a, result)
	}
	req := request(wire.List)
	req.Ops[0].Filter = []byte(`{"text": "tea"}`)
	equal(w, "the attempt that is shown", valueOf(w.expect(req, "")), "4")
}
