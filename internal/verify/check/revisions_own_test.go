package check_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

func TestOnlyABatchThatRevisesItsOwnPutIsRefusedBelowFloor4(t *testing.T) {
	erase, put := check.Op{Kind: wire.EraseKey, Key: "source"}, check.Op{Kind: wire.Put, Key: "k"}
	revise, other := check.Op{Kind: wire.Put, Key: "k", IfSourcesEpoch: new(uint64)}, check.Op{Kind: wire.Put, Key: "other"}
	later := check.Op{Kind: wire.Put, Key: "k", IfSourcesEpoch: new(uint64(1))}
	for name, c := range map[string]struct {
		ops     []check.Op
		floor   memory.Version
		excused bool
	}{
		"at floor 3":            {[]check.Op{erase, put, revise}, 3, true},
		"at floor 4":            {[]check.Op{erase, put, revise}, 4, false},
		"without an erase":      {[]check.Op{put, revise}, 3, false},
		"with the erase after":  {[]check.Op{put, erase, revise}, 3, false},
		"with another's put":    {[]check.Op{erase, other, revise}, 3, false},
		"without the condition": {[]check.Op{erase, put, put}, 3, false},
		"with it on both puts":  {[]check.Op{erase, revise, revise}, 3, false},
		"after a later epoch":   {[]check.Op{erase, later, revise}, 3, true},
		"after an earlier one":  {[]check.Op{erase, revise, later}, 3, false},
	} {
		violations := func(code memory.Code) string {
			call := check.Call{Version: 1, Owner: "o", Start: ms, End: 2 * ms, Ops: c.ops, Err: code}
			return fmt.Sprint(check.Judge(&check.History{Calls: []check.Call{call}}, check.Options{StoreFloor: c.floor, MinServed: 1}).Violations)
		}
		if got := violations(memory.Conflict); strings.Contains(got, "must be served") == c.excused {
			t.Errorf("%s, the violations of a conflict are %v", name, got)
		}
		if got := violations(memory.NeedsFloor); !strings.Contains(got, "needs_floor") {
			t.Errorf("%s, needs_floor passes, after which a client drops the condition: %v", name, got)
		}
	}
}

func TestOneSuchRefusalAtFloor4IsAViolation(t *testing.T) {
	ops := []check.Op{{Kind: wire.EraseKey, Key: "source"}, {Kind: wire.Put, Key: "k"}, {Kind: wire.Put, Key: "k", IfSourcesEpoch: new(uint64)}}
	history := &check.History{Calls: []check.Call{{Version: 1, Owner: "o", Start: ms, End: 2 * ms, Ops: ops, Err: memory.Conflict}}}
	for floor, want := range map[memory.Version]bool{3: false, 4: true} {
		if got := check.Judge(history, check.Options{StoreFloor: floor}).Violations; strings.Contains(fmt.Sprint(got), "without a cause") != want {
			t.Errorf("at floor %d the violations are %v", floor, got)
		}
	}
}
