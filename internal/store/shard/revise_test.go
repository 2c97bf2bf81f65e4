package shard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func summaryAfter(epoch uint64) wire.Op {
	op := put("summary", `{}`, forever)
	op.IfOwnerEpoch = &epoch
	return op
}

// changed puts a copy of a record that was read before any erase.
func changed(path string) wire.Op {
	op := put(path, `{"changed": true}`, forever)
	op.KeepSources, op.IfSourcesEpoch = true, new(uint64(0))
	return op
}

func TestOnlyAnOwnerEraseFailsIfOwnerEpoch(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.refused(memory.NeedsFloor, b.request("ana", summaryAfter(0)))

	b.fenceStore(memory.StrictVersion)
	b.ok("ana", on(wire.EraseKey, "turns/1"))
	b.ok("ana", eraseNamespace("scratch"))
	b.ok("ana", summaryAfter(0))
	erased := b.ok("ana", wire.Op{Kind: wire.EraseOwner}).Epoch
	b.ok("ana", on(wire.EraseKey, "turns/2"))
	b.refused(memory.StaleEpoch, b.request("ana", summaryAfter(erased-1)))
	b.holds("ana")
	b.ok("ana", summaryAfter(erased))
}

func TestARestoreDoesNotHideAnEraseFromAnEpochCondition(t *testing.T) {
	k := newKeptAt(t, 1)
	k.fenceStore(memory.StrictVersion)
	k.ok("ana", put("turns/1", `{}`, forever), deriving("facts/a", source("turns/1")))
	k.backUp()
	k.ok("ana", on(wire.EraseKey, "turns/1"))
	erased := k.ok("ana", wire.Op{Kind: wire.EraseOwner}).Epoch

	n := k.restored()
	n.fenceStore(memory.StrictVersion)
	n.refused(memory.StaleEpoch, n.request("ana", summaryAfter(erased-1)))
	n.refused(memory.StaleEpoch, n.request("ana", changed("facts/a")))
	n.ok("ana", on(wire.EraseKey, "turns/2"))
	n.ok("ana", summaryAfter(erased))
}

func TestAChangedRecordKeepsItsSources(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.ok("ana", put("turns/1", `{}`, ttl(time.Minute)), put("turns/2", `{}`, forever), put("plain", `{}`, forever))
	b.ok("ana", deriving("facts/a", source("turns/1")), deriving("facts/b", source("turns/2")))
	b.wait(2 * time.Minute)
	for range memory.MaxDepth + 1 {
		b.ok("ana", changed("facts/a"))
	}
	b.ok("ana", on(wire.EraseKey, "plain"))
	b.ok("ana", changed("plain")) // it went by an erase that took no derived record

	b.ok("ana", on(wire.EraseKey, "turns/1"))
	b.refused(memory.StaleEpoch, b.request("ana", changed("facts/a")))
	b.ok("ana", changed("facts/b"))
	b.holds("ana", "facts/b", "plain", "turns/2")
}

// atEachFloor gives a test a way to expect the answer to one put.
func atEachFloor(t *testing.T, test func(b *bench, gets func(memory.Code, wire.Op))) {
	eachFence(t, func(b *bench) {
		test(b, func(want memory.Code, op wire.Op) {
			b.Helper()
			if err := b.send(b.request("ana", op)).Err; (err == nil) != (want == "") || err != nil && err.Code != want {
				b.Fatalf("the put of %s got %v, want %q", op.Key, err, want)
			}
		})
	})
}

func TestAChangeIsRefusedOnceItsRecordWentWithASourceAndWasSavedAnew(t *testing.T) {
	atEachFloor(t, func(b *bench, gets func(memory.Code, wire.Op)) {
		b.ok("ana", put("turns/1", `{}`, forever), put("plain", `{}`, forever), deriving("facts/a", source("turns/1")))
		erased := b.ok("ana", on(wire.EraseKey, "turns/1")).Epoch
		b.ok("ana", put("facts/a", `"fresh"`, forever), put("plain", `"overwritten"`, forever))
		gets(memory.StaleEpoch, changed("facts/a"))
		gets("", changed("plain"))
		readAgain := changed("facts/a")
		readAgain.IfSourcesEpoch = &erased
		gets("", readAgain)
	})
}

