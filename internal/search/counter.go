package search

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"
)

// A counter finds a query's terms in the strings and numbers of JSON values.
// The names of fields are no part of the text.
type counter struct {
	alphabet *alphabet
	terms    map[string]int32 // their numbers
	sieve    sieve
	known    map[string]int32 // the term of each word as it was written, or noTerm

	// Of the value that is being counted.
	length uint32
	counts []uint32  // by term
	found  []posting // the terms with a count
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
			end = endOfString(value, i)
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

// endOfString returns the index after the string that starts at the given one.
func endOfString(value string, start int) int {
	for end := start + 1; ; {
		quote := strings.IndexByte(value[end:], '"')
		if quote < 0 {
			return len(value)
		}
		before := value[end : end+quote]
		if end += quote + 1; (len(before)-len(strings.TrimRight(before, `\`)))%2 == 0 {
			return end
		}
	}
}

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

// text is where a search spends its time. For ASCII it takes no branch at the
// ends of words, which a processor cannot foresee, unless the sieve passes one.
func (c *counter) text(text string) {
	var words, inWord uint32
	kinds := &c.alphabet.kinds
	for i := 0; i < len(text); i++ {
		b := text[i]
		if b >= utf8.RuneSelf {
			i, words, inWord = c.beyondASCII(text, i), words-inWord, 0
			continue
		}
		letter := uint32(kinds[b] & spaced)
		starts := letter &^ inWord
		words, inWord = words+starts, letter
		if starts&c.sieve.passesASCII(b, text[min(i+1, len(text)-1)]) != 0 {
			c.asciiWord(text[i:])
		}
	}
	c.length += words
}

func (c *counter) isASCIILetter(b byte) bool {
	return b < utf8.RuneSelf && c.alphabet.kinds[b] == spaced
}

// asciiWord counts the word at the start of the text, unless that is left to beyondASCII.
func (c *counter) asciiWord(text string) {
	end := 1
	for end < len(text) && c.isASCIILetter(text[end]) {
		end++
	}
	if end == len(text) || text[end] < utf8.RuneSelf {
		c.word(text[:end])
	}
}

// beyondASCII counts from the start of the word at i to the next space, and returns that end.
func (c *counter) beyondASCII(text string, i int) (end int) {
	for i > 0 && c.isASCIILetter(text[i-1]) {
		i--
	}
	rest, _, _ := strings.Cut(text[i:], " ")
	c.alphabet.eachRun(rest, c.run)
	return i + len(rest)
}

func (c *counter) run(run string, of kind) {
	if of == spaced {
		if c.length++; c.sieve.passesWord(run) {
			c.word(run)
		}
		return
	}
	run = c.alphabet.normal(run)
	for start, r := range run {
		if start > 0 && c.alphabet.kind(r) == mark {
			continue
		}
		if c.length++; c.sieve.passes(r) {
			end := c.alphabet.endOfCharacter(run, start)
			if c.add(c.number(run[start:end])); end < len(run) {
				c.add(c.number(run[start:c.alphabet.endOfCharacter(run, end)]))
			}
		}
	}
}

func (c *counter) word(word string) {
	term, ok := c.known[word]
	if !ok {
		term = c.number(stem(fold(word)))
		if len(c.known) < maxKnownWords && len(word) <= maxStemmedBytes {
			c.known[strings.Clone(word)] = term
		}
	}
	c.add(term)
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
