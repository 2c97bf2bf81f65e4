package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

// A record is followed through re-keys that reuse names, and is erased by whatever it is
// called then. Afterwards its line is tried under every name that it has had. A sibling
// that is still waiting to be imported shows that the erase's evidence alone suffices.
func TestNoReKeyLetsAnErasedLineIn(t *testing.T) {
	labels, tried := []string{"a", "b", "c", "d"}, 0
	for seed := range uint64(300) {
		rng, b := rand.New(rand.NewPCG(seed, 0)), newImporter(t)
		line, at := b.foreign("a/1", 1), "a"
		b.imports(b.foreign("a/0", 2), wire.LineSaved)
		had, erasedAt := []string{at}, rng.IntN(6)
		for step := range 6 {
			if step == erasedAt {
				b.ok("ana", []wire.Op{on(wire.EraseKey, at+"/1"), eraseNamespace(at)}[rng.IntN(2)])
			}
			from, to := labels[rng.IntN(len(labels))], labels[rng.IntN(len(labels))]
			m := renaming(from, to)
			if m.Name = fmt.Sprint(step); from == to || to == at {
				continue
			}
			if b.run(m, wire.Check); !b.begin(m, wire.Move) { // the name would have two meanings
				b.run(m, wire.Abandon)
				continue
			}
			if b.finish(); rng.IntN(3) == 0 {
				b.run(m, wire.Audit, wire.Restore)
			} else if b.run(m, wire.Commit); from == at {
				at, had = to, append(had, to)
			}
		}
		for _, label := range slices.Compact(had) {
			line.Namespace = ns(label)
			resp := b.send(b.request("ana", line))
			if resp.Err != nil {
				continue // a retired name
			}
			if tried++; wire.Verdict(resp.Results[0].Report) != wire.LineErased {
				t.Errorf("seed %d: of the names %q, the line under %s was %s", seed, had, label, resp.Results[0].Report)
			}
		}
	}
	if tried < 300 {
		t.Errorf("only %d lines were judged", tried)
	}
}
