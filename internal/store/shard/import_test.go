package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// newImporter returns a shard that was founded an hour ago.
func newImporter(t testing.TB) *bench { return newImporterAt(t, newest) }

func newImporterAt(t testing.TB, floor memory.Version) *bench {
	b := &bench{replica: &replica{TB: t, store: newStore(), id: 1}, now: dawn, version: 1, storeVersion: floor}
	b.reload()
	b.apply(dawn, wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: wire.Everywhere, Hasher: hasher, Fences: memory.Versions{App: 1, Store: b.storeVersion}}))
	b.wait(time.Hour)
	return b
}

// foreign returns a line that another cluster wrote a minute ago, and exported just now.
func (b *bench) foreign(path string, revision uint64) wire.Op {
	op := put(path, fmt.Sprint(revision), forever)
	op.Line = &wire.Line{
		Record:   wire.RecordID("elsewhere", memory.Name{Owner: "ana", Namespace: op.Namespace, Key: op.Key}),
		Revision: revision, UpdatedAt: b.now.Add(-time.Minute), ExportedAt: b.tick(),
	}
	if b.state.StoreFence() >= memory.PlainVersion {
		op.Line.CreatedAt, op.Line.File = op.Line.UpdatedAt, memory.Hash{1}
	}
	return op
}

// ofVersion2 returns a line as store version 2 exported it, at epoch 1.
func ofVersion2(op wire.Op) wire.Op {
	op.Line, op.IfEpoch = &wire.Line{Record: op.Line.Record, Revision: op.Line.Revision, File: op.Line.File}, new(uint64(1))
	return op
}

// export returns the line of one of ana's records.
func (b *bench) export(path string) wire.Op {
	get := on(wire.Get, path)
	get.WithEmbeddings = true
	r := records(b.ok("ana", get))[0]
	op := put(path, string(r.Value), memory.Lifetime{Deadline: r.ForExport.OwnDeadline})
	op.Ancestors = r.Ancestors
	op.Line = &wire.Line{
		Record: wire.RecordID(wire.ClusterID(hasher), r.Name), Revision: r.Revision, Renewal: r.ForExport.Renewal,
		CreatedAt: r.CreatedAt, UpdatedAt: r.UpdatedAt, RenewedAt: r.ForExport.RenewedAt, ExportedAt: r.ForExport.ReadAt,
	}
	return op
}

func (b *bench) imports(line wire.Op, want wire.Verdict) {
	b.Helper()
	if got := wire.Verdict(b.ok("ana", line).Report); got != want {
		b.Fatalf("the line was %s, want %s", got, want)
	}
}

// importsByTimes is imports for a line whose verdict rests on its times. One of store version 2 has none, and is refused.
func (b *bench) importsByTimes(line wire.Op, want wire.Verdict) {
	if b.Helper(); line.Line.UpdatedAt == 0 {
		b.refused(memory.Conflict, b.request("ana", line))
	} else {
		b.imports(line, want)
	}
}

func (b *bench) record(path string) memory.Record { return records(b.ok("ana", on(wire.Get, path)))[0] }

func inBothForms(t *testing.T, test func(b *bench, form func(wire.Op) wire.Op)) {
	t.Run("version 3", func(t *testing.T) { test(newImporter(t), func(op wire.Op) wire.Op { return op }) })
	t.Run("version 2", func(t *testing.T) { test(newImporter(t), ofVersion2) })
}

func TestAnEraseKeepsOutWhatWasImportedBefore(t *testing.T) {
	for _, erase := range []wire.Op{
		{Kind: wire.EraseOwner}, eraseNamespace("a"), on(wire.EraseKey, "a/b/1"), eraseNamespace("turns"), on(wire.EraseKey, "turns/1"),
	} {
		inBothForms(t, func(b *bench, form func(wire.Op) wire.Op) {
			line := b.foreign("a/b/1", 1)
			line.Ancestors = []memory.Source{{Namespace: ns("turns"), Key: "1"}}
			b.imports(form(line), wire.LineSaved)
			b.imports(form(line), wire.LineUnchanged)
			b.ok("ana", erase)
			b.imports(form(line), wire.LineErased)

			// The other cluster knows nothing of the erase, and exports the record again.
			line.Line.ExportedAt = b.wait(time.Hour)
			b.imports(form(line), wire.LineErased)
			b.holds("ana")
		})
	}
}

