package check_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// An old client's repeat of a batch gets outcome_unknown, but only if there is something to repeat.
func TestOnlyAnAttemptThatMayHaveAppliedExcusesARepeat(t *testing.T) {
	batch := check.Call{
		ID: "1", Version: 1, StoreVersion: 2, Owner: "o", Start: ms, End: 5 * ms, Err: memory.OutcomeUnknown,
		Ops: []check.Op{{Kind: wire.Get, Key: "k"}, {Kind: wire.EraseKey, Key: "k"}},
	}
	repeat, applied := batch, batch
	repeat.Start = 2 * ms
	applied.Err, applied.Results = "", []check.Result{{}, {Epoch: 1}}
	expect(t, check.History{Calls: []check.Call{applied, repeat}}, check.Available, "")
	expect(t, check.History{Calls: []check.Call{batch, repeat}}, check.Available, "1 of 2 calls outside faults failed")
	batch.Err = memory.Overloaded
	expect(t, check.History{Calls: []check.Call{batch, repeat}}, check.Available, "2 of 2 calls outside faults failed")
}
