// Package search selects and ranks records: filters on values, text, nearest
// embeddings, and the listing of namespaces. It is shown only what has passed the
// barrier, and keeps no more than its caller asked for.
package search

import (
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
)

const (
	maxConditions = 256
	maxChoices    = 20_000 // in a list for $in or $nin
	maxPathBytes  = 1024   // of a field that is spelled as nested objects, since each condition has a copy
	operators     = "$eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $exists, $contains and $icontains"
)

// A Filter is conditions on the fields of a record's value and on its Times, all of which must hold.
//
// Values of different JSON types are unequal and have no order, and a missing
// field equals nothing, not even null. So $ne and $nin hold for both, and no
// other comparison does.
type Filter struct {
	dialect
	*tally
	conditions []condition
}

// A tally is of a whole filter, with those that are nested in it.
type tally struct {
	count int // of conditions, and of nested filters

	readsValues bool
	equalsDate  string // a field that is tested for equality with a {"$date": ...}
}

// A dialect is the filter language of a store version.
type dialect struct {
	// verbatim is versions 1 and 2: every dot leads into an object, a time is a
	// string, a list has no members, and all but a field's own operators is a literal.
	verbatim bool
	// loose is versions 1 to 7: a time needs its seconds, and each half of a surrogate pair is U+FFFD.
	loose bool
}

// A condition holds if a field at its path passes the test or, when negated, if none does.
// With alternatives, it asks instead whether the value matches any of those, and with admits, whether the record's times do.
type condition struct {
	path         string
	passes       test
	alternatives []*Filter
	admits       func(Times) bool
	negated      bool
}

type test func(field gjson.Result) bool

// ParseFilter compiles a filter. An absent, null or empty one gives nil, which
// matches every value.
func ParseFilter(text []byte) (*Filter, *memory.Error) { return dialect{}.parse(text) }

// ParseFilterAt is ParseFilter for a shard with a store fence, where a leader of that version must give the same answers.
func ParseFilterAt(fence memory.Version, text []byte) (*Filter, *memory.Error) {
	return dialectAt(fence).parse(text)
}

func dialectAt(fence memory.Version) dialect { return dialect{loose: fence < memory.ExactFilters} }

// IsFor reports whether the filter is as ParseFilterAt would give it.
func (f *Filter) IsFor(fence memory.Version) bool { return f == nil || f.dialect == dialectAt(fence) }

// ParseLoggedFilter compiles the filter of a batch that was logged below store
// version 3, where what it matches can decide whether the batch's writes apply.
func ParseLoggedFilter(text []byte) (*Filter, *memory.Error) {
	return dialect{verbatim: true, loose: true}.parse(text)
}

func (d dialect) parse(text []byte) (*Filter, *memory.Error) {
	if text == nil {
		return nil, nil
	}
	if err := memory.CheckJSON("filter", text); err != nil {
		return nil, err
	}
	root := outlineOf(gjson.ParseBytes(text))
	if root.Type == gjson.Null {
		return nil, nil
	}
	if !root.IsObject() {
		return nil, invalid(`filter must be an object such as {"kind": "fact", "score": {"$gte": 3}}`)
	}
	f := &Filter{dialect: d, tally: new(tally)}
	if err := f.addAll(root); err != nil || len(f.conditions) == 0 {
		return nil, err
	}
	return f, nil
}

// Conditions counts them, with the nested filters.
func (f *Filter) Conditions() int { return f.count }

// ReadsValues reports whether the filter has a condition on a field.
func (f *Filter) ReadsValues() bool { return f.readsValues }