func TestARepeatOfARefusedRevivalGetsThatRefusal(t *testing.T) {
	for _, fence := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		b := newBenchAt(t, fence)
		b.ok("ana", put("turns/1", `{}`, forever), put("turns/2", `{}`, forever), deriving("facts/a", source("turns/1")))
		b.ok("ana", on(wire.EraseKey, "turns/1"))
		b.ok("ana", put("facts/a", `"fresh"`, forever))
		batch := b.request("ana", deriving("facts/b", source("turns/2")), changed("facts/a"))
		first := b.send(batch).Err
		second := b.send(batch).Err
		b.ok("ana", on(wire.EraseKey, "turns/2"))
		for _, got := range []*memory.Error{first, second, b.send(batch).Err} {
			if got == nil || got.Code != memory.StaleEpoch {
				t.Errorf("at version %d, an attempt got %v, and the first %v", fence, got, first)
			}
		}
	}
}

func TestAChangeIsRefusedOnceItsRecordWentWithASourceAndWasImportedAnew(t *testing.T) {
	atEachFloor(t, func(b *bench, gets func(memory.Code, wire.Op)) {
		b.ok("ana", put("turns/1", `{}`, forever), put("plain", `{}`, forever), deriving("facts/a", source("turns/1")))
		b.imports(b.foreign("imported", 1), wire.LineSaved)
		b.ok("ana", on(wire.EraseKey, "turns/1"))
		b.wait(time.Hour)
		line := b.foreign("facts/a", 1)
		line.Line.CreatedAt = b.now.Add(-24 * time.Hour)
		b.imports(line, wire.LineSaved)
		b.ok("ana", put("plain", `"overwritten"`, forever))
		gets(memory.StaleEpoch, changed("facts/a"))
		gets("", changed("plain"))
		gets("", changed("imported"))
	})
}

func TestAnEraseInItsOwnBatchFailsNoChangeOfAnotherRecord(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.ok("ana", put("turns/1", `{}`, forever), put("plain", `{}`, forever), deriving("facts/a", source("turns/1")))
	b.ok("ana", on(wire.EraseKey, "turns/1"), changed("plain"))
}

func TestNoStaleCopyGetsThroughBehindALockThatHasExpired(t *testing.T) {
	lock := put("lock", `{}`, forever)
	lock.IfRevision = new(uint64(0))
	erase, anew := on(wire.EraseKey, "turns/1"), put("facts/a", `"fresh"`, forever)
	for name, c := range map[string]struct {
		before, batch []wire.Op
		want          memory.Code
	}{
		"after an erase":         {[]wire.Op{erase, anew}, []wire.Op{lock, changed("facts/a")}, memory.StaleEpoch},
		"saved anew in its own":  {[]wire.Op{erase}, []wire.Op{lock, anew, changed("facts/a")}, memory.StaleEpoch},
		"erased in its own":      {nil, []wire.Op{lock, erase, anew, changed("facts/a")}, memory.StaleEpoch},
		"of another record":      {[]wire.Op{erase}, []wire.Op{lock, changed("plain")}, ""},
		"twice, beside an erase": {nil, []wire.Op{lock, erase, changed("plain"), changed("plain")}, ""},
	} {
		b := newBench(t)
		b.ok("ana", put("turns/1", `{}`, forever), put("plain", `{}`, forever), deriving("facts/a", source("turns/1")), put("lock", `{}`, memory.Lifetime{TTL: time.Second}))
		for _, op := range c.before {
			b.ok("ana", op)
		}
		var got memory.Code
		b.wait(2 * time.Second)
		if err := b.send(b.request("ana", c.batch...)).Err; err != nil {
			got = err.Code
		}
		if got != c.want {
			t.Errorf("%s, the copy got %q, want %q", name, got, c.want)
		}
	}
}

func TestABatchThatPutsUnderARetiredNameIsRefusedForThat(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.run(renaming("facts", "kept"), wire.Check, wire.Move, wire.Commit)
	b.leadsTo(memory.NameRetired, "retired", "ana", on(wire.EraseKey, "turns/1"), put("facts/a", `{}`, forever), changed("kept/a"))
}

func TestVersion3AppliesTheRevivalsThatItHasLogged(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.ok("ana", put("turns/1", `{}`, forever), deriving("facts/a", source("turns/1")))
	b.ok("ana", resendableChange("facts/a"))
	b.ok("ana", on(wire.EraseKey, "turns/1"))
	b.ok("ana", resendableChange("facts/a"))
	b.ok("ana", changed("facts/a"))
}

func TestAChangeIsRefusedBeforeTheSweeperHasReachedItsRecord(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.ok("ana", put("turns/1", `{}`, forever), put("other/1", `{}`, forever), deriving("facts/a", source("turns/1")))
	b.fan("ana", "turns/newer", 2000, "turns/1") // which go first, and by their own names
	b.ok("ana", eraseNamespace("turns"))
	b.refused(memory.StaleEpoch, b.request("ana", changed("facts/a")))
}

