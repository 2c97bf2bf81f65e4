package search

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A filter in another store's language is valid JSON, and as a literal it would
// match nothing without saying why. This file refuses such literals.

var (
	connectives   = strings.Fields("and or not nor")
	bareOperators = strings.Fields(`eq ne neq gt gte ge lt lte le in nin not_in notin equals not not_equals between
		contains icontains like ilike regex exists startswith endswith starts_with ends_with`)
)

func checkLiteral(path string, literal gjson.Result) *memory.Error {
	const escape = `to match this very value, write {"$eq": ...} around it`
	switch {
	case isConnective(path, literal):
		return invalid("filter has %q, but all of its conditions must hold; use $in for alternatives and $ne or $nin to exclude, or, %s", path, escape)
	case anywhere(literal, hasOperator):
		return invalid("filter on %q has an operator inside a list; use $in to find a member, or, %s", path, escape)
	case anywhere(literal, hasOnlyBareOperators):
		return invalid("filter on %q has an operator without its $; the operators are %s, or, %s", path, operators, escape)
	}
	return nil
}

// isConnective recognises {"OR": [{...}, {...}]} and {"NOT": {...}}.
func isConnective(path string, wanted gjson.Result) bool {
	return slices.Contains(connectives, strings.ToLower(path)) && (wanted.IsObject() || wanted.IsArray() && wanted.Get("0").IsObject())
}

func hasOnlyBareOperators(value gjson.Result) (only bool) {
	if value.IsObject() {
		for key := range value.ForEach {
			if only = slices.Contains(bareOperators, strings.ToLower(key.Str)); !only {
				break
			}
		}
	}
	return only
}
