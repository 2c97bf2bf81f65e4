package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// The status says how far a restore would reach. That is tried at random moments, and so is a restore until some earlier time.

const (
	restoredUntil      Case = "restores until a time"
	restoredLastWrites Case = "restores of every write up to the last read"
	bundleRestored     Case = "restores with increments in bundles"
	gapShown           Case = "statuses that showed a gap in the increments"
)

func (w *world) wrote(call *check.Call, place memory.Hash) {
	if written, ok := check.WrittenBy(call, place); ok && w.TargetTime > 0 {
		w.written = append(w.written, written)
	}
}

// switchContinuity tries once, since below store floor 5 it may be refused.
func (w *world) switchContinuity() {
	w.askBackups(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: targetLocation, Continuous: new(!w.oneIn(4))}}})
}

func (w *world) checkReach(status *wire.Backups) {
	if status.Gap {
		w.count(gapShown)
	}
	if base := w.newestOf(status); base != 0 && w.oneIn(4) {
		w.restoreUntil(base, *status.RestorableUntil, pick(w.dice, backup.Latest, w.timeSince(base)))
	}
}

// newestOf returns the last complete backup in a status, if the target still has it, or zero.
func (w *world) newestOf(status *wire.Backups) memory.Time {
	for _, b := range slices.Backward(status.Kept) {
		if b.Complete && status.RestorableUntil != nil && indexOfBackup(w.completeBackups(), b.Time) >= 0 {
			return b.Time
		}
	}
	return 0
}

func (w *world) timeSince(t memory.Time) memory.Time {
	return t.Add(w.between(0, max(memory.Time(w.time()).Sub(t), time.Millisecond)))
}

// restoreUntil returns nil if the restore is rightly refused, or the run has failed.
func (w *world) restoreUntil(base, reach, until memory.Time) *restored {
	r := new(restored)
	var err error
	if r.plan, _, err = backup.NewPlanUntil(w.objects, base, until); err == nil {
		r.plan.Time = max(r.plan.Time+1, memory.Time(w.time()).Add(wire.ClockSlack))
		err = r.load(w.objects)
	} else if why := err.Error(); strings.Contains(why, "has writes up to") || until > reach.Add(-time.Second) && strings.Contains(why, "lacks writes") {
		return nil
	}
	if err == nil {
		revisions := map[memory.Hash]uint64{}
		err = check.Restore{Reach: check.Time(reach), Until: check.Time(until), Slack: check.Time(time.Second.Microseconds()), Revision: func(place memory.Hash) uint64 {
			if revisions[place] == 0 {
				revisions[place] = r.owner(place).Revision
			}
			return revisions[place]
		}}.Judge(w.written)
	}
	if err != nil {
		w.fail("restore: restorable until %s, backup %s with its increments until %s %w", reach, base, until, err)
		return nil
	}
	if until != backup.Latest && len(r.plan.Reach) > 0 {
		w.count(restoredUntil)
	}
	return r
}

// compareIncrements wants a continuous target to catch up, and each restore from it to agree with the last read.
func (w *world) compareIncrements() {
	w.awaits = "the target to have every write"
	status, quiet := (*wire.Backups)(nil), memory.Time(w.time()).Add(time.Second)
	for status == nil || status.RestorableUntil == nil || *status.RestorableUntil <= quiet || w.newestOf(status) == 0 {
		w.sleep(pollEvery)
		if status = w.askBackups(wire.Call{Verb: wire.GetBackups}); status != nil && (status.Target == nil || !status.Target.IsContinuous()) {
			return
		}
	}
	newest := w.newestOf(status)
	compare := func(r *restored) {
		if r == nil {
			return
		}
		if err := r.compare(w.lastRead, policyTerms(w.history.Steps)); err != nil {
			w.fail("restore: backup %s with its increments until %s %w", r.plan.Backup, r.plan.LastWrite, err)
		}
	}
	if r := w.restoreUntil(newest, *status.RestorableUntil, backup.Latest); r != nil {
		w.count(restoredLastWrites)
		r.whole = true
		compare(r)
	}
	for range 3 {
		base := pick(w.dice, w.completeBackups()...).Time
		compare(w.restoreUntil(base, 0, pick(w.dice, backup.Latest, w.timeSince(base), w.timeSince(base))))
	}
	for name := range w.objects {
		if strings.Contains(name, "/range-") {
			w.count(bundleRestored)
			break
		}
	}
}
