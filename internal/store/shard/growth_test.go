package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// These tests do one job beside little and beside much else, and count its work.

// staysFlat fails if a job costs over a quarter more at ten times the size.
func staysFlat(t *testing.T, small int, cost func(b *bench, size int) int) {
	t.Helper()
	few, many := cost(newCountingBench(t), small), cost(newCountingBench(t), 10*small)
	if few == 0 || many > few+few/4 {
		t.Errorf("it costs %d at size %d, and %d at size %d", few, small, many, 10*small)
	}
}

func newCountingBench(t *testing.T) *bench {
	return newBench(t)
}

// keysOf counts the keys that the entries of a job read and write.
func (b *bench) keysOf(job func()) int {
	store := b.store
	before := store.keys
	job()
	return store.keys - before
}

// bytesOf counts those that a read gets from the store.
func (b *bench) bytesOf(owner string, op wire.Op) (result wire.Result, bytes int) {
	b.view(func(s packed.Reader) {
		resp, _, err := readFrom(b.state, countingReader{s, func(read int) { bytes += read }}, b.request(owner, op), 0, nil)
		if err != nil || resp.Err != nil {
			b.Fatal(err, resp.Err)
		}
		result = resp.Results[0]
	})
	return result, bytes
}

// eraseAbsent erases so many keys that no record has.
func (b *bench) eraseAbsent(count int) {
	for chunk := range slices.Chunk(make([]wire.Op, count), wire.MaxOps) {
		for i := range chunk {
			count--
			chunk[i] = on(wire.EraseKey, fmt.Sprint("absent/", b.index, "-", count))
		}
		b.ok("ada", chunk...)
	}
}

func TestNoEntryOfARollbackGrowsWithTheErasesBeforeIt(t *testing.T) {
	staysFlat(t, 1000, func(b *bench, erases int) (most int) {
		b.fill("ada", "notes", 1000, forever)
		b.run(notesToEpisodic, wire.Check, wire.Move)
		b.eraseAbsent(erases)
		for _, phase := range []wire.Phase{wire.Audit, wire.Restore} {
			b.begin(notesToEpisodic, phase)
			for e := b.state.NextMigrate(64); e != nil; e = b.state.NextMigrate(64) {
				most = max(most, b.keysOf(func() { b.apply(b.tick(), e) }))
			}
		}
		if got := b.state.Report().Migration; got.Restored != 1000 || got.MappedBack != 0 || got.EpochsAudited != uint64(erases) {
			t.Errorf("after %d erases the rollback counts %+v", erases, got.Counts)
		}
		return most
	})
}

func TestErasesCannotOutrunARollback(t *testing.T) {
	b := newCountingBench(t)
	b.fill("ada", "notes", 100, forever)
	b.run(notesToEpisodic, wire.Check, wire.Move)
	for _, phase := range []wire.Phase{wire.Audit, wire.Restore} {
		b.begin(notesToEpisodic, phase)
		for entries := 0; b.state.NextMigrate(16) != nil; entries++ {
			if entries == 30 {
				t.Fatalf("phase %s does not end", phase)
			}
			b.eraseAbsent(100)
			b.apply(b.tick(), b.state.NextMigrate(16))
		}
	}
}

// rekeyOften takes the namespace v0 through so many re-keys, and returns its name.
func (b *bench) rekeyOften(count int) string {
	for i := range count {
		b.run(renaming(fmt.Sprint("v", i), fmt.Sprint("v", i+1)), wire.Check, wire.Move, wire.Commit)
	}
	return fmt.Sprint("v", count)
}

// allocations stand in for the names that a job works out, which no store sees.
func allocations(job func()) int { return int(testing.AllocsPerRun(3, job)) }

func TestAPolicyCostsAReadTheSameAfterAnyNumberOfReKeys(t *testing.T) {
	longtest.Mark(t)
	staysFlat(t, 10, func(b *bench, rekeys int) int {
		b.fill("ada", "v0", 200, forever)
		b.bindPolicy("v0", 3600, 0)
		op := list(b.rekeyOften(rekeys), 200)
		b.sweep()
		var page wire.Result
		cost := allocations(func() { page = b.ok("ada", op) })
		if got := records(page); len(got) != 200 || got[0].ExpiresAt == memory.UntilErased {
			t.Errorf("the policy has not followed its %d records", len(got))
		}
		return cost
	})
}

