package shard_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A pausing is a target whose user pauses before one of its calls.
type pausing struct {
	membucket.Bucket
	calls     int // to go before the pause
	meanwhile func()
}

func (p *pausing) step() {
	if p.calls--; p.calls == -1 {
		p.meanwhile()
	}
}

func (p *pausing) Put(name string, data []byte) error    { p.step(); return p.Bucket.Put(name, data) }
func (p *pausing) Get(names ...string) ([][]byte, error) { p.step(); return p.Bucket.Get(names...) }
func (p *pausing) List(folder string) ([]string, error)  { p.step(); return p.Bucket.List(folder) }
func (p *pausing) Delete(names ...string) error          { p.step(); return p.Bucket.Delete(names...) }

func (p *pausing) Swap(name string, old, data []byte) error {
	p.step()
	return p.Bucket.Swap(name, old, data)
}

// pauseAnywhere tells a story once for each call at which its pausing can pause.
func pauseAnywhere(t *testing.T, story func(k *kept, p *pausing)) {
	t.Helper()
	for calls := 0; !t.Failed(); calls++ {
		k := newKept(t)
		k.putAll("a/1", "a/2", "a/3")
		p := &pausing{Bucket: k.target, calls: calls}
		if story(k, p); p.calls >= 0 {
			return
		}
	}
}

// leftInBackups returns the objects that are more than placeholders.
func (k *kept) leftInBackups() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(k.target)), func(name string) bool {
		return !backup.HoldsRows(name) || !bytes.HasPrefix(k.target[name], []byte("lethe backup"))
	})
}

func (k *kept) beginBackup() memory.Time {
	at := k.tick()
	k.orderBackup(func(o *wire.BackupOrder) { o.Take = at })
	return at
}

// confirms reports whether the shard could confirm what it has logged.
func (k *kept) confirms(b backup.Bucket) (ok bool) {
	k.view(func(r packed.Reader) {
		j := k.state.Journal()
		ok = j.Unshipped(r).Ship(b) == nil
	})
	return ok
}

func (k *kept) claim(stream uint64) *wire.RestorePlan {
	return k.task(wire.Task{Kind: wire.PlanTask, Stream: stream}).Plan
}

func (k *kept) release(stream uint64) {
	k.task(wire.Task{Kind: wire.ReleaseTask, Stream: stream})
}

func TestAPausedWriterAddsNothingToADeletedBackup(t *testing.T) {
	for _, deletion := range []wire.TaskKind{wire.VacateTask, wire.PruneTask} {
		pauseAnywhere(t, func(k *kept, p *pausing) {
			at := k.beginBackup()
			p.meanwhile = func() { k.task(wire.Task{Kind: deletion, Stream: 1, Backup: at}) }
			k.view(func(r packed.Reader) { _, _, _ = k.state.NewJob(r, 1).Step(p) })
			if left := k.leftInBackups(); p.calls < 0 && len(left) > 0 {
				t.Errorf("after a %s the target holds %q", deletion, left)
			}
		})
	}
}

func TestAFormerLeaderReplacesNoChunk(t *testing.T) {
	pauseAnywhere(t, func(k *kept, p *pausing) {
		k.beginBackup()
		var written membucket.Bucket
		p.meanwhile = func() {
			k.view(func(r packed.Reader) {
				if _, _, err := k.state.NewJob(r, 2).Step(k.target); err == nil {
					written = maps.Clone(k.target)
				}
			})
		}
		k.view(func(r packed.Reader) {
			if _, _, err := k.state.NewJob(r, 1).Step(p); err == nil && written != nil {
				t.Error("two leaders have written the same part")
			}
		})
		if written != nil && !maps.EqualFunc(written, k.target, bytes.Equal) {
			t.Error("a finished part has changed")
		}
	})
}

func TestABackupIsNotSealedWhileItIsDeleted(t *testing.T) {
	for _, paused := range []wire.TaskKind{wire.SealTask, wire.PruneTask} {
		pauseAnywhere(t, func(k *kept, p *pausing) {
			at := k.beginBackup()
			must(0, k.work(math.MaxInt))
			k.ship()
			run := func(b backup.Bucket, kind wire.TaskKind) {
				_, _ = k.tryTask(b, wire.Task{Kind: kind, Stream: 1, Backup: at, Parts: []wire.Part{k.state.Report().Backup.Part}})
			}
			p.meanwhile = func() {
				run(k.target, map[wire.TaskKind]wire.TaskKind{wire.SealTask: wire.PruneTask, wire.PruneTask: wire.SealTask}[paused])
			}
			if run(p, paused); p.calls < 0 && len(k.leftInBackups()) > 0 {
				t.Errorf("a paused %s leaves %q", paused, k.leftInBackups())
			}
		})
	}
}

func TestAnotherLeaderFinishesASeal(t *testing.T) {
	pauseAnywhere(t, func(k *kept, p *pausing) {
		at := k.beginBackup()
		must(0, k.work(math.MaxInt))
		k.ship()
		seal := wire.Task{Kind: wire.SealTask, Stream: 1, Backup: at, Places: hasher, Parts: []wire.Part{k.state.Report().Backup.Part}}
		p.meanwhile = func() { k.task(seal) }
		_, _ = k.tryTask(p, seal)
		k.restored().holds("ana", "a/3", "a/2", "a/1")
	})
}

