package shard_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A graphRun notes ana's reads and deletes as a LangGraph store does. Its bench acts for everyone else.
type graphRun struct {
	*bench
	guard wire.Guard
}

// newRun begins with "facts/f", which is derived from "turns/1", and two plain records.
func newRun(t *testing.T) *graphRun {
	b := newBench(t)
	b.ok("ana", put("turns/1", `{}`, forever), put("facts/a", `{}`, forever), put("facts/b", `{}`, forever), deriving("facts/f", source("turns/1")))
	return runOn(b)
}

func runOn(b *bench) *graphRun {
	first := b.send(b.request("ana", on(wire.Get, "absent")))
	return &graphRun{b, wire.Guard{OwnerID: first.Place, Epoch: first.Epoch, Era: first.Era}}
}

func (r *graphRun) read(op wire.Op) {
	r.Helper()
	resp := r.send(r.request("ana", op))
	if resp.Err != nil || resp.Results[0].Records.Len() == 0 {
		r.Fatalf("the run has read nothing: %v", resp.Err)
	}
	for _, record := range records(resp.Results[0]) {
		r.guard.Reads = append(r.guard.Reads, wire.Read{
			Basis: wire.Basis{Source: record.Source(), Epoch: resp.Epoch},
			Era:   resp.Era, Revision: record.Revision, Derived: record.Derived || len(record.Ancestors) > 0, Ancestors: record.Ancestors,
		})
	}
}

func (r *graphRun) gets(path string) { r.Helper(); r.read(on(wire.Get, path)) }
func (r *graphRun) searches()        { r.Helper(); r.read(list("facts", wire.MaxLimit)) }

func (r *graphRun) deletes(path string) {
	resp := r.send(r.request("ana", on(wire.EraseKey, path)))
	r.guard.Deletes = append(r.guard.Deletes, wire.Deleted{Basis: wire.Basis{Source: source(path), Epoch: resp.Results[0].Epoch}, Era: resp.Era})
}

func (r *graphRun) guarded(ops []wire.Op) *wire.Request {
	req := r.request("ana", ops...)
	req.Guard = &r.guard
	return req
}

func (r *graphRun) saves(ops ...wire.Op) {
	r.Helper()
	resp := r.send(r.guarded(ops))
	if resp.Err != nil {
		r.Fatal(resp.Err)
	}
	for i, op := range ops {
		if op.Kind == wire.EraseKey {
			deleted := wire.Basis{Source: memory.Source{Namespace: op.Namespace, Key: op.Key}, Epoch: resp.Results[i].Epoch}
			r.guard.Deletes = append(r.guard.Deletes, wire.Deleted{Basis: deleted, Era: resp.Era})
		}
	}
}

// isRefused also checks that nothing has changed.
func (r *graphRun) isRefused(why string, ops ...wire.Op) {
	r.Helper()
	revisions := func() (all []uint64) {
		for _, record := range records(r.ok("ana", list("", wire.MaxLimit))) {
			all = append(all, record.Revision)
		}
		return all
	}
	before := revisions()
	if err := r.refused(memory.StaleEpoch, r.guarded(ops)).Err; !strings.Contains(err.Message, why) {
		r.Fatalf("got %v, want %q", err, why)
	}
	if after := revisions(); !slices.Equal(before, after) {
		r.Fatalf("a refused request has changed the revisions from %v to %v", before, after)
	}
}

func (r *graphRun) erase(path string) { r.ok("ana", on(wire.EraseKey, path)) }

// resaves gives a record just these sources.
func (r *graphRun) resaves(path string, sources ...string) {
	op := put(path, `{}`, forever)
	for _, each := range sources {
		op.Sources = append(op.Sources, source(each))
	}
	r.ok("ana", op)
}

func (r *graphRun) expire(path string) {
	touch := on(wire.Touch, path)
	touch.Lifetime = ttl(time.Second)
	r.ok("ana", touch)
	r.wait(time.Minute)
}

func (r *graphRun) hasAncestors(path string, keys ...string) {
	r.Helper()
	var got []string
	for _, ancestor := range records(r.ok("ana", on(wire.Get, path)))[0].Ancestors {
		got = append(got, ancestor.Key)
	}
	if slices.Sort(got); !slices.Equal(got, keys) {
		r.Fatalf("%s has the ancestors %q, want %q", path, got, keys)
	}
}

