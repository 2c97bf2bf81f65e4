package shard_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func isDoubt(err *memory.Error) bool {
	return err != nil && err.Code == memory.Conflict && strings.Contains(err.Message, "nothing shows which thread")
}

// tryRenewing is a get that renews.
func (b *bench) tryRenewing(namespace memory.Namespace, key string) *memory.Error {
	req := b.request("ana", wire.Op{Kind: wire.Get, Namespace: namespace, Key: key, Renew: true})
	resp := b.renew(b.now.Add(2*time.Millisecond), req, b.send(req))
	b.wait(3 * time.Millisecond)
	return resp.Err
}

func (b *bench) tryExport() *memory.Error {
	op := list("", wire.MaxLimit)
	op.WithEmbeddings = true
	resp := b.send(b.request("ana", op))
	if resp.Err != nil {
		return resp.Err
	}
	return resp.Results[0].Err
}

func (b *bench) doubts(ops ...wire.Op) {
	b.Helper()
	for _, op := range ops {
		if err := b.send(b.request("ana", op)).Err; !isDoubt(err) {
			b.Fatalf("a write of %s %s gets %v", op.Namespace, op.Key, err)
		}
	}
}

// stopAtFloor6 lets version 6's pass make its guesses.
func (b *bench) stopAtFloor6() {
	b.fenceStore(memory.WholeVersion).sweep()
	b.orders.LeftFloor5 = b.now
}

// twoThreadsFit has rows that version 5 stored alike for puts with talks and with talks/trip.
func twoThreadsFit(t *testing.T) *kept {
	k := newKeptAt(t, memory.PlainVersion)
	k.rekey("messages#n:{id}>talks#n:{id} " + merging)
	k.ok("ana", say("talks/trip/n:1", ttl(time.Hour)), say("talks/trip/n:2", ttl(time.Hour)))
	return k
}

func TestARecordWhoseLifetimeFitsTwoThreadsIsRefusedUntilItIsPutAgain(t *testing.T) {
	for _, backUp := range []string{"never", "before the raise", "before the pass", "after the pass", "and lost at floor 5", "and lost before the pass"} {
		t.Run(backUp, func(t *testing.T) {
			k := twoThreadsFit(t)
			k.backUp()
			if backUp != "and lost at floor 5" {
				k.fenceStore(memory.ProvenThreads)
			}
			if backUp == "before the pass" {
				k.backUp()
			}
			if !strings.HasPrefix(backUp, "and lost") {
				k.sweep()
			}
			if backUp == "after the pass" {
				k.backUp()
			}
			if backUp != "never" {
				k = k.restored()
				k.fenceStore(memory.ProvenThreads).sweep()
			}
			k.doubts(say("talks/trip/n:3", forever), sayIn("talks", "talks/4", forever), touchFor("talks/trip/n:1", forever))
			if err := k.tryRenewing(ns("talks/trip"), "n:1"); !isDoubt(err) {
				t.Errorf("a renewal gets %v", err)
			}
			if err := k.tryExport(); !isDoubt(err) {
				t.Errorf("an export gets %v", err)
			}
			k.ok("ana", say("talks/other/1", ttl(time.Second)), put("talks/trip/alone", "1", ttl(time.Second)))
			k.ok("ana", say("talks/trip/n:1", ttl(time.Hour)))
			k.doubts(say("talks/trip/n:3", forever))
			k.ok("ana", say("talks/trip/n:2", ttl(time.Hour)))
			k.ok("ana", say("talks/trip/n:3", forever))
			k.wait(2 * time.Hour)
			k.holds("ana", "talks/trip/n:3", "talks/trip/n:2", "talks/trip/n:1")
		})
	}
}

// After chats has gone to chats/v2, version 5 stored puts with either name alike, and floor 6 shows the second.
func TestARestoreKeepsTheDoubtOfARecordThatLookedProven(t *testing.T) {
	k := newKeptAt(t, memory.PlainVersion)
	k.rekey("chats>chats/v2")
	k.ok("ana", sayIn("chats", "chats/v2/1", forever))
	k.backUp()
	if err := k.fenceStore(memory.ProvenThreads).tryExport(); !awaitsRegrouping(err) {
		t.Errorf("ahead of the pass an export gets %v", err)
	}
	k.sweep()
	for _, b := range []*kept{k.restored(), k} {
		b.sweep()
		b.doubts(say("chats/v2/2", ttl(time.Second)))
	}
}

