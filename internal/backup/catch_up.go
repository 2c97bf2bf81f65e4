package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A CatchUp takes one owner's rows through the notes that a repair's survivor has missed, as a restore takes a backup's.
// Names and policies must have stood still meanwhile.
//
// Some notes spare a record: an extension, or a put that drops a source. The survivor has lost those writes, so its record
// may end sooner than the journal says, and a later restore would bring it back. So each such note gets a correction.
type CatchUp struct {
	owner     *barrier.Owner
	history   *history
	closing   closing
	openNames []int
	words     lostWords
	copies    erase.Imported
	sparing   []Note
}

func (n *Note) spares() bool { return n.Until != 0 || n.Anew }

// NewCatchUp takes all the owner's missed notes, in order.
func NewCatchUp(o *barrier.Owner, notes []Note) (c *CatchUp, err error) {
	c = &CatchUp{owner: o, sparing: slices.DeleteFunc(slices.Clone(notes), func(n Note) bool { return !n.spares() })}
	escorted := slices.ContainsFunc(notes, func(n Note) bool { return n.Escort != nil })
	c.closing, c.openNames, notes = takeClosing(slices.Clone(notes))
	c.words, notes = takeWords(notes)
	c.copies = lostCopies(notes)

	rules := o.View().Rules
	only := &era{Era: Era{Range: rules.Range, Rules: wire.Rules{Fences: memory.Versions{Store: rules.StoreFence}}}, rules: *rules}
	if c.history, err = newHistory(o.Place(), []*era{only}, notes, nil); err != nil {
		return nil, err
	}
	c.history.escorted = escorted
	_, err = c.history.epochAfter(min(o.Epoch(), c.history.firstEpoch)) // an earlier batch may have raised it
	return c, err
}

// Begin closes or reopens the owner, and keeps imports from undoing what the notes have ended.
func (c *CatchUp) Begin(b kv.Batch) error {
	o, place := c.owner, c.owner.Place()
	switch c.closing {
	case closedSince:
		o.Close()
	case reopenedSince:
		o.Reopen()
	case asInBackup:
	}
	for _, givenBy := range c.openNames {
		o.OpenName(givenBy)
	}

	var items []item
	if c.copies.UpdatedAt != 0 {
		items = append(items, item{kind: importsItem, place: place}, item{kind: importedItem, place: place, scope: erase.LostCopies, imported: c.copies})
	}
	for _, scope := range c.words.scopes {
		var words erase.Words
		if stored := b.Get(layout.Imported(place, scope)); stored != nil {
			var known erase.Imported
			if err := codec.Decode(stored, &known); err != nil {
				return err
			}
			words = known.Words()
		}
		items = append(items, item{kind: importsItem, place: place, imports: erase.Imports{First: c.words.notes[scope][0].heard}}, c.words.after(place, scope, words))
	}
	items = (&owner{history: c.history, allNotes: c.history.notes}).appendShortened(items, false)

	var encoded []byte
	hasSummary := b.Get(layout.Imports(place)) != nil
	for _, it := range items {
		if it.kind != importsItem || !hasSummary {
			encoded = codec.Append(encoded, &it)
		}
		hasSummary = hasSummary || it.kind == importsItem
	}
	return Store(b, o.View(), encoded)
}

// Row deletes a row that the notes have ended, or gives it their deadline. It returns the corrections for one that lives on.
func (c *CatchUp) Row(row *barrier.Row) (corrections []Note) {
	o, h, chapter := c.owner, c.history, &c.history.chapters[0]
	live, alive := o.Reap(row)
	if !alive {
		o.Skip()
		return nil
	}
	record := live.Outline()
	if h.erased(&record, chapter) {
		o.Delete(row, barrier.Erased)
		return nil
	}
	if chapter.deadlines == nil && c.sparing == nil {
		o.Skip()
		return nil
	}

	deadlines, scopes := h.spanOf(&record), h.scopesOf(&record, chapter)
	h.live(&deadlines, chapter, scopes)
	if deadlines.give(&record); record.ExpiresAt <= o.Now {
		o.End(row)
		return nil
	}
	live.CutTo(&record)
	return c.correct(&record, scopes)
}

// Adopt follows the last Row, and stores the records of an escort that were written after a time and have lived on.
// The newest escort comes first. It returns their corrections.
func (c *CatchUp) Adopt(escort *Escort, lostAfter memory.Time) (corrections []Note, _ error) {
	h, chapter := c.history, &c.history.chapters[0]
	records, err := escort.records()
	for i := 0; i < len(records) && err == nil; i++ {
		record := &records[i]
		if record.UpdatedAt <= lostAfter || h.erased(record, chapter) {
			continue
		}
		deadlines, scopes := h.spanOf(record), h.scopesOf(record, chapter)
		if deadlines.from = h.after(escort.Time); chapter.deadlines != nil {
			h.live(&deadlines, chapter, scopes)
			deadlines.give(record)
		}
		if c.owner.AdoptLost(record) {
			corrections = append(corrections, c.correct(record, scopes)...)
		}
	}
	return corrections, err
}

func (c *CatchUp) correct(record *barrier.Carried, scopes []memory.Hash) (corrections []Note) {
	o, h := c.owner, c.history
	for _, scope := range scopes {
		if !slices.ContainsFunc(c.sparing, func(n Note) bool { return n.Scope == scope }) {
			continue
		}
		deadline := Note{Time: o.Now, Place: h.place, Scope: scope, Until: int64(record.ExpiresAt)}
		if record.ExpiresWith != nil {
			deadline.Lifetime = o.LifetimeScope(h.place, *record.ExpiresWith)
		}
		corrections = append(corrections, deadline, Note{Time: o.Now, Place: h.place, Scope: scope, Derived: true, Anew: true, Sources: o.ScopesOf(record.Lineage)})
	}
	return corrections
}

// End returns the corrections for threads, and for the records that are not among those which Row has corrected.
func (c *CatchUp) End(corrected []memory.Hash) (corrections []Note) {
	o, done := c.owner, map[memory.Hash]bool{}
	for _, scope := range corrected {
		done[scope] = true
	}
	for _, note := range c.sparing {
		if done[note.Scope] {
			continue
		}
		done[note.Scope] = true
		ends := Note{Time: o.Now, Place: o.Place(), Scope: note.Scope, Deadline: o.Now}
		if note.Lifetime == note.Scope {
			ends.Lifetime, ends.Deadline = note.Scope, max(o.Now, min(o.DeadlineOfLifetime(note.Scope), memory.LastTime))
		}
		corrections = append(corrections, ends)
	}
	return corrections
}