func TestAnEntryOfARollbackProvesABoundedNumberOfNames(t *testing.T) {
	longtest.Mark(t)
	for _, rekeys := range []int{10, 100} {
		b := newCountingBench(t)
		b.fill("ada", "v0", 200, forever)
		last := renaming(b.rekeyOften(rekeys), "last")
		b.run(last, wire.Check, wire.Move)
		b.eraseAbsent(1)
		b.run(last, wire.Audit)
		b.begin(last, wire.Restore)
		b.apply(b.tick(), b.state.NextMigrate(128))
		if names := rekeys * int(b.state.Report().Migration.Restored); names == 0 || names > 2000 {
			t.Errorf("after %d re-keys, one entry proved %d names", rekeys, names)
		}
	}
}

// fillThreads gives each thread a turn, and a fact that is derived from it.
func (b *bench) fillThreads(count int) {
	for i := range count {
		turn := fmt.Sprint("threads/", i, "/turn")
		b.ok("ada", put(turn, `1`, forever), deriving(fmt.Sprint("facts/", i), source(turn)))
	}
}

// eraseThread checks that its fact, and no other, goes with it.
func (b *bench) eraseThread(parent string, i int) (keys int) {
	b.Helper()
	var epoch uint64
	keys = b.keysOf(func() {
		epoch = b.ok("ada", eraseNamespace(fmt.Sprint(parent, "/", i))).Epoch
		b.sweep()
	})
	if report := derivedCount(b.replica, b, hasher.Owner("ada"), epoch); report.Derived != 1 || report.Uncounted {
		b.Fatalf("the receipt says %+v", report)
	}
	if len(records(b.ok("ada", on(wire.Get, fmt.Sprint("facts/", i))))) > 0 {
		b.Fatalf("fact %d has outlived its thread", i)
	}
	return keys
}

func TestAnEraseOfANamespaceLooksOnlyAtItsOwnDescendants(t *testing.T) {
	longtest.Mark(t)
	staysFlat(t, 200, func(b *bench, threads int) int {
		b.fillThreads(threads)
		keys := b.eraseThread("threads", 1)
		b.run(renaming("threads", "chats"), wire.Check, wire.Move)
		keys += b.eraseThread("chats", 2) + b.eraseThread("threads", 3)
		b.run(renaming("threads", "chats"), wire.Commit)
		b.run(renaming("chats", "talks"), wire.Check, wire.Move, wire.Commit)
		return keys + b.eraseThread("talks", 4) + b.eraseThread("chats", 5)
	})
}

func TestOnlyTheFirstEraseLooksAtAllThatVersion2Derived(t *testing.T) {
	staysFlat(t, 200, func(_ *bench, threads int) int {
		b := newBenchAt(t, memory.DerivedVersion)
		b.fillThreads(threads)
		b.ok("ada", eraseNamespace("threads/0")) // which is still being swept when the rows are sorted
		b.fenceStore(memory.StrictVersion)
		b.eraseThread("threads", 1)
		if len(records(b.ok("ada", on(wire.Get, "facts/0")))) > 0 {
			t.Error("the erase of version 2 has lost its fact")
		}
		return b.eraseThread("threads", 2)
	})
}

func TestAnErasedNamespaceIsListedWithoutALookAtItsRows(t *testing.T) {
	staysFlat(t, 1000, func(b *bench, rows int) int {
		b.fill("ada", "chat/old", rows, forever)
		b.ok("ada", eraseNamespace("chat"))
		b.fill("ada", "chat/old", 3, forever)
		page, bytes := b.bytesOf("ada", list("chat/old", 20))
		if page.Records.Len() != 3 {
			t.Errorf("the list has %d records", page.Records.Len())
		}
		return bytes
	})
}

func TestOlderRowsShowInANamespaceThatWasErasedBeforeTheyMovedThere(t *testing.T) {
	b := newCountingBench(t)
	b.ok("ada", put("old/k", `1`, forever))
	b.ok("ada", eraseNamespace("new"))
	b.run(renaming("old", "new"), wire.Check, wire.Move)
	if got := b.ok("ada", list("new", 20)); got.Records.Len() != 1 {
		t.Errorf("the list has %d records", got.Records.Len())
	}
}

func TestListingOwnersPassesOverThoseThatHaveExpired(t *testing.T) {
	for name, writeBack := range map[string]packed.Options{"in tails": {}, "on disk": small} {
		t.Run(name, func(t *testing.T) {
			staysFlat(t, 200, func(_ *bench, expired int) int {
				s := storeOn(memkv.New(), writeBack)
				s.random = nil
				b := newBenchOn(t, s)
				b.sweep() // which ends the conversion
				for i := range expired {
					if b.ok(fmt.Sprint("gone", i), put("k", `1`, ttl(time.Hour))); i%(expired/20) == 0 {
						b.ok(fmt.Sprint("kept", i/(expired/20)), put("k", `1`, forever))
					}
				}
				b.apply(b.wait(2*time.Hour), &wire.Entry{Kind: wire.TimeEntry})
				page, bytes := b.bytesOf("", wire.Op{Kind: wire.ListOwners, Limit: 100})
				if page.Records.Len() != 20 {
					t.Errorf("the list has %d owners", page.Records.Len())
				}
				return bytes
			})
		})
	}
}

