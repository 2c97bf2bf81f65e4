package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// moving returns a migration from one path of labels to another.
func moving(from, to string) wire.Migration {
	return wire.Migration{Name: to, Version: 2, From: wire.Pattern{Namespace: new(strings.Split(from, "/"))}, To: wire.Pattern{Namespace: new(strings.Split(to, "/"))}}
}

func movingOwners(from, to string) wire.Migration {
	return wire.Migration{Name: to, Version: 2, From: wire.Pattern{Owner: &from}, To: wire.Pattern{Owner: &to}}
}

func (b *bench) committed(m wire.Migration) { b.run(m, wire.Check, wire.Move, wire.Commit) }

func (b *bench) rolledBack(m wire.Migration) {
	b.run(m, wire.Check, wire.Move, wire.Audit, wire.Restore)
}

func (b *bench) keep(owner string, paths ...string) {
	b.Helper()
	for _, path := range paths {
		b.ok(owner, put(path, `{}`, forever))
	}
}

// bindPolicy sets one as the control group does at store version 3.
func (b *bench) bindPolicy(path string, seconds int64, commits int) {
	b.orders.Policies = wire.Policies{
		Revision: b.orders.Policies.Revision + 1,
		Active:   []wire.Policy{{Namespace: ns(path), MaxTTLSeconds: seconds}}, Bindings: []wire.Binding{{Namespace: ns(path), Commits: commits}},
	}
	b.obey()
}

func TestALiveNamespaceCoversWhatAReadOfItShows(t *testing.T) {
	for name, story := range map[string]struct {
		history             func(*bench)
		erased, stays, goes string
	}{
		"above a rolled-back name": {func(b *bench) { b.rolledBack(moving("notes", "prefs/notes")) }, "prefs", "notes/diary", "prefs/theme"},
		"above a committed name":   {func(b *bench) { b.committed(moving("chat/facts", "facts")) }, "chat", "facts/1", "chat/1"},
		"with some keys retired":   {func(b *bench) { b.rolledBack(notesToEpisodic) }, "episodic/v2", "notes/1", "episodic/v2/other"},
		"retired, above an earlier name": {func(b *bench) {
			b.committed(moving("chat/facts", "facts"))
			b.committed(moving("chat", "talk"))
		}, "chat", "facts/1", "talk/1"},
		"retired after its keys": {func(b *bench) {
			b.committed(wire.Migration{Name: "keys", From: wire.Pattern{Key: new("{id}")}, To: wire.Pattern{Key: new("v2:{id}")}})
			m := moving("chat", "talk")
			m.From.Key = new("v2:{id}")
			b.committed(m)
		}, "chat", "facts/v2:1", "talk/v2:1"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBenchAt(t, memory.StrictVersion)
			story.history(b)
			b.keep("ana", story.stays, story.goes)
			source := on(wire.Get, story.stays)
			b.ok("ana", deriving("summary/v2:1", memory.Source{Namespace: source.Namespace, Key: source.Key}))
			// The rollback holds every row against the erase's evidence.
			later := moving("x", "y")
			b.run(later, wire.Check, wire.Move)
			b.ok("ana", eraseNamespace(story.erased))
			b.holds("ana", "summary/v2:1", story.stays)
			b.run(later, wire.Audit, wire.Restore)
			b.sweep()
			b.holds("ana", "summary/v2:1", story.stays)
		})
	}
}

