package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/verify/tamper"
	"github.com/lanternway/lethe/internal/wire"
)

// These hold the audit of many erases, which files them by scope, to the proof of a few.

// movedAndErased is moved at store version 3 or later, after 30 erases of other names.
func movedAndErased(t *testing.T) (*bench, memory.Hash) {
	b, place := moved(t)
	b.fenceStore(max(b.storeVersion, memory.StrictVersion)).eraseAbsent(30)
	return b, place
}

// loseErase applies an erase, but loses its writes to the rows. Only its evidence is left.
func (b *bench) loseErase(place memory.Hash, op wire.Op) {
	b.sweep()
	before := b.dump(kv.Span{Start: partOf(place, 'b'), End: partOf(place, 'g')}, kv.Span{Start: partOf(place, 'h'), End: partOf(place, 0xff)},
		layout.PackedRows(wire.Everywhere))
	b.ok("ada", op)
	b.sweep()
	for _, p := range before {
		b.store.plant(p)
	}
	b.holds("ada", "notes/kept", "notes/old/doomed")
}

func TestOneEraseAmongManyLeavesOutItsRow(t *testing.T) {
	for name, op := range erasesOfDoomed {
		for when, phases := range map[string][2][]wire.Phase{
			"before": {nil, {wire.Audit, wire.Restore}},
			"after":  {{wire.Audit}, {wire.Restore}},
		} {
			t.Run(name+" "+when+" the audit", func(t *testing.T) {
				b, place := movedAndErased(t)
				b.run(notesToEpisodic, phases[0]...)
				b.loseErase(place, op)
				b.eraseAbsent(30)
				if got := b.run(notesToEpisodic, phases[1]...); got.Restored != 1 || got.MappedBack != 0 {
					t.Errorf("the rollback counts %+v", got.Counts)
				}
				b.holds("ada", "notes/kept")
			})
		}
	}
}

func TestEachAuditLooksAtAllTheEvidenceAgain(t *testing.T) {
	b, place := movedAndErased(t)
	b.run(notesToEpisodic, wire.Audit, wire.Move)
	saved := must(tamper.RemoveEvidence(b.store.engine, place, 17))
	if gap := b.run(notesToEpisodic, wire.Audit).Gap; gap == nil || gap.Epoch != 17 {
		t.Fatalf("the gap is %+v", gap)
	}
	must(0, saved.Plant(b.store.engine))
	if got := b.run(notesToEpisodic, wire.Move, wire.Audit); got.Gap != nil || got.EpochsAudited != 30 {
		t.Fatalf("with the evidence back, the audit reports %+v", got)
	}
}

func TestALostKeyOfTheAuditIsNotTakenForNoErase(t *testing.T) {
	for _, later := range []int{0, 300} { // erases, which must not mend the chain over the loss
		b, place := movedAndErased(t)
		b.loseErase(place, erasesOfDoomed["old key"])
		b.run(notesToEpisodic, wire.Audit)
		batch := b.store.Batch()
		batch.Delete(layout.Audited(place, 0, erase.Scope(hasher, place, ns("notes/old"), "doomed")))
		must(0, batch.Commit())
		b.eraseAbsent(later)
		if got := b.run(notesToEpisodic, wire.Restore); got.MappedBack == 0 {
			t.Errorf("the quarantine was trusted without all the evidence: %+v", got.Counts)
		}
	}
}