func (f *Filter) addAll(object outline) (err *memory.Error) {
	for field, wanted := range f.fieldsOf(object) {
		switch {
		case (field == "$or" || field == "$not") && !f.verbatim:
			err = f.addConnective(field, wanted)
		case (field == "$created_at" || field == "$updated_at") && !f.verbatim:
			err = f.addOwnTime(field, wanted)
		case strings.HasPrefix(field, "$"):
			err = invalid("filter has the operator %q in place of a field, where only $or, $not, $created_at and $updated_at may stand; each field takes a literal or %s, and all must hold", field, operators)
		case hasHugeExponent(wanted):
			err = invalid("filter on %q has a number with an exponent beyond %d", field, maxExponent)
		default:
			err = f.add([]byte(field), wanted)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// add takes the conditions on a field. Those inside it append to the path in place.
func (f *Filter) add(path []byte, wanted outline) *memory.Error {
	switch {
	case hasOperator(wanted):
		field := string(path)
		for operator, operand := range wanted.fields {
			if err := f.addOperator(field, operator, operand); err != nil {
				return err
			}
		}
		return nil
	case f.verbatim:
	case wanted.IsObject() && !isConnective(path, wanted) && wanted.holdsOperator():
		// {"a": {"b": {"$gt": 1}}} is {"a.b": {"$gt": 1}}.
		for name, inner := range f.fieldsOf(wanted) {
			if len(path)+1+len(name) > maxPathBytes {
				return memory.Errorf(memory.TooLarge, "filter has nested fields whose names come to more than %d bytes; write them as one name, with dots", maxPathBytes)
			}
			if err := f.add(append(append(path, '.'), name...), inner); err != nil {
				return err
			}
		}
		return nil
	default:
		if err := checkLiteral(path, wanted); err != nil {
			return err
		}
	}
	return f.addOperator(string(path), "$eq", wanted)
}

func hasOperator(wanted outline) bool {
	for name := range wanted.fields {
		if strings.HasPrefix(name, "$") {
			return true
		}
	}
	return false
}

func (f *Filter) addOperator(path, operator string, operand outline) *memory.Error {
	c := condition{path: path, negated: operator == "$ne" || operator == "$nin"}
	switch operator {
	case "$eq", "$ne":
		c.passes = f.equalTo(operand)
		f.noteDate(path, operand)
	case "$in", "$nin":
		if !operand.IsArray() {
			return invalid("filter on %q: %s takes a list", path, operator)
		}
		if operand.Get("#").Int() > maxChoices {
			return memory.Errorf(memory.TooLarge, "filter on %q: %s has more than %d values", path, operator, maxChoices)
		}
		c.passes = f.orAMember(f.oneOf(operand.parts))
		for choice := range operand.parts {
			f.noteDate(path, choice)
		}
	case "$gt", "$gte", "$lt", "$lte":
		if operand.Type == gjson.Number || operand.Type == gjson.String {
			c.passes = f.beyond(operand.Result, orders[operator])
		} else if err := f.setDateTest(&c, operator, operand); err != nil {
			return err
		}
	default:
		if err := f.setWideTest(&c, operator, operand); err != nil {
			return err
		}
	}
	f.conditions, f.readsValues = append(f.conditions, c), true
	return f.countOne()
}

func (t *tally) countOne() *memory.Error {
	if t.count++; t.count > maxConditions {
		return memory.Errorf(memory.TooLarge, "filter has more than %d conditions; use $in for a list of values", maxConditions)
	}
	return nil
}

func invalid(format string, args ...any) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, format, args...)
}

// equalTo is oneOf without a map, which would take most of a condition's memory.
func (d dialect) equalTo(literal outline) test {
	kind, form := literal.Type, string(d.appendCanonical(nil, literal))
	return func(field gjson.Result) bool {
		return field.Type == kind && string(d.appendCanonical(nil, outlineOf(field))) == form
	}
}

func (d dialect) oneOf(literals iter.Seq[outline]) test {
	var types [gjson.JSON + 1]bool
	var form []byte
	set := map[string]bool{}
	for literal := range literals {
		form = d.appendCanonical(form[:0], literal)
		types[literal.Type], set[string(form)] = true, true
	}
	return func(field gjson.Result) bool {
		return types[field.Type] && set[string(d.appendCanonical(nil, outlineOf(field)))]
	}
}

// orAMember also lets a list pass by any one of its members.
func (d dialect) orAMember(passes test) test {
	if d.verbatim {
		return passes
	}
	return func(field gjson.Result) bool {
		return passes(field) || field.IsArray() && slices.ContainsFunc(field.Array(), passes)
	}
}

// orders say which outcomes of a comparison with its bound each operator accepts.
var orders = map[string]func(order int) bool{
	"$gt":  func(order int) bool { return order > 0 },
	"$gte": func(order int) bool { return order >= 0 },
	"$lt":  func(order int) bool { return order < 0 },
	"$lte": func(order int) bool { return order <= 0 },
}

// beyond tests for a field above or below a bound, which is a number or a string.
func (d dialect) beyond(bound gjson.Result, accepts func(order int) bool) test {
	compare := d.compareWith(bound)
	return func(field gjson.Result) bool { return field.Type == bound.Type && accepts(compare(field)) }
}

// A Pace is told of each stretch of a read's work beforehand, in bytes to look at. Once it
// reports false the read ends early, and its result must not be used. Nil allows all.
type Pace func(bytes int) (more bool)

// Allows asks the Pace.
func (p Pace) Allows(bytes int) bool { return p == nil || p(bytes) }

// testWeight is how much more it costs to test a field than to pass over it.
const testWeight = 8

// Match reports whether a value, which is valid JSON, meets every condition. It is for filters without conditions on Times.
func (f *Filter) Match(value []byte) bool { return f.MatchAt(nil, value, Times{}) }

// MatchAt is Match for a record, and at a pace. Each condition passes over the value once for each level of its path.
func (f *Filter) MatchAt(pace Pace, value []byte, times Times) bool {
	if f == nil {
		return true
	}
	return f.matches(pace, gjson.Parse(unsafe.String(unsafe.SliceData(value), len(value))), times)
}

func (f *Filter) matches(pace Pace, root gjson.Result, times Times) bool {
	for _, c := range f.conditions {
		var found bool
		switch {
		case c.passes != nil:
			found = f.anyAt(pace, root, c.path, c.passes)
		case c.admits != nil:
			found = c.admits(times)
		default:
			found = slices.ContainsFunc(c.alternatives, func(each *Filter) bool { return each.matches(pace, root, times) })
		}
		if found == c.negated {
			return false
		}
	}
	return true
}

// anyAt reports whether a field at a path passes a test. A dot in the path may
// lead into an object or be part of a name. Of fields with one name the last
// counts, as it does for the JSON parsers that callers use.
func (d dialect) anyAt(pace Pace, object gjson.Result, path string, passes test) bool {
	if !object.IsObject() || !pace.Allows(len(object.Raw)) {
		return false
	}
	type step struct {
		name       string
		start, end int // from after its name to the next one's
	}
	text := strings.TrimSpace(object.Raw)
	steps := make([]step, 0, 2)
	for at, literal := range memory.FieldsOf(text) {
		if last := len(steps) - 1; last >= 0 {
			steps[last].end = min(steps[last].end, at)
		}
		name := d.textOf(gjson.Parse(literal))
		if rest, ok := strings.CutPrefix(path, name); !ok || rest != "" && rest[0] != '.' || d.verbatim && strings.Contains(name, ".") {
			continue
		}
		start := at + len(literal)
		steps = append(slices.DeleteFunc(steps, func(s step) bool { return len(s.name) == len(name) }), step{name, start, max(start, len(text)-1)})
	}
	for _, s := range steps {
		field := gjson.Parse(strings.TrimFunc(text[s.start:s.end], func(r rune) bool { return r <= ' ' || r == ':' || r == ',' }))
		if s.name == path && pace.Allows(testWeight*len(field.Raw)) && passes(field) || s.name != path && d.anyAt(pace, field, path[len(s.name)+1:], passes) {
			return true
		}
	}
	return false
}