func (r *graphRun) openRekey(from, to string) { r.run(renaming(from, to), wire.Check, wire.Move) }

func copyOf(path string) wire.Op {
	op := put(path, `"copy"`, forever)
	op.KeepSources = true
	return op
}

// eachRead tells a story of a run that has got "facts/f", and of one that knows it only from a search.
func eachRead(t *testing.T, story func(r *graphRun, knowsSources bool)) {
	for name, read := range map[string]func(*graphRun){
		"get":            func(r *graphRun) { r.gets("facts/f") },
		"search and get": func(r *graphRun) { r.searches(); r.gets("facts/f") },
		"search":         (*graphRun).searches,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRun(t)
			read(r)
			story(r, name != "search")
		})
	}
}

// eachOf runs each variant of a story after each kind of read.
func eachOf(t *testing.T, variants map[string]func(*graphRun), story func(r *graphRun, variant func(), knowsSources bool)) {
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) {
			eachRead(t, func(r *graphRun, knowsSources bool) { story(r, func() { variant(r) }, knowsSources) })
		})
	}
}

func TestAGuardNeedsStoreFloor5(t *testing.T) {
	r := runOn(newBenchAt(t, memory.MendedVersion))
	r.refused(memory.NeedsFloor, r.guarded([]wire.Op{copyOf("summary")}))
	r.fenceStore(memory.PlainVersion)
	r.saves(copyOf("summary"))
}

func TestARunSavesNothingOnceItsOwnerIsErased(t *testing.T) {
	r := newRun(t)
	r.erase("facts/a")
	r.ok("ana", eraseNamespace("facts"))
	r.saves(copyOf("summary"))
	r.ok("ana", wire.Op{Kind: wire.EraseOwner})
	r.isRefused("owner was erased", copyOf("summary"))
	r.saves(on(wire.EraseKey, "summary"))
	runOn(r.bench).saves(copyOf("summary"))

	other := r.guarded([]wire.Op{copyOf("summary")})
	other.Owner = "bea"
	r.refused(memory.Conflict, other)
}

func TestAReadTellsWhenItsOwnerWasErased(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	wantErasedAt := func(owner string, want memory.Time) {
		t.Helper()
		for _, ops := range [][]wire.Op{{on(wire.Get, "k")}, {list("", 1)}, {on(wire.Get, "k"), put("k", `{}`, forever)}} {
			if got := b.send(b.request(owner, ops...)).OwnerErasedAt; got != want {
				t.Errorf("a read says that %s was erased at %s, want %s", owner, got, want)
			}
		}
	}
	erasedAt := b.ok("ana", wire.Op{Kind: wire.EraseOwner}).ExpiresAt
	wantErasedAt("ana", 0)
	b.fenceStore(memory.PlainVersion)
	for _, owner := range []string{"ana", "bea"} {
		b.ok(owner, on(wire.EraseKey, "k"))
		b.ok(owner, eraseNamespace("facts"))
	}
	wantErasedAt("ana", erasedAt)
	wantErasedAt("bea", 0)
}

func TestARunSavesNothingOnceANamespaceThatItReadIsErased(t *testing.T) {
	eachRead(t, func(r *graphRun, _ bool) {
		r.ok("ana", eraseNamespace("unread"))
		r.deletes("facts/f") // it still stands for its namespace
		r.saves(copyOf("summary"))
		r.openRekey("facts", "kept")
		r.ok("ana", eraseNamespace("kept"))
		r.isRefused("namespace", copyOf("summary"))
	})
}

func TestACopyKeepsItsSourcesWhateverOthersDoThatKeepsThem(t *testing.T) {
	eachOf(t, map[string]func(*graphRun){
		"nothing": func(*graphRun) {},
		"change":  func(r *graphRun) { r.ok("ana", copyOf("facts/f")) },
		"touch": func(r *graphRun) {
			r.ok("ana", wire.Op{Kind: wire.Touch, Namespace: ns("facts"), Key: "f", Lifetime: forever})
		},
		"delete another": func(r *graphRun) { r.resaves("summary", "facts/b"); r.erase("facts/b"); r.resaves("facts/b") },
		"name it again":  func(r *graphRun) { r.resaves("facts/f", "turns/1") },
	}, func(r *graphRun, others func(), _ bool) {
		for range 2 {
			others()
			r.saves(put("facts/f", `{}`, forever), copyOf("facts/f"))
		}
		r.openRekey("facts", "kept")
		r.saves(copyOf("kept/f"))
		r.hasAncestors("facts/f", "1")
	})
}

