package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// Some runs have a backup target. The cluster could be lost at any moment, so a
// restore is tried just after confirmations, and must know of each. In the end
// every backup is restored, and held against the last read.

const (
	confirmationRestored Case = "restores tried just after a confirmation"
	backupCompared       Case = "backups restored and held against the last read"
	restoreLeftOutErased Case = "restores that left out erased rows"
	restoreCrossedRekey  Case = "restores across a re-key"
	backupPruned         Case = "backups deleted at the end of their retention"
	eraseUnconfirmed     Case = "erases told that they wait for the backup target"
)

var backupCases = []Case{
	confirmationRestored, backupCompared, restoreLeftOutErased, restoreCrossedRekey, backupPruned, eraseUnconfirmed,
	writerOutlivedBackup, stoppedBesideWriter, restoredBesideSurvivors, survivorsCutOff, claimGivenBack, rehearsed, backupKeyChanged, revocationChecked,
}

// keeping is what the simulator knows of backups.
type keeping struct {
	objects      membucket.Bucket
	backupKeys   vault.Keys
	formerKeys   vault.Keys
	targetBackAt time.Duration
	clone        *clone // while a node sees one
	wasCloned    bool
	lastRead     []sighting
	epochsRead   map[memory.Hash]uint64 // by the last read, in a repair
	exactEpochs  exactEpochs
	shownEpochs  map[keyedWrite]uint64
	epochs       map[memory.Hash]uint64 // of each owner's last erase that was acknowledged or shown

	retaining     retaining
	written       []check.Written
	lagChangedAt  memory.Time
	floorRaisedAt memory.Time // the store floor

	listed []wire.Backup          // by the control group, when it was last asked
	gone   []memory.Time          // listed once, and no longer
	puts   map[wire.RowRef]uint64 // the epochs of those that were acknowledged, and were no imports
	hold   *hold                  // waits for the next write to a backup

	escorting
}

// A sighting is a record that the last read returned.
type sighting struct {
	check.Row
	place                memory.Hash
	name                 memory.Name
	writtenAt, renewedAt memory.Time
	lifetime             time.Duration // its own, or zero for none
}

func (w *world) keepBackups() {
	w.objects, w.epochs = membucket.Bucket{}, map[memory.Hash]uint64{}
	w.setTarget()
	w.after(nil, 0, w.watchBackups)
	if w.Encrypted {
		w.after(nil, 0, func() { w.repeatInStorm(func() { w.inTurn(w.changeBackupKey) }) })
	}
	if w.Tenants {
		w.after(nil, 0, func() { w.repeatInStorm(w.revokeAPIKey) })
	}
	if w.Workload.Seed%3 == 0 {
		w.after(nil, 0, func() { w.repeatInStorm(w.cloneTarget) })
	}
	outlive := func() { w.inTurn(w.outliveBackup) }
	w.repeatInStorm(func() {
		pick(w.dice, outlive, outlive, w.restoreBeside, w.restoreBeside, w.rehearse, w.changeLag)()
	})
}

func (w *world) repeatInStorm(act func()) {
	for w.now < w.calmAt {
		w.sleep(w.withinStorm(w.between(0, 12*time.Second)))
		if w.now < w.calmAt {
			act()
		}
	}
}

// setTarget may take several tries in a storm.
func (w *world) setTarget() {
	every := pick[int64](w.dice, 4, 10, 3600)
	call := wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{
		Target: wire.Target{Location: targetLocation, EverySeconds: every, RetentionSeconds: every * pick[int64](w.dice, 3, 100)},
	}}
	due := max(w.calmAt, w.now) + recoverWithin // after a slow upgrade, the first try follows the storm
	for {
		if w.Encrypted && !w.hasStoreFloor(memory.EncryptedTargets) {
			due = max(due, w.now+recoverWithin) // it is refused until the raise
		}
		if b := w.askBackups(call); b != nil && b.State == wire.TargetActive {
			return
		} else if b != nil && w.now > due {
			w.fail("the target cannot be set: %s", wire.JSON(b))
		}
		w.sleep(w.between(0, pollEvery))
	}
}

