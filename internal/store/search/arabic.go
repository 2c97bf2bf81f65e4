package search

import (
	"strings"
	"unicode/utf8"
)

// A tatweel only stretches the line between two Arabic letters.
const tatweel = '\u0640'

// arabicForms are the groups of baseLetters that Arabic, Persian and Urdu keyboards, or
// their users' habits, put for one letter or digit.
const arabicForms = `اٱٲٳ يىیےې كکڪ هةۃہھە 0٠۰ 1١۱ 2٢۲ 3٣۳ 4٤۴ 5٥۵ 6٦۶ 7٧۷ 8٨۸ 9٩۹`

// articles has the Arabic article, alone and after the particles that are joined to it.
var articles = strings.Fields(`ال وال فال بال كال لل وبال فبال وكال ولل فلل`)

// withoutArticle goes before the stemmer, which would cut a word with an article in other
// places than the same word without. It repeats, since a bare word can begin like an article.
func withoutArticle(word string) string {
	for _, article := range articles {
		if rest, ok := strings.CutPrefix(word, article); ok && utf8.RuneCountInString(rest) >= 2 {
			return withoutArticle(rest)
		}
	}
	return word
}