func TestARunPutsBackNoDerivedItemThatHasGone(t *testing.T) {
	eachOf(t, map[string]func(*graphRun){
		"with its source": func(r *graphRun) { r.erase("turns/1") },
		"expired":         func(r *graphRun) { r.expire("facts/f") },
		"deleted":         func(r *graphRun) { r.erase("facts/f") },
	}, func(r *graphRun, goes func(), _ bool) {
		goes()
		r.openRekey("facts", "kept")
		r.isRefused("has gone", copyOf("facts/f"))
		r.isRefused("has gone", copyOf("kept/f"))
		r.resaves("turns/1")
		r.resaves("facts/f", "turns/1")
		r.gets("facts/f")
		r.isRefused("has gone", copyOf("facts/f"))
		r.saves(copyOf("facts/a"), copyOf("summary"))
	})
}

func TestARunsOwnDeleteStartsAnItemAfresh(t *testing.T) {
	for _, deleted := range []string{"facts/f", "kept/f"} {
		for _, saved := range []string{"facts/f", "kept/f"} {
			eachRead(t, func(r *graphRun, _ bool) {
				r.openRekey("facts", "kept")
				r.saves(on(wire.EraseKey, deleted), copyOf(saved))
				r.hasAncestors(saved)
				r.deletes(deleted)
				r.saves(copyOf(saved))

				// What it reads after that is held again.
				r.resaves(saved, "facts/a")
				r.gets(saved)
				r.resaves(saved)
				r.saves(copyOf(saved))
				r.hasAncestors(saved, "a")
			})
		}
	}
}

func TestNoBatchDeletesASourceAndSavesItsCopy(t *testing.T) {
	for _, deleted := range []string{"turns/1", "talk/1"} {
		eachRead(t, func(r *graphRun, _ bool) {
			r.openRekey("turns", "talk")
			r.isRefused("has gone", on(wire.EraseKey, deleted), copyOf("facts/f"))
			r.resaves("facts/f")
			r.isRefused("source", on(wire.EraseKey, deleted), copyOf("facts/f"))
		})
	}
}

func TestACopyGetsBackTheSourcesThatItsItemHasLostOrIsRefused(t *testing.T) {
	for _, sources := range [][]string{nil, {"facts/a"}} {
		eachRead(t, func(r *graphRun, knowsSources bool) {
			r.resaves("facts/f", sources...)
			r.erase("facts/b")
			r.gets("facts/f")
			if !knowsSources {
				r.isRefused("gets the item", copyOf("facts/f"))
				r = runOn(r.bench)
				r.gets("facts/f")
				r.saves(copyOf("facts/f"))
				return
			}
			for range 2 {
				r.saves(on(wire.EraseKey, "absent"), copyOf("facts/f"))
			}
			r.hasAncestors("facts/f", []string{"1", "a"}[:1+len(sources)]...)
			r.erase("turns/1")
			r.holds("ana", "facts/a")
		})
	}
}

func TestACopyGetsBackASourceWhoseNameIsRetired(t *testing.T) {
	r := newRun(t)
	r.gets("facts/f")
	r.resaves("facts/f")
	r.run(renaming("turns", "talk"), wire.Check, wire.Move, wire.Commit)
	r.saves(copyOf("facts/f"))
	r.erase("talk/1")
	r.holds("ana", "facts/b", "facts/a")
}

func TestNoCopyIsSavedOnceASourceThatItsItemLostIsErased(t *testing.T) {
	eachOf(t, map[string]func(*graphRun){
		"its key":        func(r *graphRun) { r.erase("turns/1") },
		"its namespace":  func(r *graphRun) { r.ok("ana", eraseNamespace("turns")) },
		"by the run":     func(r *graphRun) { r.deletes("turns/1") },
		"its other name": func(r *graphRun) { r.openRekey("turns", "talk"); r.erase("talk/1") },
	}, func(r *graphRun, erase func(), _ bool) {
		r.resaves("facts/f")
		erase()
		r.isRefused("source", copyOf("facts/f"))
		r.resaves("turns/1")
		r.resaves("facts/f", "turns/1") // another of that name
		r.gets("facts/f")
		r.isRefused("source", copyOf("facts/f"))
	})
}

