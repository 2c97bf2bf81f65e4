package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

func pattern(key string, labels ...string) wire.Pattern {
	return wire.Pattern{Namespace: &labels, Key: &key}
}

// release returns the steps of a migration that is seen to move, and then to end.
func release(name string, from, to wire.Pattern, end wire.MigrationState) []check.Step {
	m := wire.Migration{Name: name, Version: 1, From: from, To: to}
	verb := wire.CommitMigration
	if end == wire.RolledBack {
		verb, m.Version = wire.RollBackMigration, 9
	}
	report := &wire.RollbackReport{AppFence: 1, Shards: []wire.ShardRollback{{Range: wire.Everywhere}}}
	return []check.Step{
		{Call: wire.Call{Verb: wire.StartMigration, Name: name}, Reply: wire.Reply{Migration: &wire.MigrationStatus{Migration: m, State: wire.Moved}}},
		{Call: wire.Call{Verb: verb, Name: name}, Reply: wire.Reply{Migration: &wire.MigrationStatus{Migration: m, State: end, Report: report}}},
	}
}

func callOn(kind wire.OpKind, start, end check.Time, result check.Result, labels ...string) check.Call {
	op := check.Op{Kind: kind, Namespace: memory.NewNamespace(labels...), Key: "k"}
	if kind == wire.Put {
		op.Value, op.Deadline = "1", check.Never
	}
	return check.Call{Version: 1, Owner: "o", Start: start, End: end, Ops: []check.Op{op}, Results: []check.Result{result}}
}

func TestErasesByRetiredNames(t *testing.T) {
	put := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: check.Never}, "a")
	erased := check.Result{Epoch: 1}
	kept := func(labels ...string) check.Result {
		name := memory.Name{Owner: "o", Namespace: memory.NewNamespace(labels...), Key: "x:k"}
		return check.Result{Epoch: 1, Rows: []check.Row{check.RowOf(name, []byte("1"), 1, memory.Time(check.Never))}}
	}

	// The record once had the name a/b k. Its keys are then renamed, and it leaves and returns.
	roundTrip := script(slices.Concat(
		release("below", pattern("{id}", "a"), pattern("{id}", "a", "b"), wire.RolledBack),
		release("keys", pattern("{id}", "a"), pattern("x:{id}", "a"), wire.Committed),
		release("away", pattern("x:{id}", "a"), pattern("{id}", "c"), wire.Committed),
		release("back", pattern("{id}", "c"), pattern("x:{id}", "a"), wire.Committed),
	)...)
	get := func(result check.Result) check.Call {
		call := callOn(wire.Get, 19_100*ms, 19_101*ms, result, "a")
		call.Ops[0].Key = "x:k"
		return call
	}
	erase := callOn(wire.EraseKey, 19_000*ms, 19_001*ms, erased, "a", "b")
	expect(t, check.History{Steps: roundTrip, Calls: []check.Call{put, erase, get(erased)}}, "", "")
	expect(t, check.History{Steps: roundTrip, Calls: []check.Call{put, erase, get(kept("a"))}}, check.Gone, "erased")
}

func TestARollbackThatBroughtNoLiveNameLeavesANamespaceItsRecords(t *testing.T) {
	steps := script(slices.Concat(
		release("below", pattern("{id}", "a"), pattern("{id}", "a", "b"), wire.RolledBack),
		release("away", pattern("{id}", "a"), pattern("{id}", "c"), wire.Committed),
		release("back", pattern("{id}", "c"), pattern("{id}", "a"), wire.RolledBack),
	)...)
	put := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: check.Never}, "a")
	erase := callOn(wire.EraseNamespace, 9000*ms, 9001*ms, check.Result{Epoch: 1}, "a", "b")
	erase.Ops[0].Key, erase.Version = "", 9
	row := check.RowOf(memory.Name{Owner: "o", Namespace: memory.NewNamespace("c"), Key: "k"}, []byte("1"), 1, memory.Time(check.Never))
	reading := func(rows ...check.Row) *check.Report {
		get := callOn(wire.Get, 9100*ms, 9101*ms, check.Result{Epoch: 1, Rows: rows}, "c")
		return check.Judge(&check.History{Steps: steps, Calls: []check.Call{put, erase, get}}, check.Options{})
	}
	if err := reading().Wrong(); err != nil {
		t.Errorf("a false alarm: %v", err)
	}
	if reading(row).Broken[check.Gone] == 0 {
		t.Error("a record may outlive the erase of its retired namespace")
	}
}

