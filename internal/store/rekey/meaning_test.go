package rekey_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var histories = flag.Int("histories", 300, "how many random histories the rule for namespaces is tried in")

func path(text string) memory.Namespace { return memory.NewNamespace(strings.Split(text, "/")...) }

func TestANamespaceIsLiveRetiredByOneRekeyOrInDoubt(t *testing.T) {
	for _, c := range []struct {
		story, ns string
		want      rekey.Meaning
	}{
		{"chat/facts>facts", "chat", rekey.Meaning{Status: rekey.Live, Era: 2}},
		{"chat/facts>facts", "chat/facts", rekey.Meaning{Status: rekey.Retired, Era: 1}},
		{"chat/facts>facts chat>talk", "chat", rekey.Meaning{Status: rekey.Retired, Era: 3}},
		{"chat/facts>facts chat>talk", "chat/facts", rekey.Meaning{Status: rekey.Retired, Era: 1}},
		{"notes<prefs/notes", "prefs", rekey.Meaning{Status: rekey.Live, Era: 2}},
		{"notes<prefs/notes", "prefs/notes", rekey.Meaning{Status: rekey.Retired, Era: 1}},
		{"a<a/v", "a/v", rekey.Meaning{Status: rekey.Retired, Era: 1}},
		{"a>a/v a#{k}>a/v#m:{k} a/v/v#m:{k}>b#{k}", "a", rekey.Meaning{Status: rekey.InDoubt, Era: 6}},
		{"a#m:{k}>a/v/v#m:{k} a<a/v a#m:{k}>b#{k}", "a/v", rekey.Meaning{Status: rekey.InDoubt, Era: 6}},
		{"a/v/v>b acme:{o}@a/v#{k}>a#m:{k}", "a/v", rekey.Meaning{Status: rekey.InDoubt, Era: 4}},
		{"b/b>x b>z z>b", "b/b", rekey.Meaning{Status: rekey.InDoubt, Era: 6}},
	} {
		if got := historyOf(t, told(c.story)).Meaning("acme:ana", path(c.ns), 9); got != c.want {
			t.Errorf("after %s, %s means %+v, want %+v", c.story, c.ns, got, c.want)
		}
	}
}

// shortNames has one for each way through the random histories.
func shortNames(owner string) (names []memory.Name) {
	for paths := [][]string{nil}; len(paths) > 0; paths = paths[1:] {
		for _, key := range []string{"k", "m:", "m:k", "m:m:", "m:m:k", "m:m:m:k", "m:m:m:m:k"} {
			names = append(names, row(owner, key, paths[0]...))
		}
		for _, label := range []string{"a", "b", "v"} {
			if len(paths[0]) < 5 {
				paths = append(paths, append(slices.Clip(paths[0]), label))
			}
		}
	}
	return names
}

var shortSpaces = []string{"a", "b", "a/v", "a/v/v", "b/v", "a/b"}

// drawStory returns up to four re-keys that a leader lets start.
func drawStory(t *testing.T, dice *rand.Rand) (story string) {
	pick := func(among ...string) string { return among[dice.IntN(len(among))] }
	for left := 1 + dice.IntN(4); left > 0; {
		from, to, _ := strings.Cut(pick(" ", " ", " ", "#{k} #m:{k}", "#m:{k} #{k}", "#m:{k} #m:{k}"), " ")
		step := pick("", "", "", "acme:{o}@") + pick(shortSpaces...) + from + pick(">", ">", ">", "<") + pick(shortSpaces...) + to
		if m, err := rekey.Compile(told(step)[0].Migration); err == nil {
			if _, revives := historyOf(t, told(story)).Revives(m); !revives {
				story, left = story+" "+step, left-1
			}
		}
	}
	return story
}

// lastLive returns the last stage at which any of some names in a namespace is live.
func lastLive(stages []*rekey.History, names []memory.Name, ns memory.Namespace) (stage int) {
	for stage = len(stages) - 1; stage > 0; stage-- {
		if slices.ContainsFunc(names, func(n memory.Name) bool { return ns.Covers(n.Namespace) && isLive(stages[stage], n) }) {
			break
		}
	}
	return stage
}

