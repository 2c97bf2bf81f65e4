package shard_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func putFrom(path string, lifetime memory.Lifetime, sources ...string) wire.Op {
	op := put(path, "1", lifetime)
	for _, source := range sources {
		named := on(wire.Get, source)
		op.Sources = append(op.Sources, memory.Source{Namespace: named.Namespace, Key: named.Key})
	}
	return op
}

func TestARestoreKeepsWhatWasLiveThroughout(t *testing.T) {
	soon := ttl(time.Minute)
	for story, ops := range map[string][]wire.Op{
		"it is extended again":         {touchFor("t/own/a", soon), touchFor("t/own/a", forever)},
		"its thread is extended again": {say("t/1/b", soon), say("t/1/c", forever)},
		"its thread's only record is":  {say("t/1/a", soon), say("t/1/a", forever)},
		"it leaves its thread":         {say("t/1/b", forever), put("t/1/a", "1", forever), touchFor("t/1/b", soon)},
		"it joins one that goes on":    {say("t/own/b", soon), say("t/own/a", soon), say("t/own/c", forever)},
		"another's source is erased":   {putFrom("x/1", forever), putFrom("x/2", forever, "x/1"), putFrom("t/own/a", forever, "t/1/a"), eraseNamespace("x/none"), on(wire.EraseKey, "x/1")},
		"a former source is erased":    {putFrom("x/1", forever), putFrom("y/2", forever, "x/1"), putFrom("t/own/a", forever, "x/1"), putFrom("t/own/a", forever), eraseNamespace("x")},
	} {
		t.Run(story, func(t *testing.T) {
			k := newKept(t)
			k.ok("ana", put("t/own/a", "1", forever), say("t/1/a", forever))
			k.backUp()
			for _, op := range ops {
				k.ok("ana", op)
			}
			k.wait(time.Hour)
			k.restored().holds("ana", "t/1/a", "t/own/a")
		})
	}
}

func TestAnExtensionRevivesNoRecordThatLeftItsThreadAtFloor5(t *testing.T) {
	k := newKeptAt(t, memory.PlainVersion)
	k.ok("ana", say("t/1/a", forever))
	k.backUp()
	k.ok("ana", say("t/1/b", ttl(time.Hour)), put("t/1/a", "1", ttl(2*time.Hour)))
	k.fenceStore(memory.WholeVersion).ok("ana", say("t/1/b", ttl(time.Minute)), say("t/1/b", forever))
	k.wait(3 * time.Hour)
	k.restored().holds("ana")
}

func TestAnExtensionRevivesNothingThatExpiredAfterAnEarlierRestore(t *testing.T) {
	k := newKept(t)
	k.ok("ana", put("a", "1", forever))
	older := k.backUp()
	k.ok("ana", touchFor("a", ttl(time.Hour)))
	k.backUp()
	k.ok("ana", touchFor("a", forever))
	n := k.restored()
	n.useTarget(3, 1)
	n.wait(2 * time.Hour)
	n.holds("ana")
	n.ship()
	must(n.restore(older, wire.Everywhere, math.MaxInt)).holds("ana")
}

// restoredFrom returns a cluster that has taken the target over.
func (k *kept) restoredFrom(base memory.Time) *kept {
	k.ship()
	n := must(k.load(k.task(wire.Task{Kind: wire.PlanTask, Stream: 3, Backup: base}).Plan, wire.Everywhere, math.MaxInt))
	n.task(wire.Task{Kind: wire.OwnTask, Stream: 3, After: 1, Base: base})
	n.orderBackup(func(o *wire.BackupOrder) { o.Stream.ID = 3 })
	return n
}

func TestASecondRestoreOfABackupGoesOnFromWhatTheFirstGave(t *testing.T) {
	k, soon := newKept(t), ttl(time.Minute)
	k.ok("ana", say("t/1/leaves", forever), put("t/2/joins", "1", forever), put("extended", "1", forever), put("derived", "1", forever), put("source", "1", forever))
	base := k.backUp()
	k.ok("ana", put("t/1/leaves", "1", forever), say("t/2/joins", soon), touchFor("extended", soon), touchFor("extended", forever), putFrom("derived", forever, "source"))
	n := k.restoredFrom(base)
	n.ok("ana", say("t/1/b", soon), say("t/2/b", forever), say("t/2/b", soon), say("t/2/b", forever), touchFor("extended", soon), touchFor("extended", forever))
	n.ok("ana", putFrom("other", forever, "source"), on(wire.EraseKey, "source"))
	n.wait(time.Hour)
	n.holds("ana", "extended", "t/2/b", "derived")
	n.restored().holds("ana", "derived", "extended")
}

func TestARestoreOfAnOlderBackupThanTheLastRestoresKeepsWhatWasExtended(t *testing.T) {
	if openbug.Reproduces(t, "was live throughout") {
		return
	}
	k := newKept(t)
	k.ok("ana", put("a", "1", forever))
	older := k.backUp()
	k.ok("ana", touchFor("a", ttl(time.Minute)), touchFor("a", forever))
	n := k.restoredFrom(k.backUp())
	n.wait(time.Hour)
	n.holds("ana", "a")
	n.ship()
	if again := must(n.restore(older, wire.Everywhere, math.MaxInt)); len(records(again.ok("ana", on(wire.Get, "a")))) == 0 {
		t.Error("the record was live throughout, and is missing")
	}
}

