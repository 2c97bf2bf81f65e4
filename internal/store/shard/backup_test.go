package shard_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A kept is a lone shard with a backup target.
type kept struct {
	*bench
	target membucket.Bucket
}

func newKept(t *testing.T) *kept { return newBench(t).withTarget() }

func newKeptAt(t *testing.T, floor memory.Version) *kept { return newBenchAt(t, floor).withTarget() }

func (b *bench) withTarget() *kept {
	k := &kept{b, membucket.Bucket{}}
	k.useTarget(1, 0)
	return k
}

func (k *kept) useTarget(stream, after uint64) {
	if after != 0 {
		k.task(wire.Task{Kind: wire.PlanTask, Stream: stream})
	}
	own := wire.Task{Kind: wire.OwnTask, Stream: stream, After: after}
	if after != 0 {
		// It has passed over no backup. Since none has that time, a later restore needs the operator's word.
		own.Base = k.now
		must(0, k.target.Put(fmt.Sprintf("evidence/%016x/without-extensions", own.Stream), []byte{}))
	}
	k.task(own)
	k.orderBackup(func(o *wire.BackupOrder) { o.Stream.ID = stream })
}

func (k *kept) task(e wire.Task) wire.TaskResult { return must(k.tryTask(k.target, e)) }

func (k *kept) tryTask(b backup.Bucket, e wire.Task) (wire.TaskResult, error) {
	return backup.Run(b, &e, k.now, rand.Uint64())
}

func (k *kept) orderBackup(change func(*wire.BackupOrder)) {
	change(&k.orders.Backup)
	k.orders.Backup.Step++
	k.obey()
}

func (k *kept) ship() {
	defer k.sendIncrements()
	j := k.state.Journal()
	if j.Shipped == j.Last.Note {
		return
	}
	k.view(func(r packed.Reader) {
		shipment := j.Unshipped(r)
		j.Last = shipment.Last
		if err := errors.Join(shipment.Ship(k.target), shipment.Tidy(k.target)); err != nil {
			k.Fatal(err)
		}
	})
	k.apply(k.tick(), k.state.Shipped(j.Last.Note))
}

// work does the shard's job, which it begins anew after every so many steps.
func (k *kept) work(steps int) (err error) {
	for before := k.state.Report().Backup; err == nil && k.state.HasJob(); {
		if now := k.state.Report().Backup; now.Replayed > before.Replayed && k.orders.Backup.Restore.Reach != nil { // it reads a range's increments anew
			before, steps = now, 2*steps
		}
		k.view(func(r packed.Reader) {
			job := k.state.NewJob(r, rand.Uint64())
			for i, done := 0, false; i < steps && !done && err == nil; i++ {
				var e *wire.Entry
				if e, done, err = job.Step(k.target); e != nil && err == nil {
					k.apply(k.tick(), e)
				}
			}
		})
	}
	return err
}

func (k *kept) backUp() memory.Time { return k.backUpAs(hasher) }

func (k *kept) backUpAs(places memory.Hasher) memory.Time {
	at := k.tick()
	k.orderBackup(func(o *wire.BackupOrder) {
		if o.Take = at; k.state.StoreFence() >= memory.Increments {
			o.Increments.Backup = at
		}
	})
	must(0, k.work(math.MaxInt))
	if k.ship(); k.state.Recording().On() {
		earlier := k.snapshots
		k.snapshots = map[memory.Time]snapshotTaken{at: {k.orders.Backup.Stream.ID, k.state.Report().Backup.Part.Time}}
		maps.Copy(k.snapshots, earlier)
	}
	k.task(wire.Task{
		Kind: wire.SealTask, Stream: k.orders.Backup.Stream.ID, Backup: at, Places: places, Parts: []wire.Part{k.state.Report().Backup.Part},
	})
	return at
}