// A migration's pattern also fits names that were retired before it. Their new forms
// are no record's, so they do not bring a namespace into use.
func TestNamesThatNoRecordCanHaveKeepNoNamespaceLive(t *testing.T) {
	keyed := func(m wire.Migration, from, to string) wire.Migration {
		m.From.Key, m.To.Key = &from, &to
		return m
	}
	newKeys := keyed(wire.Migration{Name: "keys"}, "{id}", "v2:{id}")
	thereAndBack := func(b *bench) {
		b.rolledBack(moving("turns", "turns/old"))
		b.committed(moving("turns", "chat"))
		b.rolledBack(moving("chat", "turns"))
	}
	for name, story := range map[string]struct {
		history      func(*bench)
		erased, goes string
	}{
		"a retired namespace below": {thereAndBack, "turns/old", "chat/1"},
		"retired keys": {func(b *bench) {
			b.committed(newKeys)
			b.committed(moving("a", "b"))
			b.committed(keyed(moving("b", "c"), "v2:{id}", "v3:{id}"))
		}, "b", "c/v3:1"},
		"retired keys, two moves ago": {func(b *bench) {
			b.committed(keyed(moving("a", "a"), "{id}", "v2:{id}"))
			b.committed(moving("a", "b"))
			b.committed(moving("b", "c"))
			b.committed(keyed(moving("c", "d"), "v2:{id}", "v3:{id}"))
		}, "c", "d/v3:1"},
	} {
		for _, version := range []memory.Version{2, 3} { // that of the migrations, and another
			t.Run(fmt.Sprint(name, " at ", version), func(t *testing.T) {
				b := newBenchAt(t, memory.StrictVersion)
				story.history(b)
				b.version = version
				b.keep("ana", story.goes, "other/v2:1")
				b.ok("ana", eraseNamespace(story.erased))
				b.holds("ana", "other/v2:1")
				b.sweep()
				b.holds("ana", "other/v2:1")
			})
		}
	}
}

func TestANamespaceThatOnlySomeNamesReachIsLive(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.committed(moving("a", "a/v2"))
	b.committed(moving("a", "b"))
	b.keep("ana", "b/v2/1", "other/1")
	b.ok("ana", eraseNamespace("b"))
	b.holds("ana", "other/1")
}

func TestARolledBackReleaseErasesItsOwnNamespaceOrIsRefused(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.rolledBack(notesToEpisodic)
	b.version = notesToEpisodic.Version
	b.keep("ana", "notes/1", "episodic/v2/other")
	b.refused(memory.Conflict, b.request("ana", eraseNamespace("episodic/v2")))
	b.ok("ana", on(wire.EraseKey, "episodic/v2/other"))
	b.holds("ana", "notes/1")
	b.ok("ana", eraseNamespace("episodic/v2"))
	b.holds("ana")
}

func TestAnEmptyNamespaceThatARollbackLeftIsNotErasedInVain(t *testing.T) {
	for _, version := range []memory.Version{notesToEpisodic.Version - 1, notesToEpisodic.Version + 1} {
		b := newBenchAt(t, memory.StrictVersion)
		b.keep("ana", "notes/1")
		b.rolledBack(notesToEpisodic)
		b.version = version
		b.refused(memory.Conflict, b.request("ana", eraseNamespace("episodic/v2")))
		b.ok("ana", eraseNamespace("episodic")) // no release meant the notes by it
		b.ok("bo", eraseNamespace("episodic/v2"))
		b.holds("ana", "notes/1")
		b.fill("ana", "notes", 200, forever)
		b.ok("ana", eraseNamespace("notes"))
		b.ok("ana", eraseNamespace("episodic/v2"))
	}
}

func TestVersion2ErasesKeepTheirMeaning(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.committed(moving("chat/facts", "facts"))
	b.keep("ana", "facts/1")
	b.ok("ana", eraseNamespace("chat")) // as a leader of version 2 logs it
	b.fenceStore(memory.StrictVersion)
	b.reload()
	b.holds("ana")
}

func TestANameThatVersion2ReusedIsLiveOrRefused(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.keep("ana", "notes/1", "drafts/1", "drafts/2")
	b.committed(moving("notes", "archive"))
	second := moving("drafts", "notes")
	b.run(second, wire.Check, wire.Move)
	b.fenceStore(memory.StrictVersion)
	b.ok("ana", on(wire.EraseKey, "notes/2"))
	b.run(second, wire.Audit, wire.Restore)
	b.refused(memory.Conflict, b.request("ana", on(wire.EraseKey, "notes/1")))
	b.refused(memory.Conflict, b.request("ana", eraseNamespace("notes")))
	b.holds("ana", "drafts/1", "archive/1")
	b.ok("ana", eraseNamespace("archive"))
	b.ok("ana", eraseNamespace("drafts"))
	b.holds("ana")

	b = newBenchAt(t, memory.DerivedVersion)
	b.keep("a:1", "notes/1")
	b.keep("c:1", "notes/1")
	b.committed(movingOwners("a:{id}", "b:{id}"))
	b.rolledBack(movingOwners("c:{id}", "a:{id}"))
	b.fenceStore(memory.StrictVersion)
	b.refused(memory.Conflict, b.request("a:1", wire.Op{Kind: wire.EraseOwner}))
	for _, owner := range []string{"b:1", "c:1"} {
		b.holds(owner, "notes/1")
		b.ok(owner, wire.Op{Kind: wire.EraseOwner})
		b.holds(owner)
	}
}