func TestAnEraseKeepsOutTheRestOfAnImport(t *testing.T) {
	inBothForms(t, func(b *bench, form func(wire.Op) wire.Op) {
		first, second := b.foreign("a/1", 1), b.foreign("a/2", 2)
		b.imports(form(first), wire.LineSaved)
		b.ok("ana", wire.Op{Kind: wire.EraseOwner})
		b.importsByTimes(form(second), wire.LineErased)
	})
}

func TestOtherErasesKeepNothingOut(t *testing.T) {
	story := func(b *bench, form func(wire.Op) wire.Op) {
		b.ok("ana", put("a/old", "0", forever))
		b.ok("ana", eraseNamespace("a"))
		b.ok("ana", wire.Op{Kind: wire.EraseOwner})
		b.ok("ana", put("a/old", "0", forever))
		b.ok("ana", eraseNamespace("a")) // which is still pending
		first, second := b.foreign("a/1", 1), b.foreign("a/2", 2)
		b.imports(form(first), wire.LineSaved)
		b.ok("ana", on(wire.EraseKey, "a/3"))
		b.ok("ana", eraseNamespace("b"))
		b.imports(form(second), wire.LineSaved)
		b.sweep()
		b.holds("ana", "a/2", "a/1")
	}
	story(newImporterAt(t, memory.PlainVersion), ofVersion2) // which has no time to show that it was put since
	b := newImporter(t)
	story(b, func(op wire.Op) wire.Op {
		since := b.wait(3 * time.Second)
		op.Line.CreatedAt, op.Line.UpdatedAt, op.Line.ExportedAt = since, since, since
		return op
	})
}

func TestAnEraseCoversLinesByTheirTimes(t *testing.T) {
	b := newImporter(t)
	before := b.foreign("a/1", 1)
	b.ok("ana", eraseNamespace("a"))
	b.imports(before, wire.LineErased)

	b.imports(b.foreign("a/1", 1), wire.LineErased) // exported since
	b.wait(time.Hour)
	b.imports(b.foreign("a/1", 2), wire.LineSaved) // written since
}

func TestAFastClockRevivesNothing(t *testing.T) {
	b := newImporter(t)
	first, second := b.foreign("a/1", 1), b.foreign("a/2", 2)
	first.Line.UpdatedAt, second.Line.UpdatedAt = b.now.Add(time.Second), b.now.Add(time.Second)
	first.Line.ExportedAt, second.Line.ExportedAt = b.now.Add(time.Second), b.now.Add(time.Second)
	b.imports(first, wire.LineSaved)
	b.ok("ana", eraseNamespace("a"))
	b.holds("ana")
	b.imports(second, wire.LineErased)

	second.Line.UpdatedAt = b.now.Add(48 * time.Hour)
	b.refused(memory.InvalidRequest, b.request("ana", second))
}

func TestAnEraseBeforeTheUpgradeMayHaveMetAnImport(t *testing.T) {
	b := newBenchAt(t, 1)
	b.wait(time.Hour)
	line := b.foreign("a/1", 1)
	b.refused(memory.NeedsFloor, b.request("ana", line))
	b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	b.orders.Fences.Store, b.storeVersion = newest, newest
	b.obey()
	line.Line.ExportedAt = b.wait(time.Hour)
	b.imports(line, wire.LineErased)
	b.importsByTimes(ofVersion2(line), wire.LineErased)
	b.imports(b.foreign("a/1", 2), wire.LineSaved)
}

func TestALineIsSavedOnce(t *testing.T) {
	for _, kill := range []func(*bench){
		func(b *bench) { b.ok("ana", put("a/1", "0", ttl(time.Second))) },
		func(b *bench) {
			b.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 1})
			b.wait(time.Minute)
			b.setPolicies()
		},
	} {
		inBothForms(t, func(b *bench, form func(wire.Op) wire.Op) {
			line := form(b.foreign("a/1", 1))
			b.imports(line, wire.LineSaved)
			kill(b)
			b.wait(time.Minute)
			b.sweep()
			b.imports(line, wire.LineChanged)
			b.holds("ana")
		})
	}
}

