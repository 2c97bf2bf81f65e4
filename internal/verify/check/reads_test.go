package check_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A short-lived put in doubt explains one lost version. A list during a rollback
// uses it up only if the names after the rollback cannot explain the reply.
func TestAPutInDoubtIsSpentOnlyOnARealLoss(t *testing.T) {
	const rollbackStart, rollbackEnd = 4000 * ms, 20_000 * ms
	steps := script(release("away", pattern("{id}", "old"), pattern("{id}", "new"), wire.RolledBack)...)
	steps[1].Start, steps[1].End = rollbackStart, rollbackEnd

	put := func(at check.Time, key string, revision uint64) check.Call {
		call := callOn(wire.Put, at, at+ms, check.Result{Revision: revision, ExpiresAt: check.Never}, "old")
		call.Ops[0].Key, call.Ops[0].Value = key, strconv.FormatUint(revision, 10)
		return call
	}
	miss := func(at check.Time) check.Call { return callOn(wire.Get, at, at+ms, check.Result{}, "old") }
	refusedTouch := func(at check.Time) check.Call {
		call := callOn(wire.Touch, at, at+ms, check.Result{}, "old")
		call.Ops[0].TTL, call.Results, call.Err = time.Minute, nil, memory.NotFound
		return call
	}
	listNew := func(at check.Time, rows ...check.Row) check.Call {
		call := callOn(wire.List, at, at+ms, check.Result{Rows: rows}, "new")
		call.Ops[0].Key, call.Ops[0].Limit = "", 5
		return call
	}
	inDoubt := put(2000*ms, "k", 0)
	inDoubt.Ops[0].Deadline, inDoubt.Ops[0].TTL, inDoubt.Results, inDoubt.Err = 0, time.Millisecond, nil, memory.OutcomeUnknown
	start := []check.Call{put(10*ms, "k", 2), inDoubt}
	putOther, rewrite := put(0, "other", 1), put(7000*ms, "k", 4)
	// Only the open migration shows this row, so a list that holds it must hold k too.
	other := check.RowOf(memory.Name{Owner: "o", Namespace: memory.NewNamespace("new"), Key: "other"}, []byte("1"), 1, memory.Time(check.Never))

	for name, test := range map[string]struct {
		calls   []check.Call
		promise check.Promise
		words   string
	}{
		"an empty list, then a miss":     {[]check.Call{listNew(5000 * ms), rewrite, miss(8000 * ms)}, "", ""},
		"a refusal, then an empty list":  {[]check.Call{refusedTouch(5000 * ms), rewrite, listNew(8000 * ms)}, "", ""},
		"a list by the open names alone": {[]check.Call{putOther, listNew(5000*ms, other), rewrite}, "", ""},

		"an empty list, then two misses":                 {[]check.Call{listNew(5000 * ms), miss(6000 * ms), rewrite, miss(8000 * ms)}, check.Saved, "missing"},
		"a refusal, an empty list and a miss":            {[]check.Call{refusedTouch(5000 * ms), rewrite, listNew(8000 * ms), miss(9000 * ms)}, check.Linearizable, "not_found"},
		"a list by the open names, then a miss":          {[]check.Call{putOther, listNew(5000*ms, other), rewrite, miss(8000 * ms)}, check.Saved, "missing"},
		"an empty list before the rollback, then a miss": {[]check.Call{listNew(3000 * ms), rewrite, miss(8000 * ms)}, check.Saved, "missing"},
	} {
		t.Run(name, func(t *testing.T) {
			faults := []check.Fault{{Kind: "lost replies", End: check.Never}}
			expect(t, check.History{Steps: steps, Calls: slices.Concat(start, test.calls), Faults: faults}, test.promise, test.words)
		})
	}
}
