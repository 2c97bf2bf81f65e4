package check_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// Two migrations use one name in turn, and a put to it and a read of it outlast
// the first. A later revision, acknowledged early, shows whose record it was.
func TestSlowPutIsPlacedByItsRevision(t *testing.T) {
	const ttl = 100_000 * ms
	step := func(verb wire.Verb, from string, state wire.MigrationState) check.Step {
		m := wire.Migration{Name: from, Version: 2, From: wire.Pattern{Key: new(from + ":{id}")}, To: wire.Pattern{Key: new("shared:{id}")}}
		report := &wire.RollbackReport{AppFence: 1, Shards: []wire.ShardRollback{{Range: wire.Everywhere}}}
		return check.Step{Call: wire.Call{Verb: verb, Name: from}, Reply: wire.Reply{Migration: &wire.MigrationStatus{Migration: m, State: state, Report: report}}}
	}
	steps := script(
		step(wire.StartMigration, "first", wire.Moved),
		step(wire.RollBackMigration, "first", wire.RolledBack),
		step(wire.StartMigration, "second", wire.Moved),
	)
	call := func(start, end check.Time, op check.Op, result check.Result) check.Call {
		return check.Call{Version: 1, Owner: "o", Start: start, End: end, Ops: []check.Op{op}, Results: []check.Result{result}}
	}
	put := func(key string, start, end check.Time, revision uint64) check.Call {
		op := check.Op{Kind: wire.Put, Key: key, Value: `"` + key + `"`, TTL: time.Duration(ttl) * time.Microsecond}
		return call(start, end, op, check.Result{Revision: revision, ExpiresAt: start + ttl})
	}
	miss := func(key string, start, end check.Time) check.Call {
		return call(start, end, check.Op{Kind: wire.Get, Key: key}, check.Result{})
	}
	hit := func(key string, start, end check.Time) check.Call {
		get := miss(key, start, end)
		get.Results[0].Rows = []check.Row{check.RowOf(memory.Name{Owner: "o", Key: key}, []byte(`"shared:k"`), 1, memory.Time(1200*ms+ttl))}
		return get
	}
	before := []check.Call{put("shared:k", 1200*ms, 3400*ms, 1), hit("shared:k", 1300*ms, 3500*ms), put("other", 1400*ms, 1500*ms, 2)}
	for name, test := range map[string]struct {
		last    check.Call
		promise check.Promise
		words   string
	}{
		"in the first migration's record": {hit("first:k", 4000*ms, 4001*ms), "", ""},
		"not in the second's":             {miss("second:k", 4000*ms, 4001*ms), "", ""},
		"lost from the first's":           {miss("first:k", 4000*ms, 4001*ms), check.Saved, "missing"},
		"shown in the second's":           {hit("second:k", 4000*ms, 4001*ms), check.Linearizable, "name"},
	} {
		t.Run(name, func(t *testing.T) {
			expect(t, check.History{Steps: steps, Calls: append([]check.Call{test.last}, before...)}, test.promise, test.words)
		})
	}
}

// A listing shows the new names of a migration that is just starting. By the old
// ones its record would be missing, which must not use up the one write of unknown
// outcome that could explain a loss.
func TestNamesThatDoNotFitUseUpNoUnknownWrite(t *testing.T) {
	steps := release("m", pattern("{id}", "a"), pattern("{id}", "b"), wire.Committed)[:1]
	steps[0].Start, steps[0].End = 1000*ms, 2000*ms
	put := func(value string, start check.Time, revision uint64) check.Call {
		call := callOn(wire.Put, start, start+ms, check.Result{Revision: revision, ExpiresAt: check.Never}, "a")
		call.Ops[0].Value = value
		return call
	}
	miss := func(start check.Time) check.Call { return callOn(wire.Get, start, start+ms, check.Result{}, "a") }
	unknown := put("2", 100*ms, 0)
	unknown.Ops[0].Deadline, unknown.Ops[0].TTL, unknown.Err, unknown.Results = 0, time.Millisecond, memory.OutcomeUnknown, nil
	listing := callOn(wire.ListNamespaces, 1500*ms, 1501*ms, check.Result{Namespaces: []memory.Namespace{memory.NewNamespace("b")}})
	listing.Ops[0].Key, listing.Ops[0].Limit = "", 10

	calls := []check.Call{put("1", 0, 1), unknown, listing, put("3", 2500*ms, 2), miss(3000 * ms)}
	crash := []check.Fault{{Kind: check.Crash, Start: 100 * ms, End: 200 * ms}} // why that outcome is unknown
	expect(t, check.History{Steps: steps, Faults: crash, Calls: calls}, "", "")
	expect(t, check.History{Steps: steps, Faults: crash, Calls: append(calls, miss(2200*ms))}, check.Saved, "missing")
}
