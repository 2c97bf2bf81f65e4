package shard_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// At floor 5 the bench logs what the release did, and a leader would now refuse.

const merging = "messages#{t}:{n}>talks/{t}#{n}"

func TestAPutAfterTheRaiseStillMovesItsWholeThread(t *testing.T) {
	for _, rekey := range []string{"notes#{id}>talks#note:{id}", merging} {
		k, hour := newKeptAt(t, memory.PlainVersion), ttl(time.Hour)
		k.rekey(rekey)
		k.ok("ana", say("talks/trip/1", hour), say("talks/other/1", hour), say("talks/trip/2", hour))
		k.backUp()
		k.fenceStore(memory.WholeVersion)
		for _, b := range []*kept{k.restored(), k} {
			b.sweep()
			b.ok("ana", say("talks/trip/3", forever))
			b.wait(2 * time.Hour)
			b.holds("ana", "talks/trip/3", "talks/trip/2", "talks/trip/1")
			b.ok("ana", touchFor("talks/trip/1", ttl(time.Second)))
			b.wait(time.Minute)
			b.storesNothing()
		}
	}
}

func TestAPutAheadOfTheRaisesPassProlongsItsWholeThread(t *testing.T) {
	b := mergedThreads(t).fenceStore(memory.WholeVersion)
	b.okOnceMended(say("threads/diary/2", forever), say("threads/diary/3", ttl(3*time.Hour)))
	b.sweep()
	b.wait(2 * time.Hour)
	b.holds("ana", "threads/diary/3", "threads/diary/2", "threads/diary/1")
	b.ok("ana", say("threads/diary/4", ttl(time.Second)))
	b.wait(time.Minute)
	b.storesNothing()
}

func TestTheRaisesPassRevivesNoPartOfAThreadThatEndsMeanwhile(t *testing.T) {
	const count = 20
	for batches := range count + 1 {
		b := newBenchAt(t, memory.PlainVersion)
		b.rekey(runbooks)
		b.ok("ana", say("episodic/v2/summary", forever))
		b.each(count, func(i int) wire.Op { return say(fmt.Sprint("episodic/v2/note:", i), ttl(time.Minute)) })
		b.fenceStore(memory.WholeVersion)
		for batch := range count + 2 {
			if batch == batches {
				b.wait(time.Minute)
				b.ok("ana", say("episodic/v2/new", forever))
			}
			b.apply(b.tick(), shard.Sweep(1))
		}
		b.holds("ana", "episodic/v2/new", "episodic/v2/summary")
	}
}

func TestTheRaiseChangesNoDeadline(t *testing.T) {
	for seed := range uint64(200) {
		k := &talk{bench: newBenchAt(t, memory.PlainVersion), rng: rand.New(rand.NewPCG(seed, 4))}
		for round := range 3 {
			at := k.rng.Perm(3)
			m := migrationOf(strings.NewReplacer("A", "abc"[at[0]:][:1], "B", "abc"[at[1]:][:1]).Replace(k.pick(rekeyShapes...)))
			if k.run(m, wire.Check).Collisions > 0 {
				k.run(m, wire.Abandon)
			} else if k.run(m, wire.Move); round < 2 || seed%2 == 0 {
				k.run(m, wire.Commit)
			}
			for i := range 8 {
				op := k.anyPut()
				op.Value, op.Lifetime = fmt.Append(nil, 10*round+i), ttl(time.Hour)
				k.send(k.request("ana", op))
			}
		}
		before := k.named()
		k.fenceStore(memory.WholeVersion).sweep()
		same := func(was, is memory.Record) bool {
			return was.ExpiresAt == is.ExpiresAt && (was.ExpiresWith == nil || is.ExpiresWith != nil && *was.ExpiresWith == *is.ExpiresWith)
		}
		if after := k.named(); !maps.EqualFunc(before, after, same) {
			t.Fatalf("seed %d: the raise has turned %v into %v", seed, before, after)
		}
		k.wait(2 * time.Hour)
		k.storesNothing()
	}
}

