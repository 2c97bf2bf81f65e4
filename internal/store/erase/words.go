package erase

import "github.com/lanternway/lethe/internal/base/memory"

// A Word is a deadline, with the time at which it was given, on the clock of the cluster that gave it.
type Word struct{ At, Deadline memory.Time }

// Words are the evidence of the deadlines that a thread has been given. One write moves them for all
// its records, and leaves nothing under the others' names. A restore also makes some for single names.
type Words struct {
	Last Word
	Here bool // a write here gave the last, and not a line

	Ended  memory.Time // when the thread last ended, with lines in it, by a word that was given here
	Lapsed memory.Time // the At of the last word of a line that has run out
	Since  memory.Time // the earliest put of the lines that it has had since it last ended, or zero
}

// WordsScope is where the Words of a lifetime's or a name's scope are kept.
func WordsScope(scope memory.Hash) memory.Hash {
	scope[len(scope)-1] ^= 0xff
	return scope
}

// RunOut notes that the thread has ended, if the last word's deadline has passed.
func (w *Words) RunOut(now memory.Time) {
	switch {
	case w.Last.Deadline > now:
		return
	case !w.Here:
		w.Lapsed = w.Last.At
	case w.Since != 0:
		w.Ended = max(w.Ended, w.Last.Deadline, w.Last.At)
	}
	w.Since = 0
}

// Hear makes a word the last. It so follows all others, also if those came from a clock that is ahead.
func (w *Words) Hear(word Word, here bool) {
	w.Last, w.Here = Word{max(word.At, w.Last.At), word.Deadline}, here
}

// Stored is their form in a shard and in a backup, which so keep them like all evidence of imports.
func (w *Words) Stored() *Imported {
	fate := LeftAlone
	if w.Here {
		fate = Rewritten
	}
	return &Imported{UpdatedAt: w.Last.At, ExportedAt: w.Last.Deadline, Dated: w.Ended, Sequel: Sequel{Fate: fate, WrittenAt: w.Since, RenewedAt: w.Lapsed}}
}

// Words undoes Stored. Nil has the zero Words.
func (i *Imported) Words() Words {
	if i == nil {
		return Words{}
	}
	return Words{Last: Word{i.UpdatedAt, i.ExportedAt}, Here: i.Fate == Rewritten, Ended: i.Dated, Lapsed: i.RenewedAt, Since: i.WrittenAt}
}
