package shard

import (
	"cmp"
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// An Outcome is what the proposer of an entry needs to know.
type Outcome struct {
	// Response answers a WriteEntry, with the Results of its reads left empty, a RefusalEntry or a RenewEntry.
	Response *wire.Response
	// Hid says that the request, or the one that it repeats, erased something.
	// Its answer must wait out the owner's reply horizon.
	Hid bool
	// These say that this very entry erased a whole owner, or a namespace.
	ErasedOwner, ErasedNamespace bool
	// Note is how far the journal must have reached the backup target before the
	// request is answered.
	Note uint64
	// Rows is how many rows a MigrateEntry or SweepEntry worked on, or the like of a request's work.
	Rows int
	// DeadRun is where the run of dead rows of a SweepEntry goes on, if it does.
	DeadRun wire.RowRef
	// Trim is how far a node has confirmed that its log is gone. Every replica drops
	// as much, or it might send those entries back after that node has lost its disk.
	Trim uint64
	// Child is the state of the shard that a SplitEntry has made.
	Child *State
	// Forgotten says that Screen has refused a request by a rule that the log does not apply, and so would not remember.
	Forgotten bool

	repeat bool // the request had been applied before
}

// A step is one entry being applied. It changes its own copy of the state.
type step struct {
	*State
	work    work // replaces the State's if it has changed
	batch   packed.Batch
	index   uint64
	before  memory.Time // the logged time of the last entry
	meter   meter
	look    wire.Look
	effect  effect
	scratch scratch
	trial   bool // it is not the entry's turn
	aim     *wire.Aim
}

func (st *step) apply(e *wire.Entry) (outcome Outcome, err error) {
	switch e.Kind {
	case wire.WriteEntry, wire.RefusalEntry:
		if refusal := st.rules.AdmitKeys(e.Keys); refusal != nil {
			return Outcome{Response: wire.Refusal(refusal)}, nil
		}
		if e.Kind == wire.RefusalEntry {
			return st.rememberRefusal(e.Body)
		}
		return st.write(e.Body)
	case wire.RenewEntry:
		err = order(e, st.Founded(), func(batch *renewBatch) error { return st.renew(batch, e.Keys, &outcome) })
	case wire.TimeEntry:
	case wire.FoundEntry:
		err = order(e, !st.Founded(), st.found)
	case wire.FenceEntry:
		err = order(e, st.Founded(), st.applyFence)
	case wire.KeysEntry:
		err = order(e, st.Founded(), st.fenceKeys)
	case wire.PolicyEntry:
		err = order(e, st.Founded(), st.setPolicies)
	case wire.MigrationEntry:
		err = order(e, st.Founded(), st.beginPhase)
	case wire.MigrateEntry:
		err = order(e, st.Founded(), func(batch *migrateBatch) error { return st.migrate(batch, &outcome) })
	case wire.CheckEntry:
		err = order(e, st.Founded(), st.takeInspection)
	case wire.SweepEntry:
		err = order(e, st.Founded() && !st.Closed(), func(batch *sweepBatch) error { return st.sweep(batch, &outcome) })
	case wire.SplitEntry:
		err = order(e, st.Founded(), func(order *wire.Splitting) error { return st.split(order, &outcome) })
	case wire.RosterEntry:
		err = order(e, st.Founded(), st.noteHolders)
	case wire.PurgeEntry:
		err = order(e, st.Founded(), func(claim *wire.PurgeClaim) error { return st.confirmPurge(claim, &outcome) })
	case wire.MarksEntry:
		err = order(e, st.Founded(), st.setMarks)
	case wire.SurveyEntry:
		err = st.survey()
	case wire.RepairEntry:
		err = order(e, st.Founded(), func(change *repairChange) error { return st.repair(change, &outcome) })
	case wire.BackupEntry:
		err = st.applyBackup(e.Body)
	default:
		err = fmt.Errorf("its kind, %d, is unknown to store version %d", e.Kind, st.binary)
	}
	return outcome, err
}

// order decodes the body of a JSON entry, and applies it if it is in season.
func order[T any](e *wire.Entry, inSeason bool, apply func(*T) error) error {
	var body T
	if err := e.JSONBody(&body); err != nil || !inSeason {
		return err
	}
	return apply(&body)
}

// edit returns the rows as this entry sees them. The caller ends with settle.
func (st *step) edit() *barrier.View { return barrier.Edit(st.batch, st.rules.Barrier(), st.time) }

// settle takes in what was done to the rows.
func (st *step) settle(v *barrier.View) error {
	st.work.Migration.LeftOutErased += v.LeftOut().Erased
	st.work.Migration.LeftOutExpired += v.LeftOut().Expired
	return v.Err()
}

// amend changes a copy of the rules.
func (st *step) amend(change func(*rules.Rules)) (err error) {
	st.rules, err = st.rules.Amend(st.id, st.time, change)
	return cmp.Or(st.rules.CheckBinary(st.id, st.binary), err)
}
