package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func touch(path string) wire.Op {
	op := on(wire.Touch, path)
	op.Lifetime = forever
	return op
}

// walk returns the keys on every page of one of ana's lists, and calls between with each page's.
func (b *bench) walk(op wire.Op, between func(keys []string)) (all []string, _ *memory.Error) {
	b.Helper()
	for range 1000 {
		resp := b.send(b.request("ana", op))
		if resp.Err != nil {
			return all, resp.Err
		}
		var keys []string
		for _, r := range records(resp.Results[0]) {
			keys = append(keys, r.Key)
		}
		if all, op.Cursor = append(all, keys...), resp.Results[0].Cursor; op.Cursor == nil {
			return all, nil
		}
		between(keys)
	}
	b.Fatal("the walk does not end")
	return nil, nil
}

func once(f func()) func([]string) {
	done := false
	return func([]string) {
		if !done {
			done = true
			f()
		}
	}
}

func TestAWalkShowsWhatWasRewrittenBeforeItsTurn(t *testing.T) {
	for name, test := range map[string]struct {
		between func(b *bench) func([]string)
		want    string
	}{
		"a touch and an overwrite": {func(b *bench) func([]string) {
			return once(func() { b.ok("ana", touch("notes/0"), put("notes/3", "{}", forever), put("notes/new", "{}", forever)) })
		}, "[5 4 2 1 3 0]"},
		"a loop that rewrites what it is shown": {func(b *bench) func([]string) {
			return func(keys []string) {
				for _, key := range keys {
					b.ok("ana", touch("notes/"+key))
				}
			}
		}, "[5 4 3 2 1 0]"},
		"writers that outrun it": {func(b *bench) func([]string) {
			return func([]string) {
				b.fill("ana", "notes", 6, forever)
				b.fill("ana", fmt.Sprint("notes/new", b.ids), 6, forever)
			}
		}, "[5 4 3 2 1 0]"},
		"a record that is erased and made again": {func(b *bench) func([]string) {
			return once(func() { b.ok("ana", on(wire.EraseKey, "notes/1"), put("notes/1", "{}", forever)) })
		}, "[5 4 3 2 0]"},
		"a move": {func(b *bench) func([]string) {
			return once(func() {
				b.ok("ana", touch("notes/1"))
				b.run(renaming("notes", "archive"), wire.Check, wire.Move)
				b.ok("ana", touch("archive/1"), touch("archive/2"))
			})
		}, "[5 4 3 0 2 1]"},
	} {
		b := newBench(t)
		b.fill("ana", "notes", 6, forever)
		if got, err := b.walk(list("notes", 2), test.between(b)); err != nil || fmt.Sprint(got) != test.want {
			t.Errorf("beside %s, a walk shows %v (%v), want %s", name, got, err, test.want)
		}
	}
}

func TestAWalkFailsOnceItsNameIsRetired(t *testing.T) {
	toArchive := renaming("notes", "archive")
	for name, test := range map[string]struct {
		namespace string
		end       func(*bench)
	}{
		"a commit":   {"notes", func(b *bench) { b.run(toArchive, wire.Commit) }},
		"a rollback": {"archive", func(b *bench) { b.run(toArchive, wire.Audit, wire.Restore) }},
	} {
		for _, floor := range []memory.Version{1, memory.StoreVersion} {
			b := newBenchAt(t, floor)
			b.fill("ana", "notes", 30, forever)
			b.run(toArchive, wire.Check, wire.Move)
			if got, err := b.walk(list(test.namespace, 10), once(func() { test.end(b) })); err == nil || err.Code != memory.NameRetired {
				t.Errorf("after %s, a walk ended with %d of 30 and the error %v", name, len(got), err)
			}
			byOffset := list(test.namespace, 10)
			byOffset.Offset = 10
			b.refused(memory.NameRetired, b.request("ana", byOffset))
		}
	}

	// Here the next page would not be empty.
	for name, then := range map[string]func(*bench){
		"with records below it": func(*bench) {},
		"and live again":        func(b *bench) { b.run(renaming("archive", "notes"), wire.Check, wire.Move) },
		"and given to other records": func(b *bench) {
			b.ok("ana", eraseNamespace("archive")) // or the check would keep the name for those records
			b.run(renaming("drafts", "notes"), wire.Check, wire.Move)
		},
	} {
		b := newBench(t)
		b.fill("ana", "drafts", 5, forever)
		b.fill("ana", "notes/below", 5, forever)
		b.fill("ana", "notes", 30, forever)
		got, err := b.walk(list("notes", 10), once(func() {
			b.run(toArchive, wire.Check, wire.Move, wire.Commit)
			then(b)
		}))
		if err == nil || err.Code != memory.NameRetired {
			t.Errorf("its name retired %s, a walk ended with %v and the error %v", name, got, err)
		}
	}
}

func TestACursorGoesOnUnderTheCurrentName(t *testing.T) {
	b := newBench(t)
	b.fill("ana", "notes", 4, forever)
	op := list("archive", 1)
	op.Cursor = b.ok("ana", list("notes", 1)).Cursor
	b.ok("ana", touch("notes/2"))
	b.run(renaming("notes", "archive"), wire.Check, wire.Move, wire.Commit)
	if got, err := b.walk(op, func([]string) {}); err != nil || fmt.Sprint(got) != "[1 0 2]" {
		t.Fatalf("the rest of the walk is %v (%v)", got, err)
	}
}

func TestACursorDoesNotOutliveItsCluster(t *testing.T) {
	k := newKept(t)
	k.fill("ana", "notes", 3, forever)
	k.backUp()
	op := list("notes", 1)
	op.Cursor = k.ok("ana", op).Cursor
	restored := k.restored()
	restored.refused(memory.InvalidRequest, restored.request("ana", op))
	if got, err := restored.walk(list("notes", 1), once(func() { restored.ok("ana", touch("notes/0")) })); err != nil || len(got) != 3 {
		t.Fatalf("a walk after the restore shows %v (%v)", got, err)
	}
}

func TestNamespacesAfterACursorDoNotShift(t *testing.T) {
	b := newBench(t)
	b.ok("ana", put("k", "{}", forever), put("a/k", "{}", forever), put("b/k", "{}", forever), put("c/k", "{}", forever))
	var got []memory.Namespace
	for op := (wire.Op{Kind: wire.ListNamespaces, Limit: 1}); len(got) < 10; {
		page := records(b.ok("ana", op))
		if len(page) == 0 {
			break
		}
		got, op.Cursor = append(got, page[0].Namespace), codec.Append(nil, &page[0].Namespace)
		b.ok("ana", wire.Op{Kind: wire.EraseKey, Namespace: page[0].Namespace, Key: "k"})
	}
	if !slices.Equal(got, []memory.Namespace{{}, ns("a"), ns("b"), ns("c")}) {
		t.Fatalf("the pages show %v", got)
	}
}
