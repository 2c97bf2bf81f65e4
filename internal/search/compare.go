package search

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// maxExponent bounds the exponents in a filter. Those in values are clamped far
// beyond it, so they still compare rightly.
const maxExponent = 1_000_000_000

// A decimal is a JSON number without rounding: sign × 0.digits × 10^exponent.
// The digits neither begin nor end with 0, so equal numbers are equal decimals.
type decimal struct {
	sign     int
	digits   string
	exponent int64
}

func parseDecimal(number string) decimal {
	d := decimal{sign: 1}
	if number[0] == '-' {
		d.sign, number = -1, number[1:]
	}
	if e := strings.IndexAny(number, "eE"); e >= 0 {
		d.exponent, _ = strconv.ParseInt(number[e+1:], 10, 48) // clamps what is out of range
		number = number[:e]
	}
	whole, fraction, _ := strings.Cut(number, ".")
	significant := strings.TrimLeft(whole+fraction, "0")
	if significant == "" {
		return decimal{}
	}
	d.exponent += int64(len(significant) - len(fraction))
	d.digits = strings.TrimRight(significant, "0")
	return d
}

func (d decimal) compare(other decimal) int {
	if d.sign != other.sign {
		return cmp.Compare(d.sign, other.sign)
	}
	return d.sign * cmp.Or(cmp.Compare(d.exponent, other.exponent), strings.Compare(d.digits, other.digits))
}

func hasHugeExponent(value gjson.Result) bool {
	if value.Type == gjson.JSON {
		for _, element := range value.ForEach {
			if hasHugeExponent(element) {
				return true
			}
		}
	}
	if value.Type != gjson.Number {
		return false
	}
	exponent := parseDecimal(value.Raw).exponent
	return max(exponent, -exponent) > maxExponent
}

// stringOf returns a string's text. After half of a surrogate pair gjson drops
// the next escape, so those rare strings are decoded again.
func stringOf(value gjson.Result) string {
	if len(value.Raw) == len(value.Str)+2 || !strings.ContainsRune(value.Str, utf8.RuneError) {
		return value.Str
	}
	var text string
	_ = json.Unmarshal([]byte(value.Raw), &text) // it is a valid string
	return text
}

// appendCanonical appends a form that is the same for equal values, however
// their numbers and strings are spelled and their fields ordered.
func appendCanonical(form []byte, value gjson.Result) []byte {
	switch {
	case value.Type == gjson.String:
		return appendText(form, stringOf(value))
	case value.Type == gjson.Number:
		d := parseDecimal(value.Raw)
		return appendText(strconv.AppendInt(append(form, "-0+"[d.sign+1]), d.exponent, 10), d.digits)
	case value.IsArray():
		form = append(form, '[')
		for _, element := range value.ForEach {
			form = appendCanonical(form, element)
		}
		return append(form, ']')
	case value.IsObject():
		fields := map[string]gjson.Result{}
		for key, field := range value.ForEach {
			fields[stringOf(key)] = field
		}
		form = append(form, '{')
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			form = appendCanonical(appendText(form, name), fields[name])
		}
		return append(form, '}')
	}
	return append(form, value.Type.String()...)
}

// appendText ends the text with a byte that UTF-8 never uses.
func appendText(form []byte, text string) []byte {
	return append(append(append(form, '"'), text...), 0xff)
}
