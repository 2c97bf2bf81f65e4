package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// An owner is all that a restore knows of one, by which it judges each of its items.
type owner struct {
	*history
	closing   closing
	openNames []int

	// What its notes add to the evidence of imports.
	lost      erase.Imported              // for erase.LostCopies, or zero
	shortened map[memory.Hash]memory.Time // by scope, the last time
	words     lostWords

	// The increments have its writes up to a time. The history and the words leave their notes out. But a cluster keeps
	// evidence only of what was imported, and a restored one must also keep out the lost one's own exports.
	reached  memory.Time
	allNotes []Note
	allWords lostWords

	// From its changes.
	replacedUntil map[memory.Name]memory.Time // by its escorts: no older record of the name lives longer
	later         hindsight
	laterWords    map[memory.Hash]erase.Words // their evidence for the scopes of allWords
	revision      uint64                      // the last
	tally         wire.Tally                  // of the records that they have added
}

// weight is about the memory that it takes apart from its notes, in units of 100 bytes.
func (o *owner) weight() int {
	const bare = 8
	return bare + len(o.chapters) + len(o.replacedUntil) + len(o.later.fates) + len(o.later.lifetimes) + len(o.later.imported)
}

func (o *owner) hasWriteOf(note Note) bool { return note.Time <= o.reached && note.standsInForAWrite() }

// evidenceOfImports returns the items that the notes give rise to. The owner's own must be loaded after them.
func (o *owner) evidenceOfImports(version5 bool) (items []item) {
	if o.lost.UpdatedAt != 0 {
		items = append(items, item{kind: importsItem, place: o.place}, // or no backup would look for it
			item{kind: importedItem, place: o.place, scope: erase.LostCopies, imported: o.lost})
	}
	for i, scope := range o.allWords.scopes {
		if i == 0 {
			items = append(items, item{kind: importsItem, place: o.place, imports: erase.Imports{First: o.allWords.notes[scope][0].heard}})
		}
		items = append(items, o.allWords.after(o.place, scope, erase.Words{}))
	}
	return o.appendShortened(items, version5)
}

// keepWords is given each item of the changes that is loaded.
func (o *owner) keepWords(it *item) {
	if it.kind == sequelItem && o.allWords.notes[it.scope] != nil {
		put(&o.laterWords, it.scope, it.imported.Words())
	}
}

// evidenceBeside is for a line that was imported after a write here had shortened its name, and that may be older than
// what ended then. Its own evidence must stand, or its source could not renew it. So the shortening becomes the name's word.
func (o *owner) evidenceBeside(line *item, importedAt memory.Time) (_ item, needed bool) {
	shortenedAt, scope := o.shortened[line.scope], erase.WordsScope(line.scope)
	followsShortening := line.kind == sequelItem && line.imported.Fate != erase.Rewritten && shortenedAt != 0 && shortenedAt < importedAt
	if !followsShortening || slices.ContainsFunc(o.allWords.notes[scope], func(word lostWord) bool { return word.heard == shortenedAt }) {
		return item{}, false
	}
	words := o.allWords.heard(scope, erase.Words{})
	words.Hear(erase.Word{At: shortenedAt, Deadline: shortenedAt}, true)
	return wordsItem(o.place, scope, words), true
}

// evidenceOfEnds follows all changes, and replaces the words of each thread that has ended after a shortening here.
// No note tells of that end, and the lost cluster kept no words of a thread before its first line.
func (o *owner) evidenceOfEnds() (items []item) {
	for _, scope := range o.allWords.scopes {
		shared := o.later.lifetimes[erase.WordsScope(scope)]
		if shared == nil {
			continue
		}
		end := shared.lastEnd(o.reached)
		if !slices.ContainsFunc(o.allWords.notes[scope], func(word lostWord) bool { return word.here && word.heard <= end }) {
			continue
		}
		words, has := o.laterWords[scope]
		if !has {
			words = o.allWords.heard(scope, erase.Words{})
		}
		words.Ended = max(words.Ended, end)
		items = append(items, wordsItem(o.place, scope, words))
	}
	return items
}

// updateEvidence adds what the notes say to an item of evidence, and reports false if one from them has taken its place.
// The item was written at a logged time, or is of the snapshot.
func (o *owner) updateEvidence(it *item, written memory.Time) (stands bool) {
	shortenedAt := o.shortened[it.scope]
	wasShortened := shortenedAt != 0 && (it.kind == importedItem || it.kind == sequelItem)
	wentOnHere := it.imported.Fate == erase.Rewritten || written < shortenedAt // a put after a copy's end leaves its fate as it was
	switch {
	case it.kind == importedItem && it.scope == erase.LostCopies: // of an earlier restore, which still counts
		it.imported.UpdatedAt, it.imported.Revision = max(it.imported.UpdatedAt, o.lost.UpdatedAt), max(it.imported.Revision, o.lost.Revision)
	case wasShortened && shortenedAt > o.reached: // the note is newer
		return false
	case wasShortened && wentOnHere && it.imported.WrittenAt < shortenedAt:
		// What was written here since the import may have been exported. The line's time of its put would hide the later time.
		it.imported.UpdatedAt, it.imported.WrittenAt = max(it.imported.UpdatedAt, shortenedAt-1), 0
	case it.kind == sequelItem && o.words.notes[it.scope] != nil:
		*it = o.words.after(it.place, it.scope, it.imported.Words())
	}
	return true
}

func lostCopies(notes []Note) (lost erase.Imported) {
	imported, renames := false, uint64(0)
	for _, note := range notes {
		if imported, renames = imported || note.Rekeyed, max(renames, note.Renames); imported && note.Epoch != 0 {
			lost = erase.Imported{UpdatedAt: note.Time, Revision: renames}
		}
	}
	return lost
}

// appendShortened keeps out the lines that are older than a write which brought their
// record's deadline forward, or gave it a source or a thread that may have ended it. They may have
// been imported since the backup, and the evidence of that is lost.
func (o *owner) appendShortened(items []item, version5 bool) []item {
	first, cut := true, map[memory.Hash]bool{}
	for _, note := range slices.Backward(o.allNotes) {
		if note.movesThread() {
			if cut[note.Scope] = true; !version5 {
				continue
			}
		}
		if ends := note.Deadline != 0 || note.erasedByHeir || note.Joins() && note.Scope != note.Lifetime && cut[note.Lifetime]; !ends || o.shortened[note.Scope] != 0 {
			continue
		}
		if first {
			items = append(items, item{kind: importsItem, place: note.Place, imports: erase.Imports{First: note.Time}})
		}
		put(&o.shortened, note.Scope, note.Time)
		first = false
		items = append(items, item{kind: importedItem, place: note.Place, scope: note.Scope, imported: erase.Imported{UpdatedAt: note.Time - 1}})
	}
	return items
}