func TestARunPutsBackAPlainItemUnlessItMayHaveGoneWithASource(t *testing.T) {
	r := newRun(t)
	r.gets("facts/a")
	r.gets("facts/b")
	r.expire("facts/a")
	r.erase("absent")
	r.saves(copyOf("facts/a"))

	r.resaves("facts/a", "turns/1")
	r.erase("facts/b")
	r.erase("turns/1")
	r.isRefused("has gone", copyOf("facts/a"))
	r.resaves("facts/a")
	r.gets("facts/a")
	r.isRefused("has gone", copyOf("facts/a"))

	r.isRefused("another has erased", copyOf("facts/b"))
	r.resaves("facts/b")
	r = runOn(r.bench)
	r.gets("facts/b")
	r.resaves("facts/b", "facts/a")
	r.gets("facts/b")
	r.saves(copyOf("facts/b"))
	r.erase("facts/b")
	r.isRefused("has gone", copyOf("facts/b")) // it was read as derived too
}

func TestARunPutsBackNoItemThatAnotherHasErased(t *testing.T) {
	for _, erased := range []string{"facts/a", "kept/a"} {
		r := newRun(t)
		r.searches()
		r.openRekey("facts", "kept")
		r.erase(erased)
		r.isRefused("another has erased", copyOf("facts/a"))
		r.resaves("facts/a")
		r.isRefused("another has erased", copyOf("kept/a"))
		r.saves(copyOf("facts/b"), copyOf("summary"))
		r.deletes("facts/a")
		r.isRefused("another has erased", copyOf("facts/a"))
	}
}

func TestAtFloor6ARunPutsBackNoErasedItem(t *testing.T) {
	for _, erased := range []string{"facts/a", "kept/a"} {
		r := runOn(newBenchAt(t, memory.WholeVersion))
		wantRefused := func(want bool, ops ...wire.Op) {
			t.Helper()
			if err := r.sendScreened(r.guarded(ops)); (err != nil) != want || want && !strings.Contains(err.Message, "another has erased") {
				t.Errorf("after the erase of %s the put gets %v", erased, err)
			}
		}
		r.resaves("facts/a")
		r.resaves("facts/b")
		r.searches()
		r.openRekey("facts", "kept")
		r.erase(erased)
		wantRefused(true, copyOf("facts/b"), copyOf("facts/a"))
		r.resaves("facts/a")
		wantRefused(true, copyOf("kept/a"))
		wantRefused(false, copyOf("facts/b"), copyOf("summary"))
		wantRefused(false, on(wire.EraseKey, "facts/a"), copyOf("facts/a"))
		r.deletes("facts/a")
		wantRefused(false, copyOf("facts/a"))
	}
}

func TestABatchWithAnErasedItemNamesItsFirstFailure(t *testing.T) {
	for _, floor := range []memory.Version{memory.WholeVersion, memory.StoreVersion} {
		r := runOn(newBenchAt(t, floor))
		r.resaves("facts/a")
		r.searches()
		r.erase("facts/a")
		for checked, want := range map[string]memory.Code{"absent": memory.NotFound, "draft": memory.StaleEpoch} {
			ops := []wire.Op{copyOf("draft"), on(wire.CheckKey, checked), copyOf("facts/a")}
			if err := r.sendScreened(r.guarded(ops)); err == nil || err.Code != want {
				t.Errorf("at floor %d the batch gets %v, want %s", floor, err, want)
			}
		}
		r.holds("ana")
	}
}

// runAfterChain has read 100 records, whose paths have their numbers, and has missed an erase of another.
func runAfterChain(t *testing.T, path string) *graphRun {
	b := newBench(t)
	for i := range 125 {
		b.rekey(fmt.Sprintf("v%d>v%d", i, i+1))
	}
	b.each(100, func(i int) wire.Op { return put(fmt.Sprintf(path, i), "1", forever) })
	r := runOn(b)
	r.read(list("v125", wire.MaxLimit))
	r.erase("other/1")
	return r
}

func TestAGuardOfAHundredNamespacesHoldsAfterAChainOfRekeys(t *testing.T) {
	if openbug.Reproduces(t, "too_large") {
		return
	}
	runAfterChain(t, "v125/%d/k").saves(copyOf("summary"))
}

