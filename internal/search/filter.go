// Package search selects and ranks records: filters on values, text, nearest
// embeddings, and the listing of namespaces. It is shown only what has passed the
// barrier, and keeps no more than its caller asked for.
package search

import (
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/memory"
)

const (
	maxConditions = 256
	maxChoices    = 20_000 // in a list for $in or $nin
	operators     = "$eq, $ne, $gt, $gte, $lt, $lte, $in and $nin"
)

// A Filter is conditions on the fields of a value, all of which must hold.
//
// Values of different JSON types are unequal and have no order, and a missing
// field equals nothing, not even null. So $ne and $nin hold for both, and no
// other operator does.
type Filter struct {
	conditions []condition
}

type condition struct {
	path  []string
	holds test
}

// A test is given a field, which may not exist.
type test func(field gjson.Result) bool

// ParseFilter compiles a filter. An absent, null or empty one gives nil, which
// matches every value.
func ParseFilter(text []byte) (*Filter, *memory.Error) {
	if text == nil {
		return nil, nil
	}
	if err := memory.CheckJSON("filter", text); err != nil {
		return nil, err
	}
	fields := gjson.ParseBytes(text)
	if fields.Type == gjson.Null {
		return nil, nil
	}
	if !fields.IsObject() {
		return nil, invalid(`filter must be an object such as {"kind": "fact", "score": {"$gte": 3}}`)
	}
	f := new(Filter)
	for field, wanted := range fields.ForEach {
		if err := f.add(stringOf(field), wanted); err != nil {
			return nil, err
		}
		if len(f.conditions) > maxConditions {
			return nil, memory.Errorf(memory.TooLarge, "filter has more than %d conditions; use $in for a list of values", maxConditions)
		}
	}
	if len(f.conditions) == 0 {
		return nil, nil
	}
	return f, nil
}

func (f *Filter) add(field string, wanted gjson.Result) *memory.Error {
	if strings.HasPrefix(field, "$") {
		return invalid("filter has the operator %q in place of a field; each field takes a literal or %s, and all must hold", field, operators)
	}
	if hasHugeExponent(wanted) {
		return invalid("filter on %q has a number with an exponent beyond %d", field, maxExponent)
	}
	path := strings.SplitN(field, ".", memory.MaxNesting+1) // no value is deeper
	if !hasOperator(wanted) {
		f.conditions = append(f.conditions, condition{path, oneOf(wanted)})
		return nil
	}
	for operator, operand := range wanted.ForEach {
		holds, err := parseOperator(field, stringOf(operator), operand)
		if err != nil {
			return err
		}
		f.conditions = append(f.conditions, condition{path, holds})
	}
	return nil
}

func hasOperator(wanted gjson.Result) bool {
	if wanted.IsObject() {
		for key := range wanted.ForEach {
			if strings.HasPrefix(key.Str, "$") {
				return true
			}
		}
	}
	return false
}

func parseOperator(field, operator string, operand gjson.Result) (test, *memory.Error) {
	switch operator {
	case "$eq":
		return oneOf(operand), nil
	case "$ne":
		return not(oneOf(operand)), nil
	case "$in", "$nin":
		if !operand.IsArray() {
			return nil, invalid("filter on %q: %s takes a list", field, operator)
		}
		if operand.Get("#").Int() > maxChoices {
			return nil, memory.Errorf(memory.TooLarge, "filter on %q: %s has more than %d values", field, operator, maxChoices)
		}
		if operator == "$nin" {
			return not(oneOf(operand.Array()...)), nil
		}
		return oneOf(operand.Array()...), nil
	case "$gt", "$gte", "$lt", "$lte":
		if operand.Type != gjson.Number && operand.Type != gjson.String {
			return nil, invalid("filter on %q: %s takes a number or a string", field, operator)
		}
		return beyond(operand, strings.HasPrefix(operator, "$gt"), strings.HasSuffix(operator, "e")), nil
	}
	return nil, invalid("filter on %q: unknown operator %q; the operators are %s", field, operator, operators)
}

func invalid(format string, args ...any) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, format, args...)
}

func not(holds test) test { return func(field gjson.Result) bool { return !holds(field) } }

func oneOf(literals ...gjson.Result) test {
	var types [gjson.JSON + 1]bool
	set := make(map[string]bool, len(literals))
	for _, literal := range literals {
		types[literal.Type], set[string(appendCanonical(nil, literal))] = true, true
	}
	return func(field gjson.Result) bool {
		return field.Exists() && types[field.Type] && set[string(appendCanonical(nil, field))]
	}
}

// beyond tests for a field above or below a bound, which is a number or a string.
func beyond(bound gjson.Result, above, orEqual bool) test {
	var compare func(field gjson.Result) int
	if bound.Type == gjson.Number {
		number := parseDecimal(bound.Raw)
		compare = func(field gjson.Result) int { return parseDecimal(field.Raw).compare(number) }
	} else {
		text := stringOf(bound)
		compare = func(field gjson.Result) int { return strings.Compare(stringOf(field), text) }
	}
	return func(field gjson.Result) bool {
		if field.Type != bound.Type {
			return false
		}
		order := compare(field)
		return order == 0 && orEqual || order != 0 && order > 0 == above
	}
}

// Match reports whether a value, which is valid JSON, meets every condition.
func (f *Filter) Match(value []byte) bool {
	if f == nil {
		return true
	}
	root := gjson.Parse(unsafe.String(unsafe.SliceData(value), len(value)))
	for _, c := range f.conditions {
		if !c.holds(lookUp(root, c.path)) {
			return false
		}
	}
	return true
}

// lookUp follows a path through objects. Of fields with one name the last
// counts, as it does for the JSON parsers that callers use.
func lookUp(value gjson.Result, path []string) gjson.Result {
	for _, name := range path {
		if !value.IsObject() {
			return gjson.Result{}
		}
		var found gjson.Result
		for key, field := range value.ForEach {
			if stringOf(key) == name {
				found = field
			}
		}
		value = found
	}
	return value
}
