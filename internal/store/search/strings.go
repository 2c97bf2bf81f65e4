package search

import (
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// mayHaveHalves reports whether a string may have half of a surrogate pair, after which gjson drops the next escape.
func mayHaveHalves(value gjson.Result) bool {
	return len(value.Raw) != len(value.Str)+2 && strings.ContainsRune(value.Str, utf8.RuneError)
}

// stringOf returns a string's text, with U+FFFD for each half of a surrogate pair.
func stringOf(value gjson.Result) string {
	if !mayHaveHalves(value) {
		return value.Str
	}
	var text string
	_ = json.Unmarshal([]byte(value.Raw), &text) // it is a valid string
	return text
}

// textOf is stringOf for a comparison. A half has the three bytes that UTF-8 would give its number.
func (d dialect) textOf(value gjson.Result) string {
	if d.loose || !mayHaveHalves(value) {
		return stringOf(value)
	}
	const unitBytes = len(`\u0000`)
	text := make([]byte, 0, len(value.Raw))
	for rest := value.Raw[1 : len(value.Raw)-1]; rest != ""; {
		unit, isUnit := unitAt(rest)
		switch {
		case rest[0] != '\\':
			text, rest = append(text, rest[0]), rest[1:]
		case !isUnit:
			text, rest = append(text, "\"\\/\b\f\n\r\t"[strings.IndexByte(`"\/bfnrt`, rest[1])]), rest[2:]
		case !utf16.IsSurrogate(unit):
			text, rest = utf8.AppendRune(text, unit), rest[unitBytes:]
		default:
			rest = rest[unitBytes:]
			next, _ := unitAt(rest)
			if whole := utf16.DecodeRune(unit, next); whole != utf8.RuneError {
				text, rest = utf8.AppendRune(text, whole), rest[unitBytes:]
			} else {
				text = append(text, 0xed, 0x80|byte(unit>>6&0x3f), 0x80|byte(unit&0x3f))
			}
		}
	}
	return string(text)
}

// unitAt reads an escape such as \u00e9 at the start of some of a valid string.
func unitAt(rest string) (unit rune, ok bool) {
	digits, ok := strings.CutPrefix(rest, `\u`)
	if !ok {
		return 0, false
	}
	number, _ := strconv.ParseUint(digits[:4], 16, 16)
	return rune(number), true
}

// folded returns a text in one case, in which ς equals σ. It keeps halves, which package strings would replace.
func folded(text string) string {
	fold := func(whole string) string { return strings.ToLower(strings.ToUpper(whole)) }
	var done []byte
	from := 0
	for at := 0; at+2 < len(text); at++ {
		if text[at] == 0xed && text[at+1] >= 0xa0 {
			done, from = append(append(done, fold(text[from:at])...), text[at:at+3]...), at+3
		}
	}
	return string(done) + fold(text[from:])
}
