package shard

import (
	"cmp"
	"encoding/json"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/wire"
)

// A catchUp is how far a repaired shard has come with the notes that it has missed. It goes through their owners by place,
// and through each owner's rows in batches, since a note has only a hash of what it covers. It is never changed in place.
type catchUp struct {
	Notes     uint64         `json:"notes"` // that are stored
	At        barrier.Cursor `json:"at"`    // the last owner that was begun, which is done if it has no revision
	Corrected []memory.Hash  `json:"corrected,omitempty"`
	Fork      uint64         `json:"fork,omitzero"` // the note that tells a restore of the repair
}

// The size of a batch.
const catchUpOwners, catchUpRows = 64, 1024

// missedKey lies among the journal's, far beyond any that it uses.
func (s *State) missedKey(i uint64) []byte { return layout.JournalNote(s.id, 1<<62+i) }

// keepMissed starts the pass again if one is under way. To go through a note twice changes nothing.
func (st *step) keepMissed(notes []backup.Note) {
	next := new(catchUp)
	if st.Repairing() {
		next.Notes = st.work.CatchUp.Notes
	}
	for _, note := range notes {
		if note.IsAboutAnOwner() {
			st.batch.Set(st.missedKey(next.Notes), wire.JSON(note))
			next.Notes++
		}
	}
	st.work.CatchUp = next
}

// MissedNotes returns what NextCatchUp needs throughout a repair.
func (s *State) MissedNotes(r kv.Reader) ([]backup.Note, error) {
	notes := make([]backup.Note, s.work.CatchUp.Notes)
	for i := range notes {
		if err := json.Unmarshal(r.Get(s.missedKey(uint64(i))), &notes[i]); err != nil {
			return nil, err
		}
		if notes[i].Escort != nil { // which each batch of its owner's rows would log again
			notes[i].Escort = &backup.Escort{Stored: uint64(i) + 1}
		}
	}
	slices.SortStableFunc(notes, func(a, b backup.Note) int { return a.Place.Compare(b.Place) })
	return notes, nil
}

// NextCatchUp returns the entry for the next batch.
func (s *State) NextCatchUp(missed []backup.Note) *wire.Entry {
	missed = missed[sort.Search(len(missed), func(i int) bool { return !s.work.CatchUp.hasDone(missed[i].Place) }):]
	end := 0
	for range catchUpOwners {
		end += len(ofFirstOwner(missed[end:]))
	}
	return wire.JSONEntry(wire.RepairEntry, repairChange{Notes: missed[:end], Last: end == len(missed)})
}

func (c *catchUp) hasDone(place memory.Hash) bool {
	return place.Compare(c.At.Place) < 0 || place == c.At.Place && c.At.Revision == 0
}

func ofFirstOwner(notes []backup.Note) []backup.Note {
	return notes[:sort.Search(len(notes), func(i int) bool { return notes[i].Place != notes[0].Place })]
}

func (st *step) catchUp(batch *repairChange, outcome *Outcome) error {
	pass, v := new(*st.work.CatchUp), st.edit()
	st.work.CatchUp = pass
	v.Allow(catchUpRows)
	rest := batch.Notes
	for len(rest) > 0 {
		notes := ofFirstOwner(rest)
		if err := st.catchUpOwner(v.Owner(notes[0].Place), notes, pass); err != nil {
			return err
		}
		if pass.At.Revision != 0 {
			break
		}
		rest = rest[len(notes):]
	}
	if len(rest) == 0 && batch.Last {
		st.batch.DeleteSpan(kv.Span{Start: st.missedKey(0), End: st.missedKey(pass.Notes + 1)})
		st.work.CatchUp = nil
	}
	outcome.Rows = v.Worked()
	return st.settle(v)
}

func (st *step) catchUpOwner(o *barrier.Owner, notes []backup.Note, pass *catchUp) error {
	if pass.hasDone(o.Place()) {
		return nil
	}
	owner, err := backup.NewCatchUp(o, notes)
	if err != nil {
		return err
	}
	if pass.At.Place != o.Place() {
		pass.At, pass.Corrected = barrier.Cursor{Place: o.Place()}, nil
		st.adoptErases(o, notes)
		if err := owner.Begin(st.batch); err != nil {
			return err
		}
	}
	correct := func(corrections []backup.Note) {
		for _, correction := range corrections {
			st.work.Journal.Correct(st.batch, correction)
			pass.Corrected = append(slices.Clip(pass.Corrected), correction.Scope)
		}
	}
	// An owner's erase has hidden every row already, and left it to the sweeper.
	if !slices.ContainsFunc(notes, func(note backup.Note) bool { return erasesOwner(o, &note) }) {
		pass.At.Revision = o.Visit(o.All(cmp.Or(pass.At.Revision, barrier.Newest)), func(row *barrier.Row) { correct(owner.Row(row)) })
	}
	if pass.At.Revision == 0 {
		if err := st.adoptEscorts(owner, notes, correct); err != nil {
			return err
		}
		for _, correction := range owner.End(pass.Corrected) {
			st.work.Journal.Correct(st.batch, correction)
		}
	}
	o.Save()
	st.work.Erased = st.work.Erased || o.Unfinished()
	return nil
}

func (st *step) adoptEscorts(owner *backup.CatchUp, notes []backup.Note, correct func([]backup.Note)) error {
	for _, note := range slices.Backward(notes) {
		if note.Escort == nil {
			continue
		}
		var stored backup.Note
		if err := json.Unmarshal(st.batch.Get(st.missedKey(note.Escort.Stored-1)), &stored); err != nil {
			return err
		}
		corrections, err := owner.Adopt(stored.Escort, st.rules.Repair.LostAfter)
		if err != nil {
			return err
		}
		correct(corrections)
	}
	return nil
}

func erasesOwner(o *barrier.Owner, note *backup.Note) bool {
	return note.Epoch != 0 && note.Scope == erase.Scope(o.Hasher, o.Place(), memory.Namespace{}, "")
}

// adoptErases raises the owner's epoch, and leaves the evidence that receipts, guards and rollbacks go by.
func (st *step) adoptErases(o *barrier.Owner, notes []backup.Note) {
	before := o.Epoch()
	for _, note := range notes {
		if note.Epoch <= o.Epoch() {
			continue
		}
		o.AdoptErase(erase.Evidence{Time: note.Time, Scope: note.Scope}, st.openMigration())
		st.rememberErase(o, note.Scope)
		if erasesOwner(o, &note) {
			o.EraseOwner()
			imports.EvidenceOf(st.rules, st.batch, o).ForgetFormerOwners(st.batch, nil)
		}
	}
	if o.Epoch() > before {
		st.noteErase()
		st.rememberMissedErases(o.Place(), before, o.Epoch())
	}
}
