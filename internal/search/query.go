package search

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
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
	kinds := commonKinds()
	kinds.eachRun(query, func(run string, of kind) {
		if of == unspaced {
			terms = append(terms, unspacedTerms(kinds, run)...)
		} else if word := fold(run); slices.Contains(functionWords, word) {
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
// gives its pairs, and its Han characters, each of which may be a word too.
func unspacedTerms(kinds *kinds, run string) []string {
	var characters, pairs []string
	kinds.eachCharacter(run, func(character, pair string) {
		if characters = append(characters, character); pair != "" {
			pairs = append(pairs, pair)
		}
	})
	switch len(pairs) {
	case 0:
		return characters
	case 1:
		return pairs
	}
	return append(pairs, slices.DeleteFunc(characters, func(c string) bool { return !unicode.Is(unicode.Han, firstRune(c)) })...)
}

// A sieve rules out most words by how they begin, which costs far less than to
// fold and stem them.
type sieve struct {
	seconds [utf8.RuneSelf]uint32 // for a first ASCII character, a set of second ones
	firsts  [1 << 12]bool         // by the low bits of any first character
}

// either gives both cases of an ASCII letter the same bit.
func either(second byte) uint32 { return 1 << (second % 32) }

func (s *sieve) add(term string) {
	s.firsts[int(firstRune(term))%len(s.firsts)] = true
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

// passesASCII takes a word as it was written.
func (s *sieve) passesASCII(word string) bool {
	return s.seconds[word[0]]&either(word[min(1, len(word)-1)]) != 0
}

// passes takes a folded word or a character.
func (s *sieve) passes(word string) bool { return s.firsts[int(firstRune(word))%len(s.firsts)] }
