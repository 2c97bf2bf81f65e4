package shard_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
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
	before := k.orders.Backup.Stream.ID
	n := must(k.load(k.task(wire.Task{Kind: wire.PlanTask, Stream: before + 2, Backup: base}).Plan, wire.Everywhere, math.MaxInt))
	n.task(wire.Task{Kind: wire.OwnTask, Stream: before + 2, After: before, Base: base})
	n.orders.Migration = k.orders.Migration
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
	newKept(t).restoreNewerThenOlder(func(_, _ memory.Time) {})
}

// copyOfBase is what the first restore keeps of its backup's manifest.
const copyOfBase = "evidence/0000000000000003/base-parts"

func (k *kept) damageNewerManifest() {
	manifest := must(k.target.List(backup.BackupsPrefix))[1] + "manifest"
	whole := must(k.target.Get(manifest))[0]
	must(0, k.target.Put(manifest, whole[:len(whole)-1]))
}

func TestARestoreOfAnOlderBackupKeepsWhatWasExtendedThoughTheNewerIsDamaged(t *testing.T) {
	k := newKept(t)
	k.restoreNewerThenOlder(func(_, _ memory.Time) { k.damageNewerManifest() })
}

func TestAPulseCopiesTheManifestThatTheReleaseHasRestored(t *testing.T) {
	k := newKept(t)
	k.restoreNewerThenOlder(func(_, newer memory.Time) {
		must(0, k.target.Delete(copyOfBase))
		k.task(wire.Task{Kind: wire.PulseTask, Stream: 3, Base: newer})
		k.damageNewerManifest()
	})
}

func TestARestoreThatMustIgnoreExtensionsWaitsForTheOperatorsWord(t *testing.T) {
	for _, floor := range []memory.Version{memory.PlainVersion, memory.WholeVersion} {
		k := newKeptAt(t, floor)
		k.ok("ana", put("a", "1", forever))
		older := k.backUp()
		newer := k.backUp()
		n := k.restoredFrom(newer)
		n.ship()
		k.damageNewerManifest()
		must(0, k.target.Delete(copyOfBase))
		n.task(wire.Task{Kind: wire.PulseTask, Stream: 3, Base: newer})

		if floor == memory.WholeVersion { // below it no extension has a note
			_, _, err := backup.NewPlan(k.target, older)
			word := regexp.MustCompile(`manifest is damaged.* empty file (\S+)`).FindStringSubmatch(fmt.Sprint(err))
			if word == nil {
				t.Fatalf("the plan ends with %v", err)
			}
			must(0, k.target.Put(word[1], []byte{}))
		}
		must(n.restore(older, wire.Everywhere, math.MaxInt)).holds("ana", "a")
	}
}

// restoreNewerThenOlder shortens and extends a record between two backups.
func (k *kept) restoreNewerThenOlder(betweenRestores func(older, newer memory.Time)) {
	k.ok("ana", put("a", "1", forever))
	older := k.backUp()
	k.ok("ana", touchFor("a", ttl(time.Minute)), touchFor("a", forever))
	newer := k.backUp()
	n := k.restoredFrom(newer)
	n.wait(time.Hour)
	n.holds("ana", "a")
	n.ship()
	betweenRestores(older, newer)
	if again := must(n.restore(older, wire.Everywhere, math.MaxInt)); len(records(again.ok("ana", on(wire.Get, "a")))) == 0 {
		k.Error("the record was live throughout, and is missing")
	}
}

