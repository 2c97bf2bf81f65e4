package shard_test

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	clearing  = wire.Op{Kind: wire.EraseOwner}
	reopening = wire.Op{Kind: wire.ReopenOwner}
)

// newClosingBench is at a store floor that closes owners, whichever rows the other tests run on.
func newClosingBench(t *testing.T) *bench { return newBenchAt(t, memory.ClosedOwners) }

func (b *bench) isClosed(owners ...string) {
	b.Helper()
	for _, owner := range owners {
		b.refused(memory.OwnerClosed, b.request(owner, put("probe", `1`, forever)))
		b.holds(owner)
	}
}

func (b *bench) isOpen(owners ...string) {
	b.Helper()
	for _, owner := range owners {
		b.ok(owner, put("probe", `1`, forever))
	}
}

func (b *bench) erasesWith(owner string, op wire.Op, want wire.EraseFacts) {
	b.Helper()
	result := b.ok(owner, op)
	if got, _ := result.EraseFacts(); got&^wire.AskedToClose != want {
		b.Fatalf("the erase reports %04b, want %04b", got, want)
	}
}

func TestAClosedOwnerSavesNothingUntilReopened(t *testing.T) {
	b := newClosingBench(t)
	b.isOpen("ana")
	looked := b.lookedAt(put("k", `1`, forever)) // its leader saw ada open
	b.erasesWith("ana", wire.ClosingErase(), wire.FoundSome|wire.LeftClosed)
	b.ok("ada", wire.ClosingErase())
	b.apply(b.tick(), looked)
	b.isClosed("ada")

	b.wait(1000 * time.Hour)
	b.sweep()
	b.reload()
	b.isClosed("ana")
	touch := on(wire.Touch, "probe")
	touch.Lifetime = forever
	b.refused(memory.OwnerClosed, b.request("ana", touch))
	b.imports(b.foreign("new", 1), wire.LineErased)
	b.erasesWith("ana", clearing, wire.FoundNone|wire.LeftClosed)
	b.isClosed("ana")
	b.isOpen("bo")

	b.ok("ana", reopening)
	b.holds("ana")
	b.isOpen("ana")
	b.erasesWith("ana", clearing, wire.FoundSome)
	b.isOpen("ana")
}

func TestTheFenceDecidesWhetherAnEraseCloses(t *testing.T) {
	b := newBenchAt(t, memory.ClosedOwners-1)
	b.isOpen("ana")
	if result := b.ok("ana", wire.ClosingErase()); len(result.Report) > 0 {
		t.Fatal("an erase below the fence has a result that store version 6 lacks")
	}
	b.isOpen("ana")
	b.ok("ana", wire.ClosingErase())
	b.refused(memory.NeedsFloor, b.request("ana", reopening))
	b.fenceStore(memory.ClosedOwners).sweep()
	b.isOpen("ana")
	b.ok("ana", wire.ClosingErase())
	b.isClosed("ana")
}

func TestARepeatNeitherClosesNorReopensAgain(t *testing.T) {
	b := newClosingBench(t)
	erase, reopen := b.request("ana", wire.ClosingErase()), b.request("ana", reopening)
	b.send(erase)
	b.send(reopen)
	b.send(erase)
	b.isOpen("ana")
	b.ok("ana", wire.ClosingErase())
	b.send(reopen)
	b.isClosed("ana")

	erase.Ops = []wire.Op{clearing}
	b.refused(memory.Conflict, erase)
}

func TestAClosingFollowsItsOwnerThroughRekeysAndSplits(t *testing.T) {
	rename := wire.Migration{Name: "tenants", Version: 1, From: wire.Pattern{Owner: new("old:{id}")}, To: wire.Pattern{Owner: new("new:{id}")}}
	for ending, phases := range map[string][]wire.Phase{"new:": {wire.Commit}, "old:": {wire.Audit, wire.Restore}} {
		b := newClosingBench(t).withTarget()
		b.isOpen("old:ada", "old:bo", "old:cy")
		b.backUp()
		b.ok("old:ada", wire.ClosingErase())
		b.ok("old:cy", wire.ClosingErase())
		b.run(rename, wire.Check, wire.Move)
		b.ok("new:bo", wire.ClosingErase())
		b.isClosed("old:ada", "new:ada", "old:bo", "new:bo")
		b.ok("new:cy", reopening)
		b.run(rename, phases...)
		for _, shard := range []*kept{b.restored(), b} {
			shard.isClosed(ending+"ada", ending+"bo")
			shard.isOpen(ending + "cy")
		}
		b.splitAt("old:ada").isClosed(ending + "ada")
	}
}

