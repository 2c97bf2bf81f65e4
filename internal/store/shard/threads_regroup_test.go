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
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

func TestTheRaisesPassRevivesNoRecordThatCameMeanwhile(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey(runbooks)
	b.ok("ana", say("episodic/v2/note:1", ttl(time.Minute)), say("episodic/v2/summary", forever), put("other/1", "1", forever), say("other/2", forever))
	b.fenceStore(memory.WholeVersion).apply(b.tick(), shard.Sweep(1))
	line := b.foreign("episodic/v2/note:2", 1) // which, unlike a put, leaves the summary's deadline alone
	line.ExpiresWith, line.Lifetime = &line.Namespace, memory.Lifetime{Deadline: b.now.Add(time.Minute)}
	b.ok("ana", line)
	b.wait(time.Minute)
	b.holds("ana", "other/2", "other/1", "episodic/v2/summary")
	b.sweep()
	b.holds("ana", "other/2", "other/1", "episodic/v2/summary")
}

func TestTheRaisesPassEndsNoRecordByAPauseOfAnother(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey(runbooks)
	b.setPolicies(wire.Policy{Namespace: memory.NewNamespace("episodic", "v2", "drafts"), MaxTTLSeconds: 60})
	b.ok("ana", say("episodic/v2/note:1", forever))
	b.wait(time.Hour)
	b.ok("ana", say("episodic/v2/drafts/1", forever))
	b.fenceStore(memory.WholeVersion).ok("ana", say("episodic/v2/note:2", forever))
	b.sweep()
	b.holds("ana", "episodic/v2/note:2", "episodic/v2/drafts/1", "episodic/v2/note:1")
}

func awaitsRegrouping(err *memory.Error) bool {
	return err != nil && err.Code == memory.Unavailable && strings.Contains(err.Message, "mending")
}

// patiently runs the pass only if the write waits for it.
func (b *bench) patiently(ops ...wire.Op) *memory.Error {
	req := b.request("ana", ops...)
	if err := b.send(req).Err; !awaitsRegrouping(err) {
		return err
	}
	b.sweep()
	return b.send(req).Err
}

func (b *bench) okOnceMended(ops ...wire.Op) {
	b.Helper()
	if err := b.patiently(ops...); err != nil {
		b.Fatal(err)
	}
}

func TestOnlyWritesThatCouldMissRecordsWaitForTheRaisesPass(t *testing.T) {
	b := mergedThreads(t).fenceStore(memory.WholeVersion)
	waits := b.request("ana", say("threads/diary/2", forever))
	for _, req := range []*wire.Request{waits, b.request("ana", say("chats/trip/1", ttl(time.Hour))), b.request("bo", say("threads/diary/1", forever))} {
		if resp, _ := b.do(b.tick(), req, nil); awaitsRegrouping(resp.Err) != (req == waits) {
			t.Errorf("%s gets %v", req.NameOf(&req.Ops[0]), resp.Err)
		}
	}
	b.sweep()
	b.send(waits)
	b.wait(2 * time.Hour)
	b.holds("ana", "threads/diary/2", "threads/diary/1")
}

// lentLifetime has a record of talks in the lifetime of notes.
func lentLifetime(t *testing.T) *bench {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("notes#a:{id}>talks#a:{id}")
	b.ok("ana", say("talks/a:1", forever))
	return b
}

func TestAPutAheadOfTheRaisesPassEndsNoRecordOfAnotherThread(t *testing.T) {
	b := lentLifetime(t).fenceStore(memory.WholeVersion)
	b.okOnceMended(say("notes/1", ttl(time.Second)))
	b.wait(time.Minute)
	b.holds("ana", "talks/a:1")
}

func TestAPutAheadOfTheRaisesPassReachesAKeyThatTwoRekeysHaveMade(t *testing.T) {
	b := newBenchAt(t, memory.PlainVersion)
	b.rekey("a#x:{k}>b#x:{k} b#{k}>c#n:{k}")
	b.ok("ana", say("c/n:x:1", ttl(time.Hour)))
	b.fenceStore(memory.WholeVersion).okOnceMended(say("c/n:2", forever))
	b.wait(2 * time.Hour)
	b.holds("ana", "c/n:2", "c/n:x:1")
}

