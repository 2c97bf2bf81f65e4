package rekey_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// sketch reads a pattern such as "owner@a/b#key", of which any part may be missing.
func sketch(text string) (p wire.Pattern) {
	if owner, rest, ok := strings.Cut(text, "@"); ok {
		p.Owner, text = &owner, rest
	}
	if rest, key, ok := strings.Cut(text, "#"); ok {
		p.Key, text = &key, rest
	}
	if text != "" {
		p.Namespace = new(strings.Split(text, "/"))
	}
	return p
}

// told reads migrations such as "a>b", which is committed, and "a<b", which is rolled back.
func told(story string) (renames []wire.Rename) {
	for text := range strings.FieldsSeq(story) {
		state := wire.NewNames
		from, to, ok := strings.Cut(text, ">")
		if !ok {
			from, to, _ = strings.Cut(text, "<")
			state = wire.OldNames
		}
		renames = append(renames, wire.Rename{Migration: wire.Migration{Name: text, From: sketch(from), To: sketch(to)}, State: state})
	}
	return renames
}

func historyOf(t *testing.T, renames []wire.Rename) *rekey.History {
	h, err := rekey.NewHistory(renames)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestARetiredNameGoesBackOnlyToItsOwnRecords(t *testing.T) {
	for story, want := range map[string]bool{
		"notes>archive drafts>notes":                true,
		"notes>archive drafts<x drafts>notes/inner": true,
		"notes>archive drafts#{i}>notes#d:{i}":      true,
		"notes<prefs/notes settings>prefs":          true,
		"#{i}>#v2:{i} notes>archive drafts>notes":   true,
		"a:{i}@>b:{i}@ c:{i}@>a:{i}@":               true,
		"a:{i}@<b:{i}@ c:{i}@>b:{i}@":               true,
		"u{i}@a>b {i}@>t:{i}@ c>a":                  true,

		"a<b a>b":                                      false,
		"a#{i}<b/c#n:{i} a#{i}>b/c#n:{i}":              false,
		"a#{i}<b#n:{i} c#{i}>b#f:{i}":                  false,
		"a>b b>a":                                      false,
		"a>b b>c c>a a>b":                              false,
		"a>b b>a/v2":                                   false,
		"a>b b#{i}>b#v2:{i} b>a":                       false,
		"a>a/v2 a/v2>a/v3":                             false,
		"a>b #{i}>#v2:{i} #v2:{i}>#v3:{i}":             false,
		"chat/facts>facts chat>talk talk>chat":         false,
		"a:{i}@>b:{i}@ b:{i}@>a:{i}@":                  false,
		"a:{i}@<b:{i}@ a:{i}@>b:{i}@":                  false,
		"{i}@>acme:{i}@ acme:{i}@>globex:{i}@":         false,
		"u{i}@a>b t{i}@c>a":                            false,
		"u{i}@a>b t{i}@a>b":                            false,
		"users/{u}/n>n/{u} n/{u}>users/{u}/n":          false,
		"a#{i}>b#n:{i} b#n:{i}>c#m:{i} c#m:{i}>a#k{i}": false,
	} {
		renames := told(story)
		last, _ := rekey.Compile(renames[len(renames)-1].Migration)
		if _, got := historyOf(t, renames[:len(renames)-1]).Reuses(last); got != want {
			t.Errorf("%s: Reuses is %v", story, got)
		}
	}
}

// A Cover is held against records that are taken through each migration, and marked
// once they have been in the policy's namespace.
func TestACoverFollowsItsRecords(t *testing.T) {
	places := []string{"a", "b", "a/c", "b/d", "p/{x}", "q/{x}", "p{x}-e", "q{x}"}
	keys := []string{"#k{i}", "#j{i}", "#{i}", "#i{i}-e"}
	owners := []string{"u{o}@", "v{o}@", "w{o}@"}
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pick := func(from []string) string { return from[rng.IntN(len(from))] }
		own := memory.NewNamespace(strings.Split(pick([]string{"a", "b", "a/c", "p", "p/c"}), "/")...)
		covered := map[memory.Name]bool{}
		for range 200 {
			path := pick([]string{"a", "b", "a/c", "a/c/z", "b/d", "p", "p/c", "q/d", "pc-e", "qc"})
			covered[memory.Name{Owner: pick([]string{"u1", "v1"}), Namespace: memory.NewNamespace(strings.Split(path, "/")...), Key: pick([]string{"k1", "j1", "i1-e", "x"})}] = false
		}
		var renames []wire.Rename
		for len(renames) < 8 {
			from, to := pick(owners), pick(owners)
			if form := rng.IntN(8); form > 0 {
				from, to = from[:len(from)*(form/7)]+pick(places), pick(places)
				if form%2 == 0 {
					from, to = from+pick(keys), to+pick(keys)
				}
			}
			next := told(from + pick([]string{">", ">", "<"}) + to)[0]
			m, err := rekey.Compile(next.Migration)
			if err != nil {
				continue
			}
			after := map[memory.Name]bool{}
			for name, was := range covered {
				twin, ok := m.Twin(name)
				switch side := m.Side(name); {
				case side == rekey.Old && ok && next.State == wire.NewNames:
					after[twin] = was || own.Covers(name.Namespace) && twin.Namespace != name.Namespace
				case side == rekey.Neither, side == rekey.Old && ok:
					after[name] = was
				}
			}
			covered, renames = after, append(slices.Clip(renames), next)
			cover := historyOf(t, renames).Cover(own, 0, nil)
			for name, was := range covered {
				if want := was || own.Covers(name.Namespace); cover.Has(name) != want {
					t.Fatalf("seed %d: after %s, the policy on %s covering %s is not %v", seed, wire.JSON(renames), own, name, want)
				}
			}
		}
	}
}