func TestARestoreRemembersWhichLinesWereSaved(t *testing.T) {
	longtest.Mark(t)
	const count = 40_000 // whose evidence fills more than one chunk
	k := newKept(t)
	var lines []wire.Op
	for i := range count {
		lines = append(lines, k.foreign(fmt.Sprint("a/", i), 1))
	}
	for batch := range slices.Chunk(lines, wire.MaxOps) {
		k.ok("ana", batch...)
	}
	k.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 1})
	k.wait(time.Minute)
	k.setPolicies()
	k.backUp() // which knows nothing of the policy

	n := k.restored()
	for batch := range slices.Chunk(lines, wire.MaxOps) {
		n.ok("ana", batch...)
	}
	n.holds("ana")
	n.imports(n.foreign("a/new", 1), wire.LineSaved)
}

func TestALineStaysShortenedThoughARestoreLostItsImport(t *testing.T) {
	k := newKept(t)
	k.wait(time.Hour)
	k.imports(k.foreign("a/again", 1), wire.LineSaved)
	k.backUp()
	shortened, lost := []wire.Op{k.foreign("a/new", 1), k.foreign("a/again", 2)}, k.foreign("a/lost", 1)
	k.ok("ana", append(shortened, lost)...)
	k.ok("ana", put("a/new", "0", ttl(time.Second)), put("a/again", "0", ttl(time.Second)))
	k.wait(time.Hour)

	n := k.restored()
	for _, line := range shortened {
		n.refused(memory.Conflict, n.request("ana", line))
	}
	n.imports(lost, wire.LineSaved)
	n.imports(n.foreign("a/new", 2), wire.LineSaved) // written since
}

func TestALineStaysHiddenThoughARestoreLostItsImportAndThePolicy(t *testing.T) {
	for name, form := range map[string]func(wire.Op) wire.Op{"version 3": func(op wire.Op) wire.Op { return op }, "version 2": ofVersion2} {
		t.Run(name, func(t *testing.T) {
			k := newKept(t)
			k.wait(time.Hour)
			k.backUp()
			hidden := []wire.Op{form(k.foreign("a/b/1", 1)), form(k.foreign("memories/{owner}/1", 2)), form(k.foreign("lasting/1", 3))}
			spared := []wire.Op{form(k.foreign("b/1", 4)), form(k.foreign("slow/1", 5))}
			k.ok("ana", append(hidden, spared...)...)
			lasting := wire.Policy{Namespace: ns("lasting"), MaxTTLSeconds: 3600}
			k.bindPolicy("memories/ana", 600, 0)
			k.wait(20 * time.Minute)
			k.setPolicies(lasting, wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 600}, wire.Policy{Namespace: ns("slow"), MaxTTLSeconds: 3600})
			k.wait(20 * time.Minute)
			young := k.foreign("a/young", 6)
			k.setPolicies(lasting)
			k.wait(time.Hour)
			k.holds("ana", "slow/1", "b/1")

			n := k.restored()
			n.orders.Policies.Revision = k.orders.Policies.Revision
			n.setPolicies()
			n.useTarget(2, 1)
			n.backUp()
			for _, restored := range []*kept{n.restored(), n} {
				for _, line := range hidden {
					restored.importsByTimes(line, wire.LineExpired)
				}
				restored.imports(spared[0], wire.LineSaved)
				restored.importsByTimes(spared[1], wire.LineSaved)
				restored.imports(young, wire.LineSaved)
			}
		})
	}
}

func TestAnImportUndoesNoLaterWrite(t *testing.T) {
	inBothForms(t, func(b *bench, form func(wire.Op) wire.Op) {
		older, newer, newest, other := b.foreign("a/1", 1), b.foreign("a/1", 2), b.foreign("a/1", 3), b.foreign("a/2", 4)
		b.imports(form(older), wire.LineSaved)
		b.imports(form(newer), wire.LineSaved)
		b.importsByTimes(form(older), wire.LineChanged)
		b.ok("ana", put("a/1", `"here"`, forever), put("a/2", `"here"`, forever))
		b.importsByTimes(form(newest), wire.LineChanged)
		b.importsByTimes(form(other), wire.LineChanged)
	})
}

