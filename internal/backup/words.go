package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// A NotedWord is an erase.Word in numbers, since no date stands for memory.UntilErased.
type NotedWord struct {
	At       int64 `json:"at"`
	Deadline int64 `json:"deadline"`
	Here     bool  `json:"here,omitzero"`
}

// lostWords are the notes of the deadlines that one owner's lines and threads were given since the
// backup. A restore adds them to the evidence that imports read, so that no older line undoes them.
type lostWords struct {
	scopes []memory.Hash // of that evidence, in the order of their first notes
	notes  map[memory.Hash][]lostWord
}

type lostWord struct {
	erase.Word
	heard memory.Time
	here  bool
}

// takeWords also returns the notes that bear on rows, in place.
func takeWords(notes []Note) (lostWords, []Note) {
	lost := lostWords{notes: map[memory.Hash][]lostWord{}}
	for _, note := range notes {
		if note.Word != nil {
			lost.add(note.Scope, lostWord{erase.Word{At: memory.Time(note.Word.At), Deadline: memory.Time(note.Word.Deadline)}, note.Time, note.Word.Here})
		} else if note.movesThread() {
			lost.add(note.Scope, lostWord{erase.Word{At: note.Time, Deadline: note.Deadline}, note.Time, true})
		}
	}
	return lost, slices.DeleteFunc(notes, func(note Note) bool { return note.Word != nil })
}

func (n *Note) movesThread() bool { return n.Deadline != 0 && n.Lifetime == n.Scope }

func (l *lostWords) add(scope memory.Hash, word lostWord) {
	scope = erase.WordsScope(scope)
	words := l.notes[scope]
	if words == nil {
		l.scopes = append(l.scopes, scope)
	}
	// A line that shortens a thread leaves both kinds of note in one entry.
	for ; len(words) > 0 && words[len(words)-1].heard == word.heard && words[len(words)-1].here != word.here; words = words[:len(words)-1] {
		if word.here {
			return
		}
	}
	l.notes[scope] = append(words, word)
}

// after returns the item of a scope whose evidence in the backup is given.
func (l *lostWords) after(place, scope memory.Hash, words erase.Words) item {
	return wordsItem(place, scope, l.heard(scope, words))
}

func (l *lostWords) heard(scope memory.Hash, words erase.Words) erase.Words {
	for _, word := range l.notes[scope] {
		words.RunOut(word.heard)
		if words.Hear(word.Word, word.here); words.Since == 0 {
			words.Since = 1 // it may have had any lines
		}
	}
	return words
}

func wordsItem(place, scope memory.Hash, words erase.Words) item {
	return item{kind: sequelItem, place: place, scope: scope, imported: *words.Stored()}
}
