package shard_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// lookedAt returns a write's entry as a leader would make it now.
func (b *bench) lookedAt(ops ...wire.Op) *wire.Entry { return b.looked(b.request("ada", ops...)) }

func (b *bench) looked(req *wire.Request) *wire.Entry {
	e := writeEntry(req)
	place := b.state.Place(req.Owner)
	snapshot := b.store.SnapshotOf(place)
	e.Look = b.state.Look(snapshot, place, req)
	must(0, snapshot.Close())
	return e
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

func TestAReplicaThatIgnoresItsLeadersLooksComesToTheSameState(t *testing.T) {
	eachCrowd(t, func(c *crowd) { c.follow(1, func(e *wire.Entry) { e.Look = wire.Look{} }) })
}

// ownerReads counts the erase states and the rows that a batch looks up.
type ownerReads struct {
	packed.Batch
	states, rows int
}

func (b *ownerReads) Get(key []byte) []byte {
	if layout.IsEraseState(key) {
		b.states++
	}
	return b.Batch.Get(key)
}

func (b *ownerReads) Newest(q packed.Query) (packed.Row, bool) {
	b.rows++
	return b.Batch.Newest(q)
}

func TestAPutReadsOnlyWhatHasChangedSinceItsLook(t *testing.T) {
	putOf := func(owner, path string) func(*bench) { return func(b *bench) { b.ok(owner, put(path, `2`, forever)) } }
	for name, test := range map[string]struct {
		path         string
		between      func(*bench)
		states, rows int
	}{
		"a new name":               {"notes/new", func(*bench) {}, 0, 0},
		"an overwrite":             {"notes/7", func(*bench) {}, 0, 0},
		"after a quiet while":      {"notes/7", func(b *bench) { b.wait(time.Second) }, 0, 0},
		"another owner's put":      {"notes/7", putOf("bob", "notes/7"), 0, 0},
		"a hot owner":              {"notes/7", func(b *bench) { b.fill("ada", "turns", 7, forever) }, 1, 0},
		"a put of its name":        {"notes/7", putOf("ada", "notes/7"), 1, 1},
		"an erase":                 {"notes/7", func(b *bench) { b.ok("ada", on(wire.EraseKey, "notes/8")) }, 1, 1},
		"a restart":                {"notes/7", func(b *bench) { b.reload() }, 0, 0},
		"a put and a restart":      {"notes/7", func(b *bench) { putOf("bob", "k")(b); b.reload() }, 1, 1},
		"a policy":                 {"notes/new", func(b *bench) { b.setPolicies() }, 1, 0},
		"a sweep of another owner": {"notes/7", func(b *bench) { putOf("bob", "k/k")(b); b.ok("bob", eraseNamespace("k")); b.sweep() }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBenchAt(t, memory.StoreVersion)
			b.fill("ada", "notes", 200, forever)
			e := b.lookedAt(put(test.path, `1`, forever))
			test.between(b)
			batch := &ownerReads{Batch: b.store.Batch()}
			e.Time = b.tick()
			inVain := b.store.Batch()
			b.state.Try(inVain, e)
			if inVain.Reset(); test.states == 0 { // a cold owner stays unread even if the entry is evaluated twice
				_, _, err := b.state.Apply(inVain, b.index+1, e)
				must(0, err)
			}
			must(0, inVain.Discard())
			if _, outcome, err := b.state.Apply(batch, b.index+1, e); err != nil || outcome.Response.Err != nil {
				t.Fatal(err, outcome.Response)
			}
			if batch.states != test.states || batch.rows != test.rows {
				t.Errorf("it read %d erase states and %d rows, want %d and %d", batch.states, batch.rows, test.states, test.rows)
			}
		})
	}
}

func TestAPutDuringAMoveReadsOnlyIfItsOwnerHasMovedSinceItsLook(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes", 20, forever)
	b.run(notesToEpisodic, wire.Check)
	b.begin(notesToEpisodic, wire.Move)
	for _, movesMeanwhile := range []bool{true, false} { // and then the row lies under its other name
		b.ok("bob", put("k", `1`, forever)) // so that the look is later than the last round
		e := b.lookedAt(put("notes/7", `1`, forever))
		b.finish()
		batch := &ownerReads{Batch: b.store.Batch()}
		e.Time = b.tick()
		_, outcome, err := b.state.Apply(batch, b.index+1, e)
		if must(0, batch.Discard()); err != nil || outcome.Response.Err != nil || (batch.states+batch.rows > 0) != movesMeanwhile {
			t.Errorf("it read %d erase states and %d rows (%v, %v)", batch.states, batch.rows, err, outcome.Response)
		}
	}
}

func TestNoEffectIsLoggedBelowStoreFloor5(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.ok("ada", put("notes/old", `1`, forever))
	if look := b.lookedAt(put("notes/k", `1`, forever)).Look; look.Effect != nil || look.Fresh.Revision != 1 {
		t.Errorf("the look is %+v", look)
	}
}

func TestAnEffectHoldsNoNameAndNoContent(t *testing.T) {
	effects := 0
	for seed := range uint64(3) {
		for _, e := range newCrowd(t, seed).log {
			if effects += min(len(e.Look.Effect), 1); bytes.Contains(e.Look.Effect, []byte(marker)) {
				t.Fatalf("an effect is %q", e.Look.Effect)
			}
		}
	}
	if effects < 100 {
		t.Errorf("only %d entries had an effect", effects)
	}
}

func TestRowsThatLapseAfterTheLookCountAsNoWork(t *testing.T) {
	var outcomes [2]string
	for i := range outcomes {
		b := newBenchAt(t, memory.StoreVersion)
		b.fill("ada", "notes", 32, ttl(time.Second))
		var ops []wire.Op
		for key := range 32 {
			ops = append(ops, put(fmt.Sprint("notes/", key), `1`, forever))
		}
		e := b.lookedAt(ops...)
		if i == 0 {
			e.Look = wire.Look{}
		}
		outcomes[i] = describe(b.apply(b.wait(time.Second), e))
	}
	if outcomes[0] != outcomes[1] {
		t.Errorf("without its effect the outcome is\n%s, and with it\n%s", outcomes[0], outcomes[1])
	}
}