// The restored cluster's own pass has not run here, so only the load can have set the records apart.
func TestARestoreLoadsARecordInDoubtApartFromItsThread(t *testing.T) {
	for name, lose := range map[string]func(*kept){
		"a note says so": func(k *kept) {
			k.stopAtFloor6()
			k.backUp()
			k.fenceStore(memory.ProvenThreads).sweep()
		},
		"the pass was still to come": func(k *kept) {
			k.backUp()
			k.fenceStore(memory.ProvenThreads)
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := twoThreadsFit(t)
			lose(k)
			k.restored().doubts(say("talks/trip/n:3", forever), touchFor("talks/trip/n:1", forever))
		})
	}
}

// Under its new name the record fits just one thread, but its put is from before.
func TestALaterReKeyProvesNoThread(t *testing.T) {
	commit, rollBack := []wire.Phase{wire.Commit}, []wire.Phase{wire.Audit, wire.Restore}
	for name, c := range map[string]struct {
		beforeRaise, afterRaise []wire.Phase
		restores                bool
		put                     string
	}{
		"committed at floor 5":   {beforeRaise: commit, put: "talks/2"},
		"committed at floor 7":   {afterRaise: commit, put: "talks/2"},
		"rolled back at floor 7": {afterRaise: rollBack, put: "chats/v2/2"},
		"open in a backup":       {restores: true, put: "chats/v2/2"},
	} {
		t.Run(name, func(t *testing.T) {
			k, m := newKeptAt(t, memory.PlainVersion), migrationOf("chats/v2>talks")
			k.rekey("chats>chats/v2")
			k.ok("ana", sayIn("chats", "chats/v2/1", forever))
			k.run(m, append([]wire.Phase{wire.Check, wire.Move}, c.beforeRaise...)...)
			k.fenceStore(memory.ProvenThreads).sweep()
			if c.afterRaise != nil {
				k.run(m, c.afterRaise...)
			}
			if c.restores {
				k.backUp()
				k = k.restored()
			}
			k.sweep()
			k.doubts(say(c.put, ttl(time.Second)))
		})
	}
}

func TestAThreadThatVersion6HasGuessedIsInDoubtUnlessItWasPutAgain(t *testing.T) {
	k := twoThreadsFit(t)
	k.stopAtFloor6()
	k.ok("ana", say("talks/trip/n:1", ttl(time.Hour)))
	k.backUp()
	k.fenceStore(memory.ProvenThreads).sweep()
	for _, b := range []*kept{k.restored(), k} {
		b.sweep()
		b.doubts(sayIn("talks", "talks/3", ttl(time.Second)), say("talks/trip/n:3", forever))
		b.ok("ana", say("talks/trip/n:2", ttl(time.Hour)), say("talks/trip/n:3", forever))
		b.expires("talks/trip/n:1", memory.UntilErased)
	}
}

func TestTheChildOfASplitKeepsItsDoubtsAndEndsThePass(t *testing.T) {
	for _, passed := range []bool{false, true} {
		k := twoThreadsFit(t)
		if k.fenceStore(memory.ProvenThreads); passed {
			k.sweep()
		}
		child := k.splitAt("ana")
		child.sweep()
		child.doubts(say("talks/trip/n:3", forever), touchFor("talks/trip/n:1", forever))
		child.ok("ana", say("talks/trip/n:1", forever), say("talks/trip/n:2", forever), say("talks/trip/n:3", forever))
	}
}

func TestARecordInDoubtEndsAtItsDeadlineAndLeavesNothing(t *testing.T) {
	k := twoThreadsFit(t)
	k.fenceStore(memory.ProvenThreads).sweep()
	k.wait(59 * time.Minute)
	k.holds("ana", "talks/trip/n:2", "talks/trip/n:1")
	k.wait(2 * time.Minute)
	k.ok("ana", say("talks/trip/n:3", ttl(time.Second)))
	k.wait(time.Minute)
	k.storesNothing()
}