// restore returns a new shard, with a key of its own, that has loaded a backup.
func (k *kept) restore(at memory.Time, places wire.Range, steps int) (*kept, error) {
	plan, _, err := backup.NewPlan(k.target, at)
	if err != nil {
		return nil, err
	}
	return k.load(plan, places, steps)
}

func (k *kept) load(plan *wire.RestorePlan, places wire.Range, steps int) (*kept, error) {
	return k.loadAt(1, plan, places, steps)
}

func (k *kept) loadAt(floor memory.Version, plan *wire.RestorePlan, places wire.Range, steps int) (*kept, error) {
	k.checkIncrements(plan.Backup)
	return k.loadAlone(floor, plan, places, steps)
}

func (k *kept) loadAlone(floor memory.Version, plan *wire.RestorePlan, places wire.Range, steps int) (*kept, error) {
	plan.Time = k.tick()
	fresh := &replica{TB: k.TB, store: newStore(), id: 7, sending: sending{parcels: k.parcels, snapshots: k.snapshots}}
	fresh.reload()
	fresh.apply(dawn, wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: places, Fences: memory.Versions{App: 1, Store: floor}}))
	n := &kept{&bench{replica: fresh, now: k.now, version: k.version, storeVersion: max(k.storeVersion, floor), ids: k.ids}, k.target}
	n.orderBackup(func(o *wire.BackupOrder) { o.Closed, o.Restore, o.Stream.ID = true, plan, plan.Claim })
	n.refused(memory.Unavailable, n.request("ana", list("", 1)))
	if err := n.work(steps); err != nil {
		return nil, err
	}
	n.orderBackup(func(o *wire.BackupOrder) { o.Closed, o.Restore = false, nil })
	return n, nil
}

func (k *kept) restored() *kept {
	k.ship()
	return must(k.restore(0, wire.Everywhere, math.MaxInt))
}

func (k *kept) lose(folder string) {
	maps.DeleteFunc(k.target, func(name string, _ []byte) bool { return strings.HasPrefix(name, folder) })
}

// putAll saves records of ana's.
func (k *kept) putAll(paths ...string) {
	for _, path := range paths {
		k.ok("ana", put(path, `{"text":1}`, forever))
	}
}

func TestRestoreChecksARowUnderEveryNameItHasHad(t *testing.T) {
	k := newKeptAt(t, memory.DerivedVersion) // the last to let a name be used again
	k.putAll("a/kept", "a/early", "a/both", "a/late", "a/retired", "a/undone", "a/touched", "b/other")
	k.backUp()
	k.ok("ana", on(wire.EraseKey, "a/early"))
	k.run(renaming("a", "c"), wire.Check, wire.Move)
	k.ok("ana", on(wire.EraseKey, "c/both"))
	k.run(renaming("a", "c"), wire.Commit)
	k.ok("ana", on(wire.EraseKey, "c/late"), on(wire.EraseKey, "a/retired"))
	k.run(renaming("c", "d"), wire.Check, wire.Move, wire.Audit, wire.Restore)
	k.ok("ana", on(wire.EraseKey, "d/undone"))
	touch := on(wire.Touch, "c/touched")
	touch.Lifetime = ttl(time.Hour)
	k.ok("ana", touch)

	// A name is used again. Erases from before and after must each reach their own.
	k.ok("ana", eraseNamespace("e"))
	k.run(renaming("b", "e"), wire.Check, wire.Move, wire.Commit)
	k.run(renaming("c", "b"), wire.Check, wire.Move)

	n := k.restored()
	n.holds("ana", "e/other", "b/touched", "b/kept")
	n.wait(time.Hour)
	n.holds("ana", "e/other", "b/kept")

	k.ok("ana", eraseNamespace("b"))
	k.restored().holds("ana", "e/other")
}

