package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// say puts a record that shares the lifetime of its first two labels.
func say(path string, lifetime memory.Lifetime) wire.Op {
	op := put(path, `{"n":1}`, lifetime)
	labels := op.Namespace.Labels()
	op.ExpiresWith = new(memory.NewNamespace(labels[:min(2, len(labels))]...))
	return op
}

func byKey(namespace string, limit int, order wire.KeyOrder) wire.Op {
	op := list(namespace, limit)
	op.Order = &order
	return op
}

// storesNothing checks that sweeps have left no row, no lifetime and no entry of an index.
func (b *bench) storesNothing() {
	b.Helper()
	b.sweep()
	lifetimes := layout.Lifetime(b.state.Place("ana"), memory.Hash{})
	spans := []kv.Span{kv.Under(lifetimes[:len(lifetimes)-len(memory.Hash{})]), kv.Under(kv.In(layout.ExpirySpace)), layout.PackedRows(wire.Everywhere)}
	listed := layout.Descendant(b.state.Place("ana"), memory.Hash{}, 0)
	spans = append(spans, kv.Under(listed[:len(lifetimes)-len(memory.Hash{})]))
	if left := b.dump(spans...); len(left) > 0 {
		b.Fatalf("%d keys are left, the first of which is %q", len(left), left[0].Key)
	}
}

func TestAThreadLivesFromItsLastWriteAndEndsAsOne(t *testing.T) {
	b := newBench(t)
	b.ok("ana", say("t/1/a", ttl(time.Minute)), say("t/2/a", ttl(time.Minute)), put("t/1/own", "1", ttl(time.Minute)))
	for _, prolong := range []wire.Op{say("t/1/deep/b", ttl(time.Minute)), touchFor("t/1/deep/b", ttl(time.Minute))} {
		b.wait(50 * time.Second)
		b.sweep()
		if written := b.ok("ana", prolong); b.record("t/1/a").ExpiresAt != written.ExpiresAt {
			t.Fatal("an earlier record does not show the thread's deadline")
		}
	}
	b.wait(50 * time.Second)
	(&site{bench: b, owner: "ana"}).renew("t/1/deep/b")
	b.wait(50 * time.Second)
	b.holds("ana", "t/1/deep/b", "t/1/a")
	b.wait(11 * time.Second)
	b.ok("ana", say("t/1/c", ttl(time.Minute)))
	b.holds("ana", "t/1/c")
	b.wait(2 * time.Minute)
	b.storesNothing()
}

func TestAShortenedThreadIsSweptInTime(t *testing.T) {
	for _, begunAnew := range []bool{false, true} {
		b := newBench(t)
		for i := range 300 {
			b.ok("ana", say(fmt.Sprint("t/1/", i), forever))
		}
		b.ok("ana", say("t/1/a", ttl(time.Minute)))
		b.wait(50 * time.Second)
		b.ok("ana", say("t/1/b", ttl(time.Minute)), on(wire.EraseKey, "t/1/a"), on(wire.EraseKey, "t/1/b"))
		b.wait(50 * time.Second)
		b.sweep()
		b.record("t/1/0")
		if b.wait(time.Minute); begunAnew {
			b.ok("ana", say("t/1/new", forever))
			b.sweep()
			b.holds("ana", "t/1/new")
			b.ok("ana", eraseNamespace("t/1"))
		}
		b.storesNothing()
	}
}

func TestAShortenedThreadMayBeDueTogetherWithItsRows(t *testing.T) {
	b := newBench(t)
	b.ok("ana", say("t/1/a", forever), say("t/1/b", ttl(time.Second)), say("t/1/c", ttl(time.Second)))
	b.wait(time.Minute)
	b.storesNothing()
}

