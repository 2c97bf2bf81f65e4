package shard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

func source(path string) memory.Source {
	op := on(wire.Get, path)
	return memory.Source{Namespace: op.Namespace, Key: op.Key}
}

func deriving(path string, sources ...memory.Source) wire.Op {
	op := put(path, `{}`, forever)
	op.Sources = sources
	return op
}

// raiseStoreFence switches derived records on.
func (b *bench) raiseStoreFence() *bench {
	return b.fenceStore(max(b.storeVersion, memory.DerivedVersion))
}

// askReceipt asks about an erase with the receipt that its evidence makes.
func askReceipt(r *replica, b *bench, place memory.Hash, epoch uint64) *wire.Response {
	var evidence erase.Evidence
	must(0, codec.Decode(r.store.Snapshot().Get(layout.Evidence(place, epoch)), &evidence))
	resp, _ := r.do(b.now, b.request("", wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: place, Revision: epoch}, ErasedAt: evidence.Time}), nil)
	return resp
}

func derivedCount(r *replica, b *bench, place memory.Hash, epoch uint64) (report wire.Purge) {
	must(0, codec.Decode(askReceipt(r, b, place, epoch).Results[0].Report, &report))
	return report
}

// fan derives records from one source.
func (b *bench) fan(owner, namespace string, count int, from string) {
	for chunk := range slices.Chunk(make([]wire.Op, count), wire.MaxOps) {
		for i := range chunk {
			count--
			chunk[i] = deriving(fmt.Sprint(namespace, "/", count), source(from))
		}
		b.ok(owner, chunk...)
	}
}

func TestSourcesNeedTheFenceInTheLog(t *testing.T) {
	b := newBenchAt(t, 1)
	b.ok("ada", put("turns/1", `{}`, forever))
	req := b.request("ada", deriving("facts/a", source("turns/1")))
	req.Lease.Versions.Store = memory.DerivedVersion
	b.refused(memory.NeedsFloor, req)

	old := &replica{TB: t, store: b.store, id: b.id, index: b.index}
	old.view(func(r packed.Reader) { old.state = must(shard.Load(r, b.id, 1)) })
	if _, err := old.try(b.tick(), writeEntry(req)); err == nil {
		t.Error("a binary of store version 1 applied a put with sources")
	}
	if resp := b.raiseStoreFence().send(req); resp.Err != nil {
		t.Errorf("behind the fence the same request gets %v", resp.Err)
	}
}

func TestAnEraseReachesThroughSourcesThatAreGoneOrRenamed(t *testing.T) {
	for name, op := range erasesOfDoomed {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.ok("ada", put("notes/old/doomed", `{}`, ttl(time.Minute)), put("notes/kept", `{}`, ttl(time.Minute)))
			b.ok("ada", deriving("facts/a", source("notes/old/doomed")), deriving("facts/b", source("notes/kept")))
			b.ok("ada", deriving("summary", source("facts/a"), source("facts/b")), deriving("facts/a"))
			b.wait(2 * time.Minute)
			b.sweep()
			b.holds("ada", "facts/a", "summary", "facts/b")
			b.run(notesToEpisodic, wire.Check, wire.Move, wire.Commit)

			epoch := b.ok("ada", op).Epoch
			b.holds("ada", "facts/a", "facts/b")
			if report := derivedCount(b.replica, b, hasher.Owner("ada"), epoch); report.Derived != 1 || report.Uncounted {
				t.Errorf("the receipt says %+v", report)
			}
		})
	}
}

func TestAWideEraseIsOneSmallEntryAndHidesAtOnce(t *testing.T) {
	const records = 3000
	b := newBench(t)
	b.ok("ada", put("turns/1", `{}`, forever), put("turns/2", `{}`, forever))
	b.fan("ada", "facts", records, "turns/1")
	before := len(b.dump())
	epoch := b.ok("ada", on(wire.EraseKey, "turns/1"), put("turns/1", `{}`, forever), deriving("later", source("turns/1"))).Epoch
	if deleted := before - len(b.dump()); deleted > before/20 {
		t.Errorf("the erase's own entry deleted %d of %d keys", deleted, before)
	}
	b.holds("ada", "later", "turns/1", "turns/2")
	b.refused(memory.NotFound, b.request("ada", deriving("summary", source("facts/2999"))))
	if report := derivedCount(b.replica, b, hasher.Owner("ada"), epoch); !report.Uncounted {
		t.Errorf("before the sweep the receipt says %+v", report)
	}

	b.ok("ada", wire.Op{Kind: wire.EraseOwner})
	b.sweep()
	if report := derivedCount(b.replica, b, hasher.Owner("ada"), epoch); report.Derived != records || report.Uncounted {
		t.Errorf("after the sweep the receipt says %+v", report)
	}
}

func TestALaterPolicyLowersNoCountOfDerivedRecords(t *testing.T) {
	const each = 200
	earlier, later := wire.Policy{Namespace: ns("hidden"), MaxTTLSeconds: 30}, wire.Policy{Namespace: ns("facts"), MaxTTLSeconds: 1}
	for name, change := range map[string]func(*bench){
		"is added":       func(b *bench) { b.setPolicies(earlier, later) },
		"takes over":     func(b *bench) { b.setPolicies(later) },
		"comes and goes": func(b *bench) { b.setPolicies(earlier, later); b.setPolicies() },
	} {
		b := newBenchAt(t, memory.StrictVersion)
		b.setPolicies(earlier)
		b.ok("ada", put("turns/1", `{}`, forever))
		b.fan("ada", "facts", each, "turns/1")
		b.fan("ada", "hidden", each, "turns/1")
		b.fenceStore(memory.MendedVersion).wait(time.Minute)
		epoch := b.ok("ada", on(wire.EraseKey, "turns/1")).Epoch
		change(b)
		b.reload()
		b.sweep()
		if report := derivedCount(b.replica, b, hasher.Owner("ada"), epoch); report.Derived != each || report.Uncounted {
			t.Errorf("after a policy %s, the receipt says %+v", name, report)
		}
	}
}