func TestWhatAPolicyHidAfterTheBackupStaysHidden(t *testing.T) {
	k := newKept(t)
	k.putAll("a/old")
	k.wait(time.Hour)
	k.putAll("a/young")
	k.backUp()
	k.run(renaming("a", "b"), wire.Check, wire.Move, wire.Commit)
	k.setPolicies(wire.Policy{Namespace: ns("b"), MaxTTLSeconds: 1800})
	k.setPolicies()
	k.wait(time.Hour)
	k.restored().holds("ana", "b/young")
}

func TestRestoreLowersNoCounter(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1")
	k.backUp()
	k.orders.Fences, k.version = memory.Versions{App: 3, Store: 1}, 3
	k.obey()
	lost := map[string]wire.Result{}
	for _, owner := range []string{"ana", "newcomer"} {
		k.ok(owner, on(wire.EraseKey, "a/2"))
		lost[owner] = k.ok(owner, put("a/3", "1", forever))
	}
	n := k.restored()
	for owner, before := range lost {
		if after := n.ok(owner, put("a/3", "1", forever)); after.Epoch != before.Epoch || after.Revision <= before.Revision {
			t.Errorf("%s was at %+v, and is at %+v", owner, before, after)
		}
	}
	n.version = 2
	n.refused(memory.BelowFloor, n.request("ana", list("", 1)))
}

func TestRulesAreReportedOnlyOnceTheTargetHasThem(t *testing.T) {
	k := newKept(t)
	k.ship()
	k.orders.Fences.App = 2
	k.setPolicies(wire.Policy{Namespace: ns("a"), MaxTTLSeconds: 1})
	k.run(renaming("a", "b"), wire.Check, wire.Move)
	if r := k.state.Report(); r.Fences.App.Version != 1 || r.Policies != 0 || r.Migration.Step != 0 {
		t.Errorf("before its shipment, the shard reports %+v", r)
	}
	k.ship()
	if r := k.state.Report(); r.Fences.App.Version != 2 || r.Policies != 1 || !r.Migration.Done {
		t.Errorf("after its shipment, the shard reports %+v", r)
	}
}

func TestARepeatWaitsForTheNoteOfItsFirstAttempt(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1")
	for _, op := range []wire.Op{put("a/1", "1", ttl(time.Hour)), on(wire.EraseKey, "a/1")} {
		e := writeEntry(k.request("ana", op))
		if first, again := k.apply(k.tick(), e), k.apply(k.tick(), e); first.Note == 0 || again.Note < first.Note {
			t.Errorf("the first attempt waits for note %d, and its repeat for %d", first.Note, again.Note)
		}
	}
	k.ok("ana", put("a/1", "1", ttl(time.Hour)))
	if longer := k.apply(k.tick(), writeEntry(k.request("ana", put("a/1", "1", ttl(time.Hour))))); longer.Note != 0 {
		t.Error("a put that shortens nothing waits for the target")
	}
}

func TestAnOverwrittenRowThatNoLongerFitsIsLeftOut(t *testing.T) {
	k := newKept(t)
	k.ok("ana", put("notes/1", `{"text":1,"content":2}`, forever), put("notes/2", `{"text":1}`, forever))
	k.backUp()
	k.putAll("notes/1")
	k.run(notesToEpisodic, wire.Check, wire.Move, wire.Commit)
	n := k.restored()
	n.holds("ana", "episodic/v2/note:2")
	if got := records(n.ok("ana", on(wire.Get, "episodic/v2/note:2")))[0].Value; string(got) != `{"content":1}` || n.state.Report().Backup.Tally.Unfit != 1 {
		t.Errorf("restored %s, and counted %+v", got, n.state.Report().Backup.Tally)
	}
}

