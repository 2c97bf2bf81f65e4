package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// listsWithin checks that a list finds its records by reading about this many rows.
func (b *bench) listsWithin(namespace string, found, rows int) {
	b.Helper()
	const rowBytes = 550
	b.view(func(s packed.Reader) {
		read := 0 // unlike time, bytes are the same on every machine
		resp, _, err := readFrom(b.state, countingReader{s, func(bytes int) { read += bytes }}, b.request("ada", list(namespace, 20)), 0, nil)
		if err != nil {
			b.Fatal(err)
		}
		if got := resp.Results[0].Records.Len(); got != found || read > rows*rowBytes {
			b.Fatalf("the list found %d records by reading %d bytes, want %d within %d", got, read, found, rows*rowBytes)
		}
	})
}

func TestASparseNamespaceIsListedByItsIndex(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes/early", 50, forever)
	b.fill("ada", "chat", 2000, forever)
	b.fill("ada", "notes/late", 50, forever)
	b.fill("ada", "chat/more", 2000, forever)
	b.listsWithin("notes", 20, 100)

	// Halfway through a migration, the rows are in two indexes.
	b.run(notesToEpisodic, wire.Check)
	b.begin(notesToEpisodic, wire.Move)
	b.apply(b.tick(), b.state.NextMigrate(2010))
	b.listsWithin("episodic", 20, 100)
	for _, limit := range []int{7, 32, 100} {
		var revisions []uint64
		for op := list("notes", limit); revisions == nil || op.Cursor != nil; {
			page := b.ok("ada", op)
			for _, r := range records(page) {
				revisions = append(revisions, r.Revision)
			}
			op.Cursor = page.Cursor
		}
		if slices.Reverse(revisions); !slices.IsSorted(revisions) || len(revisions) != 100 || len(slices.Compact(revisions)) != 100 {
			t.Errorf("pages of %d hold revisions %v", limit, revisions)
		}
	}
}

func TestTheTurnToTheIndexLosesNoRow(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes", 2, forever)
	for i := range 200 {
		if found := records(b.ok("ada", list("notes", 20))); len(found) != 2 {
			t.Fatalf("behind %d other rows the list finds %d records", i, len(found))
		}
		b.fill("ada", fmt.Sprint("chat/", i), 1, forever)
	}
}

func TestPastErasesDoNotSlowAListEvenWithoutASweeper(t *testing.T) {
	longtest.Mark(t)
	b := newBench(t)
	for i := range 30 {
		b.fill("ada", fmt.Sprint("large/", i), 100, forever)
	}
	b.fill("ada", "notes", 20, forever)
	for i := range 10_000 {
		b.ok("ada", eraseNamespace(fmt.Sprint("large/", i)))
	}
	b.listsWithin("notes", 20, 300)
	b.listsWithin("large", 0, 2000)
	b.fill("ada", "notes", 21, forever)
	b.listsWithin("notes", 20, 23)
}

// redis/redis#5015: with every key dead but unswept, the search for a live one never ended.
func TestARunOfDeadRows(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "erased", 2000, forever)
	b.ok("ada", wire.Op{Kind: wire.EraseOwner})
	b.listsWithin("", 0, 1)

	b.fill("ada", "kept", 1, forever)
	b.fill("ada", "expired", 2000, ttl(time.Second))
	b.wait(5 * time.Second)
	b.holds("ada", "kept/0")
	b.sweep()
	b.listsWithin("", 1, 2)
}

func TestAnIdleShardLogsNothing(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes", 10, ttl(24*time.Hour))
	b.wait(time.Hour)
	b.sweep()
	for range 22 {
		if e := b.nextSweep(b.wait(time.Hour)); e != nil || b.state.NextMigrate(1) != nil {
			t.Fatalf("at %s it wants to log %+v", b.now, e)
		}
	}
}
