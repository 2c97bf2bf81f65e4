package search

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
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

func hasHugeExponent(value outline) bool {
	return value.anywhere(func(number outline) bool {
		if number.Type != gjson.Number {
			return false
		}
		exponent := parseDecimal(number.Raw).exponent
		return max(exponent, -exponent) > maxExponent
	})
}

// compareWith orders the fields of a bound's type against it. Two times compare
// as instants, whatever their zones, and other strings by their bytes.
func (d dialect) compareWith(bound gjson.Result) func(field gjson.Result) int {
	if bound.Type == gjson.Number {
		number := parseDecimal(bound.Raw)
		return func(field gjson.Result) int { return parseDecimal(field.Raw).compare(number) }
	}
	text := d.textOf(bound)
	instant, isTime := d.instant(text)
	return func(field gjson.Result) int {
		if isTime {
			if other, ok := d.instant(d.textOf(field)); ok {
				return other.Compare(instant)
			}
		}
		return strings.Compare(d.textOf(field), text)
	}
}

func (d dialect) instant(text string) (time.Time, bool) {
	if d.verbatim {
		return time.Time{}, false
	}
	if !d.loose && len(text) > toMinutes && text[4] == '-' && strings.IndexByte("Zz+-", text[toMinutes]) >= 0 {
		text = text[:toMinutes] + ":00" + text[toMinutes:]
	}
	return memory.ParseInstant(text)
}

// appendCanonical appends a form that is the same for equal values, however
// their numbers, strings and times are spelled and their fields ordered.
func (d dialect) appendCanonical(form []byte, value outline) []byte {
	switch {
	case value.Type == gjson.String:
		if instant, ok := d.instant(d.textOf(value.Result)); ok {
			return append(instant.UTC().AppendFormat(append(form, '@'), time.RFC3339Nano), 0xff)
		}
		return appendText(form, d.textOf(value.Result))
	case value.Type == gjson.Number:
		n := parseDecimal(value.Raw)
		return appendText(strconv.AppendInt(append(form, "-0+"[n.sign+1]), n.exponent, 10), n.digits)
	case value.IsArray():
		form = append(form, '[')
		for element := range value.parts {
			form = d.appendCanonical(form, element)
		}
		return append(form, ']')
	case value.IsObject():
		fields := maps.Collect(d.fieldsOf(value))
		form = append(form, '{')
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			form = d.appendCanonical(appendText(form, name), fields[name])
		}
		return append(form, '}')
	}
	return append(form, value.Type.String()...)
}

// appendText ends the text with a byte that UTF-8 never uses.
func appendText(form []byte, text string) []byte {
	return append(append(append(form, '"'), text...), 0xff)
}
