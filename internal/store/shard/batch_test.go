package shard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// shows checks each result of a batch: "wrote", an error's code, or the values read.
func (b *bench) shows(req *wire.Request, want ...string) *wire.Response {
	b.Helper()
	resp := b.send(req)
	if resp.Err != nil {
		b.Fatal(resp.Err)
	}
	var got []string
	for i, result := range resp.Results {
		var shown []string
		for _, record := range records(result) {
			shown = append(shown, string(record.Value))
		}
		if result.Err != nil {
			shown = append(shown, string(result.Err.Code))
		} else if req.Ops[i].Kind.Writes() {
			shown = append(shown, "wrote")
		}
		got = append(got, strings.Join(shown, " "))
	}
	if !slices.Equal(got, want) {
		b.Fatalf("the batch shows %q, want %q", got, want)
	}
	return resp
}

func TestARepeatRefusesTheReadsThatItsWritesChanged(t *testing.T) {
	for _, fence := range []memory.Version{memory.DerivedVersion, memory.StrictVersion} {
		b := newBenchAt(t, fence)
		b.storeVersion = memory.StrictVersion
		b.ok("ada", put("jobs/a", `1`, forever), put("notes/n", `2`, forever), put("facts/f", `3`, forever))

		take := b.request("ada", on(wire.Get, "jobs/a"), list("jobs", 5), on(wire.Get, "notes/n"), on(wire.Get, "jobs/none"), on(wire.EraseKey, "jobs/a"))
		b.shows(take, "1", "1", "2", "", "wrote")
		b.shows(take, "not_repeatable", "not_repeatable", "2", "", "wrote")

		swap := b.request("ada", put("notes/n", `4`, forever), on(wire.Get, "notes/n"), list("", 5), list("facts", 5))
		first := b.shows(swap, "wrote", "2", "3 2", "3")
		b.ok("ada", put("notes/n", `5`, forever))
		if again := b.shows(swap, "wrote", "not_repeatable", "not_repeatable", "3"); again.Results[0].Revision != first.Results[0].Revision {
			t.Fatalf("the repeat has revision %d, and the first %d", again.Results[0].Revision, first.Results[0].Revision)
		}
	}
}

func TestARepeatRefusesTheReadOfWhatWentWithItsSource(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("turns/1", `1`, forever), deriving("facts/f", source("turns/1")))
	req := b.request("ada", on(wire.Get, "facts/f"), list("facts", 5), on(wire.EraseKey, "turns/1"))
	b.shows(req, "{}", "{}", "wrote")
	b.shows(req, "not_repeatable", "not_repeatable", "wrote")
}

func TestARepeatAcrossARekey(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("notes/n", `1`, forever))
	retired := b.request("ada", on(wire.Get, "notes/n"), put("other", `2`, forever))
	moved := b.request("ada", list("archive", 5), put("notes/m", `3`, forever))
	b.shows(retired, "1", "wrote")
	b.shows(moved, "", "wrote")
	b.run(renaming("notes", "archive"), wire.Check, wire.Move)
	twins := b.request("ada", on(wire.Get, "archive/n"), put("notes/n", `4`, forever))
	b.shows(twins, "1", "wrote")
	b.run(renaming("notes", "archive"), wire.Commit)
	b.shows(retired, "name_retired", "wrote")
	b.shows(moved, "not_repeatable", "wrote")
	b.shows(twins, "not_repeatable", "wrote")
}

// A replica on a released binary rehearses the same entry, without the fields that store version 4 adds to a record.
func TestARehearsalCountsNoFieldOfVersion4(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.ok("ada", put("notes/n", `1`, ttl(time.Hour)), put("big", megabyte, forever))
	b.ok("ada", put("notes/n", `2`, ttl(time.Hour)))
	reads := append([]wire.Op{list("notes", 5), on(wire.Get, "filler")}, slices.Repeat([]wire.Op{on(wire.Get, "big")}, 23)...)
	fill := func(size int) { b.ok("ada", put("filler", `"`+strings.Repeat("x", size)+`"`, forever)) }
	const guess = 1 << 19
	fill(guess)
	room := wire.MaxRecordsBytes
	for _, op := range reads {
		result := b.ok("ada", op)
		room -= result.Records.Size()
	}
	for excess, refused := range []bool{false, true} {
		fill(guess + room + excess)
		for _, b.storeVersion = range []memory.Version{memory.DerivedVersion, memory.MendedVersion} {
			resp := b.send(b.request("ada", append(reads, put("k", `1`, forever))...))
			if (resp.Err != nil) != refused || refused && resp.Err.Code != memory.TooLarge {
				t.Errorf("%d bytes over the limit, a caller of store version %d gets %v", excess, b.storeVersion, resp.Err)
			}
		}
	}
}

