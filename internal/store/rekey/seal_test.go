package rekey_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var hasher = memory.Hasher{Key: memory.Hash{1, 2, 3}}

func sealedHistory(t *testing.T, renames []wire.Rename) *rekey.History {
	sealed, _ := rekey.SealAll(renames, hasher)
	return historyOf(t, sealed)
}

func TestASealedMigrationHasNeitherName(t *testing.T) {
	long := strings.Repeat("é", memory.MaxNameBytes/2)
	for _, names := range [][2]string{{"anastasia", "beatrice"}, {"a{{curly}}", long}, {long, strings.Repeat("x", 64)}} {
		m := told(names[0] + "@>" + names[1] + "@")[0].Migration
		m.Name = ""
		sealed := rekey.Seal(m, hasher)
		if text := string(wire.JSON([]any{sealed, rekey.Redact(m)})); strings.Contains(text, names[0]) || strings.Contains(text, names[1]) {
			t.Errorf("%s has a name", text)
		}
		if again := rekey.Seal(sealed, hasher); string(wire.JSON(again)) != string(wire.JSON(sealed)) {
			t.Errorf("sealing again made %s", wire.JSON(again))
		}
		mapping, err := rekey.Compile(sealed)
		if err != nil {
			t.Fatal(err)
		}
		old := memory.Name{Owner: strings.NewReplacer("{{", "{", "}}", "}").Replace(names[0]), Key: "k"}
		renamed, _ := mapping.Twin(old)
		if back, _ := mapping.Twin(renamed); renamed.Owner != names[1] || back != old {
			t.Errorf("%s became %s, and then %s", old.Owner, renamed.Owner, back.Owner)
		}
	}
}

func TestABrokenSealIsRefused(t *testing.T) {
	good := *rekey.Seal(told("ana@>bea@")[0].Migration, hasher).From.Owner
	for _, owners := range [][2]string{{"{sealed:}", good}, {good, "{sealed:!}"}, {good, "bea"}, {"ana", good}, {rekey.OneOwner, "bea"}} {
		if _, err := rekey.Compile(wire.Migration{From: wire.Pattern{Owner: &owners[0]}, To: wire.Pattern{Owner: &owners[1]}}); err == nil {
			t.Errorf("%q compiled", owners)
		}
	}
}

func TestSealedNamesAreNotReused(t *testing.T) {
	for story, want := range map[string]bool{
		"ana@>bea@ cy@>ana@":                        true,
		"ana@<bea@ cy@>bea@":                        true,
		"{i}@>t:{i}@ t:ana@>t:bea@ t:cy@>t:ana@":    true,
		"ana@a>b ana@c>a":                           true,
		"ana@a>b c>a":                               true,
		"ana@a>b ana@>bea@ bea@c>a":                 true,
		"ana@a>b ana@>bea@ c>a":                     true,
		"ana@>bea@ bea@>ana@":                       false,
		"ana@<bea@ ana@>bea@":                       false,
		"a:ana@>a:bea@ a:{i}@>g:{i}@ g:bea@>a:ana@": false,
		"ana@a>b ana@b>a":                           false,
		"ana@a>b b>a":                               false,
		"ana@a>b bea@c>a":                           false,
	} {
		renames := told(story)
		last, _ := rekey.Compile(renames[len(renames)-1].Migration)
		if _, got := sealedHistory(t, renames[:len(renames)-1]).Reuses(last); got != want {
			t.Errorf("%s: Reuses is %v", story, got)
		}
	}
}

// Store version 2 allowed any history, and the fence seals it as it is.
func TestSealingChangesNoNamesMeaning(t *testing.T) {
	longtest.Mark(t)
	owners, spaces := []string{"ana", "bea", "cy", "t:ana", "t:bea", "u:ana"}, []string{"a", "b", "c"}
	for seed := range uint64(1000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[rng.IntN(len(from))] }
		var renames []wire.Rename
		for len(renames) < 5 {
			end := pick(">", ">", "<")
			next := told(pick(
				pick(owners...)+"@"+end+pick(owners...)+"@",
				pick(owners...)+"@"+end+pick(owners...)+"@",
				pick("", "t:", "u:")+"{i}@"+end+pick("t:", "u:")+"{i}@",
				pick(pick(owners...)+"@", "t:{i}@", "")+pick(spaces...)+end+pick(spaces...),
			))[0]
			if _, err := rekey.Compile(next.Migration); err == nil {
				renames = append(renames, next)
			}
		}
		if rng.IntN(3) == 0 {
			renames[len(renames)-1].State = wire.BothNames
		}
		meanings := func(h *rekey.History, n memory.Name) string {
			current, status := h.Resolve(n)
			cover := h.Cover(memory.NewNamespace("a"), 0, nil)
			said := fmt.Sprintln(current, status, h.Root(n.Owner), h.FormerRoots(n.Owner), h.Meaning(n.Owner, n.Namespace, 1).Era)
			if status == rekey.Live {
				said += fmt.Sprintln(h.Aliases(n), h.Origin(n), cover.Has(n))
			}
			return said
		}
		plain, sealed := historyOf(t, renames), sealedHistory(t, renames)
		for _, owner := range owners {
			for _, space := range spaces {
				n := memory.Name{Owner: owner, Namespace: memory.NewNamespace(space), Key: "k"}
				if want, got := meanings(plain, n), meanings(sealed, n); got != want {
					t.Fatalf("seed %d: after %s, %v means\n%sand not\n%s", seed, wire.JSON(renames), n, got, want)
				}
			}
		}
	}
}

func TestAReusedNameStaysAmbiguousOnceSealed(t *testing.T) {
	for _, story := range []string{"t:ana@>bea@ cy@>t:ana@ t:ana@>di@", "t:ana@>u:bea@ v:{i}@>t:{i}@ t:{i}@>w:{i}@"} {
		if !sealedHistory(t, told(story)).AmbiguousOwner("t:ana") {
			t.Errorf("%s: an erase of t:ana would pick one of its owners", story)
		}
	}
}

func TestASealedTextOpensOnlyUnderItsOwner(t *testing.T) {
	sealed := rekey.SealUnder(hasher, "beatrice", []byte("anastasia"))
	if text, ok := rekey.OpenUnder(hasher, "beatrice", sealed); !ok || string(text) != "anastasia" || strings.Contains(string(sealed), "anastasia") {
		t.Errorf("%q opens as %q, %v", sealed, text, ok)
	}
	if _, ok := rekey.OpenUnder(hasher, "cy", sealed); ok {
		t.Error("another name opens it")
	}
	for n := range sealed {
		if _, ok := rekey.OpenUnder(hasher, "beatrice", sealed[:n]); ok {
			t.Errorf("its first %d bytes open", n)
		}
	}
}
