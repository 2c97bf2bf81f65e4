package rekey_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

func mistakesTwinless(h *rekey.History) bool {
	return h.MistakesTwinless(path("a"), 0, make([][]int, 2))
}

// No key is empty, so no record moves to m: when {k} goes to m:{k}. Nor does any move to m:m:x1.
func TestAPolicyFollowsNoRecordToANameWithoutATwin(t *testing.T) {
	for _, c := range []struct {
		story  string
		name   memory.Name
		capped bool
	}{
		{"a#{k}>b#m:{k}", row("bo", "m:", "b"), false},
		{"a#{k}>b#m:{k} b#m:>c#k", row("bo", "k", "c"), false},
		{"a#{k}>b#m:x{k} b#{k}>b#m:{k}", row("bo", "m:m:x1", "b"), false},
		{"a>b x#{k}>b#m:{k}", row("bo", "m:", "b"), true},
	} {
		h := historyOf(t, told(c.story))
		if cover := h.Cover(path("a"), 0, nil); cover.Has(c.name) != c.capped {
			t.Errorf("after %s, a policy on a caps %s: %v", c.story, c.name, !c.capped)
		}
		if !mistakesTwinless(h) {
			t.Errorf("after %s, one of store version 4 is in no doubt", c.story)
		}
	}
	for _, story := range []string{"a>b", "a#{k}>a#m:{k}", "a>b b#{k}>b#m:{k}", "x#{k}>b#m:{k}", "a>b {o}@>u:{o}@ u:{o}@>w:{o}@"} {
		if mistakesTwinless(historyOf(t, told(story))) {
			t.Errorf("after %s, a policy of store version 4 is in doubt", story)
		}
	}
}

func TestOnlyAPolicyInDoubtMistakesANameWithoutATwin(t *testing.T) {
	dice, own, mistakes := rand.New(rand.NewPCG(3, 4)), path("a"), 0
	pick := func(among ...string) string { return among[dice.IntN(len(among))] }
	for range 4 * *histories {
		capped, story := map[memory.Name]bool{}, ""
		for _, space := range []string{"a", "b", "c", "a/v", "b/v", "c/v", "a/vv", "b/vv", "a/w", "b/w", "b/v/v", "b/v/w"} {
			for _, owner := range []string{"u", "u1"} {
				for _, key := range []string{"k", "m:", "m:m:", "m:k", "m:m:k"} {
					capped[memory.Name{Owner: owner, Namespace: path(space), Key: key}] = space[0] == 'a'
				}
			}
		}
		for range 1 + dice.IntN(4) {
			forms := [][]string{{"", "/v", "/w"}, {"#{k}", "#m:{k}", "/v#{k}"}, {"/{x}", "/v{x}"}, {"#k", "#m:"}}[dice.IntN(4)]
			step := pick("", "", "", "u{o}@") + pick("a", "b", "c") + pick(forms...) + ">" + pick("a", "b", "c") + pick(forms...)
			if m, err := rekey.Compile(told(step)[0].Migration); err == nil {
				story, capped = story+" "+step, carried(capped, m, own)
			}
		}
		h := historyOf(t, told(story))
		today, old := h.Cover(own, 0, nil), h.CoverInVersion4(own, 0, rekey.Retirements{})
		for name, want := range capped {
			if today.Has(name) != want {
				t.Fatalf("after%s, a policy on a caps %s: %v", story, name, !want)
			}
			if old.Has(name) != want {
				if mistakes++; !mistakesTwinless(h) {
					t.Fatalf("after%s, one of store version 4 is in no doubt, and caps %s: %v", story, name, !want)
				}
			}
		}
	}
	if mistakes == 0 {
		t.Error("no history has a mistake to find")
	}
}

// carried returns the records that outlast a commit, and whether each has been in a namespace.
// One at a new name without a twin stands for a record that is saved there afterwards.
func carried(before map[memory.Name]bool, m *rekey.Mapping, own memory.Namespace) map[memory.Name]bool {
	after := map[memory.Name]bool{}
	for name, was := range before {
		if twin, ok := m.Twin(name); m.Side(name) == rekey.Neither || m.Side(name) == rekey.New && !ok {
			after[name] = was
		} else if ok && m.Side(name) == rekey.Old {
			after[twin] = was || own.Covers(twin.Namespace)
		}
	}
	return after
}
