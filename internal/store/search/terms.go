package search

import (
	"hash/maphash"
	"sync/atomic"
)

// A Term stands for a word's stem, or for one or two unspaced characters. It is a hash under
// a key that never leaves the process, so no caller can make two agree, and it shows no text.
type Term uint64

var termKey, wordKey = maphash.MakeSeed(), maphash.MakeSeed()

func termOf(text string) Term { return Term(maphash.String(termKey, text)) }

// Terms returns the distinct ones that a query looks for, in the order in which a score adds them up.
func Terms(query string) (terms []Term) {
	for _, text := range queryTerms(query) {
		terms = append(terms, termOf(text))
	}
	return terms
}

// knownWords has the terms of the words that were lately met, since folding and stemming
// take thirty times as long as hashing.
var knownWords [1 << 17]knownWord

// A knownWord needs no lock: its halves fit a word only if one writer has written both.
type knownWord struct{ term, check atomic.Uint64 }

// A word is one as it was written.
type word struct {
	text string
	hash uint64
}

func newWord(text string) word { return word{text, maphash.String(wordKey, text)} }

// appendTerms takes many words at once, so that the processor waits for their places in memory side by side.
func appendTerms(terms []Term, words []word) []Term {
	for _, w := range words {
		known := &knownWords[w.hash%uint64(len(knownWords))]
		term := known.term.Load()
		if known.check.Load() != term^w.hash {
			term = uint64(termOf(stem(fold(w.text))))
			known.term.Store(term)
			known.check.Store(term ^ w.hash)
		}
		terms = append(terms, Term(term))
	}
	return terms
}
