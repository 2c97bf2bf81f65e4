package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A leader may pause just before a write to a backup, and go on after that has been
// deleted. Once the control group lists a backup no more, receipts say that it holds
// nothing, so nothing of it may be at the target ever again.

const (
	writerOutlivedBackup Case = "leaders that went on with a backup after its deletion"
	stoppedBesideWriter  Case = "backups stopped and deleted while a leader was paused at the target"
	pausedAtTarget       Case = "paused_at_target"
)

// A hold pauses a node at one of its next writes to a backup.
type hold struct {
	pass  int    // how many to let through first
	name  string // of the object, once it has caught one
	freed bool
}

func (w *world) holdWriter(name string) {
	h, p := w.hold, w.current.process
	if h == nil || p == nil || !backup.HoldsRows(name) {
		return
	}
	if h.pass--; h.pass >= 0 {
		return
	}
	w.hold, h.name = nil, name
	w.after(nil, 0, func() {
		w.during(pausedAtTarget, func() bool {
			writer := w.nameOf(p)
			w.tracef(writer, "FAULT %s", pausedAtTarget)
			defer w.tracef(writer, "HEALED %s", pausedAtTarget)
			for !h.freed && w.now < w.calmAt {
				p.pausedUntil = max(p.pausedUntil, w.now+2*holdStep)
				w.sleep(holdStep)
			}
			return true
		})
	})
	w.sleep(holdStep)
}

func (w *world) nameOf(p *process) string {
	for _, m := range w.machines {
		if m.server != nil && &m.server.process == p {
			return m.name
		}
	}
	return "a process"
}

const holdStep = 20 * time.Millisecond

// outliveBackup keeps a leader paused until its backup is gone, by a stop or by the retention.
func (w *world) outliveBackup() {
	h := &hold{pass: w.IntN(4*w.Shards + 2)}
	defer func() { w.hold, h.freed = nil, true }()
	w.hold = h
	w.askBackups(wire.Call{Verb: wire.TakeBackup})
	if !w.awaitInStorm(5*time.Second, func() bool { return h.name != "" }) {
		return
	}
	// A stop waits for the upgrade of an old binary, which could write all the same.
	stop := w.oneIn(2) && !w.MixedBinaries
	if stop {
		w.stopBackups()
		if w.now >= w.calmAt {
			return
		}
		w.count(stoppedBesideWriter)
		h.freed = w.oneIn(2)
		w.setTarget()
	}
	if w.awaitInStorm(15*time.Second, func() bool { return w.isGone(h.name) }) {
		w.count(writerOutlivedBackup)
	}
}

func (w *world) awaitInStorm(atMost time.Duration, done func() bool) bool {
	for until := w.now + w.withinStorm(atMost); w.now < until; w.sleep(holdStep) {
		if done() {
			return true
		}
	}
	return false
}

func (w *world) stopBackups() {
	for verb := wire.StopBackups; ; w.sleep(w.between(0, pollEvery)) {
		switch b := w.askBackups(wire.Call{Verb: verb}); {
		case b != nil && b.State == wire.NoTarget:
			return
		case w.now > w.calmAt+settleWithin/2:
			w.fail("no progress: backups do not stop: %s", wire.JSON(b))
		case b != nil:
			verb = wire.GetBackups
		}
	}
}

// watchBackups holds what the control group lists against the target.
func (w *world) watchBackups() {
	for whole := w.completeBackups(); ; w.sleep(w.between(0, 2*pollEvery)) {
		status := w.askBackups(wire.Call{Verb: wire.GetBackups})
		if status == nil {
			continue
		}
		w.checkRetentions(status)
		for _, before := range w.listed {
			switch i := indexOfBackup(status.Kept, before.Time); {
			case i < 0:
				w.gone = append(w.gone, before.Time)
				w.targetChanged(slices.Sorted(maps.Keys(w.objects))...)
			case before.Complete && status.Kept[i].Complete && indexOfBackup(whole, before.Time) < 0:
				w.fail("backup: the cluster lists %s as complete, and the target does not", before.Time)
			}
		}
		w.listed, whole = status.Kept, w.completeBackups()
		if status.LagSeconds > 0 && w.oneIn(8) {
			w.restoreAnyTime()
		}
	}
}

func indexOfBackup(backups []wire.Backup, at memory.Time) int {
	return slices.IndexFunc(backups, func(b wire.Backup) bool { return b.Time == at })
}

func (w *world) isGone(name string) bool {
	return slices.ContainsFunc(w.gone, func(at memory.Time) bool {
		return strings.HasPrefix(name, "backups/"+at.UTC().Format("20060102T150405.000000Z"))
	})
}

// targetChanged checks the target after a write or a delete.
func (w *world) targetChanged(names ...string) {
	for _, name := range names {
		if !w.isGone(name) {
			continue
		}
		// A writer that was paused may still put its placeholder, under a key that has been dropped since.
		if found, err := w.unlocked(w.objects, w.formerKeys...).Get(name); err != nil || bytes.HasPrefix(found[0], []byte("lethe backup")) {
			w.fail("backup: the target holds %s, though receipts say that its backup is gone", name)
		}
	}
	if !slices.ContainsFunc(names, func(name string) bool {
		return backup.HoldsRows(name) && (w.objects[name] == nil || strings.HasSuffix(name, "/manifest"))
	}) {
		return
	}
	for _, b := range w.completeBackups() {
		if _, _, err := backup.NewPlan(w.unlocked(w.objects), b.Time); err != nil {
			w.fail("backup: the target lists %s as complete, but %w", b.Time, err)
		}
	}
}