func TestARestoreOfAnOlderBackupKnowsThatAnEarlierOnePartedARecordFromItsThread(t *testing.T) {
	k := newKept(t)
	k.ok("ana", say("t/1/a", ttl(time.Hour)))
	older := k.backUp()
	k.ok("ana", say("t/1/b", forever))
	newer := k.backUp()
	k.ok("ana", put("t/1/a", "1", ttl(2*time.Hour)))
	n := k.restoredFrom(newer)
	n.ok("ana", say("t/1/b", ttl(time.Minute)))
	n.wait(2 * time.Minute)
	n.holds("ana", "t/1/a")
	n.ship()
	if again := must(n.restore(older, wire.Everywhere, math.MaxInt)); len(records(again.ok("ana", on(wire.Get, "t/1/a")))) == 0 {
		t.Error("the record was live throughout, and is missing")
	}
}

func TestARestoreOfAnOlderBackupRevivesNoRecordThatChangedThreadsAtFloor5(t *testing.T) {
	k := newKeptAt(t, memory.PlainVersion)
	inOuterThread := put("t/1/a", "1", forever)
	inOuterThread.ExpiresWith = new(ns("t"))
	k.ok("ana", inOuterThread, say("t/b", forever))
	older := k.backUp()
	k.ok("ana", say("t/1/a", forever))
	newer := k.backUp()
	k.ok("ana", say("t/b", ttl(time.Hour)))
	n := k.restoredFrom(newer)
	n.ok("ana", say("t/1/c", ttl(time.Minute)))
	n.wait(2 * time.Minute)
	n.holds("ana", "t/b")
	n.ship()
	must(n.restore(older, wire.Everywhere, math.MaxInt)).holds("ana", "t/b")
}

func TestARestoreOfAnOlderBackupLeavesOutWhatEndedByTheNewer(t *testing.T) {
	k := newKept(t)
	k.ok("ana", put("capped", "1", forever), put("t/1/joins", "1", forever), put("derived", "1", forever), put("source", "1", forever))
	older := k.backUp()
	k.ok("ana", touchFor("capped", ttl(time.Minute)), say("t/1/joins", forever), putFrom("derived", forever, "source"))
	newer := k.backUp()
	k.ok("ana", touchFor("capped", forever), put("t/1/joins", "1", forever), putFrom("derived", forever))
	n := k.restoredFrom(newer)
	n.ok("ana", on(wire.EraseKey, "source"))
	n.ship()
	must(n.restore(older, wire.Everywhere, math.MaxInt)).holds("ana", "t/1/joins", "capped")
	n.ok("ana", say("t/1/b", ttl(time.Minute)))
	n.wait(time.Hour)
	n.holds("ana")
	n.ship()
	must(n.restore(older, wire.Everywhere, math.MaxInt)).holds("ana")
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

// A randomLife shortens, extends, threads, derives, erases and re-keys one owner's records.
type randomLife struct {
	*kept
	rng    *rand.Rand
	rekeys int
	// cascades has each erase take a derived record. Otherwise a restore may leave out only a later value, for a source that it had lost.
	cascades bool
}

func (l *randomLife) top() string {
	if l.rekeys == 0 {
		return "t"
	}
	return fmt.Sprint("t", l.rekeys)
}

func (l *randomLife) anyPath() string {
	return fmt.Sprint(l.top(), "/", l.rng.IntN(2), "/", l.rng.IntN(3))
}

func (l *randomLife) write(kinds int) {
	lifetimes := []memory.Lifetime{forever, forever, ttl(90 * time.Second), ttl(330 * time.Second), ttl(time.Hour)}
	path, lifetime, source := l.anyPath(), lifetimes[l.rng.IntN(len(lifetimes))], fmt.Sprint(l.top(), "/sources/", l.rng.IntN(3))
	if l.cascades {
		l.ok("ana", put(source+"/k", "1", forever), putFrom("derived/"+source, forever, source+"/k"))
	}
	l.send(l.request("ana", [][]wire.Op{
		{say(path, lifetime)}, {say(path, lifetime)}, {put(path, "1", lifetime)}, {touchFor(path, lifetime)},
		{put(source+"/k", "1", forever), putFrom(path, lifetime, source+"/k")},
		{[]wire.Op{eraseNamespace(source), on(wire.EraseKey, source+"/k")}[l.rng.IntN(2)]},
	}[l.rng.IntN(kinds)]...))
}

func newRandomLife(t *testing.T, seed uint64) *randomLife {
	l := &randomLife{kept: newKept(t), rng: rand.New(rand.NewPCG(seed, 2))}
	for range 10 {
		l.write(3)
	}
	return l
}

func (l *randomLife) goOn(steps int) {
	for range steps {
		switch draw := l.rng.IntN(20); {
		case draw == 0:
			from := l.top()
			l.rekeys++
			l.rekey(from + ">" + l.top())
		case draw < 4:
			l.wait(time.Minute)
		case draw < 7:
			if path := l.anyPath(); len(records(l.ok("ana", on(wire.Get, path)))) > 0 {
				(&site{bench: l.bench, owner: "ana"}).renew(path)
			}
		default:
			l.write(6)
		}
	}
}

func deadlinesByCreation(k *kept) map[memory.Time]memory.Time {
	all := map[memory.Time]memory.Time{}
	for _, r := range records(k.ok("ana", list("", wire.MaxLimit))) {
		all[r.CreatedAt] = r.ExpiresAt
	}
	return all
}

// restoresWhatLives is given the latest deadline that each record of the backup may have.
func (l *randomLife) restoresWhatLives(backup memory.Time, limits map[memory.Time]memory.Time) {
	live := deadlinesByCreation(l.kept)
	l.ship()
	restored := deadlinesByCreation(must(l.restore(backup, wire.Everywhere, math.MaxInt)))
	for created, deadline := range limits {
		if deadline = min(deadline, live[created]); deadline <= l.now {
			deadline = 0
		}
		if restored[created] != deadline {
			l.Errorf("the record of %s is restored until %s, want %s", created, restored[created], deadline)
		}
	}
}

// A record that has lived since the backup is restored with its present deadline, or the backup's if that is sooner. No other is.
func TestARestoreHasJustTheRecordsThatLivedThroughout(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := newRandomLife(t, seed)
			backup, backedUp := l.backUp(), deadlinesByCreation(l.kept)
			l.goOn(30)
			l.restoresWhatLives(backup, backedUp)
		})
	}
}

