package rekey

import (
	"slices"
	"strings"
)

// OtherNames returns the names, live or retired, that an owner has or had besides a live one.
func (h *History) OtherNames(owner string) []string {
	if !h.renamesOwners() {
		return nil
	}
	names := []string{h.Root(owner)}
	for _, alias := range h.owners.appendAliases(nil, wholeOwner(owner)) {
		names = append(names, alias.Owner)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == owner })
}

// Crossings names a migration for each time that it may have changed which owners have a live name with a prefix:
// at its start, and at its commit or rollback. The list only grows.
func (h *History) Crossings(prefix string) (migrations []string) {
	if !h.renamesOwners() {
		return nil
	}
	for _, s := range h.owners.steps {
		enters := s.to.owner.mayBeginWith(prefix) && !s.from.owner.beginsWith(prefix)
		leaves := s.from.owner.mayBeginWith(prefix) && !s.to.owner.beginsWith(prefix)
		if enters {
			migrations = append(migrations, s.name)
		}
		if enters && s.rolledBack() || leaves && s.committed() {
			migrations = append(migrations, s.name)
		}
	}
	return migrations
}

// beginsWith reports whether all that fits the template has a prefix.
func (t *template) beginsWith(prefix string) bool { return strings.HasPrefix(t.prefix, prefix) }

// mayBeginWith is true of a seal, which has no text.
func (t *template) mayBeginWith(prefix string) bool {
	return t.beginsWith(prefix) || strings.HasPrefix(prefix, t.prefix)
}
