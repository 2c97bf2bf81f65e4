package search

import (
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
	"github.com/blevesearch/snowballstem/russian"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// A kind is the part that a character plays in text.
type kind uint8

const (
	separator kind = iota
	spaced         // of a script that sets its words apart
	unspaced       // of one that does not, or that glues particles to them
	mark           // belongs to the character before it
)

func classify(r rune) kind {
	switch {
	case unicode.Is(unicode.Variation_Selector, r):
		return separator
	case unicode.IsMark(r), r == 'ﾞ', r == 'ﾟ':
		return mark
	case !unicode.IsLetter(r) && !unicode.IsNumber(r):
		return separator
	case r == 'ー', r == 'ｰ', unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul,
		unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar):
		return unspaced
	}
	return spaced
}

// kinds remembers classify for the characters that nearly all text is made of.
type kinds [1 << 16]kind

var commonKinds = sync.OnceValue(func() *kinds {
	table := new(kinds)
	for r := range table {
		table[r] = classify(rune(r))
	}
	return table
})

func (k *kinds) of(r rune) kind {
	if int(r) < len(k) {
		return k[r]
	}
	return classify(r)
}

// eachRun visits the longest runs of spaced or of unspaced characters.
func (k *kinds) eachRun(text string, visit func(run string, of kind)) {
	start, current := 0, separator
	for i, r := range text {
		if next := k.of(r); next != current && next != mark {
			if current != separator {
				visit(text[start:i], current)
			}
			start, current = i, next
		}
	}
	if current != separator {
		visit(text[start:], current)
	}
}

// eachCharacter visits the characters of an unspaced run, each with its marks,
// and the pair that it makes with the one before, which the first lacks. Pairs
// stand in for the words that only a dictionary could find.
func (k *kinds) eachCharacter(run string, visit func(character, pair string)) {
	run = norm.NFKC.String(run)
	previous, start := -1, 0
	emit := func(end int) {
		if previous < 0 {
			visit(run[start:end], "")
		} else {
			visit(run[start:end], run[previous:end])
		}
		previous, start = start, end
	}
	for i, r := range run {
		if i > 0 && k.of(r) != mark {
			emit(i)
		}
	}
	emit(len(run))
}

// fold takes from a word its case, its width, and the accents and vowel points
// that people leave out when they type.
func fold(word string) string {
	if isASCII(word) {
		return strings.ToLower(word)
	}
	var base rune
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if !unicode.Is(unicode.Mn, r) {
			base = r
		} else if base == 'е' || unicode.In(base, unicode.Latin, unicode.Greek, unicode.Arabic, unicode.Hebrew) {
			return -1 // Cyrillic ё is commonly written е, but й is a letter of its own
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(word))))
}

func isASCII(text string) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// maxStemmedBytes is longer than any word. The stemmers copy at each step.
const maxStemmedBytes = 64

// stem cuts the endings off a folded word, as English if it is in ASCII and as
// Russian if it is in Cyrillic. It never changes the first character.
func stem(word string) string {
	if len(word) > maxStemmedBytes {
		return word
	}
	env := snowballstem.NewEnv(word)
	if isASCII(word) {
		english.Stem(env)
	} else if unicode.Is(unicode.Cyrillic, firstRune(word)) {
		russian.Stem(env)
	}
	return env.Current()
}

func firstRune(text string) rune {
	r, _ := utf8.DecodeRuneInString(text)
	return r
}
