package search

import (
	"math/bits"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"
	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Splitter finds the terms in the strings and numbers of JSON values.
// The names of fields are no part of the text.
type Splitter struct {
	alphabet *alphabet
	wanted   map[Term]int32 // a query's terms and their numbers, or nil for all terms
	sieve    *sieve         // likewise
	pace     Pace

	// Of the value that is being split.
	length uint32
	terms  []Term
	words  []word // whose terms are yet to be looked up
	passed []int  // scratch
}

// NewSplitter returns one that finds the terms of a query or, if that is empty, all terms.
func NewSplitter(pace Pace, query string) *Splitter {
	s := &Splitter{alphabet: commonAlphabet()}
	if query != "" {
		s = splitterFor(queryTerms(query))
	}
	s.pace = pace
	return s
}

func splitterFor(terms []string) *Splitter {
	s := &Splitter{alphabet: commonAlphabet(), wanted: map[Term]int32{}, sieve: new(sieve)}
	for i, term := range terms {
		s.wanted[termOf(term)] = int32(i)
		s.sieve.add(term)
	}
	return s
}

// Split returns each occurrence of a term in a value, which is valid JSON, and its length in
// words. The terms are valid until the next call.
func (s *Splitter) Split(value []byte) (_ []Term, length uint32) {
	s.length, s.terms = 0, s.terms[:0]
	s.json(unsafe.String(unsafe.SliceData(value), len(value)))
	s.lookUp()
	return s.terms, s.length
}

func (s *Splitter) json(value string) {
	for i := 0; i < len(value); {
		end := i + 1
		switch b := value[i]; {
		case b == '"':
			end = memory.EndOfString(value, i)
			if !namesField(value[end:]) {
				s.text(unescaped(value[i:end]))
			}
		case isDigit(b):
			for end < len(value) && (isDigit(value[end]) || value[end] == '.') {
				end++
			}
			s.text(value[i:end])
		}
		i = end
	}
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

// unescaped may leave the quotes, which are no part of a word.
func unescaped(literal string) string {
	if strings.IndexByte(literal, '\\') < 0 {
		return literal
	}
	return stringOf(gjson.Parse(literal))
}

func namesField(rest string) bool {
	for len(rest) > 0 && rest[0] <= ' ' {
		rest = rest[1:]
	}
	return len(rest) > 0 && rest[0] == ':'
}

// text is where a search spends its time, so each kind of script has its own loop.
func (s *Splitter) text(text string) {
	for text != "" {
		plain := asciiPrefix(text)
		for plain > 0 && plain < len(text) && s.isASCIILetter(text[plain-1]) {
			plain-- // that word may go on
		}
		s.ascii(text[:plain])
		text = s.beyondASCII(text[plain:])
	}
}

func (s *Splitter) isASCIILetter(b byte) bool {
	return b < utf8.RuneSelf && s.alphabet.kinds[b] == spaced
}

// ascii takes no branch at the ends of words, which a processor cannot foresee,
// unless the sieve passes one.
func (s *Splitter) ascii(text string) {
	var inWord uint64
	for at := 0; at < len(text); at += 64 {
		block := text[at:]
		letters := lettersOf(block)
		starts, passed := letters&^(letters<<1|inWord), uint64(0)
		inWord = letters >> 63
		if s.length += uint32(bits.OnesCount64(starts)); s.sieve == nil {
			starts, passed = 0, starts
		}
		for ; starts != 0; starts &= starts - 1 {
			i := bits.TrailingZeros64(starts)
			passed |= uint64(s.sieve.passesASCII(block[i], block[min(i+1, len(block)-1)])) << i
		}
		for ; passed != 0; passed &= passed - 1 {
			start := bits.TrailingZeros64(passed)
			end := start + bits.TrailingZeros64(^(letters >> start))
			for end >= 64 && end < len(block) && s.isASCIILetter(block[end]) {
				end++
			}
			s.word(block[start:end])
		}
	}
}

// beyondASCII counts up to the next word that follows a separator and starts in
// ASCII, and returns the text from there.
func (s *Splitter) beyondASCII(text string) (rest string) {
	for text != "" {
		switch r, size := utf8.DecodeRuneInString(text); s.alphabet.kind(r) {
		case spaced:
			text = s.spacedRun(text)
		case unspaced:
			text = s.unspacedRun(text)
		default:
			if text = text[size:]; text != "" && s.isASCIILetter(text[0]) {
				return text
			}
		}
	}
	return ""
}

// spacedRun counts the word at the start of the text, and returns what follows.
func (s *Splitter) spacedRun(text string) (rest string) {
	end := 0
	for {
		r, size := twoBytes(text[end:]), 2
		if r == 0 {
			r, size = utf8.DecodeRuneInString(text[end:])
		}
		if kind := s.alphabet.kind(r); kind != spaced && kind != mark {
			break
		}
		end += size
	}
	if s.length++; s.sieve.passesWord(text[:end]) && s.pace.Allows(pieceWeight*end) {
		s.word(text[:end])
	}
	return text[end:]
}

// unspacedRun counts the characters at the start of the text, and returns what
// follows. Most runs are normal as they stand, and have no marks.
func (s *Splitter) unspacedRun(text string) (rest string) {
	end, passed := 0, s.passed[:0]
	for ; s.alphabet.whole[threeBytes(text[end:])]; end += 3 {
		if s.sieve.passes(rune(threeBytes(text[end:]))) {
			passed = append(passed, end)
		}
	}
	s.passed = passed
	if next := s.alphabet.kind(firstRune(text[end:])); next == unspaced || next == mark {
		return s.unusualRun(text)
	}
	s.length += uint32(end / 3)
	s.noun(text[:end])
	for _, start := range passed {
		if s.add(termOf(text[start : start+3])); start+3 < end {
			s.add(termOf(text[start : start+6]))
		}
	}
	return text[end:]
}

// unusualRun is unspacedRun for any characters.
func (s *Splitter) unusualRun(text string) (rest string) {
	a, size := s.alphabet, len(text)
	for i, r := range text {
		if kind := a.kind(r); kind != unspaced && kind != mark {
			size = i
			break
		}
	}
	run := s.inPieces(text[:size], a.normal)
	s.noun(run)
	for start, r := range run {
		if start > 0 && a.kind(r) == mark {
			continue
		}
		if s.length++; s.sieve.passes(r) {
			end := a.endOfCharacter(run, start)
			if s.add(termOf(run[start:end])); end < len(run) {
				s.add(termOf(run[start:a.endOfCharacter(run, end)]))
			}
		}
	}
	return text[size:]
}

func (s *Splitter) noun(run string) {
	if !s.sieve.passes(firstRune(run)) {
		return
	}
	if noun, ok := shortNoun(run); ok {
		s.add(termOf(noun))
	}
}

func (s *Splitter) word(text string) {
	if len(text) > maxStemmedBytes {
		s.add(termOf(stem(s.inPieces(text, fold))))
	} else if s.words = append(s.words, newWord(text)); len(s.words) == 64 {
		s.lookUp()
	}
}

func (s *Splitter) lookUp() {
	found := appendTerms(s.terms, s.words)
	s.terms, s.words = found[:len(s.terms)], s.words[:0]
	for _, term := range found[len(s.terms):] {
		s.add(term)
	}
}

// Unicode's normal forms can take a second for one value, and a value can be one word.
const pieceBytes, pieceWeight = 16 << 10, 4

// inPieces converts a run at the Splitter's pace, and stops short once that ends.
func (s *Splitter) inPieces(run string, convert func(string) string) string {
	if isASCII(run) {
		return convert(run)
	}
	var pieces []string
	for run != "" {
		end := min(len(run), pieceBytes)
		for end < len(run) && !s.beginsPiece(run[end:]) {
			end++
		}
		if !s.pace.Allows(pieceWeight * end) {
			break
		}
		pieces, run = append(pieces, convert(run[:end])), run[end:]
	}
	return strings.Join(pieces, "")
}

// beginsPiece reports whether a text is converted in the same way whatever comes before it.
func (s *Splitter) beginsPiece(text string) bool {
	if !utf8.RuneStart(text[0]) || s.alphabet.kind(firstRune(text)) == mark {
		return false
	}
	first := norm.NFKC.PropertiesString(text)
	parts := first.Decomposition() // some jamo join what comes before only once they are decomposed
	return first.BoundaryBefore() && (parts == nil || norm.NFKC.Properties(parts).BoundaryBefore())
}

func (s *Splitter) add(term Term) {
	if s.wanted != nil {
		if _, wanted := s.wanted[term]; !wanted {
			return
		}
	}
	s.terms = append(s.terms, term)
}