func TestABatchOfErasesDeletesABoundedNumberOfRows(t *testing.T) {
	const sources, each = 100, 50
	b := newBench(t)
	b.fill("ada", "turns", sources, forever)
	var erases []wire.Op
	for i := range sources {
		b.fan("ada", fmt.Sprint("facts/", i), each, fmt.Sprint("turns/", i))
		erases = append(erases, on(wire.EraseKey, fmt.Sprint("turns/", i)))
	}
	place := hasher.Owner("ada")
	b.ok("ada", erases...)
	if left := len(b.rowsOf(place)); left < sources*each-1024 {
		t.Errorf("the entry left only %d rows to the sweeper", left)
	}
	b.holds("ada")
	b.sweep()
	if report := derivedCount(b.replica, b, place, sources); report.Derived != each || report.Uncounted {
		t.Errorf("the last receipt says %+v", report)
	}
}

func TestLineagesAreBounded(t *testing.T) {
	b := newBench(t)
	tooLarge := func(about string, ops ...wire.Op) {
		t.Helper()
		if resp := b.refused(memory.TooLarge, b.request("ada", ops...)); !strings.Contains(resp.Err.Message, about) {
			t.Errorf("got %q, want it to speak of %s", resp.Err.Message, about)
		}
	}
	sources := func(namespace string, from, to int) (all []memory.Source) {
		for i := from; i < to; i++ {
			all = append(all, source(fmt.Sprint(namespace, "/", i)))
		}
		return all
	}
	b.fill("ada", "turns", memory.MaxAncestors, forever)
	tooLarge("257 sources", deriving("wide", sources("turns", 0, memory.MaxSources+1)...))

	// A summary that is revised gets no deeper, but keeps all that it ever came from.
	b.ok("ada", deriving("rolling"))
	for i := range 64 {
		b.ok("ada", deriving("rolling", append(sources("turns", 16*i, 16*i+16), source("rolling"))...))
	}
	tooLarge("1024 ancestors", deriving("more", source("rolling")))
	tooLarge("counting repeats", slices.Repeat([]wire.Op{deriving("rolling", source("rolling"))}, 40)...)

	b.ok("ada", deriving("generation/0"))
	for i := range memory.MaxDepth {
		b.ok("ada", deriving(fmt.Sprint("generation/", i+1), sources("generation", i, i+1)...))
	}
	tooLarge("32 generations", deriving("deep", source("generation/32")))

	long := strings.Repeat("x", 4000)
	b.fill("ada", long, 20, forever)
	tooLarge("65536 bytes", deriving("long", sources(long, 0, 20)...))
}

func TestAMigrationMayNotTakeTheNameOfAnExpiredSource(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("b/1", `{}`, ttl(time.Minute)), deriving("fact", source("b/1")))
	b.wait(2 * time.Minute)
	if got := b.run(renaming("a", "b"), wire.Check); got.Collisions != 1 || !strings.Contains(got.Collision.Reason, "derived from") {
		t.Fatalf("the check found %+v", got)
	}
	imported := deriving("other")
	imported.Ancestors = []memory.Source{source("b/2")}
	b.refused(memory.Conflict, b.request("ada", imported))
}

// The barrier has nothing against the summary: every key of it is back, and the
// erase is over. Only the evidence knows.
func TestEvidenceAloneLeavesOutADerivedRow(t *testing.T) {
	for name, op := range erasesOfDoomed {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.ok("ada", put("notes/old/doomed", `{}`, ttl(time.Minute)), deriving("notes/summary", source("notes/old/doomed")), put("notes/kept", `{}`, forever))
			b.wait(2 * time.Minute)
			b.run(notesToEpisodic, wire.Check, wire.Move)
			putBack := b.keepOwner(hasher.Owner("ada"))
			b.ok("ada", op)
			b.sweep()
			putBack()
			b.holds("ada", "notes/kept", "notes/summary")

			b.run(notesToEpisodic, wire.Audit, wire.Restore)
			b.holds("ada", "notes/kept")
		})
	}
}

func TestRestoreLeavesOutWhatWentWithItsSource(t *testing.T) {
	k := newKept(t)
	k.ok("ana", put("a/1", `{}`, ttl(time.Minute)), put("a/2", `{}`, forever), put("a/3", `{}`, forever))
	k.ok("ana", deriving("f/1", source("a/1")), deriving("f/2", source("a/2")), deriving("f/3", source("f/1")), deriving("revised"))
	k.wait(2 * time.Minute)
	k.backUp()
	k.run(renaming("a", "c"), wire.Check, wire.Move, wire.Commit)
	k.ok("ana", on(wire.EraseKey, "c/1"))

	// The backup's version of this one has no source, and is the best there is until it is erased.
	k.ok("ana", deriving("revised", source("c/3")), on(wire.EraseKey, "absent"))
	k.restored().holds("ana", "revised", "f/2", "c/3", "c/2")
	epoch := k.ok("ana", on(wire.EraseKey, "c/3")).Epoch

	n := k.restored()
	n.holds("ana", "f/2", "c/2")
	if resp := askReceipt(n.replica, n.bench, hasher.Owner("ana"), epoch); resp.Err == nil || resp.Err.Code != memory.NotFound {
		t.Errorf("the restored shard reports on an erase of the lost one: %+v", resp)
	}
	n.ok("ana", eraseNamespace("a"))
	n.holds("ana")
}
