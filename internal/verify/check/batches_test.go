package check_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// The repeat of a batch may lose its reads, but only if there is something to repeat.
func TestOnlyAnAttemptThatMayHaveAppliedExcusesARepeat(t *testing.T) {
	batch := check.Call{
		ID: "1", Version: 1, Owner: "o", Start: ms, End: 5 * ms,
		Ops:     []check.Op{{Kind: wire.Get, Key: "k"}, {Kind: wire.EraseKey, Key: "k"}},
		Results: []check.Result{{Err: memory.NotRepeatable}, {Epoch: 1}},
	}
	repeat, applied := batch, batch
	repeat.Start = 2 * ms
	applied.Results = []check.Result{{}, {Epoch: 1}}
	expect(t, check.History{Calls: []check.Call{applied, repeat}}, check.Available, "")
	expect(t, check.History{Calls: []check.Call{batch, repeat}}, check.Available, "1 of 2 calls outside faults failed")
	batch.Err, batch.Results = memory.Overloaded, nil
	expect(t, check.History{Calls: []check.Call{batch, repeat}}, check.Available, "2 of 2 calls outside faults failed")
}

func TestOneRefusalOfABatchThatRevisesItsOwnPutIsAViolation(t *testing.T) {
	ops := []check.Op{{Kind: wire.EraseKey, Key: "source"}, {Kind: wire.Put, Key: "k"}, {Kind: wire.Put, Key: "k", IfSourcesEpoch: new(uint64)}}
	for code, words := range map[memory.Code]string{memory.Conflict: "without a cause", memory.NeedsFloor: "needs_floor"} {
		history := &check.History{Calls: []check.Call{{Version: 1, Owner: "o", Start: ms, End: 2 * ms, Ops: ops, Err: code}}}
		if got := check.Judge(history, check.Options{}).Violations; !strings.Contains(fmt.Sprint(got), words) {
			t.Errorf("the violations of %s are %v", code, got)
		}
	}
}