func basedOn(path string, epoch uint64) wire.Op {
	op := put("summary", `{}`, forever)
	op.BasedOn = []wire.Basis{{Source: source(path), Epoch: epoch}}
	return op
}

func TestAPutFailsIfANamespaceOfItsBasisWasErased(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.refused(memory.NeedsFloor, b.request("ana", basedOn("notes/a/1", 0)))

	b.fenceStore(memory.StrictVersion)
	read := b.ok("ana", eraseNamespace("notes")).Epoch
	b.ok("ana", on(wire.EraseKey, "notes/a/1"))
	b.ok("ana", eraseNamespace("notes/b"))
	b.ok("ana", eraseNamespace("notes/a/below"))
	b.ok("ana", basedOn("notes/a/1", read))
	for _, erase := range []wire.Op{eraseNamespace("notes/a"), eraseNamespace("notes"), {Kind: wire.EraseOwner}} {
		erased := b.ok("ana", erase).Epoch
		b.refused(memory.StaleEpoch, b.request("ana", basedOn("notes/a/1", erased-1)))
		read = b.ok("ana", on(wire.EraseKey, "notes/a/1")).Epoch
		b.ok("ana", basedOn("notes/a/1", erased))
	}

	b.run(renaming("notes", "archive"), wire.Check, wire.Move, wire.Commit)
	b.ok("ana", eraseNamespace("archive"))
	b.refused(memory.StaleEpoch, b.request("ana", basedOn("notes/a/1", read)))
}

// The caller cannot know that the two names are one record, so its if_sources_epoch is later than any.
func TestAPutThatAsksIsToldOfItsBasisUnderAnotherName(t *testing.T) {
	copied, other := put("kept/a", `"copy"`, forever), put("kept/b", `"new"`, forever)
	copied.IfEpoch, other.IfEpoch = new(uint64(wire.LastEpoch)), new(uint64(wire.LastEpoch))
	// A batch's first put names them for all.
	other.BasedOn = []wire.Basis{{Source: source("kept/b")}, {Source: source("turns/1")}, {Source: source("facts/a")}}
	erase := on(wire.EraseKey, "turns/1")
	for _, floor := range []memory.Version{memory.StoreVersion, memory.MendedVersion} {
		for _, phases := range [][]wire.Phase{{wire.Check, wire.Move}, {wire.Check, wire.Move, wire.Commit}} {
			b := newBenchAt(t, floor)
			b.ok("ana", put("turns/1", `{}`, forever), deriving("facts/a", source("turns/1")))
			b.run(renaming("facts", "kept"), phases...)
			tells := func(pairs string, ops ...wire.Op) {
				t.Helper()
				err := b.send(b.request("ana", ops...)).Err
				if err == nil && pairs != "" || err != nil && (err.Code != memory.Conflict || !strings.HasSuffix(err.Message, "as operation=memory: "+pairs)) {
					t.Errorf("at floor %d after %v, got %v, want %q", floor, phases, err, pairs)
				}
			}
			tells("2=3", other, copied)
			tells("3=3 4=3", erase, other, copied, copied)
			tells("", erase)
			tells("2=3", other, copied) // though the record has gone
			tells("", other)

			unasked := copied
			unasked.IfEpoch = nil
			tells("", other, unasked)
		}
	}
}

func TestNoNumberOfDeletesFailsAPutOrHidesAnErase(t *testing.T) {
	k := newKeptAt(t, 1)
	k.fenceStore(memory.StrictVersion)
	for range 5 {
		k.ok("ana", slices.Repeat([]wire.Op{on(wire.EraseKey, "notes/1")}, wire.MaxOps)...)
		k.ship()
	}
	k.backUp()
	k.ok("ana", eraseNamespace("turns"))
	for _, b := range []*kept{k, k.restored()} {
		b.refused(memory.Unavailable, b.request("ana", basedOn("notes/1", 0))) // which indexes the first of them
		b.ok("ana", basedOn("notes/1", 0))
		b.refused(memory.StaleEpoch, b.request("ana", basedOn("turns/1", 0)))
	}
}

func TestAPutFailsIfItsNameHasGoneToAnotherOwner(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	summary := put("summary", `{}`, forever)
	summary.IfOwnerID = new(hasher.Owner("bea"))
	b.run(movingOwners("ana", "bea"), wire.Check, wire.Move)
	b.refused(memory.Conflict, b.request("bea", summary))
	b.holds("ana")
	summary.IfOwnerID = new(hasher.Owner("ana"))
	b.ok("bea", summary)
}