// So it is through restores of other backups, each of which limits the deadline as the backup does.
func TestARestoreHasJustTheRecordsThatLivedThroughOtherRestores(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := newRandomLife(t, seed)
			l.cascades = true
			backups, limits := []memory.Time{l.backUp()}, deadlinesByCreation(l.kept)
			for range 1 + seed%3 {
				for range 2 {
					l.goOn(4)
					backups = append(backups, l.backUp())
				}
				l.goOn(6)
				backups = backups[:1+l.rng.IntN(len(backups))]
				l.kept = l.restoredFrom(backups[len(backups)-1])
				began := deadlinesByCreation(l.kept)
				for created := range limits {
					limits[created] = min(limits[created], began[created])
				}
			}
			l.goOn(8)
			l.restoresWhatLives(backups[0], limits)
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

func TestABackupVerifiesAndIsRehearsedBesideARekey(t *testing.T) {
	k := newKept(t)
	k.putAll("a/kept", "a/early", "a/late")
	k.backUp()
	k.ok("ana", on(wire.EraseKey, "a/early"))
	k.ship()
	plan := k.task(wire.Task{Kind: wire.PlanTask, Rehearsal: true}).Plan
	k.rekey("a>b")
	k.ok("ana", on(wire.EraseKey, "b/late"))
	k.ship()
	if tally, err := backup.Verify(k.target, plan, k.now, func(wire.Tally) {}); tally != (wire.Tally{Restored: 2, Erased: 1}) || err != nil {
		t.Fatalf("the verification gives %+v, %v", tally, err)
	}
	must(k.load(plan, wire.Everywhere, math.MaxInt)).holds("ana", "a/late", "a/kept")
}
