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
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

const runbooks = "notes#{id}>episodic/v2#note:{id}"

func sayIn(thread, path string, lifetime memory.Lifetime) wire.Op {
	op := put(path, `{"n":1}`, lifetime)
	op.ExpiresWith = new(ns(thread))
	return op
}

// screened sends what a leader would log.
func (b *bench) screened(owner string, ops ...wire.Op) *memory.Error {
	return b.sendScreened(b.request(owner, ops...))
}

func (b *bench) sendScreened(req *wire.Request) *memory.Error {
	batch := b.store.Batch()
	e := writeEntry(req)
	e.Time = b.now
	outcome := must(b.state.Screen(batch, req, e))
	if err := batch.Discard(); err != nil {
		b.Fatal(err)
	}
	if outcome.Response != nil {
		return outcome.Response.Err
	}
	return b.send(req).Err
}

func migrationOf(text string) wire.Migration {
	from, to, _ := strings.Cut(text, ">")
	return wire.Migration{Name: text, Version: 2, From: sketched(from), To: sketched(to)}
}

func TestAPutThatWouldSplitOrMergeThreadsIsRefused(t *testing.T) {
	for _, c := range []struct{ rekeys, thread, path string }{
		{"messages#{t}:{n}>threads/{t}#{n}", "threads/diary", "threads/diary/1"},
		{"chats/{t}#{n}>messages#{t}:{n}", "messages", "messages/trip:1"},
		{runbooks, "episodic/v2/trip", "episodic/v2/trip/summary"},
		{"chats>chats/v2", "chats", "chats/v2/1"},
	} {
		b := newBenchAt(t, memory.PlainVersion)
		b.rekey(c.rekeys)
		if err := b.screened("ana", sayIn(c.thread, c.path, forever)); err == nil || err.Code != memory.Conflict {
			t.Errorf("after %s, a put of %s gets %v", c.rekeys, c.path, err)
		}
		if err := b.screened("ana", put(c.path, "1", forever), say("fresh/trip/1", forever)); err != nil {
			t.Errorf("after %s, the ways out get %v", c.rekeys, err)
		}
	}
}

func TestALineJoinsNoThreadOutsideItsNamespace(t *testing.T) {
	b, line := newBench(t), sayIn("chats/trip", "scratch/trip/1", forever)
	line.Line = new(wire.Line)
	if err := b.screened("ana", line); err == nil || err.Code != memory.InvalidRequest {
		t.Errorf("the line gets %v", err)
	}
	line.ExpiresWith = &line.Namespace
	if err := b.screened("ana", line); err != nil {
		t.Errorf("the mended line gets %v", err)
	}
}

func TestAReKeyThatWouldBreakAThreadCollidesAlsoBehindDeadRows(t *testing.T) {
	for _, c := range []struct{ rekey, thread, path string }{
		{"chats/{t}/messages>threads/{t}/messages", "chats/trip", "chats/trip/messages/1"},
		{"chats/{t}#{n}>messages#{t}:{n}", "chats/trip", "chats/trip/1"},
		{"messages#{t}:{n}>threads/{t}#{n}", "messages", "messages/trip:1"},
		{runbooks, "episodic/v2/trip", "episodic/v2/trip/summary"},
	} {
		for i, dead := range []int{0, 3, 700, 0, 3, 700} {
			b := newBenchAt(t, memory.PlainVersion+memory.Version(i/3))
			b.fill("ana", "live", 700, forever)
			b.ok("ana", sayIn(c.thread, c.path, forever))
			b.fill("ana", "dead", dead, forever)
			b.ok("ana", eraseNamespace("dead"))
			if got := b.run(migrationOf(c.rekey), wire.Check); got.Collisions != 1 || got.Covered.Rows != 701 {
				t.Errorf("behind %d dead rows, %s finds %+v", dead, c.rekey, got)
			}
			if b.screened("bo", sayIn(c.thread, c.path, forever)) == nil {
				t.Errorf("a put gets past the check of %s", c.rekey)
			}
		}
	}
}

// The bench logs what a leader would now refuse.
func mergedThreads(t *testing.T) *bench {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("messages#{t}:{n}>threads/{t}#{n}")
	b.ok("ana", say("threads/diary/1", ttl(time.Hour)), say("threads/scratch/1", ttl(time.Hour)))
	return b
}