func TestAPutAfterTheRaiseProlongsEachPartOfASplitThread(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey(runbooks)
	b.ok("ana", say("episodic/v2/1", ttl(time.Hour)))
	b.ok("ana", say("episodic/v2/note:1", ttl(time.Hour)))
	b.fenceStore(memory.WholeVersion).sweep()
	b.ok("ana", say("episodic/v2/2", forever))
	b.wait(2 * time.Hour)
	b.holds("ana", "episodic/v2/2", "episodic/v2/note:1", "episodic/v2/1")
}

// splitThread has a record of episodic/v2 in each of two lifetimes.
func splitThread(t *testing.T) *kept {
	k := newKeptAt(t, memory.PlainVersion)
	k.rekey(runbooks)
	k.ok("ana", say("episodic/v2/1", ttl(time.Hour)))
	k.ok("ana", say("episodic/v2/note:1", ttl(3*time.Hour)))
	k.fenceStore(memory.WholeVersion).sweep()
	k.backUp()
	return k
}

func TestThePartsOfASplitThreadEndTogether(t *testing.T) {
	for _, op := range []wire.Op{say("episodic/v2/note:2", ttl(time.Second)), touchFor("episodic/v2/note:1", ttl(time.Second))} {
		k := splitThread(t)
		k.ok("ana", op)
		k.wait(time.Minute)
		k.restored().holds("ana")
		k.holds("ana")
	}
}

func TestARestoreKeepsASplitThreadThatWasShortenedAndExtended(t *testing.T) {
	k := splitThread(t)
	k.ok("ana", say("episodic/v2/2", ttl(time.Second)))
	k.ok("ana", say("episodic/v2/2", forever))
	k.wait(time.Minute)
	k.restored().holds("ana", "episodic/v2/note:1", "episodic/v2/1")
}

func TestAPutRevivesNoPartOfASplitThread(t *testing.T) {
	k := splitThread(t)
	k.wait(2 * time.Hour)
	k.ok("ana", say("episodic/v2/2", forever))
	k.holds("ana", "episodic/v2/2", "episodic/v2/note:1")
}

func TestAPartOfASplitThreadGoesByItsPresentNamespace(t *testing.T) {
	for _, c := range []struct{ rekey, own, other string }{
		{"episodic/v2>talks", "talks", "chats"},
		{"episodic/v2#note:{id}>talks#{id}", "episodic/v2", "talks"},
		{"episodic/v2#draft:{id}>talks#{id}", "episodic/v2", "talks"},
	} {
		k := splitThread(t)
		k.rekey(c.rekey)
		k.ok("ana", say(c.own+"/2", forever), say(c.other+"/3", ttl(time.Second)))
		k.wait(4 * time.Hour)
		k.expires(c.own+"/1", memory.UntilErased)
	}
}

func TestAPutAfterTheRaiseProlongsTheThreadWhoseIDIsInItsKey(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey(splitting)
	b.ok("ana", say("messages/trip:1", ttl(time.Hour)), say("messages/other:1", ttl(time.Hour)))
	b.fenceStore(memory.WholeVersion).sweep()
	b.ok("ana", say("messages/trip:2", forever))
	b.wait(2 * time.Hour)
	b.holds("ana", "messages/trip:2", "messages/trip:1")
}

func TestAPutAfterTheRaiseProlongsAPartThatHasAnothersLifetime(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("notes#a:{id}>talks#a:{id}")
	b.ok("ana", say("talks/a:1", ttl(time.Hour)))
	b.ok("ana", say("talks/1", ttl(time.Hour)))
	b.fenceStore(memory.WholeVersion).sweep()
	b.ok("ana", say("talks/2", forever))
	b.wait(2 * time.Hour)
	b.holds("ana", "talks/2", "talks/1", "talks/a:1")
}

const splitting = "chats/{t}#{n}>messages#{t}:{n}"

func TestAPutAfterTheRaiseProlongsAThreadWhoseIDHasBeenInItsKeys(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey(splitting)
	b.rekey(merging)
	b.ok("ana", say("talks/trip/1", ttl(time.Hour)), say("talks/other/1", ttl(time.Hour)))
	b.fenceStore(memory.WholeVersion).sweep()
	b.ok("ana", say("talks/trip/2", forever))
	b.wait(2 * time.Hour)
	b.holds("ana", "talks/trip/2", "talks/trip/1")
}