func TestAReadThatFailsBesideWritesFailsAlone(t *testing.T) {
	b := newBench(t)
	b.ok("ada", put("big", megabyte, forever), put("notes/n", `1`, forever))
	resp := b.send(b.request("ada", append(slices.Repeat([]wire.Op{on(wire.Get, "big")}, 30), put("k", `1`, forever))...))
	if resp.Err != nil || resp.Results[0].Records.Len() != 1 || resp.Results[29].Err.Code != memory.TooLarge ||
		resp.RecordBytes() > wire.MaxRecordsBytes || resp.Results[30].Revision == 0 {
		t.Fatalf("got %v with %d bytes, want the first reads and the write", resp.Err, resp.RecordBytes())
	}

	b.run(renaming("notes", "archive"), wire.Check, wire.Move, wire.Commit)
	b.shows(b.request("ada", list("notes", 5), put("k", `2`, forever)), "name_retired", "wrote")
	b.refused(memory.NameRetired, b.request("ada", on(wire.Get, "notes/n"), put("k", `3`, forever)))
}

func TestWhenABatchsReplyStillHolds(t *testing.T) {
	for name, test := range map[string]struct {
		then func(*bench)
		want bool
	}{
		"nothing happens":            {func(*bench) {}, true},
		"a record is overwritten":    {func(b *bench) { b.ok("ada", put("notes/n", `9`, forever)) }, true},
		"another key is erased":      {func(b *bench) { b.ok("ada", on(wire.EraseKey, "other")) }, true},
		"what it took is erased":     {func(b *bench) { b.ok("ada", on(wire.EraseKey, "jobs/a")) }, false},
		"what it replaced is erased": {func(b *bench) { b.ok("ada", eraseNamespace("state")) }, false},
		"what it listed is erased":   {func(b *bench) { b.ok("ada", eraseNamespace("notes")) }, false},
		"the owner is erased":        {func(b *bench) { b.ok("ada", wire.Op{Kind: wire.EraseOwner}) }, false},
		"what it replaced expires":   {func(b *bench) { b.wait(time.Minute) }, false},
		"a record is cut short, and nothing is logged after its end": {
			func(b *bench) { b.ok("ada", put("notes/n", `9`, ttl(time.Second))); b.wait(5 * time.Second) }, false,
		},
		"a policy comes":              {func(b *bench) { b.setPolicies(wire.Policy{Namespace: ns("jobs"), MaxTTLSeconds: 1}) }, false},
		"its caller's version is out": {func(b *bench) { b.orders.Fences.App = 2; b.obey() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.ok("ada", put("jobs/a", `1`, forever), put("state/s", `2`, ttl(time.Minute)), put("notes/n", `3`, forever))
			req := b.request("ada", on(wire.Get, "jobs/a"), on(wire.Get, "state/s"), list("notes", 5), on(wire.EraseKey, "jobs/a"), put("state/s", `4`, forever))
			earlier := b.state
			resp := b.shows(req, "1", "2", "3", "wrote", "wrote")
			test.then(b)
			b.view(func(r packed.Reader) {
				if got := must(b.state.StillHolds(r, earlier, req, resp, b.now)); got != test.want {
					t.Fatalf("StillHolds = %v", got)
				}
			})
		})
	}
}

func TestABatchsReplyHoldsWhatItErasedWithItsSource(t *testing.T) {
	b := newBenchAt(t, memory.StoreVersion)
	summary := put("summaries/s", `2`, forever)
	summary.Sources = []memory.Source{{Namespace: ns("turns"), Key: "t"}}
	b.ok("ada", put("turns/t", `1`, forever), summary)
	req := b.request("ada", list("summaries", 5), on(wire.EraseKey, "turns/t"))
	earlier := b.state
	resp := b.send(req)
	holds := func() (holds bool) {
		b.view(func(r packed.Reader) { holds = must(b.state.StillHolds(r, earlier, req, resp, b.now)) })
		return holds
	}
	if b.sweep(); len(records(resp.Results[0])) != 1 || !holds() {
		t.Fatalf("the reply is withdrawn, or lacks the summary: %+v", resp)
	}
	if b.ok("ada", eraseNamespace("summaries")); holds() {
		t.Fatal("the reply outlives another's erase")
	}
}

func TestAKeyDoesNotApplyAgainUnderARenamedOwner(t *testing.T) {
	rename := wire.Migration{Name: "tenants", Version: 1, From: wire.Pattern{Owner: new("old:{id}")}, To: wire.Pattern{Owner: new("new:{id}")}}
	for _, fence := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		b := newBenchAt(t, fence)
		b.ok("old:ada", put("kept", `1`, forever))
		erase, former := b.request("new:ada", wire.Op{Kind: wire.EraseOwner}), b.state.Place("new:ada")
		erase.Fingerprint = 1
		b.shows(erase, "wrote")
		b.run(rename, wire.Check, wire.Move)

		if resp := b.send(erase); resp.Err == nil || resp.Err.Code != memory.OutcomeUnknown || !resp.Settled {
			t.Fatalf("at version %d the repeat got %+v", fence, resp)
		}
		b.holds("new:ada", "kept")

		recall := wire.Op{Kind: wire.Recall, Row: wire.RowRef{Place: former}, Key: string(erase.ID[:])}
		if b.ok("new:ada", recall).Revision == 0 {
			t.Fatal("the former place does not recall the id")
		}
		b.refused(wire.Misrouted, b.request("stranger", recall))
		if recall.Key = "another id"; b.ok("new:ada", recall).Revision != 0 {
			t.Fatal("the former place recalls an id that it never saw")
		}
	}
}