func TestThreadsThatWereMergedCanBeReadReKeyedAndMended(t *testing.T) {
	for _, floor := range []memory.Version{memory.PlainVersion, memory.StoreVersion} {
		b := mergedThreads(t).fenceStore(floor)
		b.rekey("threads>talks")
		if got := b.record("talks/diary/1").ExpiresWith; got != nil {
			t.Errorf("it shows the lifetime %s, which a put of it would not join", got)
		}
		if err := b.screened("ana", put("talks/scratch/1", "1", ttl(time.Second))); err != nil {
			t.Fatal(err)
		}
		b.wait(time.Minute)
		b.holds("ana", "talks/diary/1")
	}
}

func TestATouchEndsNoThreadThatWasMergedWithItsOwn(t *testing.T) {
	b, touch := mergedThreads(t), touchFor("threads/scratch/1", ttl(time.Second))
	if err := b.fenceStore(memory.WholeVersion).screened("ana", touch); !awaitsRegrouping(err) {
		t.Errorf("ahead of the pass the touch gets %v", err)
	}
	b.okOnceMended(touch)
	b.wait(time.Minute)
	b.holds("ana", "threads/diary/1")
	b.wait(time.Hour)
	b.storesNothing()
}

func TestARenewalProlongsNoThreadThatWasMergedWithItsOwn(t *testing.T) {
	b := mergedThreads(t).fenceStore(memory.WholeVersion)
	b.wait(50 * time.Minute)
	(&site{bench: b, owner: "ana"}).renew("threads/scratch/1")
	b.wait(50 * time.Minute)
	b.holds("ana", "threads/scratch/1")
	b.wait(time.Hour)
	b.storesNothing()
}

func TestATouchOfAnEditedCopyEndsNoOriginal(t *testing.T) {
	b, line := newBenchAt(t, memory.PlainVersion), sayIn("chats/trip", "scratch/trip/1", forever)
	line.Line = new(wire.Line)
	b.ok("ana", say("chats/trip/1", forever))
	b.ok("ana", line)
	b.fenceStore(memory.WholeVersion).ok("ana", touchFor("scratch/trip/1", ttl(time.Second)))
	b.wait(time.Minute)
	b.holds("ana", "chats/trip/1")
	b.refused(memory.InvalidRequest, b.request("ana", line))
}

func TestAPutIntoAThreadEndsNoCopyThatWasMergedWithIt(t *testing.T) {
	k, line := newKeptAt(t, memory.PlainVersion), sayIn("chats/trip", "scratch/trip/1", ttl(time.Hour))
	line.Line = new(wire.Line)
	k.ok("ana", say("chats/trip/1", forever))
	k.ok("ana", line)
	k.backUp()
	k.fenceStore(memory.WholeVersion).sweep()
	for _, b := range []*kept{k, k.restored()} {
		b.ok("ana", say("chats/trip/2", ttl(time.Second)))
		b.wait(time.Minute)
		b.holds("ana", "scratch/trip/1")
		b.wait(time.Hour)
		b.holds("ana")
	}
}

func TestATouchStillMovesAThreadThatHasOnlyLostItsName(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("chats/{t}#{n}>messages#{t}:{n}")
	b.ok("ana", say("messages/trip:1", ttl(time.Minute)), say("messages/trip:2", ttl(time.Minute)), say("messages/other:1", ttl(time.Minute)))
	b.fenceStore(memory.WholeVersion).ok("ana", touchFor("messages/trip:2", forever))
	b.wait(time.Hour)
	b.holds("ana", "messages/trip:2", "messages/trip:1")
}

func TestAfterAReKeyEachThreadHasOneLifetime(t *testing.T) {
	for _, c := range []struct{ rekeys, first, second, other string }{
		{runbooks, "episodic/v2/note:1", "episodic/v2/summary", "episodic/v3/note:1"},
		{runbooks + " episodic/v2#note:{id}>facts/v3#fact:{id}", "episodic/v2/1", "episodic/v2/summary", "facts/v3/fact:1"},
		{"messages#{t}:{n}>threads/{t}#{n}", "threads/scratch/1", "threads/scratch/2", "threads/diary/1"},
		{"chats/{t}#{n}>messages#{t}:{n}", "messages/trip:1", "messages/work:1", "other/1"},
	} {
		b := newBench(t)
		b.rekey(c.rekeys)
		if err := b.screened("ana", say(c.other, forever), say(c.first, forever), say(c.second, ttl(time.Second))); err != nil {
			t.Fatalf("after %s, the puts get %v", c.rekeys, err)
		}
		b.wait(time.Minute)
		b.holds("ana", c.other)
	}
}

