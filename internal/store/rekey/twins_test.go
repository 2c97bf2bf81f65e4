package rekey_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// The patterns overlap, split keys ambiguously, and move text between keys and labels.
func TestRememberedScopesChangeNoTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	pattern := func() wire.Pattern {
		return wire.Pattern{
			Owner:     new("u{n}"),
			Namespace: new(namespace(oneOf("a", "b", "a/a", "a/{x}", "{x}/b", "a/{i}")).Labels()),
			Key:       new(oneOf("{i}", "k{i}", "kk{i}", "{i}-", "{i}-{j}", "{j}:{i}", "{i}{{{i}", "{x}:{i}", "{n}-{i}", "k")),
		}
	}
	type outcome struct {
		side   rekey.Side
		paired bool
	}
	met, longest := map[outcome]int{}, strings.Repeat("7", memory.MaxNameBytes)
	for range 2000 {
		spec := wire.Migration{From: pattern(), To: pattern()}
		m, err := rekey.Compile(spec)
		if err != nil {
			continue
		}
		var twins rekey.Twins
		for i := range 300 {
			n := memory.Name{
				Owner:     []string{"u1", "other", "u2"}[i/100],
				Namespace: namespace(oneOf("a", "b", "c") + oneOf("", "/a", "/b", "/1") + oneOf("", "", "/a")),
				Key:       oneOf("1", "k", "k1", "kk1", "kkk1", "1-", "1-2", "1-2-3", "1:2", "1:2-3", "1-2:3", "1{1", longest),
			}
			want, paired := m.Twin(n)
			side, twin, ok := twins.Pair(m, n)
			if met[outcome{side, ok}]++; side != m.Side(n) || twin != want || ok != paired {
				t.Fatalf("%s: %s is on side %d with twin %s (%t), want %d and %s (%t)", wire.JSON(spec), n, side, twin, ok, m.Side(n), want, paired)
			}
		}
	}
	if len(met) != 5 {
		t.Errorf("not every outcome was met: %v", met)
	}
}