func TestAPausedStopSparesTheNextUseOfTheTarget(t *testing.T) {
	pauseAnywhere(t, func(k *kept, p *pausing) {
		k.backUp()
		stop := wire.Task{Kind: wire.VacateTask, Stream: 1}
		p.meanwhile = func() {
			k.task(stop)
			k.useTarget(3, 0)
			k.backUp()
		}
		if _, _ = k.tryTask(p, stop); p.calls < 0 {
			k.ok("ana", on(wire.EraseKey, "a/1"))
			k.restored().holds("ana", "a/3", "a/2")
		}
	})
}

func TestAStopFailsUnlessItHasDeletedTheBackups(t *testing.T) {
	for what, happens := range map[string]func(*kept){
		"a claim":         func(k *kept) { k.claim(3) },
		"a restore":       func(k *kept) { k.useTarget(3, 1) },
		"an absent share": func(k *kept) { k.lose("") },
	} {
		k := newKept(t)
		k.backUp()
		happens(k)
		if _, err := k.tryTask(k.target, wire.Task{Kind: wire.VacateTask, Stream: 1}); err == nil || !strings.Contains(err.Error(), "--target-lost") {
			t.Errorf("after %s: %v", what, err)
		}
	}
}

func TestARestoreHasEveryEraseThatSurvivorsConfirm(t *testing.T) {
	pauseAnywhere(t, func(k *kept, p *pausing) { // the restore pauses
		k.backUp()
		var confirmed bool
		erase := func() {
			k.ok("ana", on(wire.EraseKey, "a/1"))
			confirmed = k.confirms(k.target)
		}
		p.meanwhile = erase
		plan := must(k.tryTask(p, wire.Task{Kind: wire.PlanTask, Stream: 3})).Plan
		if p.calls >= 0 {
			erase()
		}
		if n := must(k.load(plan, wire.Everywhere, math.MaxInt)); confirmed {
			n.holds("ana", "a/3", "a/2")
		}
	})
	pauseAnywhere(t, func(k *kept, p *pausing) { // the survivor pauses
		k.backUp()
		var n *kept
		p.meanwhile = func() { n = must(k.load(k.claim(3), wire.Everywhere, math.MaxInt)) }
		if k.ok("ana", on(wire.EraseKey, "a/1")); k.confirms(p) && n != nil {
			t.Error("an erase is confirmed after the claim")
		}
	})
}

func TestWhatSurvivorsShipAfterTheClaimDoesNotCount(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1", "a/2", "a/3")
	k.backUp()
	plan := k.claim(3)
	k.ok("ana", on(wire.EraseKey, "a/1"))
	k.confirms(k.target)
	n := must(k.load(plan, wire.Everywhere, math.MaxInt))
	n.useTarget(3, 1)
	n.ok("ana", on(wire.EraseKey, "a/2")) // with the same epoch
	n.restored().holds("ana", "a/3", "a/1")
}

func TestAClaimThatIsGivenBackNeverComesAgain(t *testing.T) {
	pauseAnywhere(t, func(k *kept, p *pausing) {
		k.backUp()
		p.meanwhile = func() { k.release(3) }
		if _, _ = k.tryTask(p, wire.Task{Kind: wire.PlanTask, Stream: 3}); p.calls >= 0 {
			k.release(3)
		}
		if k.ok("ana", on(wire.EraseKey, "a/1")); !k.confirms(k.target) {
			t.Error("the cluster confirms no erase after a refused restore")
		}
	})
}

func TestOfTwoRestoresOnlyOneTakesTheTarget(t *testing.T) {
	pauseAnywhere(t, func(k *kept, p *pausing) {
		k.backUp()
		k.claim(3)
		k.claim(5)
		k.claim(7)
		k.release(7)
		opened := 0
		open := func(b backup.Bucket, stream uint64) {
			if _, err := k.tryTask(b, wire.Task{Kind: wire.OwnTask, Stream: stream, After: 1}); err == nil {
				opened++
			}
		}
		p.meanwhile = func() { open(k.target, 5) }
		if open(p, 3); opened != 1 {
			t.Errorf("%d restores have opened", opened)
		}
	})
}

func TestARehearsalChangesNothing(t *testing.T) {
	k := newKept(t)
	k.backUp()
	before := maps.Clone(k.target)
	k.task(wire.Task{Kind: wire.PlanTask, Stream: 3, Rehearsal: true})
	if !maps.EqualFunc(before, k.target, bytes.Equal) {
		t.Error("the target has changed")
	}
}

// Store version 2 confirms if its stream is the last of a plain list, and takes up a
// target whose list ends in zero.
func TestAClaimStopsStoreVersion2Too(t *testing.T) {
	k := newKept(t)
	k.backUp()
	last := func() uint64 {
		var ids []uint64
		const header = len("lethe backup 1\n") + 32
		must(0, json.Unmarshal(must(s2.Decode(nil, k.target["lineage"][header:])), &ids))
		return ids[len(ids)-1]
	}
	if k.claim(3); last() == 1 {
		t.Error("it confirms despite the claim")
	}
	if k.release(3); last() != 1 {
		t.Error("it does not confirm after the claim is given back")
	}
	if k.task(wire.Task{Kind: wire.VacateTask, Stream: 1}); last() != 0 {
		t.Error("it takes a target that was given up for a used one")
	}
}
