package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A repair goes on from one replica's applied state, which is a state that the shard really had. All that must not be
// undone since then is in the journal at the backup target. The shard takes those notes on (catch_up.go), and serves only then.

// RepairWait is how long a survivor waits, once the others are barred and off. By then their leases and
// replies have lapsed, and its clock has passed any time that they have logged.
const RepairWait = wire.ClockSlack + 500*time.Millisecond

var errRepairing = memory.Errorf(memory.Unavailable, "the shard is being repaired, and serves nothing until it has caught up")

// A repairChange is the body of a RepairEntry: the beginning of a repair, or a batch of it.
type repairChange struct {
	Begin *repairBeginning `json:"begin,omitzero"`
	Notes []backup.Note    `json:"notes,omitempty"` // all those of the next owners, by place
	Last  bool             `json:"last,omitzero"`   // no owner follows them
}

type repairBeginning struct {
	backup.Missed
	Count    uint64        `json:"count"`
	Survivor wire.NodeID   `json:"survivor"`
	Holders  []wire.NodeID `json:"holders"`
}

// CheckSalvage returns why the journal at the target cannot speak for all that the state has missed, or nil.
func (s *State) CheckSalvage(orders *wire.Orders) error {
	copying, run, order := &s.work.Copying, &s.work.Migration, orders.Migration
	switch {
	case orders.Fences.Store < memory.Repairs:
		return fmt.Errorf("a repair needs store floor %d", memory.Repairs)
	case orders.Backup.Stream.ID == 0:
		return errors.New("the cluster has no backup target, so nothing shows which erases the lost nodes have confirmed")
	case !s.Founded():
		return errors.New("the replica is empty")
	case s.StoreFence() < memory.Repairs:
		return fmt.Errorf("the replica is from before store floor %d", memory.Repairs)
	case copying.Closed || orders.Backup.Closed:
		return errors.New("a restore was under way")
	case s.work.Journal.Stream != orders.Backup.Stream || copying.Adoptions != orders.Backup.Adoptions:
		return errors.New("the replica is from before the backup target was set or adopted")
	case order != nil && order.Step > run.Step+1 && !run.Accepts(order):
		return fmt.Errorf("the replica has missed steps of the re-key %q", order.Name)
	}
	return nil
}

// CheckMissed refuses notes that the shard cannot take on. Rows would have to be judged under other rules, or lie in another shard.
func (s *State) CheckMissed(missed *backup.Missed) error {
	now := s.rules.Ordered()
	sameState := func(a, b wire.Rename) bool { return a.State == b.State }
	for _, note := range missed.Notes {
		switch era := note.Era; {
		case era == nil:
		case era.Range != s.rules.Range:
			return fmt.Errorf("the replica has missed a split at %s", note.Time)
		case era.Policies.Revision != now.Policies.Revision:
			return fmt.Errorf("the replica has missed a change of policies at %s", note.Time)
		case !slices.EqualFunc(era.Renames, now.Renames, sameState):
			return fmt.Errorf("the replica has missed a step of a re-key at %s", note.Time)
		case era.Fences.Store != now.Fences.Store:
			return fmt.Errorf("the replica has missed a raise of the store floor at %s", note.Time)
		}
	}
	return nil
}

// BeginRepair returns the first entry of a shard's nth repair. CheckSalvage and CheckMissed come first.
func BeginRepair(n uint64, survivor wire.NodeID, holders []wire.NodeID, missed *backup.Missed) *wire.Entry {
	return wire.JSONEntry(wire.RepairEntry, repairChange{Begin: &repairBeginning{*missed, n, survivor, holders}})
}

// Repairing reports whether the shard has yet to catch up on what it has missed.
func (s *State) Repairing() bool { return s.work.CatchUp != nil }

// Repaired returns the latest repair that has begun, or the zero one.
func (s *State) Repaired() rules.Repair {
	if !s.Founded() {
		return rules.Repair{}
	}
	return s.rules.Repair
}

func (st *step) repair(change *repairChange, outcome *Outcome) error {
	if change.Begin != nil || st.Repairing() {
		defer st.breakIncrements()
	}
	switch {
	case change.Begin != nil:
		return st.beginRepair(change.Begin)
	case st.Repairing():
		return st.catchUp(change, outcome)
	}
	return nil
}