func TestAGuardOfAHundredReadsHoldsAfterAChainOfRekeys(t *testing.T) {
	r := runAfterChain(t, "v125/%d")
	r.saves(copyOf("summary"))
	r.ok("ana", eraseNamespace("v0"))
	r.isRefused("a namespace that the run has read", copyOf("summary"))
}

func TestAGetTellsTheLastEraseOfItsName(t *testing.T) {
	b := newBench(t)
	wantLast := func(path string, want wire.Result) {
		t.Helper()
		get := on(wire.Get, path)
		get.ErasedWithin = time.Minute
		if got := b.ok("ana", get); got.Epoch != want.Epoch || got.ExpiresAt != want.ExpiresAt {
			t.Errorf("%s was last erased in epoch %d at %s, want %d at %s", path, got.Epoch, got.ExpiresAt, want.Epoch, want.ExpiresAt)
		}
	}
	wantLast("chats/1/k", wire.Result{})
	b.run(renaming("chats", "talks"), wire.Check, wire.Move)
	owner := b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	b.ok("ana", eraseNamespace("chats/1"))
	all, one := b.ok("ana", eraseNamespace("chats")), b.ok("ana", eraseNamespace("talks/1"))
	key := b.ok("ana", on(wire.EraseKey, "chats/1/other"))
	b.wait(50 * time.Second)
	b.sweep()
	wantLast("chats/1/k", one)
	wantLast("chats/1/other", key)
	wantLast("chats/2/k", all)
	wantLast("k", owner)
	b.wait(20 * time.Second)
	wantLast("chats/1/k", wire.Result{})
}

func TestAGuardKnowsOfNoSourcesFromBeforeStoreFloor5(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.ok("ana", put("turns/1", `{}`, forever), deriving("facts/f", source("turns/1")))
	r := runOn(b)
	r.searches()
	r.ok("ana", copyOf("facts/f"))
	r.fenceStore(memory.PlainVersion)
	r.isRefused("gets the item", copyOf("facts/f"))
}

func TestAGuardTrustsNoRevisionThatARestoreLost(t *testing.T) {
	k := newKept(t)
	k.ok("ana", put("turns/1", `{}`, forever), put("turns/2", `{}`, forever), deriving("facts/f", source("turns/1")))
	erasedAt := k.ok("bea", wire.Op{Kind: wire.EraseOwner}).ExpiresAt
	k.backUp()
	k.ok("ana", deriving("facts/f", source("turns/1"), source("turns/2")))
	r := runOn(k.bench)
	r.searches()

	r.bench = k.restored().bench
	r.fenceStore(memory.StoreVersion)
	r.isRefused("gets the item", copyOf("facts/f"))
	if got := r.send(r.request("bea", on(wire.Get, "k"))).OwnerErasedAt; got < erasedAt {
		t.Errorf("a read says that the owner was erased at %s, and not at %s", got, erasedAt)
	}
}

func TestOnlyARekeyOfRowsNeedsTheWholeGuard(t *testing.T) {
	r := newRun(t)
	for part := range wire.MaxGuarded / wire.MaxLimit {
		r.fill("ana", strconv.Itoa(part), wire.MaxLimit, forever)
		r.read(list(strconv.Itoa(part), wire.MaxLimit))
	}
	r.searches()
	r.erase("turns/1")
	r.guard.Partial = true
	r.saves(copyOf("summary"))
	r.openRekey("facts", "kept")
	r.refused(memory.Conflict, r.guarded([]wire.Op{copyOf("summary")}))
	r.guard.Partial = false
	r.saves(copyOf("summary"))
	r.isRefused("has gone", copyOf("kept/f"))

	r.guard.Reads = slices.Repeat(r.guard.Reads, 2)
	r.refused(memory.TooLarge, r.guarded([]wire.Op{copyOf("summary")}))
}

func TestAGuardMayBePartialUnlessARekeyWasOpenDuringItsRun(t *testing.T) {
	before := newRun(t)
	before.openRekey("facts", "kept")
	during := runOn(before.bench)
	during.guard.Partial = true
	during.refused(memory.Conflict, during.guarded([]wire.Op{copyOf("summary")}))
	before.run(renaming("facts", "kept"), wire.Commit)
	after := runOn(before.bench)
	before.guard.Partial, after.guard.Partial = true, true
	for _, r := range []*graphRun{before, during} {
		r.refused(memory.Conflict, r.guarded([]wire.Op{copyOf("summary")}))
	}
	after.saves(copyOf("summary"))
}