func TestAPolicyCountsFromAThreadsLastWriteAndWhatItHidStaysHidden(t *testing.T) {
	for _, removed := range []string{"never", "before the next put", "after it"} {
		b := newBench(t)
		b.setPolicies(wire.Policy{Namespace: ns("t/1/capped"), MaxTTLSeconds: 60}, wire.Policy{Namespace: ns("other"), MaxTTLSeconds: 1})
		b.ok("ana", say("t/1/capped/a", forever))
		b.wait(50 * time.Second)
		b.ok("ana", say("t/1/b", forever))
		b.wait(50 * time.Second)
		b.holds("ana", "t/1/b", "t/1/capped/a")
		if b.wait(20 * time.Second); removed == "before the next put" {
			b.setPolicies()
		}
		b.ok("ana", say("t/1/capped/c", forever))
		if b.wait(2 * time.Second); removed == "after it" {
			b.setPolicies()
		}
		b.ok("ana", say("t/1/d", forever))
		b.holds("ana", "t/1/d", "t/1/capped/c", "t/1/b")
		b.sweep()
		b.holds("ana", "t/1/d", "t/1/capped/c", "t/1/b")
	}
}

func TestAThreadKeepsItsLifetimeThroughReKeys(t *testing.T) {
	for last, phases := range map[string][]wire.Phase{"episodic/v2/note:": {wire.Commit}, "notes/": {wire.Audit, wire.Restore}} {
		b := newBench(t)
		b.ok("ana", say("notes/1", ttl(time.Minute)))
		b.run(notesToEpisodic, wire.Check, wire.Move)
		b.wait(50 * time.Second)
		b.ok("ana", say("episodic/v2/note:2", ttl(time.Minute)))
		for _, path := range []string{"notes/2", "episodic/v2/note:1"} {
			if got := b.record(path); *got.ExpiresWith != got.Namespace {
				t.Fatalf("%s expires with %s", path, got.ExpiresWith)
			}
		}
		b.wait(50 * time.Second)
		b.run(notesToEpisodic, phases...)
		b.ok("ana", say(last+"3", ttl(time.Minute)))
		b.wait(50 * time.Second)
		b.holds("ana", last+"3", last+"2", last+"1")
		b.wait(time.Minute)
		b.storesNothing()
	}
}

func TestARestoreKeepsAThreadWholeAndRevivesNoneThatWasShortened(t *testing.T) {
	k := newKept(t)
	k.ok("ana", say("t/kept/a", ttl(time.Hour)), say("t/kept/b", ttl(time.Hour)), say("t/cut/a", forever), put("t/cut/joins", "1", forever))
	k.backUp()
	k.ok("ana", say("t/cut/joins", forever))
	k.ok("ana", say("t/cut/b", ttl(time.Second)))
	k.ship()
	k.wait(time.Minute)
	r := k.restored()
	r.now = max(r.now, k.now)
	r.holds("ana", "t/kept/b", "t/kept/a")
	r.ok("ana", say("t/kept/c", ttl(3*time.Hour)), say("t/cut/c", ttl(3*time.Hour)))
	r.wait(2 * time.Hour)
	r.holds("ana", "t/cut/c", "t/kept/c", "t/kept/b", "t/kept/a")
	r.wait(2 * time.Hour)
	r.storesNothing()
}

func TestAnImportedThreadFollowsItsSourceUnlessItWasShortenedHere(t *testing.T) {
	from, to := newSite(t, 1, memory.StoreVersion), newSite(t, 2, memory.StoreVersion)
	from.ok("ana", say("t/1/a", ttl(time.Hour)), say("t/1/b", ttl(time.Hour)))
	first := from.file()
	to.takes(first, "saved", "saved")
	pass(50*time.Minute, from, to)
	from.ok("ana", say("t/1/c", ttl(time.Hour)))
	to.takes(from.file(), "saved", "unchanged", "saved")
	to.takes(first, "unchanged", "unchanged")
	pass(50*time.Minute, from, to)
	to.holds("ana", "t/1/c", "t/1/b", "t/1/a")

	to.ok("ana", say("t/1/here", ttl(time.Second)))
	pass(time.Minute, from, to)
	from.ok("ana", say("t/1/d", ttl(time.Hour)))
	to.takes(from.file(), "changed", "changed", "changed", "saved")

	from.ok("ana", say("t/1/e", ttl(time.Second)))
	last := from.file()
	pass(time.Minute, from, to)
	to.takes(last, slices.Repeat([]string{"expired"}, 5)...)
	to.holds("ana")
}

