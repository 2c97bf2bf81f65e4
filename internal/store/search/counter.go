package search

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"
	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A counter finds a query's terms in the strings and numbers of JSON values.
// The names of fields are no part of the text.
type counter struct {
	alphabet *alphabet
	terms    map[string]int32 // their numbers
	sieve    sieve
	known    map[string]int32 // the term of each word as it was written, or noTerm
	pace     Pace

	// Of the value that is being counted.
	length uint32
	counts []uint32  // by term
	found  []posting // the terms with a count
	passed []int     // scratch
}

const (
	noTerm        = -1
	maxKnownWords = 1 << 15
)

// A posting says how often a term occurs in a value.
type posting struct {
	term  int32
	count uint32
}

func newCounter(terms []string) *counter {
	c := &counter{alphabet: commonAlphabet(), terms: map[string]int32{}, known: map[string]int32{}, counts: make([]uint32, len(terms))}
	for i, term := range terms {
		c.terms[term] = int32(i)
		c.sieve.add(term)
	}
	return c
}

// count returns a value's postings, in the order of the terms, and its length in
// words. The postings are valid until the next call. The value is valid JSON.
func (c *counter) count(value []byte) (_ []posting, length uint32) {
	c.length, c.found = 0, c.found[:0]
	c.json(unsafe.String(unsafe.SliceData(value), len(value)))
	slices.SortFunc(c.found, func(a, b posting) int { return cmp.Compare(a.term, b.term) })
	for i := range c.found {
		p := &c.found[i]
		p.count, c.counts[p.term] = c.counts[p.term], 0
	}
	return c.found, c.length
}