func TestARestoreHasTheClosingsAsTheyAreNow(t *testing.T) {
	k := newClosingBench(t).withTarget()
	k.isOpen("before", "after", "reopened", "again", "cleared")
	for _, owner := range []string{"before", "reopened", "again"} {
		k.ok(owner, wire.ClosingErase())
	}
	k.backUp()
	k.ok("after", wire.ClosingErase())
	k.ok("unknown", wire.ClosingErase())
	k.ok("reopened", reopening)
	k.ok("again", reopening)
	k.ok("again", wire.ClosingErase())
	k.ok("cleared", clearing)
	k.ok("before", clearing)
	k.ship()

	for _, steps := range []int{1, math.MaxInt} {
		n := must(k.restore(0, wire.Everywhere, steps))
		n.isClosed("before", "after", "unknown", "again")
		n.isOpen("reopened", "cleared")
	}
}

func TestAnEraseSaysWhetherItFoundALiveRecord(t *testing.T) {
	for _, erase := range []wire.Op{on(wire.EraseKey, "notes/a/k"), eraseNamespace("notes"), clearing} {
		b := newClosingBench(t)
		b.erasesWith("ana", erase, wire.FoundNone)
		b.ok("ana", put("notes/a/k", `1`, ttl(time.Second)))
		b.wait(time.Minute)
		b.erasesWith("ana", erase, wire.FoundNone)

		b.ok("ana", put("notes/a/k", `1`, forever))
		b.erasesWith("ana\r", erase, wire.FoundNone)
		b.erasesWith("ana", eraseNamespace("Notes"), wire.FoundNone)
		first := b.request("ana", erase)
		for range 2 {
			if facts, _ := b.send(first).Results[0].EraseFacts(); facts != wire.FoundSome {
				t.Fatalf("an erase of kind %d, or its repeat, reports %04b", erase.Kind, facts)
			}
		}
		b.erasesWith("ana", erase, wire.FoundNone)

		b.ok("ana", put("notes/a/k", `1`, forever))
		b.ok("ana", eraseNamespace("notes/a")) // whose row waits for the sweeper
		b.erasesWith("ana", erase, wire.FoundNone)
	}
}

func TestAnEraseThatGivesUpItsSearchClaimsNoMiss(t *testing.T) {
	b := newClosingBench(t)
	b.ok("ana", put("notes/kept", `1`, forever))
	b.fill("ana", "notes/old", 1100, forever)
	b.ok("ana", eraseNamespace("notes/old")) // whose rows wait for the sweeper
	b.erasesWith("ana", eraseNamespace("notes"), 0)
}

func TestAnEraseSaysWhatItHasFoundAfterARekey(t *testing.T) {
	for fence, wants := range map[memory.Version][2]wire.EraseFacts{
		memory.AimedFindings - 1: {wire.FoundNone, 0}, // as version 7 has stored them
		memory.AimedFindings:     {wire.FoundSome, wire.FoundSome},
	} {
		b := newBenchAt(t, fence)
		b.ok("ana", put("chat/facts/1", `1`, forever))
		b.ok("ana", put("chat/turns/1", `1`, forever))
		b.ok("bo", put("chat/turns/1", `1`, forever))
		b.fill("bo", "chat/facts", 1100, forever)
		out := renaming("chat", "facts")
		out.From.Namespace = &[]string{"chat", "facts"}
		b.run(out, wire.Check, wire.Move, wire.Commit)
		b.erasesWith("ana", eraseNamespace("chat"), wire.FoundSome)
		b.erasesWith("ana", eraseNamespace("chat/facts"), wants[0])
		b.holds("ana")
		b.erasesWith("ana", eraseNamespace("chat/facts"), wire.FoundNone)
		b.erasesWith("bo", eraseNamespace("chat"), wants[1])
	}
}