func TestADoubtFollowsItsRecordThroughAReKey(t *testing.T) {
	k, m := twoThreadsFit(t), migrationOf("talks>diaries")
	k.fenceStore(memory.ProvenThreads).sweep()
	k.run(m, wire.Check, wire.Move)
	k.version = 1
	k.doubts(say("talks/trip/n:3", forever))
	k.version = 2
	k.doubts(say("diaries/trip/n:3", forever))
	k.run(m, wire.Commit)
	k.doubts(say("diaries/trip/n:3", forever))
}

func TestAPutEndsNoRecordOutsideItsThread(t *testing.T) {
	for _, through6 := range []bool{false, true} {
		b := newBenchAt(t, memory.PlainVersion)
		b.rekey("chats>chats/v2 notes#note:{id}>chats#note:{id}")
		b.ok("ana", sayIn("chats", "chats/v2/note:1", forever))
		if through6 {
			b.stopAtFloor6()
		}
		b.fenceStore(memory.ProvenThreads).okOnceMended(say("notes/scratch", ttl(2*time.Second)))
		b.wait(time.Minute)
		b.holds("ana", "chats/v2/note:1")
	}
}

func TestAThreadThatVersion5SplitIsRefused(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("chats/{t}/messages>talks/{t}/messages " + splitting)
	b.ok("ana", sayIn("talks/trip", "talks/trip/messages/1", ttl(time.Hour)), say("messages/trip:1", ttl(time.Hour)))
	b.fenceStore(memory.ProvenThreads).sweep()
	b.doubts(say("messages/other:1", forever))
	b.ok("ana", sayIn("talks/trip", "talks/trip/messages/2", forever))
	b.expires("talks/trip/messages/1", memory.UntilErased)
}

func TestARenewalAheadOfThePassProlongsNoRecordOfAnotherThread(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("notes#a:{id}>talks#a:{id}")
	b.ok("ana", say("talks/a:1", ttl(time.Hour)), say("notes/1", ttl(time.Hour)))
	b.wait(50 * time.Minute)
	if err := b.fenceStore(memory.ProvenThreads).tryRenewing(ns("notes"), "1"); !awaitsRegrouping(err) {
		t.Errorf("ahead of the pass the renewal gets %v", err)
	}
	b.sweep()
	b.renewing(on(wire.Get, "notes/1"))
	b.wait(50 * time.Minute)
	b.holds("ana", "notes/1")
}

func TestOnlyOwnersWithUnprovenOrManyRowsWaitForThePass(t *testing.T) {
	b := mergedThreads(t)
	b.ok("bo", say("plain/1", forever))
	b.fill("cy", "plain", barrier.MaxProofLooks+1, forever)
	b.fenceStore(memory.ProvenThreads)
	for owner, waits := range map[string]bool{"ana": true, "bo": false, "cy": true} {
		if resp, _ := b.do(b.tick(), b.request(owner, say("plain/2", forever)), nil); awaitsRegrouping(resp.Err) != waits {
			t.Errorf("%s gets %v", owner, resp.Err)
		}
		b.ok(owner, put("plain/3", "1", forever))
	}
	b.sweep()
	b.ok("cy", say("plain/2", forever))
}

func TestNoWriteWaitsInAClusterThatBeganAtFloor6(t *testing.T) {
	b := newBenchAt(t, memory.WholeVersion)
	b.rekey(runbooks)
	b.fill("ana", "plain", barrier.MaxProofLooks+1, forever)
	b.fenceStore(memory.ProvenThreads).ok("ana", say("episodic/v2/note:1", forever))
}

func TestThePassTakesOverFromVersion6s(t *testing.T) {
	k := twoThreadsFit(t)
	k.fenceStore(memory.WholeVersion).apply(k.tick(), shard.Sweep(1))
	k.fenceStore(memory.ProvenThreads).sweep()
	k.doubts(touchFor("talks/trip/n:1", forever))
}

