package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// From store floor 7 the target also gets increments. A restore until any time must have just the writes before that,
// or say which it lacks. In the end, whatever the faults have cost, a restore must have every write.

const (
	restoredUntil      Case = "restores until a time"
	restoredLastWrites Case = "restores of every write up to the last read"
	bundleRestored     Case = "restores with increments in bundles"
	patchRestored      Case = "restores with a patch after a gap"
	gapNamed           Case = "restores that named a gap in the increments"
)

var incrementCases = []Case{restoredUntil, restoredLastWrites, bundleRestored, patchRestored, gapNamed, clonedTarget}

// clockError is more than a shard's logged time may be off the true one.
const clockError = check.Time(wire.ClockSlack / time.Microsecond)

func (w *world) wrote(call *check.Call, place memory.Hash) {
	if written, ok := check.WrittenBy(call, place); ok && w.TargetTime > 0 {
		w.written = append(w.written, written)
	}
	w.notePuts(call, place)
}

// excuseWrites is for those from one on, which a repair may lose. No restore need have what its cluster has lost.
func (w *world) excuseWrites(from int) {
	for i := from; i < len(w.written); i++ {
		// It keeps only a batch's records that have lived on, so checkMovesKept judges that by a read.
		w.written[i].First, w.written[i].End = w.written[i].Last, check.Time(memory.LastTime)
	}
}

// changeLag tries once, since below store floor 7 it is refused.
func (w *world) changeLag() {
	target := wire.Target{Location: targetLocation, LagSeconds: pick[int64](w.dice, 1, 2, 5, wire.NoIncrements), RetentionSeconds: w.longerRetention()}
	w.askBackups(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: target}})
	w.lagChangedAt = memory.Time(w.time())
}

// hasIncrements reports whether they have surely been on since a backup.
func (w *world) hasIncrements(base memory.Time) bool {
	return base.Add(-wire.ClockSlack) > w.lagChangedAt
}

// claimsAll reports whether a restore must have every write. One of a backup from below
// store floor 7, to which it adds no increments, claims only that backup, unless it was given a time.
func (w *world) claimsAll(r *restored, base, until memory.Time) bool {
	return r.plan.Lacks == nil && (r.plan.Reach != nil || base > w.floorRaisedAt || until != backup.Latest)
}

func (w *world) anyTimeSince(t memory.Time) memory.Time {
	return t.Add(w.between(0, max(memory.Time(w.time()).Sub(t), time.Millisecond)))
}

// restoreAnyTime is for any moment of a run.
func (w *world) restoreAnyTime() {
	if backups := w.completeBackups(); len(backups) > 0 {
		base := pick(w.dice, backups...).Time
		w.restoreUntil(base, pick(w.dice, backup.Latest, w.anyTimeSince(base)), false)
	}
}

// restoreUntil returns nil if the restore is rightly refused, or the run has failed. With
// delivered, the target has had the time to get every write.
func (w *world) restoreUntil(base, until memory.Time, delivered bool) *restored {
	r := new(restored)
	var err error
	if r.plan, _, err = backup.NewPlanUntil(w.unlocked(w.objects), base, until); err == nil {
		// Escorts would hide a gap in an owner's revisions, so compareEscorts judges them apart.
		r.plan.Time, r.plan.Escorts = max(r.plan.Time+1, memory.Time(w.time()).Add(wire.ClockSlack)), false
		err = r.load(w.unlocked(w.objects))
	} else if strings.Contains(err.Error(), "has writes up to") {
		return nil
	}
	if err == nil {
		err = r.checkEpochs()
	}
	if err == nil {
		err = r.judge(w.written, until, delivered && w.hasIncrements(base) && w.claimsAll(r, base, until))
	}
	if err != nil {
		w.fail("restore: backup %s with its increments until %s %w", base, until, err)
		return nil
	}
	if until != backup.Latest && r.plan.Reach != nil {
		w.count(restoredUntil)
	}
	if r.plan.Reach != nil && r.plan.Lacks != nil {
		w.count(gapNamed)
	}
	return r
}

