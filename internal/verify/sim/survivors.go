package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Silence proves nothing, so the simulator restores from the target while the whole
// cluster runs on. It plays the other cluster's control group: it runs the real
// tasks over the faulty target, and in the end refuses the restore.

const (
	restoredBesideSurvivors Case = "restores loaded beside a running cluster"
	survivorsCutOff         Case = "restores that left out notes shipped after their claim"
	claimGivenBack          Case = "claims given back"
	rehearsed               Case = "rehearsals"
	claimedTarget           Case = "claimed_target"
)

func (w *world) runTask(b backup.Bucket, e wire.Task) (wire.TaskResult, error) {
	return backup.Run(w.unlocked(b), &e, memory.Time(w.time()).Add(wire.ClockSlack), w.Uint64())
}

// restoreBeside wants every erase that is acknowledged while the claim stands to be
// in the restore. That erases are acknowledged again afterwards, the checker sees.
func (w *world) restoreBeside() {
	plan := wire.Task{Kind: wire.PlanTask, Stream: w.Uint64() | 1}
	w.during(claimedTarget, func() bool {
		if w.oneIn(2) { // a deposed leader's attempt, which may come after the refusal
			w.after(nil, w.spell(), func() { _, _ = w.runTask(target{world: w}, plan) })
		}
		if result, err := w.runTask(target{world: w}, plan); err == nil {
			w.sleep(w.withinStorm(w.between(0, 4*time.Second)))
			w.loadBeside(result.Plan)
		}
		for {
			if _, err := w.runTask(target{world: w}, wire.Task{Kind: wire.ReleaseTask, Stream: plan.Stream}); err == nil {
				w.count(claimGivenBack)
				return true
			}
		}
	})
}

func (w *world) loadBeside(plan *wire.RestorePlan) {
	r := &restored{plan: plan}
	if err := r.load(w.unlocked(w.objects)); err != nil {
		w.fail("restore: beside survivors, backup %s cannot be loaded: %w", plan.Backup, err)
		return
	}
	w.count(restoredBesideSurvivors)
	uncut, cutOff := w.restoreNow(), false
	for _, place := range slices.SortedFunc(maps.Keys(w.epochs), memory.Hash.Compare) {
		epoch := r.owner(place).Epoch
		if epoch < w.epochs[place] {
			w.fail("restore: the acknowledged or shown erase of epoch %d at %s is undone by a restore beside survivors", w.epochs[place], place)
		}
		cutOff = cutOff || uncut != nil && uncut.owner(place).Epoch > epoch
	}
	if cutOff {
		w.count(survivorsCutOff)
	}
}

// A watched target ends the run at any write.
type watched struct{ target }

func (t watched) refuse(names ...string) error {
	t.fail("restore: a rehearsal changes %s", names)
	return errors.ErrUnsupported
}

func (t watched) Put(name string, _ []byte) error     { return t.refuse(name) }
func (t watched) Swap(name string, _, _ []byte) error { return t.refuse(name) }
func (t watched) Delete(names ...string) error        { return t.refuse(names...) }

func (w *world) rehearse() {
	if _, err := w.runTask(watched{target{world: w}}, wire.Task{Kind: wire.PlanTask, Stream: w.Uint64() | 1, Rehearsal: true}); err == nil {
		w.count(rehearsed)
	}
}