func TestAnUnansweredReadByAnOwnersNewNameMayRenew(t *testing.T) {
	const ttl = 60_000 * ms
	steps := script(release("owners", wire.Pattern{Owner: new("{owner}")}, wire.Pattern{Owner: new("new:{owner}")}, wire.RolledBack)...)
	put := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: ttl}, "a")
	put.Ops[0].Deadline, put.Ops[0].TTL = 0, time.Minute
	for name, test := range map[string]struct {
		renew     bool
		renewedAt check.Time
		words     string
	}{
		"it renews":           {true, 5000 * ms, ""},
		"it only reads":       {false, 5000 * ms, "expires_at"},
		"long after it ended": {true, 12_000 * ms, "expires_at"},
	} {
		t.Run(name, func(t *testing.T) {
			read := callOn(wire.Get, 900*ms, 6000*ms, check.Result{}, "a")
			read.Owner, read.Ops[0].Renew, read.Results, read.Err = "new:o", test.renew, nil, memory.Unavailable
			row := check.RowOf(memory.Name{Owner: "o", Namespace: memory.NewNamespace("a"), Key: "k"}, []byte("1"), 1, memory.Time(test.renewedAt+ttl))
			get := callOn(wire.Get, 13_000*ms, 13_001*ms, check.Result{Rows: []check.Row{row}}, "a")
			expect(t, check.History{Steps: steps, Calls: []check.Call{put, read, get}}, check.Saved, test.words)
		})
	}
}

func TestReadsDoNotGoBackToEarlierNames(t *testing.T) {
	steps := script(release("away", pattern("{id}", "a"), pattern("{id}", "b"), wire.Committed)...)
	commit := &steps[1]
	commit.End = commit.Start + 100*ms
	put := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: check.Never}, "a")
	row := check.RowOf(memory.Name{Owner: "o", Namespace: memory.NewNamespace("a"), Key: "k"}, []byte("1"), 1, memory.Time(check.Never))
	during := func(servedAt, refusedAt check.Time) check.History {
		served := callOn(wire.Get, commit.Start+servedAt, commit.Start+servedAt+ms, check.Result{Rows: []check.Row{row}}, "a")
		refused := callOn(wire.Get, commit.Start+refusedAt, commit.Start+refusedAt+ms, check.Result{}, "a")
		refused.Results, refused.Err = nil, memory.NameRetired
		return check.History{Steps: steps, Calls: []check.Call{put, served, refused}}
	}
	expect(t, during(10*ms, 20*ms), "", "")
	expect(t, during(20*ms, 10*ms), check.Linearizable, "earlier names")
}

func TestAWalkMayEndAtANameThatIsLiveAgain(t *testing.T) {
	steps := script(slices.Concat(
		release("away", pattern("{id}", "a"), pattern("{id}", "b"), wire.Committed),
		release("back", pattern("{id}", "b"), pattern("{id}", "a"), wire.Committed),
	)...)
	for i := range steps {
		steps[i].Reply.Migration.From.Key, steps[i].Reply.Migration.To.Key = nil, nil
	}
	put := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: check.Never}, "a")
	row := check.RowOf(memory.Name{Owner: "o", Namespace: memory.NewNamespace("a"), Key: "k"}, []byte("1"), 1, memory.Time(check.Never))
	from := func(began check.Time) check.History {
		first := callOn(wire.List, began, began+ms, check.Result{Rows: []check.Row{row}, Cursor: []byte("next")}, "a")
		second := callOn(wire.List, 9100*ms, 9101*ms, check.Result{}, "a")
		first.Ops[0].Key, first.Ops[0].Limit = "", 1
		second.Ops[0].Key, second.Ops[0].Cursor, second.Results, second.Err = "", []byte("next"), nil, memory.NameRetired
		return check.History{Steps: steps, Calls: []check.Call{put, first, second}}
	}
	expect(t, from(2*ms), "", "")
	expect(t, from(9000*ms), check.Linearizable, "name_retired")
}

func TestANamespaceThatCameBackHasTakenNoKeysAlong(t *testing.T) {
	reuses := func(releases ...[]check.Step) bool {
		put := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: check.Never}, "a")
		history := &check.History{Steps: script(slices.Concat(releases...)...), Calls: []check.Call{put}}
		return check.Judge(history, check.Options{}).Broken[check.Gone] > 0
	}
	away := release("away", pattern("{id}", "a"), pattern("{id}", "c"), wire.Committed)
	if reuses(away,
		release("back", pattern("{id}", "c"), pattern("{id}", "a"), wire.Committed),
		release("prefix", pattern("{id}", "a"), pattern("x:{id}", "a"), wire.Committed),
		release("another", pattern("x:{id}", "a"), pattern("y:{id}", "a"), wire.Committed),
	) {
		t.Error("a false alarm")
	}
	// It is back for only some keys. Whether a record in a/b had one of the others is for the migration's check.
	if reuses(
		release("withdrawn", pattern("{id}", "a"), pattern("x:{id}", "a", "b"), wire.RolledBack),
		release("repeated", pattern("{id}", "a"), pattern("x:{id}", "a", "b"), wire.Committed),
		release("keys", pattern("x:{id}", "a", "b"), pattern("y:{id}", "a", "b"), wire.Committed),
	) {
		t.Error("a false alarm after a repeat")
	}
	if !reuses(away, release("into", pattern("{id}", "b"), pattern("y:{id}", "a"), wire.Committed)) {
		t.Error("a re-key may move memories into a retired namespace")
	}
}