func TestALineOfThisClusterIsNeverSavedAnew(t *testing.T) {
	inBothForms(t, func(b *bench, form func(wire.Op) wire.Op) {
		var lines []wire.Op
		for _, path := range []string{"a/kept", "a/erased", "a/shortened", "a/rewritten"} {
			b.ok("ana", put(path, "1", forever))
			lines = append(lines, form(b.export(path)))
		}
		b.ok("ana", on(wire.EraseKey, "a/erased"), put("a/shortened", "1", ttl(time.Second)), put("a/rewritten", "2", forever))
		b.wait(time.Minute)
		for i, want := range []wire.Verdict{wire.LineUnchanged, wire.LineErased, wire.LineChanged, wire.LineChanged} {
			b.imports(lines[i], want)
		}
		b.holds("ana", "a/rewritten", "a/kept")

		edited := lines[0]
		edited.Value = []byte("3")
		b.imports(edited, wire.LineSaved)
		b.imports(lines[0], wire.LineChanged)
		if value := string(b.record("a/kept").Value); value != "3" {
			b.Errorf("the edited record has %s", value)
		}
	})
}

func TestAPolicyNeitherSticksToALineNorCountsAnew(t *testing.T) {
	from, to := newImporter(t), newImporter(t)
	from.ok("ana", put("a/1", "1", forever))
	written := from.now
	from.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 600})
	line, old := from.export("a/1"), ofVersion2(from.export("a/1"))
	old.Lifetime.Deadline = from.record("a/1").ExpiresAt
	from.setPolicies()
	from.imports(line, wire.LineUnchanged)
	from.imports(old, wire.LineUnchanged)

	line.Line.Record, line.Line.File = memory.Hash{1}, memory.Hash{1}
	to.wait(5 * time.Minute)
	to.imports(line, wire.LineSaved)
	if here, there := from.record("a/1").ExpiresAt, to.record("a/1").ExpiresAt; here != memory.UntilErased || there != memory.UntilErased {
		t.Errorf("it expires at %s, and its copy at %s", here, there)
	}
	to.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 600})
	if got, want := to.record("a/1").ExpiresAt, written.Add(10*time.Minute); got != want {
		t.Errorf("under a policy the copy expires at %s, want %s", got, want)
	}
	to.wait(5 * time.Minute)
	line.Key = "2"
	to.imports(line, wire.LineExpired)
}

func TestALineBringsItsLifetimeForRenewals(t *testing.T) {
	const month = 30 * 24 * time.Hour
	from, to := newImporter(t), newImporter(t)
	renew := func(b *bench) {
		get := on(wire.Get, "a/1")
		get.Renew = true
		req := b.request("ana", get)
		entry := shard.NewRenewal(req, b.send(req)).Next()
		b.apply(b.tick(), entry)
	}
	from.ok("ana", put("a/1", "1", ttl(month)))
	from.wait(time.Hour)
	renew(from)
	line := from.export("a/1")
	line.Line.Record, line.Line.File, to.now = memory.Hash{1}, memory.Hash{1}, line.Lifetime.Deadline.Add(-4*time.Second)
	to.imports(line, wire.LineSaved)
	renew(to)
	renewed := to.now
	to.imports(line, wire.LineUnchanged)
	if got := to.record("a/1").ExpiresAt.Sub(renewed); got != month {
		t.Errorf("a renewal gave it %s", got)
	}
}

func TestALineMeetsTheErasesOfEveryNameOfItsRecord(t *testing.T) {
	inBothForms(t, func(b *bench, form func(wire.Op) wire.Op) {
		first, second := b.foreign("notes/1", 1), b.foreign("archive/2", 2)
		b.imports(form(first), wire.LineSaved)
		b.ok("ana", on(wire.EraseKey, "notes/2"))
		b.run(renaming("notes", "archive"), wire.Check, wire.Move, wire.Commit)
		b.refused(memory.NameRetired, b.request("ana", form(first)))
		b.importsByTimes(form(second), wire.LineErased)

		b.ok("ana", on(wire.EraseKey, "archive/1"))
		b.run(renaming("archive", "notes"), wire.Check, wire.Move, wire.Commit)
		b.imports(form(first), wire.LineErased)
	})
}

