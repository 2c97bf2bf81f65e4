package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// split returns the child, or nil if the point is no place to split.
func (r *replica) split(now memory.Time, child wire.GroupID, at uint32) *replica {
	if r.apply(now, wire.JSONEntry(wire.SplitEntry, wire.Split{Child: child, At: at})).Child == nil {
		return nil
	}
	return r.bear(child)
}

func (r *replica) bear(id wire.GroupID) *replica {
	child := &replica{TB: r.TB, store: r.store, id: id, index: r.index}
	if child.reload(); r.echo != nil {
		child.echo = r.echo.bear(id)
	}
	return child
}

// splitAt returns a bench for the child, whose range begins with the owner.
func (b *bench) splitAt(owner string) *bench {
	child := *b
	child.replica, child.ids = b.split(b.tick(), b.id+1, hasher.Owner(owner).Point()), b.ids+1<<32
	return &child
}

// twoOwners are in the order of their places.
func twoOwners() (lower, upper string) {
	if hasher.Owner("ann").Compare(hasher.Owner("bob")) < 0 {
		return "ann", "bob"
	}
	return "bob", "ann"
}

func TestRetryAcrossASplitAppliesOnce(t *testing.T) {
	b := newBench(t)
	write := b.request("ann", put("k", "1", forever))
	first := b.send(write).Results[0]
	b.ok("ann", wire.Op{Kind: wire.EraseOwner})
	child := b.splitAt("ann")

	if splitChild := b.refused(wire.Misrouted, write).SplitChild; splitChild != child.id {
		t.Fatalf("the parent names shard %d", splitChild)
	}
	if again := child.send(write).Results[0]; again.Revision != first.Revision {
		t.Fatalf("the repeat got revision %d, and the first attempt %d", again.Revision, first.Revision)
	}
	child.holds("ann")
	if b.split(b.tick(), child.id, hasher.Owner("ann").Point()) != nil {
		t.Fatal("a repeated split bore the child again")
	}
}

func TestChildKeepsFencesAndLoggedTime(t *testing.T) {
	b := newBench(t)
	b.ok("ann", put("k", "1", ttl(time.Minute)))
	b.orders.Fences.App = 2
	b.obey()
	b.wait(time.Hour)
	child := b.splitAt("ann")

	child.now = dawn // its leader's clock is slow
	child.refused(memory.BelowFloor, child.request("ann", list("", 1)))
	child.version = 2
	child.holds("ann")
}

func TestSplitInAPassCountsEachRowOnce(t *testing.T) {
	const rows = 20
	lower, upper := twoOwners()
	for _, before := range []int{1, rows / 2, rows, rows + rows/2, 3 * rows} {
		b := newBench(t)
		b.fill(lower, "notes", rows, forever)
		b.fill(upper, "notes", rows, forever)
		b.ok(upper, put("episodic/v2/note:x", "{}", forever))
		b.begin(notesToEpisodic, wire.Check)
		b.apply(b.tick(), b.state.NextMigrate(before))

		var toMove, collisions uint64
		for _, half := range []*bench{b, b.splitAt(upper)} {
			half.finish()
			progress := half.state.Report().Migration
			toMove, collisions = toMove+progress.ToMove, collisions+progress.Collisions
		}
		if toMove != 2*rows || collisions != 1 {
			t.Errorf("split after %d rows: %d to move and %d collisions", before, toMove, collisions)
		}
	}
}

func TestChildSweepsOnlyItsOwnRows(t *testing.T) {
	b := newBench(t)
	lower, upper := twoOwners()
	swept := func(key string) wire.Op {
		op := put(key, "1", memory.Lifetime{Deadline: dawn.Add(time.Minute)})
		op.Embedding = memory.VectorOf([]float32{1}) // without which a packed row needs no sweep
		return op
	}
	for i := range 4 {
		b.ok(lower, swept(fmt.Sprint(i)))
	}
	b.ok(upper, swept("k"))
	b.apply(b.wait(2*time.Minute), wire.JSONEntry(wire.SweepEntry, map[string]int{"rows": 1}))
	child := b.splitAt(upper)

	parents, childs := len(b.dump()), len(child.dump())
	if child.sweep(); len(b.dump()) != parents || len(child.dump()) >= childs {
		t.Fatalf("the parent went from %d keys to %d, and the child from %d to %d", parents, len(b.dump()), childs, len(child.dump()))
	}
}