func (st *step) beginRepair(begin *repairBeginning) error {
	repair := rules.Repair{Count: begin.Count, LostAfter: st.before, Missed: len(begin.Notes), RestoredAt: st.rules.RestoredAt()}
	if st.Repairing() { // it has served nothing since the last one began
		repair.LostAfter, repair.Missed = st.rules.Repair.LostAfter, repair.Missed+st.rules.Repair.Missed
	}
	var fences memory.Versions
	var marks wire.Marks
	for _, note := range begin.Notes {
		st.time = max(st.time, note.Time+1)
		marks = marks.With(note.Marks...)
		if note.Era != nil {
			fences = note.Era.Fences
		}
		if note.Escort != nil {
			st.time = max(st.time, note.Escort.Time+1)
		}
		if note.Erasure != nil {
			st.work.Ledger.Add(st.batch, st.id, &wire.Erasure{ID: wire.ErasureID{Time: note.Time, Place: note.Place, Epoch: note.Epoch}, ErasureFacts: *note.Erasure})
		}
	}
	holders := st.adoptPurges(begin)
	st.keepMissed(begin.Notes)
	st.work.Journal.Skip(st.batch, &begin.Missed, st.time)
	st.noteFork(repair)

	err := st.amend(func(r *rules.Rules) {
		// As in a restore, revisions go on from the time, and whatever relies on having seen every write stops doing so.
		r.Repair, r.RevisionBase = repair, uint64(st.time)
		r.Holders = holders.With(begin.Holders, st.time).With([]wire.NodeID{begin.Survivor}, st.time)
	})
	return errors.Join(err, st.fence(&fences), st.wantMarks(marks...))
}

// The outcomes of the lost writes are lost with them, so a retry of one looks new.

// doubtLostOutcome ends a write that may have been sent before the lost nodes stopped, unless it has named a later not-after time.
func (st *step) doubtLostOutcome(req *wire.Request) (_ Outcome, doubted bool) {
	if st.rules.Repair.Count == 0 {
		return Outcome{}, false
	}
	stoppedBy := memory.Time(st.rules.RevisionBase).Add(wire.ClockSlack/2 - RepairWait)
	if req.NotAfter > stoppedBy.Add(wire.DefaultNotAfter) || req.NotAfter < st.rules.Repair.LostAfter {
		return Outcome{}, false
	}
	return inDoubt("the shard has been repaired, and has lost the outcomes of its last writes; read to find out, or write again"), true
}

var errMayRepeatLostPut = memory.Errorf(memory.RecentlyErased, "this name was erased just before its shard lost two nodes, and this put may be a late "+
	"retry of one that the erase took; if it is meant, send it with the owner's epoch as if_epoch, or wait %s", wire.MaxNotAfter)

func missedErasesID(hasher memory.Hasher) *wire.Request {
	return &wire.Request{ID: hasher.Text("missed erases"), Fingerprint: 1}
}

// rememberMissedErases notes an owner's epochs before and after them.
func (st *step) rememberMissedErases(place memory.Hash, before, after uint64) {
	st.remember(missedErasesID(st.rules.Hasher), &wire.Response{Place: place, Epoch: after, Results: []wire.Result{{Epoch: before}}})
}

// missedErases returns those epochs, or zeros.
func (st *step) missedErases(place memory.Hash) (before, after uint64, _ error) {
	missed, err := st.recall(place, missedErasesID(st.rules.Hasher))
	if missed == nil {
		return 0, 0, err
	}
	if len(missed.response.Results) != 1 {
		return 0, 0, codec.ErrMalformed
	}
	return missed.response.Results[0].Epoch, missed.response.Epoch, nil
}

// checkLostPuts keeps a retry with a late not-after time from bringing back what a missed erase has taken.
// It leaves a put that names an epoch to that condition, which fails if the epoch is from before those erases.
func (w *writing) checkLostPuts() (*memory.Error, error) {
	o, from := w.owner, w.time.Add(-wire.MaxNotAfter-notAfterSlack)
	if w.rules.Repair.Count == 0 || from > memory.Time(w.rules.RevisionBase) || o.Epoch() == 0 {
		return nil, nil
	}
	before, after, err := w.missedErases(o.Place())
	if after == 0 {
		return nil, err
	}
	if w.putsErased(o, w.req, before, after, from) {
		return errMayRepeatLostPut, nil
	}
	return nil, nil
}

// putsErased reports whether a request puts, without naming an epoch, what the erases between two epochs have covered since a time.
func (st *step) putsErased(o *barrier.Owner, req *wire.Request, before, after uint64, from memory.Time) bool {
	erases := o.ErasesBetween(before, after, from)
	for i := range req.Ops {
		op := &req.Ops[i]
		namesEpoch := req.Guard != nil || op.IfOwnerEpoch != nil || op.IfEpoch != nil && !op.AsksOtherNames()
		if op.Kind != wire.Put || op.Line != nil || namesEpoch {
			continue
		}
		if name, status := st.names().Resolve(req.NameOf(op)); status != rekey.Gone && o.Erased(erases, name, barrier.Lineage{}, before) {
			return true
		}
	}
	return false
}
