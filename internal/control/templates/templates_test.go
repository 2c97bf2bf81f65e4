package templates

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func listOf(texts ...string) List { return List{Templates: texts} }

func TestWhichListsAreRivals(t *testing.T) {
	for _, test := range []struct {
		known, next string
		rivals      bool
	}{
		{"memories/{owner}", "memories/{any}/{owner}", true},
		{"memories/{owner}", "memories/{tenant}/{user}", true},
		{"memories/{owner}", "{owner}", true},
		{"{owner}", "memories/{owner} {owner}", true},
		{"memories/{owner} {owner}", "{owner} memories/{owner}", true},
		{"memories/{owner}", "memories/{owner} {owner}", false},
		{"memories/{owner}", "memories/{owner} memories/{any}/{owner}", false},
		{"memories/{owner}", "notes/{any}/{owner}", false},
		{"memories/{owner}", "{any}/{owner}/*", false},
		{"memories/{tenant}/{user}", "memories/{org}/{id}", false},
	} {
		known, next := listOf(strings.Fields(test.known)...), listOf(strings.Fields(test.next)...)
		there, back := Registry{known}.Rival(next) != nil, Registry{next}.Rival(known) != nil
		if there != test.rivals || back != test.rivals {
			t.Errorf("%s and %s are rivals: %t, and the other way round: %t", test.known, test.next, there, back)
		}
	}
}

func TestRivalsAgreeWithTryingEveryNamespace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (list []string) {
		for range 1 + random.IntN(3) {
			labels := make([]string, 1+random.IntN(3))
			for i := range labels {
				labels[i] = []string{"a", "b", "a", "b", "{any}", "{part}"}[random.IntN(6)]
			}
			labels[random.IntN(len(labels))] = "{owner}"
			list = append(list, strings.Join(labels, "/"))
		}
		return list
	}
	namespaces := [][]string{{}}
	for i := 0; len(namespaces[i]) < 3; i++ {
		for _, label := range []string{"a", "b", "c"} {
			namespaces = append(namespaces, append(slices.Clone(namespaces[i]), label))
		}
	}
	for range 20_000 {
		a, b := draw(), draw()
		want := slices.ContainsFunc(namespaces, func(namespace []string) bool {
			x, y := placesIn(a, namespace), placesIn(b, namespace)
			return x != nil && y != nil && !slices.Equal(x, y)
		})
		if got := (Registry{listOf(a...)}).Rival(listOf(b...)) != nil; got != want {
			t.Fatalf("%s and %s are rivals: %t, want %t", a, b, got, want)
		}
	}
}

func placesIn(list []string, namespace []string) []int {
	for _, text := range list {
		labels := strings.Split(text, "/")
		fits := len(labels) <= len(namespace)
		var places []int
		for i, label := range labels {
			if label == "{owner}" || label == "{part}" {
				places = append(places, i)
			} else if label != "{any}" {
				fits = fits && label == namespace[i]
			}
		}
		if fits {
			return places
		}
	}
	return nil
}

func TestAllIsBounded(t *testing.T) {
	long := strings.Repeat("x", maxListBytes/2) + "/{owner}"
	for _, list := range [][]string{nil, {"memories"}, {"a//{owner}"}, {long, long}, slices.Repeat([]string{"{owner}"}, maxInList+1)} {
		if Check(listOf(list...)) == nil {
			t.Errorf("%.40q passed", list)
		}
	}
	for text, room := range map[string]int{"/{owner}": roomForAll.lists, long: roomForAll.bytes/(maxListBytes/2) - 1} {
		var known Registry
		for i := range 2 * roomForAll.lists {
			if grown, err := known.With(listOf(fmt.Sprint(i, text))); err == nil {
				known = grown
			}
		}
		if len(known) != room {
			t.Errorf("%d lists like %.20q found room, want %d", len(known), text, room)
		}
	}
}