func TestARestoreKeepsAThreadWholeThatWasMendedAndExtendedSince(t *testing.T) {
	restoreMendedThread(t, 90*time.Minute)
}

func TestARestoreKeepsAThreadWholeThatWasMendedAndShortenedSince(t *testing.T) {
	restoreMendedThread(t, time.Minute)
}

func restoreMendedThread(t *testing.T, touchedFor time.Duration) {
	for _, rekey := range []string{"notes#{id}>talks#note:{id}", merging} {
		k := newKeptAt(t, memory.PlainVersion)
		k.rekey(rekey)
		k.ok("ana", say("talks/trip/1", ttl(time.Hour)), say("talks/trip/2", ttl(time.Hour)))
		k.backUp()
		k.fenceStore(memory.WholeVersion).sweep()
		k.ok("ana", touchFor("talks/trip/1", ttl(touchedFor)))
		b := k.restored()
		b.sweep()
		b.ok("ana", say("talks/trip/3", forever))
		b.wait(2 * time.Hour)
		b.holds("ana", "talks/trip/3", "talks/trip/2", "talks/trip/1")
	}
}

// A mending follows an owner's records, by their values, while the pass after the raise goes through them.
type mending struct {
	talk
	thread map[string]memory.Namespace // that each was put with
	shown  map[string]memory.Record

	renewed  bool // the pass may then give a record the later deadline of its thread
	restores bool // so it overwrites nothing and sets no policy, which a restore would undo
}

func (m *mending) anyLifetime() memory.Lifetime {
	return []memory.Lifetime{ttl(time.Second), ttl(time.Minute), ttl(5 * time.Minute), ttl(time.Hour), forever}[m.rng.IntN(5)]
}

func (m *mending) anyPut() wire.Op {
	thread := m.pick("b/x", "b/x", "b/y")
	op := sayIn(thread, thread+m.pick("/", "/d/")+m.pick("", "n:")+m.pick("1", "2", "3", "4"), m.anyLifetime())
	op.Value = fmt.Append(nil, len(m.thread))
	if m.restores {
		op.Key += string(op.Value)
	}
	m.thread[string(op.Value)] = *op.ExpiresWith
	return op
}

func (m *mending) changePolicies() {
	policies := []wire.Policy{{Namespace: memory.NewNamespace("b", "x", "d"), MaxTTLSeconds: 20 + m.rng.Int64N(40)}}
	m.setPolicies(policies[:min(1, m.rng.IntN(4))]...)
}

func (m *mending) pause() { m.wait(time.Duration(m.rng.IntN(30)) * time.Second) }

// check is given the value that has just been put, if any, and the bounds of each earlier record's deadline.
func (m *mending) check(event, added string, bounds func(was memory.Record) (least, most memory.Time)) {
	m.Log(event)
	all := m.named()
	for value, is := range all {
		if _, was := m.shown[value]; !was && value != added {
			m.Fatalf("%s is back", is.Name)
		}
	}
	for value, was := range m.shown {
		least, most := bounds(was)
		if is, lives := all[value]; lives && (is.ExpiresAt < least || is.ExpiresAt > most) || !lives && least > m.now {
			m.Fatalf("at %s the deadline of %s has gone from %s to %s, want %s to %s", m.now, was.Name, was.ExpiresAt, is.ExpiresAt, least, most)
		}
	}
	m.shown = all
}

func (m *mending) named() map[string]memory.Record {
	all := map[string]memory.Record{}
	for _, r := range records(m.ok("ana", list("", wire.MaxLimit))) {
		all[string(r.Value)] = r
	}
	return all
}

func unmoved(was memory.Record) (least, most memory.Time) { return was.ExpiresAt, was.ExpiresAt }

