package memory

import (
	"unicode"
	"unicode/utf8"
)

// IsSeparator reports whether a character parts the words of a name. Vowel signs, accents and joiners do not.
func IsSeparator(r rune) bool {
	const zeroWidthSpace = '\u200b'
	return unicode.In(r, unicode.Punct, unicode.Symbol, unicode.White_Space, unicode.Cc) || r == zeroWidthSpace
}

// IsUnspaced reports whether a character is of a script that writes words together.
func IsUnspaced(r rune) bool {
	return r == 'ー' || r == 'ｰ' ||
		unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

// CheckTenantPrefix refuses a prefix of owners that another tenant's name could begin with.
func CheckTenantPrefix(prefix string) *Error {
	if last, _ := utf8.DecodeLastRuneInString(prefix); last == utf8.RuneError || !IsSeparator(last) {
		return Errorf(InvalidRequest, "a prefix of owners must end with a separator, as acme: does, since acme would cover acme2 too")
	}
	return nil
}
