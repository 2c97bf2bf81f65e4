package search

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
)

// This file has $or, $not, $exists, $contains and $icontains.

// addConnective takes {"$or": [filter, ...]} or {"$not": filter}.
func (f *Filter) addConnective(connective string, operand outline) *memory.Error {
	c := condition{negated: connective == "$not"}
	parts := slices.Values([]outline{operand})
	if !c.negated {
		parts = operand.parts
	}
	for part := range parts {
		if !part.IsObject() {
			return errConnective
		}
		if err := f.countOne(); err != nil {
			return err
		}
		inner := &Filter{dialect: f.dialect, tally: f.tally}
		if err := inner.addAll(part); err != nil {
			return err
		}
		c.alternatives = append(c.alternatives, inner)
	}
	if len(c.alternatives) == 0 {
		return errConnective
	}
	f.conditions = append(f.conditions, c)
	return nil
}

var errConnective = invalid(`$or takes a list of one or more filters, and $not one filter, as in {"$not": {"$or": [{"a": 1}, {"b": 2}]}}`)

// setWideTest is given any operator of a field that is no comparison.
func (f *Filter) setWideTest(c *condition, operator string, operand outline) *memory.Error {
	isKnown := operator == "$exists" || operator == "$contains" || operator == "$icontains"
	switch {
	case !isKnown || f.verbatim:
		return invalid("filter on %q: unknown operator %q; the operators are %s", c.path, operator, operators)
	case operator == "$exists":
		if !operand.IsBool() {
			return invalid("filter on %q: $exists takes true or false", c.path)
		}
		c.passes, c.negated = func(gjson.Result) bool { return true }, !operand.Bool()
	case operand.Type != gjson.String:
		return invalid("filter on %q: %s takes a string; use $in to find a member of a list", c.path, operator)
	default:
		c.passes = f.orAMember(f.containing(f.textOf(operand.Result), operator == "$icontains"))
	}
	return nil
}

func (d dialect) containing(part string, inAnyCase bool) test {
	fold := func(text string) string { return text }
	if inAnyCase {
		fold = folded
	}
	part = fold(part)
	return func(field gjson.Result) bool {
		return field.Type == gjson.String && strings.Contains(fold(d.textOf(field)), part)
	}
}