// askBackups returns nil if the call fails.
func (w *world) askBackups(call wire.Call) *wire.Backups {
	var reply wire.Reply
	w.operator.await(func(wake func()) *session.Call { return w.operator.Control(&call, &reply, wake) })
	return reply.Backups
}

// A restored is a backup in a store of its own.
type restored struct {
	plan  *wire.RestorePlan
	tally wire.Tally
	store *packed.Store
	rules barrier.Rules

	hasRenewals bool                // all of them
	owes        func(sighting) bool // nil if it has each owner's writes up to some revision
}

// restore takes no time, and judges rows as of the given one. It returns nil if
// the run has failed.
func (w *world) restore(chosen wire.Backup, at memory.Time) *restored {
	r := new(restored)
	var err error
	if r.plan, _, err = backup.NewPlan(w.unlocked(w.objects), chosen.Time); err == nil {
		r.plan.Time = max(r.plan.Time+1, at)
		err = r.load(w.unlocked(w.objects))
	}
	if err != nil {
		w.fail("restore: backup %s is refused: %w", chosen.Time, err)
		return nil
	}
	return r
}

func (r *restored) load(b backup.Bucket) error {
	names, err := barrier.NewNames(r.plan.Renames)
	if err == nil {
		r.store, err = packed.Open(memkv.New(), packed.Options{})
	}
	r.rules = barrier.Rules{Range: wire.Everywhere, Hasher: r.plan.Places, Names: names, Strict: true}
	loader := backup.NewLoader(r.plan, wire.Everywhere, backup.Checkpoint{})
	loader.MaxNotes = 8 // so that short histories are read in parts too
	for done := false; err == nil && !done; {
		var load backup.Load
		if load, err = loader.Step(b); err == nil {
			batch := r.store.Batch()
			err = errors.Join(backup.Store(batch, barrier.Edit(batch, &r.rules, r.plan.Time), load.Items), batch.Commit())
		}
		done, r.tally = load.Next.Done, load.Next.Tally
	}
	return err
}

func (r *restored) read(f func(packed.Reader)) {
	snapshot := r.store.Snapshot()
	defer snapshot.Close()
	f(snapshot)
}

func (r *restored) owner(place memory.Hash) (state erase.State) {
	r.read(func(reader packed.Reader) { state, _ = erase.Load(reader, place) })
	return state
}

func (w *world) completeBackups() []wire.Backup {
	all, _ := backup.List(w.unlocked(w.objects))
	return slices.DeleteFunc(all, func(b wire.Backup) bool { return !b.Complete })
}

// restoreNow restores any backup, or returns nil if there is none.
func (w *world) restoreNow() *restored {
	if backups := w.completeBackups(); len(backups) > 0 {
		w.count(confirmationRestored)
		return w.restore(pick(w.dice, backups...), 0)
	}
	return nil
}

// confirmed sometimes checks that a restore knows of an erase that has just been
// acknowledged.
func (w *world) confirmed(ops []wire.Op, resp *wire.Response) {
	i := slices.IndexFunc(ops, func(op wire.Op) bool { return op.Kind.Erases() })
	if w.epochs == nil || i < 0 {
		return
	}
	if w.epochs[resp.Place] = max(w.epochs[resp.Place], resp.Results[i].Epoch); !w.oneIn(4) {
		return
	}
	undoes := func(r *restored) bool { return r != nil && r.owner(resp.Place).Epoch < resp.Results[i].Epoch }
	switch r := w.restoreNow(); {
	case undoes(r):
		w.fail("restore: the acknowledged erase of epoch %d at %s is undone", resp.Results[i].Epoch, resp.Place)
	case r != nil && undoes(w.restoreWithFormerMarks(r.plan.Backup)):
		w.fail("restore: a lost mark undoes the acknowledged erase of epoch %d at %s", resp.Results[i].Epoch, resp.Place)
	}
}

func (w *world) unconfirmed(err *memory.Error) {
	if strings.Contains(err.Message, "waits for the backup target") {
		w.count(eraseUnconfirmed)
	}
}

