package journal_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/store/shard/rules/rulestest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAShortenedDeadlineIsHiddenUntilTheTargetHasItsNote(t *testing.T) {
	o, name := rulestest.New(t, 1), rulestest.Name("notes", "k")
	live := o.Add(name, time.Hour)
	j := &journal.Journal{Journal: backup.Journal{Stream: wire.Stream{ID: 1}, Last: backup.Position{Shard: 1}}}
	rewrite := func(ttl time.Duration) (awaited uint64) {
		notes := j.Begin(o.Owner, memory.StoreVersion, rulestest.Now, wire.Keeping{})
		notes.Deadline(live, rulestest.Now.Add(ttl))
		return j.Record(o.Batch, &notes)
	}
	if longer, shorter := rewrite(2*time.Hour), rewrite(time.Second); longer != 0 || shorter != 1 {
		t.Fatalf("a longer lifetime awaits note %d, and a shorter one note %d", longer, shorter)
	}

	var overdue journal.Overdue
	missIsHeld := func(after time.Duration, shipped uint64) bool {
		s := journal.Shard{Journal: j, Rules: o.Rules, Time: rulestest.Now.Add(after)}
		overdue.Shipped(j.Stream, shipped)
		overdue.CatchUp(o.Batch, s, nil)
		get := rulestest.Request(wire.Op{Kind: wire.Get, Namespace: name.Namespace, Key: name.Key})
		return overdue.Concerns(s, get, &wire.Response{Place: o.Place(), Results: make([]wire.Result, 1)})
	}
	if got := [...]bool{missIsHeld(0, 0), missIsHeld(time.Second, 0), missIsHeld(time.Second, 1)}; got != [...]bool{false, true, false} {
		t.Errorf("before the deadline, after it, and once the note is shipped, a miss is held: %v", got)
	}
}
