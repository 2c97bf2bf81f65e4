package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// lookedAt returns a write's entry as a leader would make it now.
func (b *bench) lookedAt(ops ...wire.Op) *wire.Entry { return b.looked(b.request("ada", ops...)) }

func (b *bench) looked(req *wire.Request) *wire.Entry {
	e := writeEntry(req)
	b.view(func(r packed.Reader) { e.Fresh = b.state.Look(r, req) })
	return e
}

func TestAPutOfANewNameReadsNoRow(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes", 200, forever)
	if b.lookedAt(put("notes/new", `1`, forever), put("notes/7", `1`, forever)).Fresh != nil {
		t.Error("a name that has a row is called new")
	}
	e, batch := b.lookedAt(put("notes/new", `1`, forever)), b.store.Batch()
	e.Time = b.tick()
	if _, outcome, err := b.state.Apply(withoutRows{batch, t}, b.index+1, e); err != nil || outcome.Response.Err != nil {
		t.Fatal(err, outcome.Response)
	}
}

type withoutRows struct {
	packed.Batch
	t *testing.T
}

func (b withoutRows) Newest(q packed.Query) (packed.Row, bool) {
	b.t.Error("the put looked for a row")
	return b.Batch.Newest(q)
}

func TestANameTakenAfterTheLookIsStillReplaced(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("notes/other", `1`, forever))
	e := b.lookedAt(put("notes/k", `2`, forever))
	b.ok("ada", put("notes/k", `1`, forever))
	b.apply(b.tick(), e)
	b.holds("ada", "notes/k", "notes/other")
}

func TestALookIsVoidOnceTheNamesHaveChanged(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("drafts/k", `1`, forever))
	e := b.lookedAt(put("notes/k", `2`, forever))
	b.run(renaming("drafts", "notes"), wire.Check, wire.Move, wire.Commit)
	b.apply(b.tick(), e)
	b.holds("ada", "notes/k")
}