func TestACheckNeedsALiveRecordAndChangesNothing(t *testing.T) {
	b := newBench(t)
	saved, check := b.ok("ana", put("t/a", "1", ttl(time.Minute))), on(wire.CheckKey, "t/a")
	b.ok("ana", put("t/b", "1", forever))
	if got := b.ok("ana", check); got.Revision != saved.Revision || got.ExpiresAt != saved.ExpiresAt {
		t.Fatalf("the check gives %+v, and the put gave %+v", got, saved)
	}
	b.refused(memory.NotFound, b.request("ana", put("t/c", "1", forever), on(wire.EraseKey, "t/a"), check))
	absent := check
	absent.IfRevision = new(uint64(0))
	b.refused(memory.RevisionMismatch, b.request("ana", absent))
	b.holds("ana", "t/b", "t/a")
	b.wait(time.Minute)
	b.refused(memory.NotFound, b.request("ana", check, put("t/c", "1", forever)))
	b.ok("ana", absent)
	b.holds("ana", "t/b")
}

func TestWhatThreadsUseNeedsFloor5(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	for _, op := range []wire.Op{say("t/1/a", forever), on(wire.CheckKey, "t/a"), byKey("t", 1, wire.KeyOrder{})} {
		if err := b.state.CheckNeeds(b.request("ana", op).Needs()); err == nil || err.Code != memory.NeedsFloor {
			t.Errorf("an operation of kind %d gets %v", op.Kind, err)
		}
	}
}

func TestAListByKeyIsThePlainListSorted(t *testing.T) {
	longtest.Mark(t)
	reversing := wire.Migration{
		Name: "reversing", Version: 2,
		From: wire.Pattern{Namespace: &[]string{"t", "1"}, Key: new("{a}-{b}")}, To: wire.Pattern{Namespace: &[]string{"t", "1"}, Key: new("{b}+{a}")},
	}
	for seed := range uint64(8) {
		b, rng := newBench(t), rand.New(rand.NewPCG(seed, 0))
		for step := range 200 {
			if phases := map[int][]wire.Phase{80: {wire.Check, wire.Move}, 120: {wire.Commit}}[step]; phases != nil {
				b.run(reversing, phases...)
			}
			n := step - rng.IntN(2)*rng.IntN(step+1)
			key := fmt.Sprintf("%03d-%03d", n, 500-n)
			if b.version = 1; step >= 120 || step >= 80 && rng.IntN(2) == 0 {
				b.version, key = 2, fmt.Sprintf("%03d+%03d", 300+n, n)
			}
			path := []string{"t/1/", "t/1/", "t/1/", "t/1/below/", "t/2/"}[rng.IntN(5)] + key
			b.ok("ana", []wire.Op{say(path, forever), say(path, forever), say(path, forever), put(path, "1", ttl(time.Second/10)), on(wire.EraseKey, path)}[rng.IntN(5)])
			if b.wait(time.Second / 20); step%3 == 0 {
				b.wait(time.Second) // so that nothing expires between pages
				bounds := []string{"", "", key}
				b.listsByKey([]string{"t", "t/1", "t/1"}[rng.IntN(3)], 1+rng.IntN(12), wire.KeyOrder{Descending: rng.IntN(4) > 0, Start: bounds[rng.IntN(3)], End: bounds[rng.IntN(3)]})
			}
		}
	}
}

func (b *bench) listsByKey(namespace string, limit int, order wire.KeyOrder) {
	b.Helper()
	var got, want []string
	name := func(r memory.Record) string {
		return strings.Join(append([]string{r.Key}, r.Namespace.Labels()...), " ")
	}
	for _, r := range records(b.ok("ana", list(namespace, wire.MaxLimit))) {
		if r.Key >= order.Start && (r.Key < order.End || order.End == "") {
			want = append(want, name(r))
		}
	}
	if slices.Sort(want); order.Descending {
		slices.Reverse(want)
	}
	for op, more := byKey(namespace, limit, order), true; more; more = op.Cursor != nil {
		page := b.ok("ana", op)
		for _, r := range records(page) {
			got = append(got, name(r))
		}
		op.Cursor = page.Cursor
	}
	if !slices.Equal(got, want) {
		b.Fatalf("by %+v it lists %q, want %q", order, got, want)
	}
}