// No re-key reuses a name that one has retired, but it may take one whose record has gone.
func TestARunIsRefusedOnceANameThatItReadIsAnotherRecords(t *testing.T) {
	for _, name := range []string{"facts", "turns"} {
		b := newBench(t)
		b.ok("ana", put("chat/1", `{}`, forever), deriving("other/f", source("chat/1")))
		b.ok("ana", put("turns/1", `{}`, forever), deriving("facts/f", source("turns/1")))
		r := runOn(b)
		r.gets("facts/f")
		if name == "facts" {
			r.erase("turns/1")
		} else {
			r.resaves("facts/f")
			r.expire("turns/1")
		}
		r.openRekey("other", name)
		r.isRefused("another item", copyOf("facts/f"))

		r = runOn(b)
		r.gets(name + "/f")
		r.saves(copyOf(name+"/f"), copyOf("facts/f"))
	}
}

func TestADeleteDoesNotCountForARecordThatGotItsNameLater(t *testing.T) {
	eachRead(t, func(r *graphRun, _ bool) {
		r.deletes("kept/f")
		r.erase("turns/1")
		r.openRekey("facts", "kept")
		r.isRefused("has gone", copyOf("kept/f"))
	})
}

func TestARunOutlastsTheStartOfARekeyAndTheRaiseOfTheFloor(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.ok("ana", put("turns/1", `{}`, forever), deriving("facts/f", source("turns/1")))
	b.run(renaming("facts", "kept"), wire.Check, wire.Move, wire.Commit)
	r := runOn(b)
	r.gets("kept/f")
	r.fenceStore(memory.PlainVersion)
	r.saves(copyOf("kept/f"))
	r.gets("kept/f")
	r.openRekey("kept", "moved")
	r.gets("moved/f")
	r.saves(copyOf("moved/f"), copyOf("kept/f"))
	r.hasAncestors("kept/f", "1")
}

func TestARunPutsManyDerivedItemsUnderTheirOtherNames(t *testing.T) {
	const count = 450
	for _, afresh := range []bool{false, true} {
		r := newRun(t)
		var facts, deletes, copies []wire.Op
		for i := range count {
			key := strconv.Itoa(i)
			facts = append(facts, deriving("old/"+key, source("turns/1")))
			deletes, copies = append(deletes, on(wire.EraseKey, "old/"+key)), append(copies, copyOf("new/"+key))
		}
		r.ok("ana", facts...)
		r.openRekey("old", "new")
		r.read(list("old", count))
		r.erase("absent")
		want := 0
		if afresh {
			copies, want = append(deletes, copies...), count
		}
		r.saves(copies...)
		r.erase("turns/1")
		if left := r.ok("ana", list("new", wire.MaxLimit)).Records; left.Len() != want {
			t.Errorf("%d copies outlive the source, want %d", left.Len(), want)
		}
	}
}

func TestACopyUnderItsOtherNameGetsBackItsSourcesUnlessOneIsErased(t *testing.T) {
	r := newRun(t)
	r.openRekey("facts", "kept")
	r.gets("facts/f")
	r.resaves("facts/f")
	r.gets("kept/f")
	r.saves(copyOf("kept/f"))
	r.hasAncestors("kept/f", "1")
	r.resaves("facts/f")
	r.erase("turns/1")
	r.isRefused("source", copyOf("kept/f"))
}

func TestARunsDeleteTakesNoSourcesFromALaterItem(t *testing.T) {
	r := newRun(t)
	r.gets("facts/a")
	r.deletes("facts/a")
	r.resaves("facts/a", "turns/1")
	r.saves(copyOf("facts/a"))
	r.hasAncestors("facts/a", "1")
}

func TestAnItemThatWasReadStandsForItsNamespaceThoughARekeyChangesItsKey(t *testing.T) {
	r := newRun(t)
	r.ok("ana", put("notes/1", `{}`, forever))
	move := notesToEpisodic
	move.Version = 1
	r.run(move, wire.Check, wire.Move)
	r.gets("notes/1")
	r.deletes("notes/1")
	r.saves(copyOf("summary"))
	r.ok("ana", eraseNamespace("episodic"))
	r.isRefused("namespace", copyOf("summary"))
}
