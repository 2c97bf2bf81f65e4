package search

import (
	"bytes"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A filter in another store's language is valid JSON, and as a literal it would
// match nothing without saying why. This file refuses such literals.

var (
	connectives   = strings.Fields("and or not nor")
	bareOperators = strings.Fields(`eq ne neq gt gte ge lt lte le in nin not_in notin equals not not_equals between
		contains icontains like ilike regex exists startswith endswith starts_with ends_with`)
)

func checkLiteral(path []byte, literal outline) *memory.Error {
	const escape = `to match this very value, write {"$eq": ...} around it`
	switch {
	case isConnective(path, literal):
		return invalid("filter has %q, but all of its conditions must hold; use $in for alternatives and $ne or $nin to exclude, or $or and $not for whole filters, or, %s", path, escape)
	case literal.holdsOperator():
		return invalid("filter on %q has an operator inside a list; use $in to find a member, or, %s", path, escape)
	case literal.anywhere(hasOnlyBareOperators):
		return invalid("filter on %q has an operator without its $; the operators are %s, or, %s", path, operators, escape)
	}
	return nil
}

// isConnective recognises {"OR": [{...}, {...}]} and {"NOT": {...}}.
func isConnective(path []byte, wanted outline) bool {
	named := func(connective string) bool { return bytes.EqualFold(path, []byte(connective)) }
	return slices.ContainsFunc(connectives, named) && (wanted.IsObject() || wanted.IsArray() && wanted.Get("0").IsObject())
}

func hasOnlyBareOperators(value outline) (only bool) {
	for name := range value.fields {
		if only = slices.Contains(bareOperators, strings.ToLower(name)); !only {
			break
		}
	}
	return only
}