func TestAPutAfterTheRaiseProlongsPartsInTwoOtherThreadsLifetimes(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("notes#a:{id}>talks#a:{id} drafts#b:{id}>talks#b:{id}")
	for _, key := range []string{"a:1", "b:1", "1"} {
		b.ok("ana", say("talks/"+key, ttl(time.Hour)))
	}
	b.fenceStore(memory.WholeVersion).sweep()
	b.ok("ana", say("talks/2", forever))
	b.wait(2 * time.Hour)
	b.holds("ana", "talks/2", "talks/1", "talks/b:1", "talks/a:1")
}

func TestARestoreKeepsThePartThatThePassHasSetApart(t *testing.T) {
	for _, backUpFirst := range []bool{true, false} {
		k := newKeptAt(t, memory.PlainVersion)
		k.rekey("notes#a:{id}>talks#a:{id}")
		k.ok("ana", say("talks/a:1", ttl(time.Hour)))
		k.ok("ana", say("talks/1", ttl(time.Hour)))
		k.backUp()
		if k.fenceStore(memory.WholeVersion).sweep(); !backUpFirst {
			k.backUp()
		}
		b := k.restored()
		b.sweep()
		b.ok("ana", say("talks/2", forever))
		b.wait(2 * time.Hour)
		b.holds("ana", "talks/2", "talks/1", "talks/a:1")
		k.ok("ana", say("talks/2", ttl(time.Second)))
		k.wait(time.Minute)
		k.restored().holds("ana")
		k.storesNothing()
	}
}

func TestAPutAfterTheRaiseProlongsASplitThreadBesideAMergedOne(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey(splitting)
	b.rekey("turns#{t}:{n}>talks/{t}#{n}")
	b.ok("ana", say("messages/trip:1", ttl(time.Hour)))
	b.fenceStore(memory.WholeVersion).sweep()
	b.ok("ana", say("messages/trip:2", forever))
	b.wait(2 * time.Hour)
	b.holds("ana", "messages/trip:2", "messages/trip:1")
}

func TestARestoreKnowsThatTheRaiseHasPartedARecord(t *testing.T) {
	soon := ttl(time.Minute)
	for _, c := range []struct {
		before, after memory.Lifetime
		want          []string
	}{{forever, soon, []string{"talks/diary/1"}}, {soon, forever, nil}} {
		k := newKeptAt(t, memory.PlainVersion)
		k.rekey(merging)
		k.ok("ana", say("talks/diary/1", forever))
		k.backUp()
		k.ok("ana", say("messages/draft", c.before))
		k.fenceStore(memory.WholeVersion).sweep()
		k.ok("ana", say("messages/draft", c.after))
		k.wait(time.Hour)
		k.restored().holds("ana", c.want...)
	}
}

// No write waits for the pass after an edited import, so that can come between a shortening and an extension.
func TestARestoreRevivesNoRecordThatThePassPartedFromAShortenedThread(t *testing.T) {
	k, line := newKeptAt(t, memory.PlainVersion), sayIn("chats/trip", "scratch/trip/1", forever)
	line.Line = new(wire.Line)
	k.ok("ana", line)
	k.backUp()
	k.fenceStore(memory.WholeVersion).ok("ana", say("chats/trip/1", ttl(time.Minute)))
	k.sweep()
	k.ok("ana", say("chats/trip/2", forever))
	k.wait(time.Hour)
	k.restored().holds("ana")
}

func TestAThreadThatBeginsAnewEndsNoRestoredRecordThatLeftItAtFloor5(t *testing.T) {
	k := newKeptAt(t, memory.PlainVersion)
	k.ok("ana", say("trip/pinned", forever), put("trip/draft", "1", forever))
	k.backUp()
	k.ok("ana", put("trip/pinned", "1", forever))
	k.fenceStore(memory.WholeVersion).ok("ana", say("trip/draft", ttl(time.Minute)))
	k.wait(time.Hour)
	k.restored().holds("ana", "trip/pinned")
}