func TestAFormerHoldersEraseKeepsItsLinesOut(t *testing.T) {
	inBothForms(t, func(b *bench, form func(wire.Op) wire.Op) {
		line := form(b.foreign("a/1", 1))
		b.imports(line, wire.LineSaved)
		b.ok("ana", wire.Op{Kind: wire.EraseOwner})
		b.run(wire.Migration{Name: "m", Version: 1, From: wire.Pattern{Owner: new("bo")}, To: wire.Pattern{Owner: new("ana")}}, wire.Check, wire.Move, wire.Commit)
		b.refused(memory.Conflict, b.request("ana", line))
		b.importsByTimes(b.withTraces(line), wire.LineErased)
	})
}

func TestALineWithoutTimesEditsOnlyItsOwnRecord(t *testing.T) {
	b := newImporter(t)
	b.ok("ana", put("a/1", `"the first ana's"`, ttl(time.Second)))
	b.ok("bo", put("a/1", `"bo's"`, forever), put("a/2", `"bo's"`, forever))
	stale := ofVersion2(b.export("a/1"))
	stale.Lifetime = forever
	b.wait(time.Minute)
	b.run(wire.Migration{Name: "m", Version: 1, From: wire.Pattern{Owner: new("bo")}, To: wire.Pattern{Owner: new("ana")}}, wire.Check, wire.Move, wire.Commit)
	fresh := ofVersion2(b.export("a/2"))
	b.imports(b.withTraces(stale), wire.LineChanged)
	b.imports(b.withTraces(fresh), wire.LineUnchanged)
}

// withTraces adds what the first owner to be called ana has left.
func (b *bench) withTraces(line wire.Op) wire.Op {
	traces := b.ok("ana", wire.Op{Kind: wire.GetTraces, Row: wire.RowRef{Place: hasher.Owner("ana")}})
	if err := codec.Decode(traces.Report, &line.Line.Former); err != nil {
		b.Fatal(err)
	}
	line.Line.FormerPlaces = 1
	return line
}

func TestALineWithoutOriginIsANewWrite(t *testing.T) {
	b := newImporter(t)
	line := put("a/1", "1", ttl(time.Hour))
	line.Line = &wire.Line{}
	b.imports(line, wire.LineSaved)
	b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	b.imports(line, wire.LineSaved)
	line.IfEpoch = new(uint64(0))
	b.imports(line, wire.LineErased)
	line.Lifetime = memory.Lifetime{Deadline: b.now}
	b.imports(line, wire.LineExpired)
}

func TestAnImportIndexesManyErasesInBoundedEntries(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const erases = 100_000
	b := newImporter(t)
	last, spared := b.foreign(fmt.Sprint("a/", erases-1), 1), b.foreign("a/spared", 2)
	for first := 0; first < erases; first += wire.MaxOps {
		var ops []wire.Op
		for i := range wire.MaxOps {
			ops = append(ops, on(wire.EraseKey, fmt.Sprint("a/", first+i)))
		}
		b.ok("ana", ops...)
	}
	req, entries := b.request("ana", last, spared), 1
	resp := b.send(req)
	for ; resp.Err != nil && resp.Err.Code == memory.Unavailable && entries < 100; entries++ {
		resp = b.send(req)
	}
	if resp.Err != nil || entries != 25 || string(resp.Results[0].Report) != string(wire.LineErased) {
		t.Fatalf("after %d entries: %+v", entries, resp)
	}
	b.holds("ana", "a/spared")
	b.imports(last, wire.LineErased)

	var lines []wire.Op
	for i := range 40 {
		line := b.foreign(fmt.Sprint("b/", i), 3)
		for j := range memory.MaxAncestors {
			line.Ancestors = append(line.Ancestors, memory.Source{Key: fmt.Sprint(i, "-", j)})
		}
		lines = append(lines, line)
	}
	b.refused(memory.TooLarge, b.request("ana", lines...))
}