func TestAWalkByKeyEndsOnlyAtAReKeyOfItsNamespace(t *testing.T) {
	b := newBench(t)
	b.ok("ana", say("notes/1", forever), say("notes/2", forever))
	op := byKey("notes", 1, wire.KeyOrder{})
	op.Cursor = b.ok("ana", op).Cursor
	b.run(renaming("x", "y"), wire.Check, wire.Move, wire.Commit)
	if got := records(b.ok("ana", op)); len(got) != 1 || got[0].Key != "2" {
		t.Fatalf("the second page is %v", got)
	}
	b.run(notesToEpisodic, wire.Check, wire.Move)
	b.refused(memory.Conflict, b.request("ana", op))
	op.Cursor = b.ok("ana", list("notes", 1)).Cursor
	b.refused(memory.InvalidRequest, b.request("ana", op))
}

func TestBoundsInTheLayoutThatIsNotShownAreRefused(t *testing.T) {
	prefixing := notesToEpisodic
	prefixing.To.Namespace = prefixing.From.Namespace
	for scope, m := range map[string]wire.Migration{"notes": prefixing, "": notesToEpisodic} {
		b := newBench(t)
		b.ok("ana", say("notes/1", forever), say("notes/2", forever))
		b.run(m, wire.Check, wire.Move)
		for version, keys := range map[memory.Version][2]string{1: {"2", "note:2"}, 2: {"note:2", "2"}} {
			b.version = version
			if got := records(b.ok("ana", byKey(scope, 9, wire.KeyOrder{End: keys[0]}))); len(got) != 1 {
				t.Errorf("version %d gets %v", version, got)
			}
			b.refused(memory.Conflict, b.request("ana", byKey(scope, 9, wire.KeyOrder{End: keys[1]})))
			b.refused(memory.Conflict, b.request("ana", byKey(scope, 9, wire.KeyOrder{Start: keys[1]})))
		}
	}
}

type rowCounter struct {
	packed.Reader
	rows int
}

func (c *rowCounter) Rows(q packed.Query, yield func(packed.Row) bool) {
	c.Reader.Rows(q, func(row packed.Row) bool { c.rows++; return yield(row) })
}

func TestTheLatestOfALongThreadCostsAFewRows(t *testing.T) {
	b, next := newBench(t), 0
	talk := func(thread string, turns int) {
		for ; turns > 0; turns, next = turns-1, next+1 {
			b.ok("ana", say(fmt.Sprintf("%s/%05d", thread, next), ttl(time.Hour)))
		}
		b.view(func(r packed.Reader) {
			counter := &rowCounter{Reader: r}
			resp, _, _ := readFrom(b.state, counter, b.request("ana", byKey(thread, 1, wire.KeyOrder{Descending: true})), b.now, nil)
			if got := records(resp.Results[0])[0].Key; got != fmt.Sprintf("%05d", next-1) || counter.rows > 3 {
				t.Fatalf("of %d records it finds %s, among %d rows", next, got, counter.rows)
			}
		})
	}
	talk("t/1", 640)
	b.run(renaming("x", "y"), wire.Check, wire.Move)
	talk("t/1", 0)
	b.run(renaming("x", "y"), wire.Commit)
	b.run(renaming("t", "u"), wire.Check, wire.Move, wire.Commit)
	talk("u/1", 13) // each of which reaches 63 rows further back
}

// sameRows answers every query from memory, and so allocates nothing itself.
type sameRows struct {
	packed.Reader
	rows []packed.Row
}

func (s *sameRows) Rows(q packed.Query, yield func(packed.Row) bool) {
	if s.rows == nil {
		s.Reader.Rows(q, func(row packed.Row) bool { s.rows = append(s.rows, row); return true })
	}
	slices.Values(s.rows)(yield)
}

func TestAPlainListAllocatesNothingForEachRow(t *testing.T) {
	b := newBenchAt(t, memory.StoreVersion)
	b.fill("ana", "notes", 200, forever)
	b.view(func(r packed.Reader) {
		req, rows := b.request("ana", list("notes", 200)), &sameRows{Reader: r}
		if allocations := testing.AllocsPerRun(10, func() { _, _, _ = readFrom(b.state, rows, req, b.now, nil) }); allocations >= 100 {
			t.Fatalf("a list of 200 takes %g allocations", allocations)
		}
	})
}
