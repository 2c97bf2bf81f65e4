package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	closingRestored Case = "restores tried just after a closing or a reopening"
	proofOutlived   Case = "proofs verified by the keys of a restore"
)

// runClosings closes and reopens owners outside the workload, through the storm.
func (w *world) runClosings() {
	for ; w.now < w.calmAt; w.sleep(w.between(pollEvery, 4*pollEvery)) {
		c := porter{&courier{client: w.newClient("porter", w.fleet.version)}}
		if p := w.records.Process(c.name, c.versions.App); c.versions.Store >= memory.PlainVersion {
			w.transfers.Add(check.JudgeClosings(p.CloseAndReopen(w.newName("audited")+".", c)))
		}
		c.Close(func() { c.dead = true })
	}
}

// A porter is a workload.Porter on a session.
type porter struct{ *courier }

func (p porter) Together(one, other func()) {
	w, done := p.world, false
	w.after(nil, w.anyScale(time.Microsecond, 5*time.Millisecond), func() {
		other()
		done = true
	})
	for one(); !done; {
		w.sleep(10 * time.Millisecond)
	}
}

// Send also checks that a restore has each closing and reopening that is confirmed, and the key of each proof.
func (p porter) Send(owner string, ops []wire.Op) ([]wire.Result, error) {
	w, kind := p.world, ops[0].Kind
	results, err := p.courier.Send(owner, ops)
	if err != nil || w.objects == nil || kind != wire.EraseOwner && kind != wire.ReopenOwner || !w.oneIn(2) {
		return results, err
	}
	if r := w.restoreNow(); r != nil {
		names, _ := rekey.NewHistory(r.plan.Renames) // the restore has compiled them
		got, want := r.owner(r.plan.Places.Owner(names.Root(owner))).ClosedUntil, results[0].ClosedUntil()
		if w.count(closingRestored); max(got, r.plan.Time) != max(want, r.plan.Time) {
			w.fail("restore: an owner is closed until %s, and not until %s as acknowledged", got, want)
		}
		if proof := results[0].Proof(); proof != "" {
			w.verifyAfterRestore(proof, owner, r.plan.Backup)
		}
	}
	return results, nil
}

// verifyAfterRestore plans as a cluster does, which reads the pulse too.
func (w *world) verifyAfterRestore(proof, owner string, from memory.Time) {
	restore, err := backup.Run(w.objects, &wire.Task{Kind: wire.PlanTask, Backup: from, Rehearsal: true}, 0, 0)
	if err == nil {
		_, err = attest.Verify(proof, wire.JSON(map[string]any{"keys": restore.Plan.ReceiptKeys}), &memory.Name{Owner: owner})
	}
	if w.count(proofOutlived); err != nil {
		w.fail("restore: a proof does not outlive it: %w", err)
	}
}
