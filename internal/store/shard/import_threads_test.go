package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A misjudged is a story that ends with a file which store version 5 gets wrong.
type misjudged struct {
	story    func(from, to *site, backUp, restore func()) []wire.Op
	verdicts []string
	left     int // records, ten minutes later
}

var twoMessages = []wire.Op{say("t/1/a", ttl(time.Hour)), say("t/1/b", ttl(time.Hour))}

var misjudgedFiles = map[string]misjudged{
	"pages out of order": {func(from, to *site, _, _ func()) []wire.Op {
		from.ok("ana", twoMessages...)
		to.takes(from.file(), "saved", "saved")
		pass(50*time.Minute, from, to)
		from.renew("t/1/a")
		earlier := from.file()
		from.renew("t/1/a")
		pass(20*time.Minute, from, to)
		return []wire.Op{from.file()[0], earlier[1]}
	}, []string{"saved", "saved"}, 2},

	"a page from before an extension": {func(from, to *site, _, _ func()) []wire.Op {
		from.ok("ana", twoMessages...)
		earlier := from.file()
		from.ok("ana", say("t/1/c", forever))
		pass(2*time.Hour, from, to)
		to.takes(append(slices.Clip(earlier), from.file()[2]), "expired", "expired", "saved")
		return earlier
	}, []string{"saved", "saved"}, 3},

	"a lost import that shortened the thread": {func(from, to *site, backUp, restore func()) []wire.Op {
		from.ok("ana", twoMessages...)
		to.takes(from.file(), "saved", "saved")
		backUp()
		pass(time.Minute, from, to)
		from.ok("ana", say("t/1/c", ttl(20*time.Minute)))
		to.takes(from.file(), "saved", "unchanged", "saved")
		restore()
		return from.file()[2:]
	}, []string{"saved"}, 3},

	"a lost import before a shortening here": {func(from, to *site, backUp, restore func()) []wire.Op {
		from.ok("ana", twoMessages...)
		to.takes(from.file(), "saved", "saved")
		backUp()
		pass(time.Minute, from, to)
		from.renew("t/1/a")
		to.takes(from.file(), "saved", "unchanged")
		pass(time.Minute, from, to)
		to.ok("ana", say("t/1/here", ttl(5*time.Minute)))
		restore()
		return from.file()
	}, []string{"unchanged", "unchanged"}, 0},

	"a thread that has ended at its source": {func(from, to *site, _, _ func()) []wire.Op {
		from.ok("ana", twoMessages...)
		to.takes(from.file(), "saved", "saved")
		pass(time.Minute, from, to)
		from.ok("ana", on(wire.EraseKey, "t/1/a"), touchFor("t/1/b", ttl(time.Minute)))
		defer pass(2*time.Minute, from, to)
		return from.file()
	}, []string{"expired"}, 0},

	"a renewal by a clock that is ahead": {func(from, to *site, _, _ func()) []wire.Op {
		from.wait(time.Second)
		from.ok("ana", put("a/1", "1", ttl(time.Hour)))
		from.renew("a/1")
		file := from.file()
		to.offer(file[0])
		to.ok("ana", touchFor("a/1", ttl(5*time.Minute)))
		pass(time.Minute, from, to)
		return file
	}, []string{"unchanged"}, 0},

	"a touch that only the clocks put after one here": {func(from, to *site, _, _ func()) []wire.Op {
		from.ok("ana", put("a/1", "1", ttl(time.Hour)))
		to.takes(from.file(), "saved")
		pass(time.Minute, from, to)
		from.wait(time.Second)
		from.ok("ana", touchFor("a/1", forever))
		to.ok("ana", touchFor("a/1", ttl(5*time.Minute)))
		pass(time.Minute, from, to)
		return from.file()
	}, []string{"conflict"}, 0},

	"an erase before the first import": {func(from, to *site, _, _ func()) []wire.Op {
		from.ok("ana", put("a/before", "1", forever))
		pass(time.Minute, from, to)
		to.ok("ana", wire.Op{Kind: wire.EraseOwner})
		pass(time.Second, from, to)
		from.ok("ana", put("a/close", "1", forever))
		pass(time.Minute, from, to)
		from.ok("ana", put("a/after", "1", forever))
		return from.file()
	}, []string{"erased", "conflict", "saved"}, 1},
}

func (m misjudged) playAt(t *testing.T, floor memory.Version) (*site, []wire.Op) {
	from := newSite(t, 1, floor)
	to, k := keptSite(t, floor)
	pass(time.Minute, from, to)
	return to, m.story(from, to, func() { k.backUp() }, func() {
		to.restoreFrom(k)
		pass(time.Second, from, to)
	})
}

func TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing(t *testing.T) {
	for title, m := range misjudgedFiles {
		t.Run(title, func(t *testing.T) {
			to, file := m.playAt(t, newest)
			to.takes(file, m.verdicts...)
			if to.wait(10 * time.Minute); len(to.all()) != m.left {
				t.Errorf("%d records are left, want %d", len(to.all()), m.left)
			}
		})
	}
}

func TestAnOrdinaryMoveGoesOnAcrossTheRaiseFromFloor5(t *testing.T) {
	from, to := newSite(t, 1, memory.PlainVersion), newSite(t, 2, memory.PlainVersion)
	to.ok("ana", eraseNamespace("other"))
	for i, op := range []wire.Op{twoMessages[0], twoMessages[1], put("a/1", "1", ttl(time.Hour)), touchFor("t/1/a", forever), say("t/1/c", ttl(time.Hour)), touch("a/1")} {
		pass(time.Minute, from, to)
		from.ok("ana", op)
		if pass(time.Minute, from, to); i == 4 {
			to.upgrade()
		}
		for range 2 {
			if err := to.screened("ana", from.file()...); err != nil {
				t.Fatalf("after write %d: %v", i, err)
			}
		}
		for _, r := range from.all() {
			if !slices.ContainsFunc(to.all(), func(copied memory.Record) bool { return copied.Name == r.Name && copied.ExpiresAt == r.ExpiresAt }) {
				t.Fatalf("after write %d, %s is missing or has another deadline", i, r.Key)
			}
		}
	}
}

func TestAnOldExportUndoesNoEditOfAThreadsDeadline(t *testing.T) {
	s := newSite(t, 1, memory.PlainVersion)
	s.ok("ana", twoMessages...)
	original := s.file()
	line := original[0]
	line.Lifetime.Deadline = s.now.Add(time.Minute)
	s.upgrade()
	s.takes([]wire.Op{line}, "saved")
	s.takes(original, "changed", "unchanged")
	s.wait(2 * time.Minute)
	s.holds("ana")
}

func TestAThreadComesBackOnlyIfItsSourceGaveItsLastDeadline(t *testing.T) {
	for want, sourceIsLast := range map[string]bool{"changed": false, "saved": true} {
		from, to := newSite(t, 1, newest), newSite(t, 2, newest)
		from.ok("ana", twoMessages...)
		to.takes(from.file(), "saved", "saved")
		to.ok("ana", touchFor("t/1/b", ttl(time.Hour)))
		if pass(time.Minute, from, to); sourceIsLast {
			from.renew("t/1/a")
			to.takes(from.file(), "saved", "changed")
		}
		from.ok("ana", touchFor("t/1/a", forever))
		pass(2*time.Hour, from, to)
		to.takes(from.file(), want, want)
	}
}

func TestAnOlderFileRevivesNoCopyWhoseImportARestoreLost(t *testing.T) {
	from := newSite(t, 1, newest)
	to, k := keptSite(t, newest)
	k.backUp()
	from.ok("ana", put("a/1", "1", forever), put("a/2", "2", forever))
	older := from.file()
	from.ok("ana", touchFor("a/1", ttl(time.Minute)), touchFor("a/2", ttl(time.Hour)))
	later := from.file()
	to.takes(later, "saved", "saved")
	for range 2 {
		pass(2*time.Minute, from, to)
		k = to.restoreFrom(k)
		k.backUp()
		pass(0, from, to)
		to.takes(older, "conflict", "conflict")
	}
	to.takes(later, "expired", "saved")
}

func TestALineThatOnlyMovesADeadlineKeepsTheOrderOfLists(t *testing.T) {
	alone := []wire.Op{put("t/1/a", "1", ttl(time.Hour)), put("t/1/b", "1", ttl(time.Hour))}
	for name, c := range map[string]struct {
		first []wire.Op
		then  func(*site)
	}{
		"a put to the thread": {twoMessages, func(s *site) { s.ok("ana", say("t/1/c", ttl(time.Hour))) }},
		"a shortening":        {twoMessages, func(s *site) { s.ok("ana", say("t/1/c", ttl(10*time.Minute))) }},
		"a thread's renewal":  {twoMessages, func(s *site) { s.renew("t/1/a") }},
		"a record's renewal":  {alone, func(s *site) { s.renew("t/1/a") }},
	} {
		from, to := newSite(t, 1, memory.WholeVersion), newSite(t, 2, memory.WholeVersion)
		from.ok("ana", c.first...)
		to.takes(from.file(), "saved", "saved")
		pass(time.Minute, from, to)
		c.then(from)
		for _, line := range from.file() {
			to.offer(line)
		}
		if !slices.EqualFunc(from.all(), to.all(), func(a, b memory.Record) bool { return a.Name == b.Name && a.ExpiresAt == b.ExpiresAt }) {
			t.Errorf("after %s the copy has another order, or other deadlines", name)
		}
	}
}