func (w *world) sighted(page *wire.Response) {
	if w.epochsRead != nil {
		w.epochsRead[page.Place] = page.Epoch
	}
	_ = page.Results[0].Records.Each(func(r memory.Record) { // the session has decoded them
		s := sighting{Row: check.RowOf(r.Name, r.Value, r.Revision, r.ExpiresAt), place: page.Place, name: r.Name, writtenAt: r.UpdatedAt}
		if r.ForExport != nil {
			s.renewedAt, s.lifetime = r.ForExport.RenewedAt, r.ForExport.Renewal
		}
		w.lastRead = append(w.lastRead, s)
	})
}

// confirmedStep checks that a restore knows of a change of the rules that has just
// been acknowledged.
func (w *world) confirmedStep(reply *wire.Reply) {
	var holds func(*wire.RestorePlan) bool
	switch f, g, p := reply.Floor, reply.Migration, reply.Policy; {
	case w.TargetTime == 0:
	case f != nil && f.State == wire.Raised:
		holds = func(plan *wire.RestorePlan) bool { return *plan.Fences.Of(f.Fleet) >= f.Floor }
	case g != nil && g.State == wire.Committed:
		holds = func(plan *wire.RestorePlan) bool {
			return slices.ContainsFunc(plan.Renames, func(r wire.Rename) bool { return r.Name == g.Name && r.State == wire.NewNames })
		}
	case p != nil && p.State == wire.PolicyActive:
		holds = func(plan *wire.RestorePlan) bool {
			return slices.Contains(plan.Policies.Active, wire.Policy{Namespace: p.Namespace, MaxTTLSeconds: p.MaxTTLSeconds})
		}
	}
	if holds == nil {
		return
	}
	if r := w.restoreNow(); r != nil && !holds(r.plan) {
		w.fail("restore: it has the rules %s, and undoes %s", wire.JSON(r.plan.Rules), wire.JSON(reply))
	}
}

// compareBackups wants no record that the last read lacked, and every record that
// it had and that has been neither written nor renewed since the backup.
func (w *world) compareBackups() {
	// By then, whatever any shard's clock had expired for the last read is expired.
	at := memory.Time(w.time()).Add(wire.ClockSlack)
	backups := w.completeBackups()
	for _, b := range backups {
		r := w.restore(b, at)
		if r == nil {
			return
		}
		if err := r.compare(w.lastRead, policyTerms(w.history.Steps)); err != nil {
			w.fail("restore: backup %s %w", b.Time, err)
		}
		if w.count(backupCompared); r.tally.Erased > 0 {
			w.count(restoreLeftOutErased)
		}
		if len(r.plan.Renames) > 0 && b == backups[0] && r.tally.Restored > 0 {
			w.count(restoreCrossedRekey)
		}
	}
}

func (r *restored) compare(lastRead []sighting, terms []policyTerm) (err error) {
	rows := map[uint64]check.Row{}
	r.read(func(reader packed.Reader) {
		for o := range barrier.Read(reader, &r.rules, 0, 0).Owners(memory.Hash{}) {
			for row := range o.All(barrier.Newest) {
				live, _ := o.Judge(row)
				if strings.Contains(live.Name().Owner, "audited") {
					continue // of auditPurges, and so not in the last read
				}
				got := check.RowOf(live.Name(), live.Value(), live.Revision(), 0)
				rows[got.Name] = got
				if !slices.ContainsFunc(lastRead, func(s sighting) bool { return s.Name == got.Name && s.Revision >= got.Revision }) {
					err = fmt.Errorf("revives revision %d of %s", got.Revision, live.Name())
				}
			}
		}
	})
	for _, s := range lastRead {
		got, found := rows[s.Name]
		if !found && !r.hasRenewals && r.livesByLostRenewal(s, terms) {
			continue
		}
		owed := s.Revision <= r.owner(s.place).Revision
		if r.owes != nil {
			owed = r.owes(s)
		}
		if s.ExpiresAt > check.Time(r.plan.Time) && owed && (got.Revision != s.Revision || got.Value != s.Value) {
			err = fmt.Errorf("loses or changes revision %d at %s", s.Revision, s.place)
		}
	}
	return err
}
