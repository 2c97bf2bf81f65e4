package search

import (
	"cmp"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/arabic"
	"github.com/blevesearch/snowballstem/english"
	"github.com/blevesearch/snowballstem/russian"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A kind is the part that a character plays in text.
type kind uint8

const (
	separator kind = iota
	spaced         // of a script that sets its words apart
	unspaced       // of one that does not, or that glues particles to them
	mark           // belongs to the character before it
)

// A softHyphen only shows where a line may break inside a word.
const softHyphen = '\u00ad'

var unhyphenated = strings.NewReplacer(string(softHyphen), "", string(tatweel), "").Replace

func classify(r rune) kind {
	switch {
	case unicode.Is(unicode.Variation_Selector, r):
		return separator
	case unicode.IsMark(r), r == 'ﾞ', r == 'ﾟ', r == softHyphen, r == tatweel:
		return mark
	case !unicode.IsLetter(r) && !unicode.IsNumber(r):
		return separator
	case memory.IsUnspaced(r):
		return unspaced
	}
	return spaced
}

// An alphabet remembers what is slow to find out about the characters that
// nearly all text is made of.
type alphabet struct {
	kinds [1 << 16]kind
	whole [1 << 16]bool // unspaced, and left alone by normalization whatever comes before
}

var commonAlphabet = sync.OnceValue(func() *alphabet {
	a := new(alphabet)
	for r := range a.kinds {
		if a.kinds[r] = classify(rune(r)); a.kinds[r] == unspaced {
			text := string(rune(r))
			a.whole[r] = norm.NFKC.IsNormalString(text) && norm.NFKC.PropertiesString(text).BoundaryBefore()
		}
	}
	return a
})

func (a *alphabet) kind(r rune) kind {
	if int(r) < len(a.kinds) {
		return a.kinds[r]
	}
	return classify(r)
}

// eachRun visits the longest runs of spaced or of unspaced characters.
func (a *alphabet) eachRun(text string, visit func(run string, of kind)) {
	start, current := 0, separator
	for i, r := range text {
		if next := a.kind(r); next != current && next != mark {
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

// normal gives an unspaced run the form in which it is compared.
func (a *alphabet) normal(run string) string {
	for _, r := range run {
		if int(r) >= len(a.whole) || !a.whole[r] {
			return norm.NFKC.String(unhyphenated(run))
		}
	}
	return run
}

// endOfCharacter returns where the character at start ends, with its marks.
func (a *alphabet) endOfCharacter(run string, start int) int {
	for i, r := range run[start:] {
		if i > 0 && a.kind(r) != mark {
			return start + i
		}
	}
	return len(run)
}

// baseLetters has the Latin letters whose stroke, hook or missing dot Unicode does not
// decompose. Each group starts with the letter that they are made from.
var baseLetters = func() map[rune]rune {
	bases := map[rune]rune{}
	for group := range strings.FieldsSeq(`
		aᶏⱥ bƀƃɓᵬᶀꞗ cƈȼɕꞓꞔ dđƌȡɖɗᵭᶁᶑꟈ eɇᶒⱸꬴ fƒᵮᶂꞙ gǥɠᶃꞡ hħɦⱨꞕ iıɨᶖ
		jȷɉɟʄʝ kƙᶄⱪꝁꝃꝅꞣ lłƚȴɫɬɭᶅⱡꝉꞎꬷꬸꬹ mɱᵯᶆꬺ nƞȵɲɳᵰᶇꞑꞥꬻ oøɵⱺꝋꝍ pƥᵱᵽᶈꝑꝓꝕ qɋʠꝗꝙ rɍɼɽɾᵲᵳᶉꞧꭉ
		sȿʂᵴᶊꞩꟊ tŧƫƭȶʈᵵⱦ uᶙꞹꭎꭒ vʋᶌⱱⱴꝟ wⱳ xᶍꭖꭗꭘꭙ yƴɏỿꭚ zƶȥɀʐʑᵶᶎⱬ ` + arabicForms) {
		for _, letter := range group {
			bases[letter] = firstRune(group)
		}
	}
	return bases
}()

// fold takes from a word its case, its width, and the accents and vowel points
// that people leave out when they type.
func fold(word string) string {
	if isASCII(word) {
		return strings.ToLower(word)
	}
	var base rune
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if !unicode.Is(unicode.Mn, r) {
			r = cmp.Or(baseLetters[r], r)
			base = r
		} else if base == 'е' || unicode.In(base, unicode.Latin, unicode.Greek, unicode.Arabic, unicode.Hebrew) {
			return -1 // Cyrillic ё is commonly written е, but й is a letter of its own
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(unhyphenated(word)))))
}

// maxStemmedBytes is longer than any word. The stemmers copy at each step.
const maxStemmedBytes = 64

// stem cuts the endings off a folded word, as English if it is in ASCII, as Russian
// if it is in Cyrillic, and as Arabic if it is in that script. Only the last may lose its first character.
func stem(word string) string {
	if len(word) > maxStemmedBytes {
		return word
	}
	env := snowballstem.NewEnv(word)
	switch {
	case isASCII(word):
		english.Stem(env)
	case unicode.Is(unicode.Cyrillic, firstRune(word)):
		russian.Stem(env)
	case unicode.Is(unicode.Arabic, firstRune(word)):
		env.SetCurrent(withoutArticle(word))
		arabic.Stem(env)
	}
	return env.Current()
}

func firstRune(text string) rune {
	r, _ := utf8.DecodeRuneInString(text)
	return r
}

// twoBytes returns the first character if it takes two bytes, as in most alphabets,
// and otherwise zero. It is several times quicker than a general decoder.
func twoBytes(text string) rune {
	if len(text) < 2 || text[0]-0xc2 > 0xdf-0xc2 || text[1]&0xc0 != 0x80 {
		return 0
	}
	return rune(text[0]&0x1f)<<6 | rune(text[1]&0x3f)
}

// threeBytes is the same for characters of three bytes, which unspaced scripts have.
func threeBytes(text string) uint16 {
	if len(text) < 3 || text[0]&0xf0 != 0xe0 || text[1]&0xc0 != 0x80 || text[2]&0xc0 != 0x80 {
		return 0
	}
	return uint16(text[0])<<12 | uint16(text[1]&0x3f)<<6 | uint16(text[2]&0x3f)
}
