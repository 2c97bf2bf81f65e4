package search

import (
	"regexp"
	"unicode"
	"unicode/utf8"
)

// particles matches what Korean joins to a noun: any number of some particles, and then one
// of the others or a form of "to be".
var particles = regexp.MustCompile(`^들?(?:에|에서|에게서?|께서?|한테서?|으?로[서써]?|와|과|하고|이?랑|만|뿐|씩|쯤|` +
	`부터|까지|마다|조차|마저|밖에|처럼|같이|보다|만큼|대로|끼리)*` +
	`(?:[이가은는을를의도엔]|이?(?:[다야고며면지죠네니냐나란]|든지?|라[도고는서]?)|(?:이었|였)(?:다|어|습니다)|예|이에|인데?|일까?|입니[다까])?요?$`)

// shortNoun returns a term for a run that may be a Korean noun of one syllable, with or without
// particles. Longer nouns need none, since their forms share a pair of characters.
func shortNoun(run string) (term string, ok bool) {
	first, size := utf8.DecodeRuneInString(run)
	if len(run) > maxStemmedBytes || !unicode.Is(unicode.Hangul, first) || !particles.MatchString(run[size:]) {
		return "", false
	}
	return run[:size] + " ", true
}
