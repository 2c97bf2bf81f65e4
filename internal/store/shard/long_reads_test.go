package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A workCounter counts the rows that reads scan or look up.
type workCounter struct {
	packed.Reader
	rows *int
}

func (c workCounter) Rows(q packed.Query, yield func(packed.Row) bool) {
	c.Reader.Rows(q, func(row packed.Row) bool { *c.rows++; return yield(row) })
}

func (c workCounter) Newest(q packed.Query) (packed.Row, bool) {
	*c.rows++
	return c.Reader.Newest(q)
}

// readCounting runs a read through the library's indexes, and adds the rows that it took to a count.
func (b *bench) readCounting(l *library, op wire.Op, rows *int) (result wire.Result) {
	b.Helper()
	b.view(func(r packed.Reader) {
		found := standpoint{b.state, workCounter{r, rows}}.read(b.request("ana", op), 0, l.lend, nil)
		if found.Response == nil || found.Response.Err != nil {
			b.Fatalf("%+v gets %+v", op, found)
		}
		result = found.Response.Results[0]
	})
	return result
}

func (b *bench) putAll(paths []string, putOf func(path string) wire.Op) {
	for some := range slices.Chunk(paths, wire.MaxOps/2) {
		var ops []wire.Op
		for _, path := range some {
			ops = append(ops, putOf(path))
		}
		b.ok("ana", ops...)
	}
}

func risingPaths(namespace string, count int) (paths []string) {
	for i := range count {
		paths = append(paths, fmt.Sprintf("%s/%06d", namespace, i))
	}
	return paths
}

func sayForever(path string) wire.Op { return say(path, forever) }

