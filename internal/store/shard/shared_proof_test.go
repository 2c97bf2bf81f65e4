package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

// Every erase here loses its writes to the rows, so the evidence alone must tell each row from its neighbours.
func TestRowsThatShareAProofAreEachHeldToTheEvidence(t *testing.T) {
	var kept, erased int
	for seed := range uint64(40) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 0))
		oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		var live []string // newest first, without the first label
		write := func(top string) {
			live = slices.Insert(live, 0, fmt.Sprint(oneOf("/a/", "/a/x/", "/b/", "/"), b.ids))
			b.ok("ada", put(top+live[0], `1`, forever))
		}
		for range 12 {
			write("v0")
		}
		last := renaming(b.rekeyOften(1), "v2")
		b.run(last, wire.Check, wire.Move)
		b.eraseAbsent([]int{0, 20, 0, 20, 600}[seed%5]) // read anew, read from the audit, or sought in it
		for range 3 {
			var op wire.Op
			path := oneOf(live...)
			covered := func(p string) bool { return p == path }
			if random.IntN(2) == 0 {
				op = on(wire.EraseKey, oneOf("v1", "v2")+path)
			} else {
				path = oneOf("/a/", "/a/x/", "/b/")
				op, covered = eraseNamespace(oneOf("v1", "v2")+path), func(p string) bool { return strings.HasPrefix(p, path) }
			}
			putBack, before := b.keepOwner(hasher.Owner("ada")), len(live)
			b.ok("ada", op)
			b.sweep()
			putBack()
			live = slices.DeleteFunc(live, covered)
			erased += before - len(live)
			write("v1")
			write("v2")
		}
		if held := len(records(b.ok("ada", list("", wire.MaxLimit)))); held != 18 {
			t.Fatalf("seed %d: only %d rows are left for the rollback to judge", seed, held)
		}
		b.run(last, wire.Audit, wire.Restore)
		for i := range live {
			live[i] = "v1" + live[i]
		}
		b.holds("ada", live...)
		kept += len(live)
	}
	if min(kept, erased) < 100 {
		t.Errorf("%d rows were kept, and %d erased", kept, erased)
	}
}

func TestRowsShareNoProofOnceKeysHaveChanged(t *testing.T) {
	b, place := moved(t)
	b.ok("ada", put("notes/old/neighbour", `{}`, forever))
	putBack := b.keepOwner(place)
	b.ok("ada", erasesOfDoomed["old key"])
	putBack()
	b.run(notesToEpisodic, wire.Audit, wire.Restore)
	b.holds("ada", "notes/old/neighbour", "notes/kept")
}

// The re-key turns a label into a part of the key, so neighbours have come from two namespaces.
func TestRowsThatShareAProofAreAskedAboutUnderTheirOwnNames(t *testing.T) {
	flatten := notesToEpisodic
	flatten.From = wire.Pattern{Namespace: &[]string{"notes", "{topic}"}, Key: new("{id}")}
	flatten.To = wire.Pattern{Namespace: &[]string{"flat"}, Key: new("{topic}:{id}")}
	b := newBench(t)
	for _, path := range []string{"notes/a/doomed", "notes/a/1", "notes/b/doomed", "notes/a/2"} {
		b.ok("ada", put(path, `{}`, forever))
	}
	b.run(flatten, wire.Check, wire.Move)
	putBack := b.keepOwner(hasher.Owner("ada"))
	b.ok("ada", on(wire.EraseKey, "notes/a/doomed"))
	b.ok("ada", eraseNamespace("notes/b/"))
	b.sweep()
	putBack()
	if held := len(records(b.ok("ada", list("", wire.MaxLimit)))); held != 4 {
		t.Fatalf("only %d rows are left for the rollback to judge", held)
	}
	b.run(flatten, wire.Audit, wire.Restore)
	b.holds("ada", "notes/a/2", "notes/a/1")
}
