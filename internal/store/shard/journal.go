package shard

import (
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/wire"
)

func (st *step) beginNotes(o *barrier.Owner) journal.Notes {
	return st.work.Journal.Begin(o, st.StoreFence(), st.time, st.work.Copying.Kept)
}

func (st *step) noteEra() { st.work.Journal.NoteEra(st.batch, st.time, st.rules, st.rules.Range, 0) }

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
	st.noteEra()
	j.HoldAt(before.rules, before.work.Migration.Progress)
}

func (st *step) splitJournal(child *step, kept wire.Range) {
	if j := &st.work.Journal; j.On() {
		j.NoteEra(st.batch, st.time, st.rules, kept, child.id)
		child.work.Journal = j.ForChild(child.id)
		child.noteEra()
	}
}

// Journaled returns the shard as package journal sees it.
func (s *State) Journaled() journal.Shard {
	return journal.Shard{Journal: &s.work.Journal, Rules: s.rules, Time: s.time, MigrationStep: s.work.Migration.Step}
}
