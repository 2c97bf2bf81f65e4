package shard_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// goOnWithRules adds policies, re-keys that stay open or are rolled back, and closings to goOn.
func (l *randomLife) goOnWithRules(steps int) {
	for range steps {
		switch draw := l.rng.IntN(24); {
		case draw < 2:
			l.setPolicies(wire.Policy{Namespace: ns(fmt.Sprint(l.top(), "/", draw)), MaxTTLSeconds: 100})
		case draw < 4:
			l.setPolicies()
		case draw == 4:
			l.sweep()
		case draw == 5:
			undone := renaming(l.top(), fmt.Sprint("u", l.now))
			l.run(undone, wire.Check, wire.Move)
			l.write(6)
			l.run(undone, wire.Audit, wire.Restore)
		case draw < 9:
			l.wait(70 * time.Second)
		default:
			l.goOn(1)
		}
	}
}

// A restore until the time of a later backup is that backup's restore, and one of all increments is the shard. checkIncrements holds them so.
func TestARestoreUntilATimeIsThatOfABackupTakenThen(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := newRandomLife(t, seed)
			backups := []memory.Time{l.backUp()}
			for range 3 {
				l.goOnWithRules(20)
				backups = append(backups, l.backUp())
			}
			l.goOnWithRules(10)
			l.ship()
			if seed%2 == 0 {
				l.bundle(backups...)
			}
			for _, of := range backups {
				l.checkIncrements(of)
			}
		})
	}
}

// The first restore goes until a time, or by a backup of that time. Whichever it was, a second restore gets the same.
func TestARestoreThroughOneUntilATimeIsAsThroughOneOfABackup(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var results [2][]string
			for way := range results {
				l := newRandomLife(t, seed)
				first := l.backUp()
				l.goOnWithRules(10)
				early := l.state.Time()
				l.goOnWithRules(10)
				later := l.backUp()
				l.goOnWithRules(8)
				l.kept = l.takeOver([]memory.Time{first, later}[way], l.snapshots[later].time)
				l.goOn(10)
				l.ship()
				for _, until := range []memory.Time{0, max(early, l.snapshots[first].time), l.snapshots[later].time} {
					n, _, err := l.restoreUntil(first, until, wire.Everywhere, math.MaxInt)
					for _, r := range records(must(n, err).ok("ana", list("", wire.MaxLimit))) {
						results[way] = append(results[way], fmt.Sprint(until, r.Name, r.Revision, r.ExpiresAt.Sub(dawn).Round(time.Second)))
					}
				}
			}
			if !slices.Equal(results[0], results[1]) {
				t.Errorf("through increments:\n%q\nthrough a backup:\n%q", results[0], results[1])
			}
		})
	}
}

// takeOver returns a cluster that has been restored until a time, and has the target.
func (k *kept) takeOver(base, until memory.Time) *kept {
	k.ship()
	twin, before := &kept{k.bench, k.withIncrements()}, k.orders.Backup.Stream.ID
	plan := twin.task(wire.Task{Kind: wire.PlanTask, Stream: before + 2, Backup: base, Until: until}).Plan
	n := must(twin.loadAlone(1, plan, wire.Everywhere, math.MaxInt))
	n.task(wire.Task{Kind: wire.OwnTask, Stream: before + 2, After: before, Base: base})
	n.orders.Migration = k.orders.Migration
	return n
}

func (k *kept) bundle(backups ...memory.Time) {
	for _, of := range backups {
		must(0, k.atIncrements(func(b backup.Bucket) error {
			_, err := k.tray(of).Bundle(b, memory.LastTime, rand.Uint64())
			return err
		}))
	}
}

func (k *kept) patch() {
	k.ship()
	k.view(func(r packed.Reader) {
		must(0, k.atIncrements(func(b backup.Bucket) (err error) {
			job := k.state.NewPatch(r, rand.Uint64())
			for done := false; !done && err == nil; {
				_, done, err = job.Step(b)
			}
			if err == nil {
				err = job.Publish(b)
			}
			return err
		}))
	})
}

// restoresUntil wants some records, and the restore to say that it lacks writes only with those words.
func (k *kept) restoresUntil(base, until memory.Time, lacks string, paths ...string) {
	k.Helper()
	n, plan, err := k.restoreUntil(base, until, wire.Everywhere, math.MaxInt)
	must(n, err).holds("ana", paths...)
	if said := strings.Join(plan.Lacks, "") + n.state.Report().Backup.Lack; !strings.Contains(said, lacks) || lacks == "" && said != "" {
		k.Errorf("it says that it lacks %q, want %q", said, lacks)
	}
}

func TestNoRestoreGoesFurtherThanAnEarlierOne(t *testing.T) {
	k := newKept(t)
	base := k.backUp()
	k.putAll("a/kept")
	until := k.now
	k.putAll("a/lost")
	n := k.takeOver(base, until)
	n.ok("ana", put("a/lost", "2", ttl(time.Second))) // which leaves no note, since it replaces nothing there
	n.wait(time.Minute)
	n.ship()
	n.restoresUntil(base, backup.Latest, "an earlier restore went no further", "a/kept")
}

func TestNoTimeUndoesAnEraseOrAClosing(t *testing.T) {
	k := newKept(t)
	base := k.backUp()
	k.putAll("a/1", "a/2", "b/1", "c/1")
	k.ok("bo", put("a/1", "1", forever))
	until := k.now
	k.ok("ana", on(wire.EraseKey, "a/1"))
	k.ok("ana", eraseNamespace("b"))
	k.ok("ana", put("c/1", "2", ttl(time.Second)))
	k.ok("bo", wire.ClosingErase())
	k.putAll("a/1")
	k.wait(time.Minute)
	k.ship()
	k.restoresUntil(base, until, "", "a/2")
	n, _, err := k.restoreUntil(base, until, wire.Everywhere, math.MaxInt)
	must(n, err).isClosed("bo")
	if _, _, err := k.restoreUntil(0, base-1, wire.Everywhere, 1); !strings.Contains(fmt.Sprint(err), "the earliest time") {
		t.Errorf("until a time before the backup: %v", err)
	}
}