// TestAnyLossAtTheTargetIsRefusedByName takes away, damages and swaps each object in turn.
func TestAnyLossAtTheTargetIsRefusedByName(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1", "a/2", "a/3", "a/4")
	at := k.backUp()
	for _, path := range []string{"a/1", "a/2", "a/3"} {
		k.ok("ana", on(wire.EraseKey, path))
		k.ship()
	}
	whole := maps.Clone(k.target)
	needed := slices.DeleteFunc(slices.Sorted(maps.Keys(whole)), func(name string) bool {
		return name == "pulse" || strings.HasSuffix(name, fmt.Sprintf("notes/%020d-%020d", 1, 1)) // from before the backup
	})
	for i, name := range needed {
		flipped := slices.Clone(whole[name])
		flipped[len(flipped)-1] ^= 1
		for how, object := range map[string][]byte{"lost": nil, "flipped": flipped, "cut": whole[name][:20], "swapped": whole[needed[(i+1)%len(needed)]]} {
			if k.target = maps.Clone(whole); object == nil {
				delete(k.target, name)
			} else if k.target[name] = object; strings.Contains(name, "/end/") {
				continue // its name is all that it has to say
			}
			restored, err := k.restore(at, wire.Everywhere, math.MaxInt)
			if strings.HasSuffix(name, "/wanted") { // only the seal reads it
				must(restored, err).holds("ana", "a/4")
			} else if said := fmt.Sprint(err); !strings.Contains(said, name) && !strings.Contains(said, "shard 1's journal") {
				t.Errorf("with %s %s: %v", name, how, err)
			}
		}
	}
	k.target = whole
	k.restored().holds("ana", "a/4")
}

// A busyTarget is listed like a directory that is being written to: of two new objects it shows only the later.
type busyTarget struct {
	membucket.Bucket
	writeNote func()
}

func (b busyTarget) List(prefix string) ([]string, error) {
	if !strings.HasSuffix(prefix, "/notes/") {
		return b.Bucket.List(prefix)
	}
	b.writeNote()
	b.writeNote()
	names, err := b.Bucket.List(prefix)
	return slices.Delete(names, len(names)-2, len(names)-1), err
}

func TestNotesThatArriveDuringAListingAreNoGap(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1", "a/2")
	k.backUp()
	k.ok("ana", on(wire.EraseKey, "a/1"))
	k.ship()
	plan, _, err := backup.NewPlan(busyTarget{k.target, func() {
		k.ok("bo", wire.Op{Kind: wire.EraseOwner})
		k.ship()
	}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	must(k.load(plan, wire.Everywhere, math.MaxInt)).holds("ana", "a/2")
}

func TestALostRunBeyondAnOlderMarkIsAGap(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1", "a/2", "a/3")
	k.backUp()
	var older []membucket.Bucket
	for _, name := range []string{"a/1", "a/2", "a/3"} {
		k.ok("ana", on(wire.EraseKey, name))
		k.ship()
		older = append(older, maps.Clone(k.target))
	}
	maps.DeleteFunc(k.target, func(name string, _ []byte) bool { return older[1][name] != nil || strings.Contains(name, "/end/") })
	maps.Copy(k.target, older[0]) // so it has the first mark, and lacks the second run
	if _, err := k.restore(0, wire.Everywhere, 1); !errors.Is(err, backup.ErrGap) {
		t.Errorf("got %v", err)
	}
}

func TestAnEraseInARestoredClusterReachesTheOlderBackups(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1", "a/2", "a/3")
	first := k.backUp()
	k.ok("ana", on(wire.EraseKey, "a/1"))
	n := k.restored()
	n.useTarget(2, 1)
	n.run(renaming("a", "b"), wire.Check, wire.Move, wire.Commit)
	n.ok("ana", on(wire.EraseKey, "b/2"))
	n.restored().holds("ana", "b/3")

	k.ok("ana", on(wire.EraseKey, "a/3"))
	k.view(func(r packed.Reader) {
		if j := k.state.Journal(); j.Unshipped(r).Ship(maps.Clone(k.target)) == nil {
			t.Error("the former cluster can still confirm an erase")
		}
	})
	n.lose("evidence/0000000000000002/")
	if _, err := n.restore(first, wire.Everywhere, 1); !errors.Is(err, backup.ErrGap) {
		t.Errorf("without the restored cluster's evidence: %v", err)
	}
}

func TestRetentionTakesErasedBytesOutOfTheTarget(t *testing.T) {
	k := newKept(t)
	const secret = "Zq8xVw3kLm0pRt5y" // too short and too random to be compressed
	k.ok("ana", put("a/1", `"`+secret+`"`, forever), put("a/2", "1", forever), put("a/3", "1", forever))
	holdsSecret := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(k.target)), func(o []byte) bool { return strings.Contains(string(o), secret) })
	}
	first := k.backUp()
	k.ok("ana", eraseNamespace("a/nothing"))
	k.ok("ana", on(wire.EraseKey, "a/1"))
	k.backUp()
	k.ok("ana", on(wire.EraseKey, "a/2"))
	k.ship()
	if !holdsSecret() {
		t.Fatal("the search cannot find what a backup holds")
	}
	k.task(wire.Task{Kind: wire.PruneTask, Stream: 1, Backup: first})
	if names := must(k.target.List("evidence/0000000000000001/1/notes/")); holdsSecret() || len(names) != 1 {
		t.Errorf("the target still holds %q", slices.Sorted(maps.Keys(k.target)))
	}
	k.restored().holds("ana", "a/3")
}