func (c *counter) json(value string) {
	for i := 0; i < len(value); {
		end := i + 1
		switch b := value[i]; {
		case b == '"':
			end = memory.EndOfString(value, i)
			if !namesField(value[end:]) {
				c.text(unescaped(value[i:end]))
			}
		case isDigit(b):
			for end < len(value) && (isDigit(value[end]) || value[end] == '.') {
				end++
			}
			c.text(value[i:end])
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
func (c *counter) text(text string) {
	for text != "" {
		plain := asciiPrefix(text)
		for plain > 0 && plain < len(text) && c.isASCIILetter(text[plain-1]) {
			plain-- // that word may go on
		}
		c.ascii(text[:plain])
		text = c.beyondASCII(text[plain:])
	}
}

func (c *counter) isASCIILetter(b byte) bool {
	return b < utf8.RuneSelf && c.alphabet.kinds[b] == spaced
}

// ascii takes no branch at the ends of words, which a processor cannot foresee,
// unless the sieve passes one.
func (c *counter) ascii(text string) {
	var inWord uint64
	for at := 0; at < len(text); at += 64 {
		block := text[at:]
		letters := lettersOf(block)
		starts, passed := letters&^(letters<<1|inWord), uint64(0)
		inWord = letters >> 63
		for c.length += uint32(bits.OnesCount64(starts)); starts != 0; starts &= starts - 1 {
			i := bits.TrailingZeros64(starts)
			passed |= uint64(c.sieve.passesASCII(block[i], block[min(i+1, len(block)-1)])) << i
		}
		for ; passed != 0; passed &= passed - 1 {
			start := bits.TrailingZeros64(passed)
			end := start + bits.TrailingZeros64(^(letters >> start))
			for end >= 64 && end < len(block) && c.isASCIILetter(block[end]) {
				end++
			}
			c.word(block[start:end])
		}
	}
}

// beyondASCII counts up to the next word that follows a separator and starts in
// ASCII, and returns the text from there.
func (c *counter) beyondASCII(text string) (rest string) {
	for text != "" {
		switch r, size := utf8.DecodeRuneInString(text); c.alphabet.kind(r) {
		case spaced:
			text = c.spacedRun(text)
		case unspaced:
			text = c.unspacedRun(text)
		default:
			if text = text[size:]; text != "" && c.isASCIILetter(text[0]) {
				return text
			}
		}
	}
	return ""
}

// spacedRun counts the word at the start of the text, and returns what follows.
func (c *counter) spacedRun(text string) (rest string) {
	end := 0
	for {
		r, size := twoBytes(text[end:]), 2
		if r == 0 {
			r, size = utf8.DecodeRuneInString(text[end:])
		}
		if kind := c.alphabet.kind(r); kind != spaced && kind != mark {
			break
		}
		end += size
	}
	if c.length++; c.sieve.passesWord(text[:end]) {
		c.word(text[:end])
	}
	return text[end:]
}

// unspacedRun counts the characters at the start of the text, and returns what
// follows. Most runs are normal as they stand, and have no marks.
func (c *counter) unspacedRun(text string) (rest string) {
	end, passed := 0, c.passed[:0]
	for ; c.alphabet.whole[threeBytes(text[end:])]; end += 3 {
		if c.sieve.passes(rune(threeBytes(text[end:]))) {
			passed = append(passed, end)
		}
	}
	c.passed = passed
	if next := c.alphabet.kind(firstRune(text[end:])); next == unspaced || next == mark {
		return c.unusualRun(text)
	}
	c.length += uint32(end / 3)
	c.noun(text[:end])
	for _, start := range passed {
		if c.add(c.number(text[start : start+3])); start+3 < end {
			c.add(c.number(text[start : start+6]))
		}
	}
	return text[end:]
}

// unusualRun is unspacedRun for any characters.
func (c *counter) unusualRun(text string) (rest string) {
	a, size := c.alphabet, len(text)
	for i, r := range text {
		if kind := a.kind(r); kind != unspaced && kind != mark {
			size = i
			break
		}
	}
	run := c.inPieces(text[:size], a.normal)
	c.noun(run)
	for start, r := range run {
		if start > 0 && a.kind(r) == mark {
			continue
		}
		if c.length++; c.sieve.passes(r) {
			end := a.endOfCharacter(run, start)
			if c.add(c.number(run[start:end])); end < len(run) {
				c.add(c.number(run[start:a.endOfCharacter(run, end)]))
			}
		}
	}
	return text[size:]
}

func (c *counter) noun(run string) {
	if term, ok := shortNoun(run); ok {
		c.add(c.number(term))
	}
}

func (c *counter) word(word string) {
	term, ok := c.known[word]
	if !ok {
		term = c.number(stem(c.inPieces(word, fold)))
		if len(c.known) < maxKnownWords && len(word) <= maxStemmedBytes {
			c.known[strings.Clone(word)] = term
		}
	}
	c.add(term)
}

// Unicode's normal forms can take a second for one value, and a value can be one word.
const pieceBytes, pieceWeight = 16 << 10, 4

// inPieces converts a run at the counter's pace, and stops short once that ends.
func (c *counter) inPieces(run string, convert func(string) string) string {
	if isASCII(run) {
		return convert(run)
	}
	var pieces []string
	for run != "" {
		end := min(len(run), pieceBytes)
		for end < len(run) && !c.beginsPiece(run[end:]) {
			end++
		}
		if !c.pace.Allows(pieceWeight * end) {
			break
		}
		pieces, run = append(pieces, convert(run[:end])), run[end:]
	}
	return strings.Join(pieces, "")
}

// beginsPiece reports whether a text is converted in the same way whatever comes before it.
func (c *counter) beginsPiece(text string) bool {
	if !utf8.RuneStart(text[0]) || c.alphabet.kind(firstRune(text)) == mark {
		return false
	}
	first := norm.NFKC.PropertiesString(text)
	parts := first.Decomposition() // some jamo join what comes before only once they are decomposed
	return first.BoundaryBefore() && (parts == nil || norm.NFKC.Properties(parts).BoundaryBefore())
}

func (c *counter) number(text string) int32 {
	if term, ok := c.terms[text]; ok {
		return term
	}
	return noTerm
}

func (c *counter) add(term int32) {
	if term == noTerm {
		return
	}
	if c.counts[term]++; c.counts[term] == 1 {
		c.found = append(c.found, posting{term: term})
	}
}
