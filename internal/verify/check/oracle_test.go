package check_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

const pageSize = 2

// apply runs a call on a copy of one owner.
func apply(before *owner, call *workload.Call) (*owner, []check.Result, memory.Code) {
	s := &store{owners: map[string]*owner{call.Owner: before.clone()}}
	results, err := s.do(call, 1)
	if err != nil {
		results = nil
	}
	return s.owners[call.Owner], results, memory.CodeOf(err)
}

// wholeOwner is the sound store as a sequential model. A call of unknown outcome
// never returns, so porcupine may put it last, where it has no effect.
var wholeOwner = porcupine.Model{
	Init: func() any { return &owner{} },
	Step: func(state, input, output any) (bool, any) {
		after, results, code := apply(state.(*owner), input.(*workload.Call))
		seen := output.(check.Call)
		if len(seen.Results) > 0 && len(results) > 0 && len(results[0].Rows) == pageSize && seen.Results[0].Cursor != nil {
			results[0].Cursor = seen.Results[0].Cursor // a full page may have one, even if the next is empty
		}
		return seen.Err == memory.OutcomeUnknown || seen.Err == code && reflect.DeepEqual(seen.Results, results), after
	},
	Equal: reflect.DeepEqual,
}

func smallCall(rng *rand.Rand, n int) *workload.Call {
	ns := memory.NewNamespace([]string{"a", "b"}[rng.IntN(2)])
	op := wire.Op{Kind: wire.Get, Namespace: ns, Key: fmt.Sprint(rng.IntN(2))}
	forever := memory.Lifetime{Deadline: memory.UntilErased}
	switch rng.IntN(14) {
	case 0, 1, 2, 3:
		op.Kind, op.Value, op.Lifetime = wire.Put, fmt.Append(nil, n), forever
	case 4:
		op.Kind, op.Lifetime = wire.Touch, forever
	case 5:
		op.Kind = wire.EraseKey
	case 6:
		op = wire.Op{Kind: wire.EraseNamespace, Namespace: ns}
	case 7, 8:
		op = wire.Op{Kind: wire.List, Namespace: ns, Limit: pageSize}
	case 9, 10:
		op = wire.Op{Kind: wire.List, Limit: pageSize}
	}
	return &workload.Call{Owner: "o", Ops: []wire.Op{op}}
}

// smallHistory returns a few overlapping calls, of which one read may be off: it
// got the answer of another moment, or lost a row.
func smallHistory(rng *rand.Rand, unknowns bool) (history check.History, operations []porcupine.Operation) {
	const calls = 14
	process, states := workload.New(workload.Config{}).Process("p", 1), []*owner{{}}
	var drawn []*workload.Call
	for n := range calls {
		call, at := smallCall(rng, n), check.Time(100+10*n)
		after, results, code := apply(states[n], call)
		event := process.Begin(call, at-check.Time(rng.IntN(25)))
		if !unknowns || !call.Ops[0].Kind.Writes() || rng.IntN(4) > 0 {
			event.End, event.Results, event.Err = at+check.Time(rng.IntN(25)), results, code
		} else if rng.IntN(2) == 0 {
			after = states[n]
		}
		history.Calls, states, drawn = append(history.Calls, event), append(states, after), append(drawn, call)
	}
	n := rng.IntN(calls)
	if off := &history.Calls[n]; !off.Ops[0].Kind.Writes() {
		epoch := off.Results[0].Epoch
		_, off.Results, _ = apply(states[rng.IntN(calls)], drawn[n])
		result := &off.Results[0]
		if rng.IntN(2) == 0 {
			result.Epoch = epoch
		}
		if len(result.Rows) > 0 && rng.IntN(3) == 0 {
			result.Rows = append([]check.Row(nil), result.Rows[1:]...)
		}
	}
	for n, event := range history.Calls {
		operations = append(operations, porcupine.Operation{Input: drawn[n], Output: event, Call: int64(event.Start), Return: int64(event.End)})
	}
	return history, operations
}

// The checker verifies one order where porcupine searches them all. With known
// outcomes they must agree. With unknown ones it may miss a little, but must
// never raise a false alarm.
func TestAgreesWithPorcupine(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, unknowns := range []bool{false, true} {
		illegal, missed := 0, 0
		for seed := range 100 * *seeds {
			history, operations := smallHistory(rand.New(rand.NewPCG(seed, 2)), unknowns)
			report := check.Judge(&history, check.Options{})
			legal := porcupine.CheckOperations(wholeOwner, operations)
			flagged := slices.ContainsFunc(report.Violations, func(v check.Violation) bool { return v.Promises[0] != check.Available })
			switch {
			case legal && report.Broken[check.Linearizable] > 0:
				t.Fatalf("seed %d is linearizable, but: %v", seed, report.Wrong())
			case !legal && !flagged && !unknowns:
				t.Fatalf("seed %d is not linearizable, but passes:\n%s", seed, &history)
			case !legal && !flagged:
				missed++
			}
			if !legal {
				illegal++
			}
		}
		t.Logf("with unknown outcomes %v: %d histories are not linearizable, and %d of them pass", unknowns, illegal, missed)
		if illegal == 0 || missed*50 > illegal {
			t.Error("too few were caught")
		}
	}
}