func TestRestoreIntoOtherRangesResumesWhereItStopped(t *testing.T) {
	k := newKept(t)
	const owners, each = 24, 400
	for i := range owners {
		k.fill(fmt.Sprint("owner", i), "a", each, forever)
	}
	k.backUp()
	k.ok("owner3", wire.Op{Kind: wire.EraseOwner})
	k.ship()
	left, right, _ := wire.Everywhere.Cut(1 << 31)
	var total wire.Tally
	for _, places := range []wire.Range{left, right} {
		n := must(k.restore(0, places, 2))
		total.Add(n.state.Report().Backup.Tally)
		for i := range owners {
			if owner := fmt.Sprint("owner", i); places.Contains(hasher.Owner(owner)) {
				all := list("a", wire.MaxLimit)
				if got, want := records(n.ok(owner, all)), records(k.ok(owner, all)); !reflect.DeepEqual(got, want) {
					t.Errorf("%s has %d records that are not the original's %d", owner, len(got), len(want))
				}
			}
		}
	}
	if want := (wire.Tally{Restored: (owners - 1) * each, Erased: each}); total != want {
		t.Errorf("counted %+v, want %+v", total, want)
	}
}

func TestEvidenceFollowsASplit(t *testing.T) {
	k := newKept(t)
	const owner = "ana"
	k.putAll("a/1", "a/2", "a/3")
	at := k.backUp()
	k.ok(owner, on(wire.EraseKey, "a/1"))
	k.apply(k.tick(), wire.JSONEntry(wire.SplitEntry, wire.Splitting{Split: wire.Split{At: hasher.Owner(owner).Point(), Child: 2}}))
	child := &kept{&bench{replica: &replica{TB: t, store: k.store, id: 2, index: k.index}, now: k.now, version: 1, storeVersion: k.storeVersion, ids: k.ids}, k.target}
	child.reload()
	child.ok(owner, on(wire.EraseKey, "a/2"))
	child.view(func(r packed.Reader) {
		if j := child.state.Journal(); j.Unshipped(r).Ship(k.target) == nil {
			t.Fatal("the child confirms an erase that no restore would find")
		}
	})

	k.restored().holds(owner, "a/3", "a/2") // the cluster is lost before the child's first shipment
	child.ship()
	k.restored().holds(owner, "a/3")
	k.lose("evidence/0000000000000001/2/")
	if _, err := k.restore(at, wire.Everywhere, 1); !errors.Is(err, backup.ErrGap) {
		t.Errorf("without the child's journal: %v", err)
	}
}