func TestAReKeyThatWouldTakeAPartFromItsThreadCollides(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("notes#a:{id}>talks#a:{id}")
	b.ok("ana", say("talks/a:1", ttl(time.Hour)))
	b.ok("ana", say("talks/1", ttl(2*time.Hour)))
	b.fenceStore(memory.ProvenThreads).sweep()
	if got := b.run(migrationOf("talks#{t}:{n}>archive/{t}#{n}"), wire.Check); got.Collisions != 1 {
		t.Errorf("the check finds %+v", got)
	}
}

// No mapping of lifetimes can take this thread along, and version 5's release began the re-key all the same.
func TestThePassWaitsForAnOpenReKey(t *testing.T) {
	for _, end := range [][]wire.Phase{{wire.Audit, wire.Restore}, {wire.Commit}} {
		b, m := newBenchAt(t, memory.PlainVersion), migrationOf(merging)
		b.run(m, wire.Check, wire.Move)
		b.version = 1
		b.ok("ana", say("messages/a:1", ttl(time.Hour)), say("messages/b:1", ttl(time.Hour)))
		b.fill("bo", "plain", barrier.MaxProofLooks+1, forever)
		b.fenceStore(memory.ProvenThreads).sweep()
		if err := b.send(b.request("ana", touchFor("messages/a:1", forever))).Err; err == nil || !strings.Contains(err.Message, "roll it back") {
			t.Errorf("beside the re-key a touch gets %v", err)
		}
		b.ok("bo", say("plain/new", forever))
		b.run(m, end...)
		b.sweep()
		if end[0] == wire.Commit {
			b.version = 2
			b.ok("ana", say("talks/b/2", forever))
			b.wait(2 * time.Hour)
			b.holds("ana", "talks/b/2", "talks/b/1")
			continue
		}
		b.ok("ana", say("messages/b:2", forever))
		b.wait(2 * time.Hour)
		b.holds("ana", "messages/b:2", "messages/b:1", "messages/a:1")
	}
}

var tallyShapes = append(slices.Clone(rekeyShapes), "A#n:{k}>B#n:{k}", "A#n:{k}>A/v#n:{k}", "A/x>A/y", "A/v>A", "#n:{k}>#m:{k}", "#n:{k}>B#m:{k}")

// A threadTally follows each record's thread by its name alone. It knows records by their values.
type threadTally struct {
	talk
	meant map[string]memory.Namespace
	puts  int
}

func (c *threadTally) freshPut() wire.Op {
	op := c.anyPut()
	c.puts++
	op.Value, op.Lifetime = fmt.Append(nil, c.puts), ttl(time.Duration(100+c.rng.IntN(900))*time.Hour)
	return op
}

// putAtFloor5 logs puts as version 5's release did, with no leader's check.
func (c *threadTally) putAtFloor5(count int) {
	for range count {
		if op := c.freshPut(); c.send(c.request("ana", op)).Err == nil {
			c.meant[string(op.Value)] = *op.ExpiresWith
		}
	}
}

func (c *threadTally) anyRekey() {
	at := c.rng.Perm(3)
	m := migrationOf(strings.NewReplacer("A", "abc"[at[0]:][:1], "B", "abc"[at[1]:][:1]).Replace(c.pick(tallyShapes...)))
	mapping, invalid := rekey.Compile(m)
	if invalid != nil {
		return
	}
	before := c.named()
	if c.run(m, wire.Check).Collisions > 0 {
		c.run(m, wire.Abandon)
		return
	}
	c.Log(m.Name)
	c.run(m, wire.Move, wire.Commit)
	for value, r := range before {
		thread := memory.Name{Owner: "ana", Namespace: c.meant[value], Key: r.Key}
		if mapping.Side(thread) == rekey.Old && m.From.Namespace != nil {
			twin, _ := mapping.Twin(thread)
			c.meant[value] = twin.Namespace
		}
	}
}