func TestOnlyWhatWasShortenedSinceAKeptBackupNotesItsExtensions(t *testing.T) {
	k, hour := newKept(t), ttl(time.Hour)
	notesOfPuts := func() uint64 {
		before := k.state.Journal().Last.Note
		k.ok("ana", put("own", "1", hour), say("t/1/a", hour))
		return k.state.Journal().Last.Note - before
	}
	usual := notesOfPuts() + notesOfPuts()
	k.ok("ana", touchFor("own", ttl(time.Minute)), touchFor("t/1/a", ttl(time.Minute)))
	shortened := notesOfPuts()
	k.orderBackup(func(o *wire.BackupOrder) { o.Kept.Oldest = k.wait(time.Minute) })
	if later := notesOfPuts(); usual != 0 || shortened != 2 || later != 0 {
		t.Errorf("puts leave %d notes, %d after a shortening, and %d once the backups from before have gone", usual, shortened, later)
	}
}

// A record that has lived since the backup is restored with its present deadline, or the backup's if that is sooner. No other is.
func TestARestoreHasJustTheRecordsThatLivedThroughout(t *testing.T) {
	lifetimes := []memory.Lifetime{forever, forever, ttl(90 * time.Second), ttl(330 * time.Second), ttl(time.Hour)}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			k, rng, top := newKept(t), rand.New(rand.NewPCG(seed, 2)), "t"
			anyPath := func() string { return fmt.Sprint(top, "/", rng.IntN(2), "/", rng.IntN(3)) }
			write := func(kinds int) {
				path, lifetime, source := anyPath(), lifetimes[rng.IntN(len(lifetimes))], fmt.Sprint(top, "/sources/", rng.IntN(3))
				k.send(k.request("ana", [][]wire.Op{
					{say(path, lifetime)}, {say(path, lifetime)}, {put(path, "1", lifetime)}, {touchFor(path, lifetime)},
					{put(source+"/k", "1", forever), putFrom(path, lifetime, source+"/k")},
					{[]wire.Op{eraseNamespace(source), on(wire.EraseKey, source+"/k")}[rng.IntN(2)]},
				}[rng.IntN(kinds)]...))
			}
			deadlines := func(b *bench) map[memory.Time]memory.Time { // by the time of creation
				all := map[memory.Time]memory.Time{}
				for _, r := range records(b.ok("ana", list("", wire.MaxLimit))) {
					all[r.CreatedAt] = r.ExpiresAt
				}
				return all
			}
			for range 10 {
				write(3)
			}
			k.backUp()
			backedUp := deadlines(k.bench)
			for step := range 30 {
				switch draw := rng.IntN(20); {
				case draw == 0:
					k.rekey(fmt.Sprint(top, ">t", step))
					top = fmt.Sprint("t", step)
				case draw < 4:
					k.wait(time.Minute)
				case draw < 7:
					if path := anyPath(); len(records(k.ok("ana", on(wire.Get, path)))) > 0 {
						(&site{bench: k.bench, owner: "ana"}).renew(path)
					}
				default:
					write(6)
				}
			}
			live, restored := deadlines(k.bench), deadlines(k.restored().bench)
			for created, deadline := range backedUp {
				if deadline = min(deadline, live[created]); deadline <= k.now {
					deadline = 0
				}
				if restored[created] != deadline {
					t.Errorf("the record of %s is restored until %s, want %s", created, restored[created], deadline)
				}
			}
		})
	}
}

func TestACopyThatEndedWithAThreadItJoinedIsNotImportedAgainAfterARestore(t *testing.T) {
	from, to := newSite(t, 1, memory.StoreVersion), &site{bench: newBench(t), hasher: hasher, owner: "ana"}
	k := to.withTarget()
	k.backUp()
	from.ok("ana", put("t/1/a", "1", forever))
	file := from.file()
	to.takes(file, "saved")
	to.ok("ana", say("t/1/a", forever), say("t/1/b", ttl(time.Minute)))
	to.wait(time.Hour)
	to.restoreFrom(k)
	to.takes(file, "conflict")
}

func TestARestoreGoesByTheOrderOfABatchThatErasesASource(t *testing.T) {
	plain, derived, eraseTurn := putFrom("profile", forever), putFrom("profile", forever, "other"), on(wire.EraseKey, "turn")
	for _, c := range []struct {
		batch []wire.Op
		want  []string
	}{{[]wire.Op{plain, eraseTurn}, []string{"profile"}}, {[]wire.Op{eraseTurn, derived, plain}, nil}} {
		k := newKept(t)
		k.ok("ana", plain)
		k.backUp()
		k.ok("ana", putFrom("turn", forever), putFrom("other", forever), putFrom("profile", forever, "turn"), putFrom("fact", forever, "turn"))
		k.ok("ana", c.batch...)
		k.restored().holds("ana", c.want...)
	}
}
