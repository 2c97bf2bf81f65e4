package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAPageByKeyThatIsFoundAgainEqualsAFreshOne(t *testing.T) {
	for seed := range uint64(40) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 0))
		change := func(times int) {
			for range times {
				if path := fmt.Sprint("notes/", random.IntN(2), "/", random.IntN(10)); random.IntN(5) == 0 {
					b.ok("ana", on(wire.EraseKey, path))
				} else {
					b.ok("ana", put(path, fmt.Sprintf(`{"n":%d}`, min(random.IntN(4), 1)), forever))
				}
			}
		}
		change(40)
		op := byKey("notes", 1+random.IntN(3), wire.KeyOrder{Descending: seed%2 == 0})
		op.Filter, op.Offset = []byte(`{"n":1}`), random.IntN(2)
		for more := true; more; more = op.Cursor != nil {
			again := op
			for range 2 {
				if slow := b.slowPage(again); slow.Report != nil {
					again.Cursor = slow.Report
				}
				change(random.IntN(6))
			}
			page, fresh := b.ok("ana", again), b.ok("ana", op)
			if op.Cursor = page.Cursor; !reflect.DeepEqual(page, fresh) {
				t.Fatalf("seed %d: the page has %v, and a fresh one %v", seed, records(page), records(fresh))
			}
		}
	}
}

func TestSortedKeysFollowAFilterAcrossTheFence(t *testing.T) {
	b, indexes := newBenchAt(t, memory.ExactFilters-1), newLibrary()
	b.ok("ana", put("notes/1", `{"at":"2027-01-05T12:00:00Z"}`, forever), put("notes/2", `{"at":"2027-01-05T14:00+02:00"}`, forever))
	op := byKey("notes", 10, wire.KeyOrder{})
	op.Filter = []byte(`{"at":"2027-01-05T12:00:00Z"}`)
	for _, want := range []int{1, 2} {
		for range 4 {
			b.view(func(r packed.Reader) {
				admission, _ := standpoint{b.state, r}.admit(b.request("ana", op))
				found := admission.WithIndexes(indexes.lend).SortingEagerly(true).Read(wire.MaxRecordsBytes, r, b.now, nil)
				if got := found.Response.Results[0].Records.Len(); got != want {
					t.Errorf("at fence %d, the list has %d records", b.state.StoreFence(), got)
				}
			})
		}
		b.fenceStore(memory.ExactFilters)
	}
}

func TestASlowPageByKeyIsFoundAgainWithoutItsScan(t *testing.T) {
	b := newBench(t)
	b.ok("ana", put("notes/1", `{"n":1}`, forever), put("notes/2", `{"n":1}`, forever), put("notes/3", `{"n":1}`, forever))
	b.fill("ana", "notes/other", 2000, forever)
	op := byKey("notes", 2, wire.KeyOrder{})
	op.Filter = []byte(`{"n":1}`)
	op.Cursor = b.slowPage(op).Report
	b.ok("ana", touch("notes/1"), put("notes/0", `{"n":1}`, forever))
	b.view(func(r packed.Reader) {
		counter := &rowCounter{Reader: r}
		resp, _, err := readFrom(b.state, counter, b.request("ana", op), b.now, nil)
		if err != nil || resp.Err != nil {
			t.Fatal(err, resp)
		}
		if got := records(resp.Results[0]); len(got) != 2 || got[0].Key != "0" || got[1].Key != "1" || counter.rows > 20 {
			t.Errorf("the page is %v, and took %d rows to find", got, counter.rows)
		}
	})
}

func TestAnOffsetPassesMoreNamesThanAReadHolds(t *testing.T) {
	const count = 1500
	b, long := newBench(t), strings.Repeat("n", 3000)
	label := func(n int) string { return fmt.Sprintf("%s%04d", long, n) }
	var puts []wire.Op
	for n := range count {
		if puts = append(puts, put(label(n*7%count)+"/"+label(n*11%count), "1", forever)); len(puts) == 100 {
			b.ok("ana", puts...)
			puts = nil
		}
	}
	keys, namespaces := byKey("", 1, wire.KeyOrder{}), wire.Op{Kind: wire.ListNamespaces, Limit: 1}
	for _, offset := range []int{700, count - 1} {
		keys.Offset, namespaces.Offset = offset, offset
		if records(b.ok("ana", keys))[0].Key != label(offset) || records(b.ok("ana", namespaces))[0].Namespace != ns(label(offset)) {
			t.Errorf("offset %d leads to another name", offset)
		}
	}
}

func TestABoundIsServedDuringAReKeyUnlessItsLayoutIsInDoubt(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "notes/1", "prefs/milk", "prefs/tea")
	b.run(notesToEpisodic, wire.Check, wire.Move)
	b.version = 2
	for start, want := range map[string]int{"milk": 3, "tea": 1, "t": 1} {
		if got := records(b.ok("ana", byKey("", 9, wire.KeyOrder{Start: start}))); len(got) != want {
			t.Errorf("from %s it lists %v", start, got)
		}
	}
}

func TestAWalkByKeyDoesNotGoOnUnderItsNamespacesOtherName(t *testing.T) {
	for to, migration := range map[string]wire.Migration{"talks": moving("notes", "talks"), "notes/v2": moving("notes", "notes/v2"), "episodic": notesToEpisodic} {
		b := newBench(t)
		b.keep("ana", "notes/1", "notes/2", "notes/3")
		b.run(migration, wire.Check, wire.Move)
		for first, other := range map[string]string{"notes": to, to: "notes"} {
			cursor := b.ok("ana", byKey(first, 2, wire.KeyOrder{})).Cursor
			same, changed := byKey(first, 9, wire.KeyOrder{}), byKey(other, 9, wire.KeyOrder{})
			same.Cursor, changed.Cursor = cursor, cursor
			if rest := records(b.ok("ana", same)); len(rest) != 1 || !strings.HasSuffix(rest[0].Key, "3") {
				t.Errorf("the walk of %s goes on with %v", first, rest)
			}
			b.refused(memory.Conflict, b.request("ana", changed))
			if resp := b.send(b.request("ana", changed, put("prefs/tea", "1", forever))); resp.Err == nil && resp.Results[0].Err == nil {
				t.Errorf("beside a write, the walk of %s goes on under %s", first, other)
			}
		}
	}
}