func TestAPutThatNamesTheFormerLifetimeOfItsThreadIsRefused(t *testing.T) {
	b := newBench(t)
	b.rekey("chats>chats/v2")
	b.refused(memory.Conflict, b.request("ana", sayIn("chats", "chats/v2/1", forever)))
}

// A talk knows which thread each record was put into, by the records' own names alone.
type talk struct {
	*bench
	rng      *rand.Rand
	threads  map[string]int // by value
	takesAll bool           // the floor is 6, and no re-key is under way
}

// named returns the records as gets show them, by value.
func (k *talk) named() map[string]memory.Record {
	all := map[string]memory.Record{}
	for _, r := range records(k.ok("ana", list("", wire.MaxLimit))) {
		all[string(r.Value)] = records(k.ok("ana", wire.Op{Kind: wire.Get, Namespace: r.Namespace, Key: r.Key}))[0]
	}
	return all
}

// put shows that it moves the deadlines of just the records that show its expires_with.
func (k *talk) put(op wire.Op) (err *memory.Error) {
	op.Value, op.Lifetime = fmt.Append(nil, len(k.threads)), ttl(time.Hour)
	if k.state.StoreFence() < memory.WholeVersion {
		err = k.screened("ana", op)
	} else {
		err = k.patiently(op) // the log needs no leader's help
	}
	if err != nil {
		return err
	}
	all := k.named()
	own, thread := all[string(op.Value)], len(k.threads)
	if own.Source() == (memory.Source{Namespace: op.Namespace, Key: op.Key}) && (own.ExpiresWith == nil || *own.ExpiresWith != *op.ExpiresWith) {
		k.Fatalf("%s was put with %s, and shows %s", own.Name, op.ExpiresWith, own.ExpiresWith)
	}
	for value, r := range all {
		if earlier, known := k.threads[value]; known && r.ExpiresAt == own.ExpiresAt {
			thread = earlier
		}
	}
	k.threads[string(op.Value)] = thread
	k.check()
	return nil
}

func (k *talk) check() {
	all := k.named()
	for a, one := range all {
		if one.ExpiresWith == nil || !one.ExpiresWith.Covers(one.Namespace) {
			k.Fatalf("%s shows the lifetime %s", one.Name, one.ExpiresWith)
		}
		for b, other := range all {
			same := k.threads[a] == k.threads[b]
			if other.ExpiresWith != nil && same != (*one.ExpiresWith == *other.ExpiresWith) || same != (one.ExpiresAt == other.ExpiresAt) {
				k.Fatalf("%s in %s and %s in %s end at %s and %s; one thread: %t", one.Name, one.ExpiresWith, other.Name, other.ExpiresWith, one.ExpiresAt, other.ExpiresAt, same)
			}
		}
	}
}

func (k *talk) pick(texts ...string) string { return texts[k.rng.IntN(len(texts))] }

// goOn puts at random, and then into every thread again under each release's names, which must be accepted.
func (k *talk) goOn(puts int, versions ...memory.Version) {
	for _, k.version = range versions {
		for range puts {
			op := k.anyPut()
			if err := k.put(op); err != nil && k.takesAll && err.Code != memory.NameRetired && (*op.ExpiresWith == op.Namespace || !strings.Contains(err.Message, "renamed")) {
				k.Fatalf("a put of %s %s with %s gets %v", op.Namespace, op.Key, op.ExpiresWith, err)
			}
		}
		k.check()
		if all := k.named(); len(all) > 0 {
			r := all[k.pick(slices.Sorted(maps.Keys(all))...)]
			if err := k.put(wire.Op{Kind: wire.Put, Namespace: r.Namespace, Key: r.Key, ExpiresWith: r.ExpiresWith}); err != nil {
				k.Fatalf("%s cannot be put as it is shown: %v", r.Name, err)
			}
		}
	}
}

func (k *talk) anyPut() wire.Op {
	path := []string{k.pick("a", "b", "c"), k.pick("x", "y", "v"), k.pick("x", "m")}[:1+k.rng.IntN(3)]
	return sayIn(strings.Join(path[:k.rng.IntN(len(path)+1)], "/"), strings.Join(path, "/")+"/"+k.pick("1", "n:1", "x:1", "y:2"), forever)
}

func (k *talk) goOnAtRest(puts int) {
	k.takesAll = k.state.StoreFence() >= memory.WholeVersion
	k.goOn(puts, 2)
	k.takesAll = false
}