// judge holds the restore against the acknowledged writes. Whatever has happened, it has those before the time that it reports.
func (r *restored) judge(written []check.Written, until memory.Time, hasAll bool) error {
	revisions := map[memory.Hash]uint64{}
	promise := check.Restore{Until: check.Time(until), Slack: clockError, Revision: func(place memory.Hash) uint64 {
		if revisions[place] == 0 {
			revisions[place] = r.owner(place).Revision
		}
		return revisions[place]
	}}
	promise.Reach = check.Time(r.plan.LastWrite)
	if hasAll {
		promise.Reach = promise.Until
	}
	return promise.Judge(written)
}

// checkEpochs finds a row that has overtaken the evidence. It would outlive its owner's next erase.
func (r *restored) checkEpochs() (err error) {
	r.read(func(reader packed.Reader) {
		for o := range barrier.Read(reader, &r.rules, 0, 0).Owners(memory.Hash{}) {
			for row := range o.All(barrier.Newest) {
				if live, _ := o.Judge(row); live.Epoch() > o.Epoch() {
					err = fmt.Errorf("has a row of epoch %d, ahead of its owner at %s", live.Epoch(), o.Place())
				}
			}
		}
	})
	return err
}

// compareIncrements wants the target to catch up, and each restore from it to agree with the last read.
func (w *world) compareIncrements() {
	w.compareEscorts()
	w.awaits = "the target to have every write"
	var whole *restored
	for due := w.now + settleWithin/2; whole == nil; {
		w.sleep(time.Second)
		status := w.askBackups(wire.Call{Verb: wire.GetBackups})
		if status != nil && status.LagSeconds == 0 {
			return
		}
		var behind error
		if whole, behind = w.restoreEveryWrite(status); behind != nil && w.now > due {
			w.fail("restore: the target has had its time, and a restore %w", behind)
			return
		}
	}
	w.count(restoredLastWrites)
	w.checkLapses()
	for range 3 {
		base := pick(w.dice, w.completeBackups()...).Time
		w.compareRestored(w.restoreUntil(base, pick(w.dice, backup.Latest, w.anyTimeSince(base), w.anyTimeSince(base)), true))
	}
	for kind, met := range map[string]Case{"/range-": bundleRestored, "/patch-": patchRestored} {
		if slices.ContainsFunc(slices.Collect(maps.Keys(w.objects)), func(name string) bool { return strings.Contains(name, kind) }) {
			w.count(met)
		}
	}
}

// restoreEveryWrite returns why it cannot yet.
func (w *world) restoreEveryWrite(status *wire.Backups) (_ *restored, behind error) {
	if status == nil || len(w.completeBackups()) == 0 {
		return nil, fmt.Errorf("has no backup: %s", wire.JSON(status))
	}
	r := w.restoreUntil(0, backup.Latest, false)
	if r == nil {
		return nil, fmt.Errorf("is refused: %s", wire.JSON(status))
	}
	if r.plan.Lacks != nil {
		return nil, fmt.Errorf("lacks %q: %s", r.plan.Lacks, wire.JSON(status))
	}
	if err := r.judge(w.written, backup.Latest, true); err != nil {
		return nil, err
	}
	// The newest backup may have writes whose increments are still on their way.
	for _, b := range w.completeBackups() {
		if !w.hasIncrements(b.Time) {
			continue
		}
		if oldest := w.restoreUntil(b.Time, backup.Latest, false); oldest != nil && w.claimsAll(oldest, b.Time, backup.Latest) {
			if err := oldest.judge(w.written, backup.Latest, true); err != nil {
				return nil, err
			}
			break
		}
	}
	// Only a read shows a renewal.
	r.hasRenewals = true
	if err := r.compare(w.lastRead, nil); err != nil {
		return nil, err
	}
	return r, nil
}

func (w *world) compareRestored(r *restored) {
	if r == nil {
		return
	}
	if err := r.compare(w.lastRead, policyTerms(w.history.Steps)); err != nil {
		w.fail("restore: backup %s with its increments until %s %w", r.plan.Backup, r.plan.LastWrite, err)
	}
}
