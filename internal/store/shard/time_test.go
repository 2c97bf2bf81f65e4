package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

func TestSlowLeaderCannotShowWhatAFastOneHid(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("k", `1`, ttl(time.Second)))
	slowClock := b.now
	b.wait(time.Second)
	b.holds("ada")

	b.now = slowClock
	b.reload()
	b.holds("ada")
	b.refused(memory.NotFound, b.request("ada", wire.Op{Kind: wire.Touch, Key: "k", Lifetime: forever}))
}

func TestARecordLivesUntilJustBeforeItsDeadline(t *testing.T) {
	b := newBench(t)
	deadline := b.ok("ada", put("k", `1`, ttl(time.Second))).ExpiresAt
	for i, want := range []int{1, 0} {
		resp, _ := b.do(deadline-1+memory.Time(i), b.request("ada", on(wire.Get, "k")), nil)
		if got := resp.Results[0].Records.Len(); got != want {
			t.Errorf("%d µs after the deadline a get finds %d records", i-1, got)
		}
	}
}

// redis/redis#4765: one command had a lookup of its own.
func TestEveryReadPassesTheBarrier(t *testing.T) {
	for name, kill := range map[string]func(*bench){
		"deadline":  func(b *bench) { b.wait(time.Hour) },
		"policy":    func(b *bench) { b.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 1}); b.wait(time.Second) },
		"namespace": func(b *bench) { b.ok("ada", eraseNamespace("a")) },
		"owner":     func(b *bench) { b.ok("ada", wire.Op{Kind: wire.EraseOwner}) },
	} {
		b, op := newBench(t), put("a/k", `1`, ttl(time.Hour))
		op.Embedding = memory.VectorOf([]float32{1})
		b.ok("ada", op)
		expect := func(count int) {
			for _, read := range []wire.Op{
				on(wire.Get, "a/k"),
				list("", 1),
				{Kind: wire.List, Limit: 1, Only: []uint64{1}},
				{Kind: wire.Search, Limit: 1, Embedding: op.Embedding},
				{Kind: wire.ListNamespaces, Limit: 1},
				{Kind: wire.ListOwners, Limit: 1},
				{Kind: wire.Locate, Row: wire.RowRef{Place: b.state.Place("ada"), Revision: 1}},
			} {
				if got := len(records(b.ok("ada", read))); got != count {
					t.Errorf("%s: %+v finds %d records, want %d", name, read, got, count)
				}
			}
		}
		expect(1)
		kill(b)
		expect(0)
	}
}

// etcd-io/etcd#9888: each election restarted lifetimes.
// kubernetes/kubernetes#31242: a migration dropped them.
func TestDeadlinesSurviveRestartsAndMigrations(t *testing.T) {
	for _, end := range [][]wire.Phase{{wire.Commit}, {wire.Audit, wire.Restore}} {
		b := newBench(t)
		deadline := b.ok("ada", put("notes/k", `1`, ttl(time.Minute))).ExpiresAt
		for _, phase := range append([]wire.Phase{wire.Check, wire.Move}, end...) {
			b.wait(10 * time.Second)
			b.run(notesToEpisodic, phase)
			b.reload()
			if got := records(b.ok("ada", list("", 1)))[0].ExpiresAt; got != deadline {
				t.Fatalf("after %s the deadline is %s, want %s", phase, got, deadline)
			}
		}
		b.now = deadline
		b.holds("ada")
	}
}

// yugabyte/yugabyte-db#10012: raising a table's lifetime showed expired rows again.
func TestLooseningAPolicyRevivesNothing(t *testing.T) {
	for _, looser := range [][]wire.Policy{nil, {{Namespace: ns("chat"), MaxTTLSeconds: 1 << 62}}} {
		b := newBench(t)
		b.ok("ada", put("chat/hidden", `1`, forever))
		b.wait(time.Minute)
		b.ok("ada", put("chat/spared", `1`, forever))
		b.setPolicies(wire.Policy{Namespace: ns("chat"), MaxTTLSeconds: 30})
		b.setPolicies(looser...)
		for _, meanwhile := range []func(){b.reload, func() { b.wait(time.Hour) }, b.sweep} {
			meanwhile()
			b.holds("ada", "chat/spared")
		}
	}
}

func TestClaimingAPolicysNamespaceRevivesNothing(t *testing.T) {
	b := newBenchAt(t, 1)
	b.ok("ada", put("a/k", `1`, forever))
	b.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 30})
	b.run(renaming("a", "b"), wire.Check, wire.Move, wire.Commit)
	b.run(renaming("c", "a"), wire.Check)
	b.holds("ada", "b/k")
	b.wait(time.Minute)
	b.holds("ada")
	b.run(renaming("c", "a"), wire.Move)
	b.holds("ada")
}

func TestTighteningAPolicyGetsExistingRowsSwept(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "chat", 300, forever)
	b.setPolicies(wire.Policy{Namespace: ns("chat"), MaxTTLSeconds: 30})
	b.sweep()
	b.wait(40 * time.Second)
	if b.sweep(); len(b.dump(kv.Under(kv.In(layout.OwnerSpace)), layout.PackedRows(wire.Everywhere))) != 1 {
		t.Error("the rows are still stored")
	}
}

// scylladb/scylladb#14870: replay after a crash restored a deleted row.
// etcd-io/etcd#8305: replicas migrated expiring keys each alone, and came to differ.
func TestReplayFromAnyCrashGivesTheSameBytes(t *testing.T) {
	b := newBench(t)
	disk := b.recordCrashes()
	b.fill("ada", "notes/erased", 3, forever)
	b.fill("ada", "notes/brief", 3, ttl(time.Second))
	b.fill("ada", "notes", 1, forever)
	b.run(notesToEpisodic, wire.Check, wire.Move)
	b.ok("ada", eraseNamespace("notes/erased"))
	b.wait(time.Hour)
	b.sweep()
	b.run(notesToEpisodic, wire.Audit, wire.Restore)
	b.holds("ada", "notes/0")

	b.replaysFromAnyCrash(disk)
}

// scylladb/scylladb#21090 and #14823: a row and its tombstone traveled apart.
func TestSpansCarryRowsAndErasesTogether(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("a/k", `1`, forever), put("b/k", `1`, ttl(time.Hour)), put("c/k", `1`, forever))
	stale := &replica{TB: t, store: b.store.copy(), id: b.id, state: b.state}
	b.ok("ada", eraseNamespace("a"))
	b.ok("ada", on(wire.EraseKey, "b/k"))
	b.wait(time.Hour)
	b.ok("ada", put("d/k", `1`, ttl(time.Hour)))

	install := stale.store.Batch()
	stale.view(func(s packed.Reader) {
		for _, span := range stale.state.Spans(s) {
			if places, ofRows := layout.RangeOfRows(span); ofRows {
				install.DropRows(places)
			} else {
				install.DeleteSpan(span)
			}
		}
	})
	must(0, install.Commit())
	for _, p := range b.dump() {
		stale.store.plant(p)
	}
	if stale.reload(); !slices.Equal(stale.dump(allState...), b.dump(allState...)) {
		t.Fatal("the installed snapshot differs from its source")
	}
	b.replica = stale
	b.reload()
	b.holds("ada", "d/k", "c/k")
}