func stagesOf(t *testing.T, renames []wire.Rename) (stages []*rekey.History) {
	for i := range len(renames) + 1 {
		stages = append(stages, historyOf(t, renames[:i]))
	}
	return stages
}

func TestNoShortNameContradictsWhatANamespaceMeans(t *testing.T) {
	longtest.Mark(t)
	dice, names := rand.New(rand.NewPCG(1, 2)), map[string][]memory.Name{"acme:ana": shortNames("acme:ana"), "bo": shortNames("bo")}
	asked, inDoubt, refused := 0, 0, 0
	for range *histories {
		story := drawStory(t, dice)
		renames := told(story)
		stages, end := stagesOf(t, renames), len(renames)
		lasting := stagesOf(t, slices.DeleteFunc(slices.Clone(renames), func(r wire.Rename) bool { return r.State == wire.OldNames }))
		for _, space := range shortSpaces {
			ns, h := path(space), stages[end]
			asked++
			switch m, last := h.Meaning("acme:ana", ns, 9), lastLive(stages, names["acme:ana"], ns); {
			case m.Status == rekey.InDoubt:
				if last == end {
					inDoubt++
				}
			case m.Status == rekey.Retired && last == end && isNested(renames[m.Era/2]):
				// Doubled names are live there. A shard looks for a record with one.
			case m.Status == rekey.Live && last != end:
				// Its names may all have been in some re-key's way, but no record may have left it.
				if n, left := miscapped(new(stages[0].Cover(ns, 0, nil)), stages, names["acme:ana"], ns); left {
					t.Errorf("after%s, %s is taken for live, and has gone to %s", story, space, n)
				}
			case m.Status == rekey.Retired && last > int(m.Era/2):
				t.Errorf("after%s, %s means %+v, and was last live at stage %d", story, space, m, last)
			}

			cover, ok := newPolicy(h, ns)
			if !ok {
				refused++
				continue
			}
			for _, names := range names {
				if n, wrong := miscapped(&cover, lasting, names, ns); wrong {
					t.Errorf("after%s, a policy on %s caps %s: %v", story, space, n, cover.Has(n))
				}
			}
		}
	}
	t.Logf("of %d namespaces, %d are in doubt though live, and %d take no policy", asked, inDoubt, refused)
	if inDoubt > asked/25 || refused > asked/12 {
		t.Error("that is too many")
	}
}

// isNested is true of a rollback whose old names include its new ones, as those of a include a/v.
func isNested(r wire.Rename) bool {
	from, to := memory.NewNamespace(*r.From.Namespace...), memory.NewNamespace(*r.To.Namespace...)
	return r.State == wire.OldNames && (from.Covers(to) || to.Covers(from))
}

// miscapped looks for a live name that a policy gets wrong. It must cap what its namespace showed when it was last live.
func miscapped(cover *rekey.Cover, stages []*rekey.History, names []memory.Name, ns memory.Namespace) (_ memory.Name, found bool) {
	last := lastLive(stages, names, ns)
	then, now := stages[last], stages[len(stages)-1]
	for _, n := range names[:len(names)/9] { // the shorter ones
		if then == now && cover.Has(n) == ns.Covers(n.Namespace) || !isLive(now, n) {
			continue
		}
		// No record outlasts a re-key that finds it at a new name, so a later one there may count as either.
		inTheWay := func(before *rekey.History) bool {
			was, _ := before.Current(n.Owner, now.Origin(n))
			return before != now && now.Past()[len(before.Past())].Side(was) == rekey.New
		}
		if was, _ := then.Current(n.Owner, now.Origin(n)); cover.Has(n) != ns.Covers(was.Namespace) && !slices.ContainsFunc(stages[last+1:], inTheWay) {
			return n, true
		}
	}
	return memory.Name{}, false
}
