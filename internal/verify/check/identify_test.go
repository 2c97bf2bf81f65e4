package check_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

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

// A put and a read of one name outlast the start of a migration to that name, by when the put's
// record has expired. A later revision, acknowledged early, shows that it was not the migration's.
func TestSlowPutIsPlacedByItsRevision(t *testing.T) {
	const ttl = 100 * ms
	m := wire.Migration{Name: "m", Version: 2, From: wire.Pattern{Key: new("old:{id}")}, To: wire.Pattern{Key: new("new:{id}")}}
	steps := script(check.Step{
		Call:  wire.Call{Verb: wire.StartMigration, Name: m.Name},
		Reply: wire.Reply{Migration: &wire.MigrationStatus{Migration: m, State: wire.Moved}},
	})
	call := func(start, end check.Time, op check.Op, result check.Result) check.Call {
		return check.Call{Version: 1, Owner: "o", Start: start, End: end, Ops: []check.Op{op}, Results: []check.Result{result}}
	}
	put := func(key string, start, end check.Time, revision uint64) check.Call {
		op := check.Op{Kind: wire.Put, Key: key, Value: `"` + key + `"`, TTL: time.Duration(ttl) * time.Microsecond}
		return call(start, end, op, check.Result{Revision: revision, ExpiresAt: start + ttl})
	}
	hit := func(key string, start, end check.Time) check.Call {
		row := check.RowOf(memory.Name{Owner: "o", Key: key}, []byte(`"new:k"`), 1, memory.Time(200*ms+ttl))
		return call(start, end, check.Op{Kind: wire.Get, Key: key}, check.Result{Rows: []check.Row{row}})
	}
	before := []check.Call{put("new:k", 200*ms, 1400*ms, 1), hit("new:k", 250*ms, 1500*ms), put("other", 400*ms, 500*ms, 2)}
	expect(t, check.History{Steps: steps, Calls: before}, "", "")
	expect(t, check.History{Steps: steps, Calls: append(before, hit("old:k", 1600*ms, 1601*ms))}, check.Linearizable, "name")
}
