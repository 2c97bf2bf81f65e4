package sim

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// runClosings closes and reopens owners outside the workload, through the storm.
func (w *world) runClosings() {
	for ; w.now < w.calmAt; w.sleep(w.between(pollEvery, 4*pollEvery)) {
		c := porter{&courier{client: w.newClient("porter", w.fleet.version)}}
		p := w.records.Process(c.name, c.versions.App)
		if c.versions.Store >= memory.ClosedOwners {
			w.transfers.Add(check.JudgeClosings(p.CloseAndReopen(w.newName("audited")+".", c)))
		}
		c.Close(func() { c.dead = true })
	}
}

// runClosedNames closes names that re-keys are about to give away.
func (w *world) runClosedNames() {
	for ; w.now < w.calmAt; w.sleep(4 * pollEvery) {
		c := &courier{client: w.newClient("porter", w.fleet.version)}
		w.transfers.Add(check.JudgeClosings(w.records.Process(c.name, c.versions.App).CloseANameToCome(w.newName("audited")+".", c)))
		c.Close(func() { c.dead = true })
	}
}

// A porter is a courier who also checks that a restore has each closing and reopening that is confirmed.
type porter struct{ *courier }

// Send implements workload.Talker.
func (p porter) Send(owner string, ops []wire.Op) ([]wire.Result, error) {
	w := p.world
	results, err := p.courier.Send(owner, ops)
	decides := ops[0].Kind == wire.EraseOwner || ops[0].Kind == wire.ReopenOwner
	if err != nil || w.objects == nil || !decides || !w.oneIn(2) {
		return results, err
	}
	if r := w.restoreNow(); r != nil {
		names, _ := rekey.NewHistory(r.plan.Renames) // the restore has compiled them
		facts, _ := results[0].EraseFacts()
		closed := r.owner(r.plan.Places.Owner(names.Root(owner))).Closed
		if closed != facts.Has(wire.LeftClosed) {
			w.fail("restore: whether an owner is closed is %t, against what was acknowledged", closed)
		}
	}
	return results, nil
}
