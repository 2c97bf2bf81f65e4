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
