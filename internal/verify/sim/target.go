package sim

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/backup"
)

const targetLocation = "/backups"

// A target is the objects as a node reaches them: slowly, or not at all.
type target struct {
	*world
	clone *clone // or nil
}

var errTarget = errors.New("injected outage of the backup target")

func (w *world) targetOf(m *machine) func(string) (backup.Bucket, error) {
	return func(string) (backup.Bucket, error) {
		if w.clone != nil && w.clone.seenBy == m {
			return target{w, w.clone}, nil
		}
		return target{world: w}, nil
	}
}

// call fails in an outage. The work may be done all the same, even long after.
func (t target) call(work func()) error {
	t.sleep(t.anyScale(100*time.Microsecond, t.TargetTime))
	if t.now < t.targetBackAt {
		if t.oneIn(3) {
			t.after(nil, t.spell(), work)
		}
		t.sleep(t.withinStorm(t.anyScale(time.Millisecond, 5*time.Second)))
		return errTarget
	}
	work()
	t.sleep(t.anyScale(100*time.Microsecond, t.TargetTime))
	return nil
}

func (t target) Put(name string, data []byte) error {
	t.checkEncrypted(name, data)
	t.holdWriter(name)
	t.noteRun(name)
	return t.call(func() {
		_ = t.holderOf(name).Put(name, data)
		t.targetChanged(name)
	})
}

func (t target) Swap(name string, old, data []byte) (outcome error) {
	t.checkEncrypted(name, data)
	t.holdWriter(name)
	swap := func() {
		outcome = t.holderOf(name).Swap(name, old, data)
		t.targetChanged(name)
	}
	if old == nil && t.now < t.calmAt && t.oneIn(20) { // a store's other failures that pass are hidden by its client
		t.after(nil, t.anyScale(time.Millisecond, 10*time.Second), swap)
		return backup.ErrPassing
	}
	err := t.call(swap)
	return cmp.Or(err, outcome)
}

// Together implements backup.Concurrent.
func (t target) Together(calls ...func() error) error {
	failures := make([]error, len(calls))
	for _, i := range t.Perm(len(calls)) {
		failures[i] = calls[i]()
	}
	return cmp.Or(failures...)
}

func (t target) Check() error { return t.call(func() {}) }

func (t target) Delete(names ...string) error {
	if len(names) > 0 && strings.HasSuffix(names[0], "/manifest") {
		t.count(backupPruned)
		t.holdWriter(names[0])
	}
	return t.call(func() {
		_ = t.objects.Delete(names...)
		t.targetChanged(names...)
	})
}

func (t target) Get(names ...string) (found [][]byte, _ error) {
	err := t.call(func() {
		for _, name := range names {
			object, _ := t.holderOf(name).Get(name)
			found = append(found, object[0])
		}
	})
	return found, err
}

func (t target) List(prefix string) (names []string, _ error) {
	err := t.call(func() { names, _ = t.objects.List(prefix) })
	return names, err
}

func (w *world) cutTarget(*machine) bool {
	if w.TargetTime == 0 {
		return false
	}
	d := w.spell()
	w.targetBackAt = max(w.targetBackAt, w.now+d)
	w.sleep(d)
	return true
}
