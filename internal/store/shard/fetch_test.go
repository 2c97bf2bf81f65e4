package shard_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

func TestTheFetchAfterAScanDoesNotFilterAgain(t *testing.T) {
	newBench(t).expectCheapFetch()
}

// A session then leaves the filter out of its fetch, and compares the two.
func TestAScanTellsItsLayoutOnceFieldsWereReKeyed(t *testing.T) {
	b := newBench(t)
	layoutOf := func(op wire.Op) uint64 { return new(b.ok("ada", op)).Layout() }
	layouts := []uint64{layoutOf(list("", 1))}
	for _, phases := range [][]wire.Phase{{wire.Check, wire.Move}, {wire.Commit}} {
		b.run(notesToEpisodic, phases...)
		layouts = append(layouts, layoutOf(list("", 1)))
	}
	if fetch := (wire.Op{Kind: wire.Search, Query: "x", Limit: 1, Only: []uint64{1}}); !slices.Equal(layouts, []uint64{0, 1, 2}) || layoutOf(fetch) != 2 {
		t.Errorf("the scans have the layouts %v, and the fetch %d", layouts, layoutOf(fetch))
	}
}

func TestTheFetchAfterAScanShowsNothingThatAReKeyOfFieldsHasUnmatched(t *testing.T) {
	b := newBench(t)
	fetch := wire.Op{Kind: wire.List, Limit: 1, Filter: []byte(`{"text": "tea"}`)}
	fetch.Only = []uint64{b.ok("ada", put("notes/1", `{"text": "tea"}`, forever)).Revision}
	b.run(notesToEpisodic, wire.Check, wire.Move, wire.Commit)
	if got := records(b.ok("ada", fetch)); len(got) > 0 {
		t.Errorf("it shows %s", got[0].Value)
	}
}

func (b *bench) expectCheapFetch() {
	value := `{"n": 1, "text": "` + strings.Repeat("x", 500_000) + `"}`
	found := []uint64{b.ok("ada", put("large/1", value, forever)).Revision}
	for _, op := range []wire.Op{{Kind: wire.List}, {Kind: wire.Search, Query: "x"}} {
		op.Limit, op.Filter, op.Only = 1, []byte(`{"n": 1}`), found
		req, examined := b.request("ada", op), 0
		anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
		permit, _ := anyone.Permit(req, 0)
		admission, _ := b.state.Admit(req, permit)
		b.view(func(r packed.Reader) {
			read := admission.WithPace(func(bytes int) bool { examined += bytes; return true }).Read(wire.MaxRecordsBytes, r, b.now, nil)
			if len(records(read.Response.Results[0])) != 1 {
				b.Error("the fetch has missed its record")
			} else if examined >= len(value) {
				b.Errorf("the fetch has filtered again, over %d bytes", examined)
			}
		})
	}
}

// A read leaves its lane only when it asks its pace, and this value takes a second to fold.
func TestASearchAsksItsPaceWithinAValueThatIsSlowToFold(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("large/1", `"`+strings.Repeat("\ufdfa", 300_000)+`"`, forever))
	req := b.request("ada", wire.Op{Kind: wire.Search, Query: "\ufdfa", Limit: 1})
	var steps []int
	anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
	permit, _ := anyone.Permit(req, 0)
	admission, _ := b.state.Admit(req, permit)
	b.view(func(r packed.Reader) {
		admission.WithPace(func(bytes int) bool { steps = append(steps, bytes); return true }).Read(wire.MaxRecordsBytes, r, b.now, nil)
	})
	// One step is the pass over the value, which is quick. The folding follows.
	folding, total := steps[slices.Index(steps, slices.Max(steps))+1:], 0
	for _, bytes := range folding {
		if total += bytes; bytes > 256<<10 {
			t.Errorf("it folds %d bytes in one step", bytes)
		}
	}
	if total < 900_000 {
		t.Errorf("its pace hears of %d bytes while it folds", total)
	}
}
