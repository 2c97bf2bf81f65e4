package rekey_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

func newHistory(t interface{ Fatal(...any) }, renames []wire.Rename) *rekey.History {
	h, err := rekey.NewHistory(renames)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// renames reads migrations, which are committed unless they start with "open"
// or "undone".
func renames(texts ...string) (all []wire.Rename) {
	for _, text := range texts {
		state := wire.NewNames
		if rest, ok := strings.CutPrefix(text, "open "); ok {
			state, text = wire.BothNames, rest
		} else if rest, ok := strings.CutPrefix(text, "undone "); ok {
			state, text = wire.OldNames, rest
		}
		all = append(all, wire.Rename{Migration: migration(text), State: state})
	}
	return all
}

const (
	aToB      = "_ a _ -> _ b _"
	bToA      = "_ b _ -> _ a _"
	bToC      = "_ b _ -> _ c _"
	cToA      = "_ c _ -> _ a _"
	cToB      = "_ c _ -> _ b _"
	keysToV2  = "_ _ {id} -> _ _ v2:{id}"
	ownersToU = "{id} _ _ -> u:{id} _ _"
	toAcme    = "{id} _ _ -> acme:{id} _ _"
)

func TestResolve(t *testing.T) {
	const live, gone = "live", "gone"
	for title, c := range map[string]struct {
		history    []wire.Rename
		name, want string
	}{
		"old name while open":          {renames("open " + aToB), "x a k", live},
		"new name while open":          {renames("open " + aToB), "x b k", live},
		"committed":                    {renames(aToB), "x a/d k", "x b/d k"},
		"rolled back":                  {renames("undone " + aToB), "x b k", "x a k"},
		"tried again":                  {renames("undone "+aToB, aToB), "x b k", live},
		"a chain":                      {renames(aToB, bToC), "x a k", "x c k"},
		"there and back":               {renames(aToB, bToA), "x a k", live},
		"claimed, then rolled back":    {renames(aToB, "undone "+cToA), "x a k", "x c k"},
		"its successor was taken over": {renames(aToB, cToB), "x a k", gone},
		"old key in a new namespace":   {renames(keysToV2, aToB), "x b k", "x b v2:k"},
		"the same while open":          {renames(keysToV2, "open "+aToB), "x b k", "x a v2:k"},
		"old row of a new owner":       {renames(aToB, toAcme), "acme:x a k", "acme:x b k"},
		"new row of an old owner":      {renames(toAcme, "acme:{u} a _ -> _ b _"), "x b k", "acme:x b k"},
		"a real name beats a mixed":    {renames(ownersToU, toAcme), "acme:x a k", "acme:u:acme:x a k"},
		"a claimed namespace does not": {renames(aToB, keysToV2, cToA), "x a k", "x a v2:k"},
		"no twin":                      {renames("_ a x:{id} -> _ b {id}"), "x a x:", gone},
	} {
		want, wantStatus := name(c.name), rekey.Live
		switch c.want {
		case live:
		case gone:
			wantStatus = rekey.Gone
		default:
			want, wantStatus = name(c.want), rekey.Retired
		}
		if got, status := newHistory(t, c.history).Resolve(name(c.name)); got != want || status != wantStatus {
			t.Errorf("%s: got %v with status %d, want %s", title, got, status, c.want)
		}
	}
}

func TestScopes(t *testing.T) {
	for _, c := range []struct {
		history                      []wire.Rename
		ns, live, withRetired, moved string
	}{
		{renames(aToB), "c", "c", "c", ""},
		{renames(aToB), "-", "-", "-", ""},
		{renames("open " + aToB), "a/d", "a/d b/d", "a/d b/d", ""},
		{renames("open " + aToB), "b", "b a", "b a", ""},
		{renames(aToB, keysToV2, bToC), "a/d", "a/d", "a/d b/d c/d", "c/d"},
		{renames("undone " + aToB), "b", "b", "b a", "a"},
		{renames(aToB, bToA), "a", "a", "a b", ""},
		{renames(aToB, "_ c {id} -> _ a c:{id}"), "a", "a", "a b", ""},
		{renames("_ a x:{id} -> _ b {id}"), "a", "a", "a b", ""},
		{renames("_ a _ -> _ a/v2 _"), "a", "a", "a", ""},
		{renames("y a _ -> _ b _"), "a", "a", "a b", ""},
		{renames("_ a {id} -> _ b/{id}/c k"), "a", "a", "a b", "b"},
		{renames("open _ a/{l} _ -> _ {l}/b _"), "a", "-", "-", ""},
	} {
		h, ns := newHistory(t, c.history), namespace(c.ns)
		for withRetired, text := range map[bool]string{false: c.live, true: c.withRetired} {
			var want []memory.Namespace
			for prefix := range strings.FieldsSeq(text) {
				want = append(want, namespace(prefix))
			}
			if got := h.Reach(ns, withRetired); !slices.Equal(got, want) {
				t.Errorf("%s: %s reaches %v, want %v", wire.JSON(c.history), c.ns, got, want)
			}
		}
		if got, retired := h.RetiredNamespace("x", ns, 1); retired != (c.moved != "") || retired && got != namespace(c.moved) {
			t.Errorf("%s: %s is retired (%t) to %v, want %q", wire.JSON(c.history), c.ns, retired, got, c.moved)
		}
	}
}

// The key m:m:k has no twin, so the first rollback leaves it live.
func TestANameThatARollbackLeftBringsANamespaceBack(t *testing.T) {
	h := newHistory(t, renames("undone _ _ {k} -> _ _ m:{k}", "_ c m:{k} -> _ b {k}", "_ a _ -> _ d _", "_ b _ -> _ a _"))
	if _, status := h.Resolve(name("x a m:k")); status != rekey.Live {
		t.Fatalf("the name has status %d", status)
	}
	if m := h.Meaning("x", namespace("a"), 1); m.Status == rekey.Retired {
		t.Errorf("its namespace is retired: %+v", m)
	}
}

func TestOnlyTheLastMigrationMayBeOpen(t *testing.T) {
	if _, err := rekey.NewHistory(renames("open "+aToB, bToC)); err == nil {
		t.Error("two migrations overlap")
	}
	if newHistory(t, renames(aToB)).Open() != nil || newHistory(t, renames(aToB, "open "+bToC)).Open().Side(name("x c k")) != rekey.New {
		t.Error("Open is not the open migration")
	}
}

func TestUntouchedNamesAllocateNothing(t *testing.T) {
	n := name("x c k")
	for _, h := range []*rekey.History{nil, {}, newHistory(t, renames(aToB, "open "+bToA))} {
		if allocations := testing.AllocsPerRun(10, func() {
			if current, status := h.Resolve(n); current != n || status != rekey.Live || h.Root(n.Owner) != n.Owner {
				t.Error("the name changed")
			}
		}); allocations > 0 {
			t.Errorf("%v allocations", allocations)
		}
	}
}

// independent returns migrations that each change another part of a name, so
// that the old and new parts mix in 2^count ways.
func independent(count int) (all []wire.Rename, first, last memory.Name) {
	first = name("o0 top" + strings.Repeat("/0", 12) + " k0")
	for i := range count {
		round, part := i/14, i%14
		pattern := func(round int) string {
			switch part {
			case 12:
				return fmt.Sprintf("_ _ k%d", round)
			case 13:
				return fmt.Sprintf("o%d _ _", round)
			}
			return fmt.Sprintf("_ %s/%d _", many(part+1), round)
		}
		all = append(all, renames(pattern(round)+" -> "+pattern(round+1))...)
	}
	last = first
	for _, rename := range all {
		_, last, _ = naiveMapping{rename.Migration}.pair(last)
	}
	return all, first, last
}

func TestAHundredMigrations(t *testing.T) {
	all, first, last := independent(100)
	h := newHistory(t, all)
	mixed := last
	mixed.Namespace = namespace("top/0/8/0/7/0/7/0/7/0/7/0/7")
	for _, n := range []memory.Name{first, mixed} {
		if got, status := h.Resolve(n); got != last || status != rekey.Retired {
			t.Errorf("%v reaches %v with status %d, want %v", n, got, status, last)
		}
	}
	if got := len(h.Aliases(last)); got != 101 {
		t.Errorf("%d aliases, want 101", got)
	}
	if !slices.ContainsFunc(h.Reach(first.Namespace, true), func(ns memory.Namespace) bool { return ns.Covers(last.Namespace) }) {
		t.Error("the first namespace does not reach the last")
	}
}

func BenchmarkHistory(b *testing.B) {
	for _, count := range []int{0, 1, 100} {
		all, first, last := independent(count)
		h := newHistory(b, all)
		for title, run := range map[string]func(){
			"live":    func() { h.Resolve(last) },
			"oldest":  func() { h.Resolve(first) },
			"aliases": func() { h.Aliases(last) },
		} {
			b.Run(fmt.Sprintf("%d/%s", count, title), func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
	}
}

func TestANameIsGivenAlikeUntilAnotherOwnerGetsIt(t *testing.T) {
	const there, back, another = "ana _ _ -> anna _ _", "anna _ _ -> ana _ _", "bo _ _ -> anna _ _"
	for _, each := range []struct {
		story []string
		want  bool
	}{
		{[]string{"undone " + there, "open " + there}, true},
		{[]string{there, back, "cy _ _ -> di _ _", there}, true},
		{[]string{there, back, another}, false},
		{[]string{there, back, another, "anna _ _ -> bo _ _", there}, false},
		{[]string{"ana _ _ -> first _ _", "first _ _ -> anna _ _"}, false},
	} {
		if got := newHistory(t, renames(each.story...)).GivenOnlyAsBy("anna", 1); got != each.want {
			t.Errorf("after %q it is %t", each.story, got)
		}
	}
}