func TestRowsThatAPolicyHidesAreCrossedOnce(t *testing.T) {
	staysFlat(t, 300, func(b *bench, rows int) int {
		b.fill("ada", "chat/long", 2*rows, forever)
		b.fill("ada", "chat/short", rows, forever)
		b.run(renaming("old", "new"), wire.Check, wire.Move) // which stays open, and moves nothing into these
		b.bindPolicy("chat", 1, 0)
		b.apply(b.wait(time.Minute), &wire.Entry{Kind: wire.TimeEntry})
		var known barrier.Gaps
		listBoth := func() (read int) {
			for _, namespace := range []string{"chat/long", "chat/short"} {
				b.view(func(s packed.Reader) {
					hinted := &barrier.HintedReader{Reader: countingReader{s, func(int) { read++ }}, Place: hasher.Owner("ada"), Known: known}
					if resp, _, _ := readFrom(b.state, hinted, b.request("ada", list(namespace, 20)), 0, nil); resp.Results[0].Records.Len() > 0 {
						t.Errorf("%s is not empty", namespace)
					}
					if hinted.Gain > 0 {
						known = known.With(hinted.Found)
					}
				})
			}
			return read
		}
		listBoth()
		b.version, b.orders.Fences.App = 2, 2 // any order may void the gaps, and they must then be found anew
		b.obey()
		listBoth()
		return listBoth()
	})
}

func TestOwnersAreListedBeforeTheirRowsAreConverted(t *testing.T) {
	b := newBenchAt(t, 1)
	b.ok("ada", put("k", `1`, forever))
	b.fenceStore(memory.StrictVersion)
	for range 2 {
		if got := b.ok("", wire.Op{Kind: wire.ListOwners, Limit: 100}); got.Records.Len() != 1 {
			t.Errorf("the list has %d owners", got.Records.Len())
		}
		b.sweep()
	}
}

func TestAResentPutCostsTheSameAfterAnyNumberOfErases(t *testing.T) {
	staysFlat(t, 200, func(b *bench, erases int) int {
		b.wait(time.Hour)
		b.ok("ada", resendable("kept"), resendable("erased"))
		b.ok("ada", on(wire.EraseKey, "erased"))
		b.eraseAbsent(erases)
		return b.keysOf(func() {
			b.ok("ada", resendable("kept"))
			b.refused(memory.RecentlyErased, b.request("ada", resendable("erased")))
		})
	})
}

func TestNotesThatTheTargetLacksBurdenNoEntry(t *testing.T) {
	order := func(b *bench, stream uint64) {
		b.orders.Backup = wire.BackupOrder{Step: stream, Stream: wire.Stream{ID: stream}}
		b.obey()
	}
	staysFlat(t, 2000, func(b *bench, notes int) int {
		order(b, 1)
		b.eraseAbsent(notes)
		keys := b.keysOf(func() {
			b.splitAt("bob")
			order(b, 2)
		})
		if kept := b.dump(kv.Span{Start: layout.JournalNote(b.id, 0), End: layout.JournalNote(b.id, 1<<40)}); len(kept) != 1 {
			t.Errorf("the new journal has %d notes", len(kept))
		}
		return keys
	})
}

func TestARememberedRunOfDeadRowsHidesNoLiveOne(t *testing.T) {
	b := newCountingBench(t)
	b.fill("ada", "chat/capped/early", 300, forever)
	b.ok("ada", put("chat/between", `1`, forever))
	b.fill("ada", "chat/capped/late", 400, forever)
	b.bindPolicy("chat/capped", 1, 0)
	b.apply(b.wait(time.Minute), &wire.Entry{Kind: wire.TimeEntry})
	var known barrier.Gaps
	for want := 1; want <= 3; want++ {
		b.view(func(s packed.Reader) {
			hinted := &barrier.HintedReader{Reader: s, Place: hasher.Owner("ada"), Known: known}
			resp, _, _ := readFrom(b.state, hinted, b.request("ada", list("chat", 20)), 0, nil)
			if got := resp.Results[0].Records.Len(); got != want || want == 1 && hinted.Gain == 0 {
				t.Fatalf("the list has %d records, want %d; its run spares %d rows", got, want, hinted.Gain)
			}
			if hinted.Gain > 0 {
				known = known.With(hinted.Found)
			}
		})
		b.ok("ada", put(fmt.Sprint("chat/new", want), `1`, forever))
	}
}