func TestAGapCostsOnlyPutsAndAPatchEndsIt(t *testing.T) {
	k := newKept(t)
	k.putAll("a/erased")
	base := k.backUp()
	k.putAll("a/before")
	k.ship()
	k.putAll("a/in-the-gap")
	k.unsent = nil
	k.putAll("a/after")
	inGap := k.now
	k.ok("ana", on(wire.EraseKey, "a/erased"))
	k.ship()
	k.restoresUntil(base, backup.Latest, "have a gap", "a/before")

	k.patch()
	k.putAll("a/last")
	k.ship()
	k.restoresUntil(base, backup.Latest, "", "a/last", "a/after", "a/in-the-gap", "a/before")
	k.restoresUntil(base, inGap, "have a gap", "a/before")
}

// TestAnyDamageToIncrementsCostsOnlyPutsAndIsNamed damages each bundle, parcel and part of a patch in turn.
func TestAnyDamageToIncrementsCostsOnlyPutsAndIsNamed(t *testing.T) {
	k := newKept(t)
	k.putAll("a/erased", "a/0")
	base := k.backUp()
	k.putAll("a/1")
	k.unsent = nil
	k.patch()
	for i, path := range []string{"a/2", "a/3", "a/4", "a/5"} {
		k.putAll(path)
		if k.ship(); i < 2 {
			k.bundle(base)
		}
	}
	k.ok("ana", on(wire.EraseKey, "a/erased"))
	k.ship()
	whole := k.parcels
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(whole)), func(name string) bool {
		return strings.HasSuffix(name, "/wanted") || strings.Contains(name, "/patch-") // whose names are all that counts
	})
	lastWrites := []int{0, 0, 3, 4, 1, 2} // with a damaged chunk, index, parcel or bundle
	if len(names) != len(lastWrites) {
		t.Fatalf("the increments are %q", names)
	}
	for i, name := range names {
		k.parcels = maps.Clone(whole)
		k.parcels[name] = whole[name][:20]
		k.restoresUntil(base, backup.Latest, name, []string{"a/5", "a/4", "a/3", "a/2", "a/1", "a/0"}[5-lastWrites[i]:]...)
	}
}

func TestIncrementsFollowASplitAndLoadInPartsIntoOtherRanges(t *testing.T) {
	k := newKept(t)
	const owners = 24
	write := func(to *kept, round int) {
		for i := range owners {
			if owner := fmt.Sprint("owner", i); to.state.Range().Contains(hasher.Owner(owner)) && i >= 4-round {
				to.fill(owner, fmt.Sprint("a", round%2), 100+round*50, forever)
				to.ok(owner, on(wire.EraseKey, "a0/1"))
			}
		}
		to.ship()
	}
	write(k, 0)
	base := k.backUp()
	write(k, 1)
	k.apply(k.tick(), wire.JSONEntry(wire.SplitEntry, wire.Splitting{Split: wire.Split{At: 1 << 30, Child: 2}}))
	write(k, 2)
	child := &kept{new(*k.bench), k.target}
	child.replica = &replica{TB: t, store: k.store, id: 2, index: k.index, sending: k.sending}
	child.reload()
	write(child, 2)
	write(child, 3)

	want := slices.Concat(k.contents(child.now), child.contents(child.now))
	var got []string
	var total wire.Tally
	left, right, _ := wire.Everywhere.Cut(1 << 31)
	for _, places := range []wire.Range{left, right} {
		n, _, err := child.restoreUntil(base, backup.Latest, places, 8)
		got = append(got, must(n, err).contents(child.now)...)
		total.Add(n.state.Report().Backup.Tally)
	}
	k.wantSameLines("the shards", want, got)
	plan, _, _ := backup.NewPlan(child.withIncrements(), 0)
	for _, maxNotes := range []int{2, 1000} {
		loader := backup.NewLoader(plan, wire.Everywhere, backup.Checkpoint{})
		var load backup.Load
		for loader.MaxNotes = maxNotes; !load.Next.Done; {
			load = must(loader.Step(child.withIncrements()))
		}
		if load.Next.Tally != total {
			t.Errorf("with %d notes at a time it counts %+v, and the shards %+v", maxNotes, load.Next.Tally, total)
		}
	}
}

func TestIncrementsHaveAllThatImportsLeave(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := &exchange{t: t, seed: seed, rng: rand.New(rand.NewPCG(seed, 1)), written: map[string]memory.Time{}, met: map[string]int{}}
			for i := range 2 {
				x.join(memory.StoreVersion)
				x.parties[i].restoredThroughout()
			}
			for range 120 {
				x.step()
			}
		})
	}
}

func TestIncrementsFollowThePassThatProvesThreads(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &threadTally{talk: talk{bench: newBenchAt(t, memory.PlainVersion), rng: rand.New(rand.NewPCG(seed, 7))}, meant: map[string]memory.Namespace{}}
			c.version = 2
			for range 1 + c.rng.IntN(3) {
				c.putAtFloor5(c.rng.IntN(3))
				c.anyRekey()
			}
			c.putAtFloor5(30)
			c.fenceStore(memory.Increments).restoredThroughout()
			for range 12 {
				c.apply(c.tick(), shard.Sweep(1))
				_ = c.write() // a doubt refuses some
			}
			c.sweep()
		})
	}
}
