package shard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// each applies so many operations, in batches.
func (b *bench) each(count int, op func(i int) wire.Op) {
	ops := make([]wire.Op, count)
	for i := range ops {
		ops[i] = op(i)
	}
	for batch := range slices.Chunk(ops, 200) {
		b.ok("ana", batch...)
	}
}

func TestARepeatRefusesTheReadsOfAThreadThatItHasMoved(t *testing.T) {
	for _, closing := range []wire.Op{say("t/1/state/s", ttl(time.Minute)), touchFor("t/1/state/s", ttl(time.Minute))} {
		b := newBench(t)
		b.ok("ana", say("t/1/messages/1", forever), say("t/1/state/s", forever), put("t/2/a", "2", forever))
		b.run(renaming("t", "u"), wire.Check, wire.Move)
		req := b.request("ana", on(wire.Get, "t/1/messages/1"), list("u/1/messages", 5), on(wire.Get, "t/2/a"), closing)
		b.shows(req, `{"n":1}`, `{"n":1}`, "2", "wrote")
		b.shows(req, "not_repeatable", "not_repeatable", "2", "wrote")
		b.wait(2 * time.Minute)
		b.sweep()
		if again := b.send(req).Results; again[0].Err == nil || again[1].Err == nil {
			t.Errorf("after the thread's end, the repeat reads %+v", again[:2])
		}
	}
}

func TestAReceiptCountsTheDerivedRecordsOfAThreadThatBeginsAnew(t *testing.T) {
	const count = 300
	for _, endsFirst := range []bool{false, true} {
		b := newBench(t)
		b.setPolicies(wire.Policy{Namespace: ns("t"), MaxTTLSeconds: 3600})
		b.ok("ana", put("turn", "1", forever))
		b.each(count, func(i int) wire.Op {
			op := say(fmt.Sprint("t/1/", i), forever)
			op.Sources = []memory.Source{source("turn")}
			return op
		})
		for range 2 { // so that only the thread's renewals keep them from the policy
			b.wait(50 * time.Minute)
			b.ok("ana", say("t/1/last", forever))
		}
		want := uint64(count)
		if b.ok("ana", say("t/1/last", ttl(time.Second))); endsFirst {
			b.wait(time.Minute)
			want = 0
		}
		epoch := b.ok("ana", on(wire.EraseKey, "turn")).Epoch
		for range 2 {
			b.wait(time.Minute)
			b.ok("ana", say("t/1/new", ttl(time.Second)))
		}
		b.ok("ana", on(wire.EraseKey, "t/1/new"))
		b.wait(time.Minute)
		b.storesNothing()
		if report := derivedCount(b.replica, b, hasher.Owner("ana"), epoch); report.Derived != want || report.Uncounted {
			t.Errorf("the receipt says %+v, want %d derived", report, want)
		}
	}
}

func TestShortenedThreadsAreNotEachSweptThroughAllOfTheOwnersRows(t *testing.T) {
	const threads, facts = 50, 2000
	for floor, most := range map[memory.Version]int{memory.WholeVersion: 10 * threads, memory.PlainVersion: 10*threads + facts} {
		b := newBenchAt(t, floor)
		b.each(threads, func(i int) wire.Op { return say(fmt.Sprint("t/", i, "/a"), forever) })
		b.fenceStore(memory.WholeVersion).fill("ana", "facts", facts, forever)
		b.sweep()
		b.each(threads, func(i int) wire.Op { return say(fmt.Sprint("t/", i, "/b"), ttl(time.Second)) })
		b.wait(time.Minute)
		swept := 0
		for e := b.nextSweep(b.tick()); e != nil; e = b.nextSweep(b.tick()) {
			swept += b.apply(b.now, e).Rows
		}
		if swept > most {
			t.Errorf("threads that began at floor %d take a sweep of %d rows", floor, swept)
		}
		b.each(facts, func(i int) wire.Op { return on(wire.EraseKey, fmt.Sprint("facts/", i)) })
		b.storesNothing()
	}
}

func TestASmallBatchIntoALargeThreadIsSavedAfterAReKey(t *testing.T) {
	b, large := newBench(t), []byte(`"`+strings.Repeat("x", 8000)+`"`)
	b.each(9000, func(i int) wire.Op {
		op := say(fmt.Sprintf("t/1/%05d", i), forever)
		op.Value = large
		return op
	})
	b.rekey("t>u")
	b.each(200, func(i int) wire.Op { return say(fmt.Sprint("u/1/", 20000+i), forever) })
	if got := records(b.ok("ana", byKey("u/1", 2, wire.KeyOrder{Descending: true, End: "20001"}))); len(got) != 2 || got[1].Key != "08999" {
		t.Errorf("a list by key has %d records", len(got))
	}
}
