package shard

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A journal notes whatever would make a restore of an earlier backup wrong, and
// holds back every confirmation of it until the target has the note. A write's
// is held back by the node, through Outcome.Note, and an order's by Report.
type journal struct {
	backup.Journal
	// The last notes that these depend on.
	Era       uint64 `json:"era"`
	Shortened uint64 `json:"shortened"`
	Part      uint64 `json:"part"`
	Marks     uint64 `json:"marks,omitzero"`
	// Held is what is reported of the rules until the target has their Era.
	Held *heldRules `json:"held,omitzero"`
}

type heldRules struct {
	Fences    memory.PerFleet[wire.Fence] `json:"fences"`
	Policies  uint64                      `json:"policies"`
	Migration wire.Progress               `json:"migration"`
}

// Journal returns the shard's journal, which is off unless there is a target.
func (s *State) Journal() backup.Journal { return s.work.Journal.Journal }

// holdBack takes out of a report what a restore might not yet find.
func (j *journal) holdBack(report *wire.ShardReport) {
	if held := j.Held; held != nil {
		report.Fences, report.Policies, report.Migration = held.Fences, held.Policies, held.Migration
		report.Backup.Loaded = false
	}
	if j.Part > j.Shipped {
		report.Backup.Part = wire.Part{}
	}
}

func (st *step) noteEra(child wire.GroupID) {
	st.work.Journal.Append(st.batch, backup.Note{Time: st.time, Era: &backup.Era{Range: st.rules.Range, Rules: st.rules.Ordered(), Child: child}})
}

// noteRules begins an era if the entry has changed the rules or begun a journal.
func (st *step) noteRules(before *State) {
	j := &st.work.Journal
	if !j.On() {
		return
	}
	same := st.rules.Fences == before.rules.Fences && st.rules.PolicyRevision == before.rules.PolicyRevision &&
		st.work.Migration.Names() == before.work.Migration.Names()
	if same && j.Last.Note > 0 {
		return
	}
	st.noteEra(0)
	if j.Era = j.Last.Note; j.Held == nil {
		j.Held = &heldRules{before.rules.Fences, before.rules.PolicyRevision, before.work.Migration.Progress}
	}
}

// splitJournal starts the child's journal. The parent keeps the earlier notes of
// both halves, and the child's first note waits for those, so that one stands in
// for all of them.
func (st *step) splitJournal(child *step, kept wire.Range) {
	j, splitChild := &st.work.Journal, &child.work.Journal
	if !j.On() {
		return
	}
	j.Append(st.batch, backup.Note{Time: st.time, Era: &backup.Era{Range: kept, Rules: st.rules.Ordered(), Child: child.id}})
	splitChild.Journal = backup.Journal{Stream: j.Stream, Last: backup.Position{Shard: child.id}, Parent: j.Last}
	splitChild.Era, splitChild.Shortened, splitChild.Part = 1, 1, 1
	splitChild.Marks = min(splitChild.Marks, 1)
	if splitChild.Held != nil {
		splitChild.Held = new(*splitChild.Held)
		splitChild.Held.Migration.Counts = wire.Counts{}
	}
	child.noteEra(0)
}

func (st *step) shipped(upTo uint64) {
	j := &st.work.Journal
	if j.Forget(st.batch, upTo); j.Shipped >= j.Era {
		j.Held = nil
	}
}

// noteErase is given the live name that the erase reached, so that a restore
// need not resolve a retired one.
func (w *writing) noteErase(scope memory.Hash, cascade bool) {
	if w.work.Journal.On() {
		w.notes = append(w.notes, backup.Note{Time: w.time, Place: w.owner.Place(), Scope: scope, Epoch: w.owner.Epoch(), Derived: cascade})
	}
}

// noteDeadline notes a write that ends a record sooner than the row it replaces,
// which a backup may hold.
func (w *writing) noteDeadline(replaced barrier.Live, deadline memory.Time) {
	if o, name := w.owner, replaced.Name(); w.work.Journal.On() && deadline < replaced.OwnDeadline() {
		scope := erase.Scope(o.Hasher, o.Place(), name.Namespace, name.Key)
		w.notes = append(w.notes, backup.Note{Time: w.time, Place: o.Place(), Scope: scope, Deadline: deadline})
		if p := replaced.Pedigree(); p != nil && p.Record != (memory.Hash{}) && w.StoreFence() < memory.PlainVersion { // all that ties a copy to its other names, if a restore loses its import
			w.notes = append(w.notes, backup.Note{Time: w.time, Place: o.Place(), Scope: p.Record, Deadline: deadline})
		}
	}
}

// noteLineage notes a write that gives a record an ancestor which the row that it
// replaces lacks. A restore could not tell that an erase of it covers that row.
func (w *writing) noteLineage(replaced barrier.Live, lineage barrier.Lineage) {
	if o, name := w.owner, replaced.Name(); w.work.Journal.On() && !replaced.Lineage().Includes(lineage) {
		scope := erase.Scope(o.Hasher, o.Place(), name.Namespace, name.Key)
		w.notes = append(w.notes, backup.Note{Time: w.time, Place: o.Place(), Scope: scope, Derived: true})
	}
}

// record journals the notes of a request that has succeeded, and returns the
// last that its answer must wait for.
func (st *step) record(notes []backup.Note) (last uint64) {
	j := &st.work.Journal
	for _, note := range notes {
		j.Append(st.batch, note)
		switch {
		case note.Epoch != 0:
			last = j.Last.Note
		case !note.Derived && !note.Rekeyed: // which matter only to a later erase, and that waits for them
			last, j.Shortened = j.Last.Note, j.Last.Note
		}
	}
	return last
}

// noteBehind returns a note that is no earlier than any of the request's first attempt.
func (j *journal) noteBehind(req *wire.Request) uint64 {
	if req.Erases() {
		return j.Last.Note
	}
	return j.Shortened
}
