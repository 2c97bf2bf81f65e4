package search

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// functionWords give an English question its form and say nothing of its
// subject. Rarity cannot tell: among statements, "what" and "did" are rare.
var functionWords = strings.Fields(`
	a about am an and any are as at be been being but by can could d did do does doing for from
	had has have having he her hers him his how i if in into is it its ll m me might my of on or our
	re s she should so some t than that the their them then there these they this those to
	us ve was we were what when where which who whom whose why will with would you your`)

// queryTerms returns the distinct terms to look for, sorted. Function words
// count only in a query that has nothing else.
func queryTerms(query string) []string {
	var terms, spare []string
	alphabet := commonAlphabet()
	alphabet.eachRun(query, func(run string, of kind) {
		if of == unspaced {
			terms = append(terms, unspacedTerms(alphabet, alphabet.normal(run))...)
		} else if word := fold(run); slices.Contains(functionWords, word) && isASCII(norm.NFKC.String(unhyphenated(run))) { // "thé" is none
			spare = append(spare, stem(word))
		} else {
			terms = append(terms, stem(word))
		}
	})
	if len(terms) == 0 {
		terms = spare
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

// unspacedTerms takes a run of one or two characters for a word. A longer one
// gives its pairs of characters, which stand in for the words that only a
// dictionary could find, and its Han characters, each of which may be a word too.
func unspacedTerms(a *alphabet, run string) []string {
	var characters, pairs []string
	for start := 0; start < len(run); {
		end := a.endOfCharacter(run, start)
		if characters = append(characters, run[start:end]); end < len(run) {
			pairs = append(pairs, run[start:a.endOfCharacter(run, end)])
		}
		start = end
	}
	noun, isNoun := shortNoun(run)
	switch {
	case isNoun && len(pairs) > 0:
		return append(pairs, noun)
	case len(pairs) == 0:
		return characters
	case len(pairs) == 1:
		return pairs
	}
	return append(pairs, slices.DeleteFunc(characters, func(c string) bool { return !unicode.Is(unicode.Han, firstRune(c)) })...)
}

// A sieve rules out most words by how they begin, which costs far less than to
// find their terms. A nil one passes all.
type sieve struct {
	seconds [utf8.RuneSelf]uint32 // for a first ASCII character, a set of second ones
	firsts  [1 << 12]bool         // by the low bits of a first character, or of its initial
	// For terms that start beyond ASCII, by the low bits of the first initial, a set of second ones.
	pairs  [1 << 8]uint32
	recent [1 << 8]letter
}

// A letter is what the sieve has found out about a spaced character.
type letter struct {
	written, initial rune
	// Folding makes it one character beyond ASCII, and never joins it to the one before.
	steady bool
}

// either gives both cases of an ASCII letter the same bit.
func either(second byte) uint32 { return 1 << (second % 32) }

func (s *sieve) add(term string) {
	first := firstRune(term)
	s.firsts[int(first)%len(s.firsts)], s.firsts[int(initial(first))%len(s.firsts)] = true, true
	if first >= utf8.RuneSelf {
		seconds := ^uint32(0)
		if _, size := utf8.DecodeRuneInString(term); size < len(term) {
			seconds = either(byte(initial(firstRune(term[size:]))))
		}
		s.pairs[byte(initial(first))] |= seconds
	}
	if term == "" || !isASCII(term) {
		return
	}
	seconds := ^uint32(0)
	if len(term) > 1 {
		seconds = either(term[1]) | either('y') // the stem of "dying" is "die"
	}
	s.seconds[term[0]] |= seconds
	s.seconds[unicode.ToUpper(rune(term[0]))] |= seconds
}

// passesASCII takes a word's first two bytes as they were written, and returns 1 or 0.
func (s *sieve) passesASCII(first, second byte) uint32 {
	return s.seconds[first%utf8.RuneSelf] >> (second % 32) & 1
}

// passesWord takes any spaced word as it was written.
func (s *sieve) passesWord(word string) bool {
	if s == nil {
		return true
	}
	r, size := utf8.DecodeRuneInString(word)
	first := s.letter(r)
	if first.initial >= 0x600 && unicode.Is(unicode.Arabic, first.initial) {
		return true
	}
	if !s.passes(first.initial) {
		return false
	}
	if !first.steady || size == len(word) {
		return true
	}
	second := s.letter(firstRune(word[size:]))
	return !second.steady || s.pairs[byte(first.initial)]&either(byte(second.initial)) != 0
}

func (s *sieve) letter(r rune) letter {
	known := &s.recent[byte(r)]
	if known.written != r {
		*known = newLetter(r)
	}
	return *known
}

func newLetter(r rune) letter {
	folded := fold(string(r))
	single := utf8.RuneCountInString(folded) == 1 && fold(folded) == folded && initial(r) >= utf8.RuneSelf
	apart := classify(r) == spaced && classify(firstRune(folded)) == spaced && norm.NFC.PropertiesString(folded).BoundaryBefore()
	return letter{r, initial(r), single && apart}
}

func (s *sieve) passes(first rune) bool { return s == nil || s.firsts[int(first)%len(s.firsts)] }

// initial is what a letter has in common with the start of every term that a
// word which starts with it can have.
func initial(letter rune) rune { return firstRune(norm.NFD.String(fold(string(letter)))) }