// write expects all of a thread to get the deadline, as far as a policy allows.
func (m *mending) write(op wire.Op, thread memory.Namespace) {
	resp, _ := m.do(m.tick(), m.request("ana", op), nil)
	deadline, capped := op.Lifetime.DeadlineAt(m.now), m.now.Add(20*time.Second)
	m.check(fmt.Sprintf("op %d on %s %s for %s: %v", op.Kind, op.Namespace, op.Key, op.Lifetime.TTL, resp.Err), string(op.Value), func(was memory.Record) (_, _ memory.Time) {
		switch {
		case resp.Err == nil && op.Kind != wire.Touch && was.Namespace == op.Namespace && was.Key == op.Key:
			return 0, 0
		case resp.Err != nil, op.Kind.Erases(), m.thread[string(was.Value)] != thread:
			return unmoved(was)
		case was.Namespace != thread:
			return min(deadline, capped), deadline
		}
		return deadline, deadline
	})
}

func noSooner(was memory.Record) (least, most memory.Time) { return was.ExpiresAt, memory.UntilErased }

func (m *mending) step(renews bool) {
	var some memory.Record
	if values := slices.Sorted(maps.Keys(m.shown)); len(values) > 0 {
		some = m.shown[m.pick(values...)]
	}
	op, thread := wire.Op{Namespace: some.Namespace, Key: some.Key}, m.thread[string(some.Value)]
	switch draw := m.rng.IntN(16); {
	case draw < 4 || some.Key == "":
		op = m.anyPut()
		m.write(op, *op.ExpiresWith)
	case draw < 6:
		op.Kind, op.Lifetime = wire.Touch, m.anyLifetime()
		m.write(op, thread)
	case draw < 7:
		op.Kind = wire.EraseKey
		m.write(op, thread)
	case draw < 8 && !m.restores:
		m.changePolicies()
		m.check("policies", "", func(was memory.Record) (_, _ memory.Time) {
			if was.Namespace == m.thread[string(was.Value)] {
				return unmoved(was)
			}
			return 0, memory.UntilErased
		})
	case draw < 11:
		m.pause()
		m.check("a pause", "", unmoved)
	case draw < 12 && renews:
		if err := m.tryRenewing(op.Namespace, op.Key); awaitsRegrouping(err) {
			return
		} else if err != nil {
			m.Fatal(err)
		}
		m.renewed = true
		renewed := m.named()[string(some.Value)].ExpiresAt
		m.check(fmt.Sprint("a renewal of ", some.Name), "", func(was memory.Record) (_, _ memory.Time) {
			if was.Namespace == thread && some.Namespace == thread && was.ExpiresAt == some.ExpiresAt {
				return renewed, renewed
			}
			return noSooner(was)
		})
	default:
		m.apply(m.tick(), shard.Sweep(1))
		if m.renewed {
			m.check("a sweep", "", noSooner)
		} else {
			m.check("a sweep", "", unmoved)
		}
	}
}

func TestNoOrderOfWritesAndTheRaisesPassRevivesOrLosesARecord(t *testing.T) {
	for _, c := range []struct {
		rekeys []string
		renews bool // a renewal takes a record out of a lifetime that may be another thread's
	}{
		{[]string{"a#{k}>b#n:{k}"}, true},
		{[]string{"a#{k}>c#n:{k}", "c>b"}, true},
		{[]string{"a#n:{k}>b#n:{k}"}, false},
		{[]string{"a#{t}:{k}>b/{t}#{k}"}, false},
		{[]string{"b/y#m:{k}>b/x#n:{k}"}, false},
		{[]string{"a#{k}>b#n:{k}", "c#{t}:{k}>e/{t}#{k}"}, false},
	} {
		for seed := range uint64(80) {
			t.Run(fmt.Sprint(c.rekeys, seed), func(t *testing.T) {
				m := &mending{talk: talk{bench: newBenchAt(t, memory.PlainVersion), rng: rand.New(rand.NewPCG(seed/2, 6))}, thread: map[string]memory.Namespace{}}
				for _, rekey := range c.rekeys {
					m.rekey(rekey)
				}
				m.changePolicies()
				for range 8 {
					m.pause()
					m.ok("ana", m.anyPut())
				}
				m.shown = m.named()
				m.fenceStore(memory.WholeVersion + memory.Version(seed%2))
				for range 40 {
					m.step(c.renews)
				}
				m.ok("ana", eraseNamespace("b"))
				m.wait(2 * time.Hour)
				m.storesNothing()
			})
		}
	}
}
