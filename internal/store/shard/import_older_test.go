package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A source changes a memory three times, with an export after each, and one of the two clusters is then restored.
func TestOlderFilesChangeNothingAfterARestore(t *testing.T) {
	changes := []func(s *site, n int){
		func(s *site, n int) { s.ok("ana", put("a/1", fmt.Sprint(n), ttl(time.Hour))) },
		func(s *site, _ int) { s.ok("ana", touchFor("a/1", ttl(2*time.Hour))) },
		func(s *site, _ int) { s.ok("ana", touchFor("a/1", ttl(30*time.Minute))) },
		func(s *site, _ int) { s.renew("a/1") },
	}
	for story := range 2 * 4 * 4 * 4 {
		from := newSite(t, 1, newest)
		to, k := keptSite(t, newest)
		restored := to
		if story%2 == 1 {
			from, to = to, from
		}
		pass(0, from, to)
		changes[0](from, 0)
		files := [][]wire.Op{from.file()}
		for n, rest := 1, story/2; n <= 3; n, rest = n+1, rest/4 {
			pass(time.Minute, from, to)
			changes[rest%4](from, n)
			files = append(files, from.file())
		}
		to.takes(files[3], "saved")
		k.backUp()
		pass(time.Minute, from, to)
		restored.restoreFrom(k)
		pass(time.Minute, from, to)
		before := to.all()
		for i, file := range append(files, from.file()) {
			verdict := to.offer(file[0])
			if !slices.EqualFunc(before, to.all(), func(a, b memory.Record) bool { return string(a.Value) == string(b.Value) && a.ExpiresAt == b.ExpiresAt }) {
				t.Errorf("in story %d, file %d is %s, and changes the copy", story, i, verdict)
				break
			}
		}
	}
}

func TestAnImportMissesNoEraseOfAnAncestorWhoseNameWasRolledBack(t *testing.T) {
	const beforeRekey, duringRekey, afterRollback = 0, 1, 2
	for exported := range 3 {
		for erased := exported; erased < 3; erased++ {
			for _, scope := range []func(path string) wire.Op{
				func(ns string) wire.Op { return on(wire.EraseKey, ns+"/1") }, eraseNamespace,
			} {
				s, m := newSite(t, 1, newest), renaming("notes", "archive")
				s.ok("ana", put("notes/1", "1", forever), factFrom("facts/1", "notes/1"))
				var file []wire.Op
				at := func(moment int, name string) {
					if moment == exported {
						file = s.file()
					}
					if pass(time.Minute, s); moment == erased {
						s.ok("ana", scope(name))
					}
				}
				at(beforeRekey, "notes")
				s.run(m, wire.Check, wire.Move)
				at(duringRekey, "archive")
				s.run(m, wire.Audit, wire.Restore)
				at(afterRollback, "notes")
				for _, line := range slices.Concat(file, vouched(file)) {
					if verdict := s.offer(line); len(s.all()) > 0 {
						t.Fatalf("exported at %d and erased at %d, %s is %s", exported, erased, line.Namespace, verdict)
					}
				}
			}
		}
	}
}
