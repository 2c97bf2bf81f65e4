package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// listOverGaps returns how many of ada's records a list shows, and how many rows it has read.
func (b *bench) listOverGaps(known *barrier.Gaps, namespace string) (shown, read int) {
	b.view(func(s packed.Reader) {
		hinted := &barrier.HintedReader{Reader: countingReader{s, func(int) { read++ }}, Place: hasher.Owner("ada"), Known: *known}
		resp, _, _ := readFrom(b.state, hinted, b.request("ada", list(namespace, 20)), 0, nil)
		if shown = resp.Results[0].Records.Len(); hinted.Gain > 0 {
			*known = known.With(hinted.Found)
		}
	})
	return shown, read
}

func TestRowsErasedByTheirOtherNameAreCrossedOnce(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "notes", 500, forever)
	b.run(notesToEpisodic, wire.Check)
	b.begin(notesToEpisodic, wire.Move)
	b.apply(b.tick(), b.state.NextMigrate(200))
	b.ok("ada", eraseNamespace("episodic/v2"))
	b.ok("ada", put("notes/later", "{}", forever))
	var known barrier.Gaps
	_, first := b.listOverGaps(&known, "notes")
	if shown, read := b.listOverGaps(&known, "notes"); shown != 1 || first < 400 || read > 10 {
		t.Errorf("after a list that read %d rows, the next reads %d and shows %d", first, read, shown)
	}
}

func TestAGapHidesNoRowThatARekeyMovesIntoIt(t *testing.T) {
	b := newBench(t)
	b.fill("ada", "new/dead", 200, forever)
	b.ok("ada", put("old/k", "{}", forever))
	b.fill("ada", "new/gone", 200, forever)
	m := wire.Migration{Name: "m", Version: 1, From: wire.Pattern{Namespace: &[]string{"old"}}, To: wire.Pattern{Namespace: &[]string{"new", "home"}}}
	b.run(m, wire.Check)
	b.ok("ada", eraseNamespace("new/dead"))
	b.ok("ada", eraseNamespace("new/gone"))
	var known barrier.Gaps
	b.listOverGaps(&known, "new")
	b.begin(m, wire.Move)
	for _, when := range []string{"before", "after"} {
		if shown, _ := b.listOverGaps(&known, "new"); shown != 1 || len(known) == 0 {
			t.Errorf("%s its move, a list that knows of %d gaps shows %d records", when, len(known), shown)
		}
		b.finish()
	}
}

func TestAListOfOwnersCrossesDeadRowsOnce(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("notes/k", "{}", forever))
	b.fill("bob", "notes", 500, forever)
	for _, owner := range []string{"ada", "cat"} {
		b.fill(owner, "chat", 500, forever)
		b.ok(owner, eraseNamespace("chat"))
	}
	known := map[memory.Hash]barrier.Gaps{}
	listOwners := func() (shown, read int) {
		b.view(func(s packed.Reader) {
			hinted := &barrier.HintedReader{Reader: countingReader{s, func(int) { read++ }}, OfAll: known}
			resp, _, _ := readFrom(b.state, hinted, b.request("", wire.Op{Kind: wire.ListOwners, Limit: 10}), 0, nil)
			if shown = resp.Results[0].Records.Len(); hinted.Gain > 0 {
				known[hinted.Place] = known[hinted.Place].With(hinted.Found)
			}
		})
		return shown, read
	}
	_, first := listOwners()
	listOwners() // each learns of one owner's gap
	if shown, read := listOwners(); shown != 2 || first < 1000 || read > 20 {
		t.Errorf("after a list that read %d rows, the third reads %d and shows %d owners", first, read, shown)
	}
	b.ok("cat", put("chat/k", "{}", forever))
	if shown, _ := listOwners(); shown != 3 {
		t.Errorf("a list shows %d owners after a write above a gap", shown)
	}
}