func TestTheCheckFindsARetiredNameThatLooksNew(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.keep("globex:bo", "notes/1")
	b.keep("bo", "notes/1")
	b.committed(movingOwners("{id}", "acme:{id}"))
	next := movingOwners("acme:{id}", "globex:{id}")
	if found := b.run(next, wire.Check).Collisions; found != 1 {
		t.Fatalf("%d collisions, though globex:bo would mean two owners", found)
	}
	b.run(next, wire.Abandon)
	b.ok("globex:bo", wire.Op{Kind: wire.EraseOwner})
	if found := b.run(next, wire.Check).Collisions; found != 0 {
		t.Fatalf("%d collisions after the erase", found)
	}
}

func TestTheCheckFindsARetiredKeyInANamespaceThatCameBack(t *testing.T) {
	for saved, collisions := range map[string]int{"a/b/z:1": 0, "a/b/y:1": 1} {
		b := newBenchAt(t, memory.MendedVersion)
		b.keep("ana", "a/1", saved)
		b.rekey("a#{i}<a/b#x:{i} a#{i}>a/b#x:{i}")
		next := wire.Migration{Name: "keys", Version: 2, From: sketched("a/b#x:{i}"), To: sketched("#y:{i}")}
		if found := b.run(next, wire.Check).Collisions; int(found) != collisions {
			t.Errorf("%d collisions with a record that was %s", found, saved)
		}
	}
}

func TestAPolicyCoversWhatItsNameMeantAndFollowsThat(t *testing.T) {
	for name, story := range map[string]struct {
		policy  string
		commits int
		left    []string
	}{
		"set on a live name":   {"chat", 1, []string{"facts/1"}},
		"set before the move":  {"chat", 0, nil},
		"set on a retired one": {"chat/facts", 1, []string{"chat/1"}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBenchAt(t, memory.StrictVersion)
			b.committed(moving("chat/facts", "facts"))
			b.keep("ana", "facts/1", "chat/1")
			b.bindPolicy(story.policy, 10, story.commits)
			b.wait(time.Minute)
			b.holds("ana", story.left...)
		})
	}
}

func TestAPolicyKeepsItsRecordsWhenItsNameIsTaken(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.bindPolicy("turns", 10, 0)
	b.committed(moving("turns", "chat"))
	b.run(moving("scratch", "turns"), wire.Check, wire.Move)
	b.keep("ana", "chat/1")
	b.wait(time.Minute)
	b.holds("ana")
}

func TestWhatAVersion2PolicyHidStaysHidden(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.committed(moving("chat/facts", "facts"))
	b.setPolicies(wire.Policy{Namespace: ns("chat"), MaxTTLSeconds: 10})
	b.keep("ana", "facts/old")
	b.wait(time.Minute)
	b.keep("ana", "facts/new")
	b.fenceStore(memory.StrictVersion)
	b.bindPolicy("chat", 10, 1)
	b.wait(time.Minute)
	b.holds("ana", "facts/new")
}

func BenchmarkListUnderAPolicy(b *testing.B) {
	for _, rekeys := range []int{1, 100} {
		b.Run(fmt.Sprint("rekeys=", rekeys), func(b *testing.B) {
			s := newBenchAt(b, memory.StrictVersion)
			s.bindPolicy("n0", 3600, 0)
			s.fill("ana", "n0", 100, forever)
			for i := range rekeys {
				s.committed(moving(fmt.Sprint("n", i), fmt.Sprint("n", i+1)))
			}
			req := s.request("ana", list(fmt.Sprint("n", rekeys), 100))
			for b.Loop() {
				s.read(s.state, req, s.now, nil)
			}
		})
	}
}