func TestAWalkByKeyCostsItsRecordsAndNotTheirSquare(t *testing.T) {
	const count = 6000
	for _, test := range []struct{ descending, shuffled, busy bool }{{}, {descending: true}, {shuffled: true}, {true, true, true}} {
		b, l, random := newBench(t), newLibrary(), rand.New(rand.NewPCG(1, 1))
		paths := risingPaths("t/1", count)
		if test.shuffled {
			random.Shuffle(count, func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		}
		b.putAll(paths, sayForever)
		shown, rows := 0, 0
		for op, more := byKey("t/1", 100, wire.KeyOrder{Descending: test.descending}), true; more; more = op.Cursor != nil {
			page := b.readCounting(l, op, &rows)
			op.Cursor, shown = page.Cursor, shown+page.Records.Len()
			if test.busy {
				b.ok("ana", sayForever(paths[random.IntN(count)]))
			}
		}
		t.Log(test, "took", rows, "rows")
		if shown != count || rows > 12*count { // scans take 30 to 60 rows for each
			t.Errorf("the walk %+v took %d rows to show %d", test, rows, shown)
		}
	}
}

func TestARangeOfKeysCostsTheSameInAThreadOfAnyLength(t *testing.T) {
	cost := func(count int) (rows int) {
		b, l := newBench(t), newLibrary()
		b.putAll(risingPaths("t/1/heads", count), sayForever)
		early := byKey("t/1/heads", 1000, wire.KeyOrder{Descending: true, Start: "000010", End: "000013"})
		latestOfAll := byKey("t/1", 1, wire.KeyOrder{Descending: true})
		for range 2 {
			rows = 0
			if len(records(b.readCounting(l, early, &rows))) != 3 || len(records(b.readCounting(l, latestOfAll, &rows))) != 1 {
				t.Fatal("the pages lack records")
			}
		}
		return rows
	}
	if few, many := cost(1000), cost(8000); many > few*5/4 {
		t.Errorf("they take %d rows of 1,000, and %d of 8,000", few, many)
	}
}

func TestListingsOfRevisionsShareOneScan(t *testing.T) {
	const count = 5000
	b, l, rows := newBench(t), newLibrary(), 0
	paths := risingPaths("a", count)
	b.putAll(paths, sayForever)
	for _, path := range paths[:32] {
		b.readCounting(l, wire.Op{Kind: wire.ListRevisions}, &rows)
		b.ok("ana", sayForever(path))
	}
	if rows > 2*count {
		t.Errorf("32 listings of %d records took %d rows", count, rows)
	}
}

var reversingKeys = wire.Migration{
	Name: "reversing", Version: 2,
	From: wire.Pattern{Namespace: &[]string{"t", "1"}, Key: new("{a}-{b}")}, To: wire.Pattern{Namespace: &[]string{"t", "1"}, Key: new("{b}+{a}")},
}

func TestSortedKeysServeNoOlderSnapshotAndNoOtherNames(t *testing.T) {
	b, l := newBench(t), newLibrary()
	var paths []string
	for n := range 400 {
		paths = append(paths, fmt.Sprintf("t/1/%03d-%03d", n, 999-n))
	}
	b.putAll(paths, sayForever)
	now := func() standpoint {
		snapshot := b.store.Snapshot()
		t.Cleanup(func() { must(0, snapshot.Close()) })
		return standpoint{b.state, snapshot}
	}
	firstThree := func(at standpoint) {
		t.Helper()
		loans := l.loans
		if found := l.check(t, at, b.request("ana", byKey("t/1", 3, wire.KeyOrder{})), 0); found != 3 || l.loans == loans {
			t.Fatalf("the page has %d records, or did not ask for sorted keys", found)
		}
	}
	before := now()
	b.ok("ana", sayForever(paths[0]))
	firstThree(now())
	firstThree(before)

	b.run(reversingKeys, wire.Check, wire.Move, wire.Commit)
	b.version = 2
	firstThree(now())
}

// longRead draws a list by key or a listing of revisions.
func (s *sceptic) longRead(namespaces, keys []string) wire.Op {
	namespace := pick(s.dice, namespaces)
	if s.oneIn(4) {
		return wire.Op{Kind: wire.ListRevisions, Namespace: ns(namespace), Row: wire.RowRef{Revision: uint64(s.IntN(600))}}
	}
	bound := func() string { return pick(s.dice, []string{"", "", pick(s.dice, keys)}) }
	op := byKey(namespace, 1+s.IntN(1<<s.IntN(7)), wire.KeyOrder{Descending: s.oneIn(2), Start: bound(), End: bound()})
	if op.Offset = s.IntN(3) / 2; s.oneIn(5) {
		op.Filter = []byte(`{"n":1}`)
	}
	return op
}

func TestLongReadsThroughIndexesMatchScans(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seed := range uint64(2) {
		b, s := newBench(t), newSceptic(seed)
		keysOf := map[memory.Version][]string{}
		for n := range 700 {
			keysOf[1], keysOf[2] = append(keysOf[1], fmt.Sprintf("%03d-%03d", n, 999-n)), append(keysOf[2], fmt.Sprintf("%03d+%03d", 999-n, n))
		}
		draw := func() wire.Op {
			path := pick(s.dice, []string{"t/1/", "t/1/", "t/1/below/", "t/2/"}) + pick(s.dice, keysOf[b.version])
			lifetime := pick(s.dice, []memory.Lifetime{forever, forever, ttl(time.Duration(1+s.IntN(20)) * time.Second)})
			return put(path, fmt.Sprintf(`{"n":%d}`, s.IntN(2)), lifetime)
		}
		live := func(events int, versions ...memory.Version) {
			for range events {
				b.version = pick(s.dice, versions)
				switch op := draw(); s.IntN(40) {
				case 0:
					b.apply(b.wait(time.Second), &wire.Entry{Kind: wire.TimeEntry})
				case 1:
					b.sweep()
				case 6, 7, 8, 9: // so that the sorted keys take in what has been written
					b.fill("ana", "elsewhere", 130, forever)
				case 2, 3, 4, 5:
					b.send(b.request("ana", wire.Op{Kind: wire.EraseKey, Namespace: op.Namespace, Key: op.Key}))
				default:
					b.ok("ana", op)
				}
				if s.oneIn(10) { // or a lack of room would last through most of the history
					s.room = 1 << 30
				}
				op := s.longRead([]string{"t", "t/1"}, keysOf[b.version])
				s.ask(b.replica, b.request("ana", op))
				if page := b.send(b.request("ana", op)); page.Err == nil && page.Results[0].Cursor != nil {
					op.Cursor = page.Results[0].Cursor
					s.ask(b.replica, b.request("ana", op))
				}
			}
		}
		b.version = 1
		for range 25 {
			var ops []wire.Op
			for range 100 {
				ops = append(ops, draw())
			}
			b.ok("ana", ops...)
		}
		live(150, 1)
		b.run(reversingKeys, wire.Check, wire.Move)
		live(60, 1, 2)
		b.ok("ana", eraseNamespace("t/2"))
		if seed%2 == 0 {
			b.run(reversingKeys, wire.Commit)
			live(60, 2)
		} else {
			b.run(reversingKeys, wire.Audit, wire.Restore)
			live(60, 1)
		}
		if s.found < 2000 || s.loans < 200 {
			t.Errorf("the reads found only %d records, with %d loans of an index", s.found, s.loans)
		}
	}
}

func TestAListingOfRevisionsFromAnIndexKnowsItsFirstDeadline(t *testing.T) {
	b, l := newBench(t), newLibrary()
	b.ok("ana", put("b/brief", "{}", ttl(time.Minute)))
	b.putAll(risingPaths("a", 3000), sayForever)
	b.view(func(r packed.Reader) {
		at, req := standpoint{b.state, r}, b.request("ana", wire.Op{Kind: wire.ListRevisions})
		want := at.read(req, 0, nil, nil).Response.FirstDeadline
		for range 2 { // the second judges no row
			if got := at.read(req, 0, l.lend, nil).Response.FirstDeadline; got != want || l.loans == 0 {
				t.Errorf("the first deadline is %v after %d loans, but a scan gives %v", got, l.loans, want)
			}
		}
	})
}