// write puts or touches at random. Unless that is refused, it must move all the records of its thread, and no other.
func (c *threadTally) write() *memory.Error {
	before, op := c.named(), c.freshPut()
	thread := *op.ExpiresWith
	if c.rng.IntN(4) == 0 {
		value := c.pick(slices.Sorted(maps.Keys(before))...)
		thread, op = c.meant[value], wire.Op{Kind: wire.Touch, Namespace: before[value].Namespace, Key: before[value].Key, Lifetime: op.Lifetime}
	}
	err := c.patiently(op)
	c.meant[string(op.Value)] = thread
	after := c.named()
	replaced := op.Kind == wire.Put && len(after) == len(before)
	for value, r := range after {
		old, was := before[value]
		shares := err == nil && c.meant[value] == thread && thread.Covers(r.Namespace)
		moved := r.ExpiresAt != old.ExpiresAt
		if was && shares && !moved && replaced { // the mend of one record in doubt leaves the others in doubt
			c.doubts(wire.Op{Kind: wire.Touch, Namespace: r.Namespace, Key: r.Key, Lifetime: forever})
		} else if was && moved != shares {
			c.Fatalf("a write of %s %s in %s gets %v; %s in %s has moved: %t", op.Namespace, op.Key, thread, err, r.Name, c.meant[value], moved)
		}
	}
	return err
}

func TestAfterTheRaiseAWriteMovesJustItsThreadOrIsRefused(t *testing.T) {
	t.Run("straight", func(t *testing.T) { tallyThreads(t, func(*bench) {}) })
	t.Run("through floor 6", func(t *testing.T) { tallyThreads(t, (*bench).stopAtFloor6) })
}

func tallyThreads(t *testing.T, beforeRaise func(*bench)) {
	passed, doubted := 0, 0
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &threadTally{talk: talk{bench: newBenchAt(t, memory.PlainVersion), rng: rand.New(rand.NewPCG(seed, 7))}, meant: map[string]memory.Namespace{}}
			c.version = 2
			for range 1 + c.rng.IntN(3) {
				c.putAtFloor5(c.rng.IntN(3))
				c.anyRekey()
			}
			c.putAtFloor5(30)
			beforeRaise(c.bench)
			c.fenceStore(memory.ProvenThreads)
			for range 12 {
				c.apply(c.tick(), shard.Sweep(1))
				if err := c.write(); err == nil {
					passed++
				} else if isDoubt(err) {
					doubted++
				}
			}
		})
	}
	if t.Logf("%d writes have passed, and %d met a doubt", passed, doubted); doubted == 0 || passed < 8*doubted {
		t.Error("some writes must meet a doubt, and most must pass")
	}
}

func TestAReKeysMoveDoesNotPassForAPut(t *testing.T) {
	for _, through6 := range []bool{false, true} {
		b, m := newBenchAt(t, memory.PlainVersion), migrationOf("chats/v2>talks")
		b.rekey("chats>chats/v2")
		b.ok("ana", sayIn("chats", "chats/v2/1", forever))
		if through6 {
			b.stopAtFloor6()
		}
		b.run(m, wire.Check)
		b.fenceStore(memory.ProvenThreads).run(m, wire.Move, wire.Commit)
		b.sweep()
		b.doubts(say("talks/2", ttl(time.Second)))
	}
}

func TestAGuessOfVersion6IsInDoubtThoughItsRecordWasTouched(t *testing.T) {
	if openbug.Reproduces(t, "gets <nil>") {
		return
	}
	k := twoThreadsFit(t)
	k.stopAtFloor6()
	for _, path := range []string{"talks/trip/n:1", "talks/trip/n:2"} {
		touch := on(wire.Touch, path)
		touch.Lifetime = ttl(time.Hour)
		k.ok("ana", touch)
	}
	k.fenceStore(memory.ProvenThreads).sweep()
	k.doubts(sayIn("talks", "talks/3", ttl(time.Second)))
}

func TestAThreadThatVersion5ReKeyedTakesPutsAfterTheRaise(t *testing.T) {
	if openbug.Reproduces(t, "thread_in_doubt") {
		return
	}
	k := twoThreadsFit(t)
	k.fenceStore(memory.ProvenThreads).sweep()
	k.ok("ana", say("talks/trip/n:3", ttl(time.Hour)))
}