var rekeyShapes = []string{
	"A>B", "A>A/v", "A/v>B", "A/{t}>B/{t}", "A/{t}/m>B/{t}/m", "A/{t}/m>A/{t}/x", "A/{t}>{t}/B", "A#{k}>B#n:{k}", "A#n:{k}>B#{k}",
	"A#{k}>A#n:{k}", "A/x#n:{k}>A/x#m:{k}", "A#{t}:{k}>B/{t}#{k}", "A/{t}#{k}>B#{t}:{k}", "A#{k}>A/v#n:{k}", "A/{t}#{k}>B/{t}#{t}:{k}",
}

func TestNoHistoryOfReKeysSplitsOrMergesAThread(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			k := &talk{bench: newBenchAt(t, memory.PlainVersion), rng: rand.New(rand.NewPCG(seed%100, 0)), threads: map[string]int{}}
			raiseAt := func(moment uint64) {
				if seed >= 100 && seed%6 == moment { // the first hundred stay at floor 5
					k.fenceStore(memory.WholeVersion)
				}
			}
			for round := range uint64(4) {
				raiseAt(3 * round)
				k.goOnAtRest(k.rng.IntN(4))
				at := k.rng.Perm(3)
				m := migrationOf(strings.NewReplacer("A", "abc"[at[0]:][:1], "B", "abc"[at[1]:][:1]).Replace(k.pick(rekeyShapes...)))
				if t.Log(m.Name); k.run(m, wire.Check).Collisions > 0 {
					k.run(m, wire.Abandon)
					continue
				}
				raiseAt(3*round + 1)
				k.goOn(2, 1)
				k.run(m, wire.Move)
				raiseAt(3*round + 2)
				k.goOn(2, 1, 2)
				k.run(m, [][]wire.Phase{{wire.Commit}, {wire.Commit}, {wire.Audit, wire.Restore}}[k.rng.IntN(3)]...)
			}
			raiseAt(seed % 6)
			k.goOnAtRest(6)
		})
	}
}

func TestOrdinaryReKeysTakeThreadsAlongAndRefuseNoPut(t *testing.T) {
	longtest.Mark(t)
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b, rng := newBench(t), rand.New(rand.NewPCG(seed, 1))
			type names struct{ owner, top, id, key string }
			now, count := names{"ana", "checkpoints", "trip", ""}, 0
			talk := func(n names) {
				count++
				thread := n.top + "/" + n.id
				if err := b.screened(n.owner, sayIn(thread, fmt.Sprint(thread, "/heads/", n.key, count), ttl(time.Minute)), say("aside/1/k", ttl(time.Minute))); err != nil {
					t.Fatalf("a put into %s gets %v", thread, err)
				}
				if b.wait(40 * time.Second); len(records(b.ok(n.owner, list(thread, 99)))) != count {
					t.Fatalf("%s has lost a part", thread)
				}
			}
			for step := range 5 {
				var text string
				next, fresh := now, fmt.Sprint("v", step)
				switch rng.IntN(7) {
				case 0:
					next.top, text = fresh, now.top+">"+fresh
				case 1:
					next.top, text = now.top+"/"+fresh, now.top+"/{t}>"+now.top+"/"+fresh+"/{t}"
				case 2:
					next.id, text = fresh+now.id, now.top+"/{t}>"+now.top+"/"+fresh+"{t}"
				case 3:
					next.owner, text = fresh+now.owner, "{o}@>"+fresh+"{o}@"
				case 4:
					next.top, next.key, text = fresh, fresh+":", now.top+"#"+now.key+"{k}>"+fresh+"#"+fresh+":{k}"
				case 5:
					next.key, text = fresh+":", now.top+"#"+now.key+"{k}>"+now.top+"#"+fresh+":{k}"
				default:
					text = "#" + fresh + "-{k}>" + fresh + "#" + fresh + "+{k}" // takes other keys out of every namespace
				}
				m := migrationOf(text)
				if talk(now); b.run(m, wire.Check).Collisions > 0 {
					t.Fatalf("%s collides", text)
				}
				talk(now)
				b.run(m, wire.Move)
				talk(now)
				if talk(next); rng.IntN(3) == 0 {
					b.run(m, wire.Audit, wire.Restore)
				} else {
					b.run(m, wire.Commit)
					now = next
				}
			}
			talk(now)
		})
	}
}
