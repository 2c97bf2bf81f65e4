package templates

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// joint is between the parts of an owner.
const joint = ":"

// Misses reports whether a stored namespace shows that other templates placed it, and the list would look elsewhere.
func Misses(list List, owner string, stored []string) bool {
	isThread := len(stored) > 1 && stored[0] == memory.Conversations
	if isThread != list.Saver {
		return false
	}
	labels := slices.Clone(stored)
	if isThread {
		labels = strings.Split(stored[1], "/")
	}
	at := slices.Index(labels, memory.OwnerLabel)
	if isByFunction(list) {
		return at >= 0
	}
	if at >= 0 {
		labels[at] = owner
	}
	all := parseAll(list.Templates)
	first := slices.IndexFunc(all, func(t template) bool { return t.fits(labels) })
	if first < 0 { // a call for it is refused
		return false
	}
	places := all[first].places
	switch {
	case at >= 0:
		return !slices.Equal(places, []int{at})
	case !isThread && !hasParts(labels, owner): // a memory of a program that has no templates
		return false
	}
	parts := make([]string, len(places))
	for i, place := range places {
		parts[i] = labels[place]
	}
	return len(parts) == 1 || unescaped(strings.Join(parts, joint)) != unescaped(owner)
}

// Scopes returns namespaces under which lies all that the list could miss. The root stands for anywhere.
func Scopes(list List) (scopes [][]string) {
	if list.Saver {
		return [][]string{{memory.Conversations}}
	}
	for _, t := range parseAll(list.Templates) {
		var scope []string
		if t.labels[0] != open {
			scope = t.labels[:1]
		}
		scopes = append(scopes, scope)
	}
	slices.SortFunc(scopes, slices.Compare)
	return slices.CompactFunc(scopes, slices.Equal)
}

// unescaped undoes what a thread's id writes for a label's own slash.
func unescaped(name string) string { return strings.ReplaceAll(name, "{slash}", "/") }

// hasParts reports whether the owner has several parts, and each is a label.
func hasParts(labels []string, owner string) bool {
	parts := strings.Split(owner, joint)
	return len(parts) > 1 && !slices.ContainsFunc(parts, func(part string) bool { return !slices.Contains(labels, part) })
}

// Misplaced refuses a list that would miss something stored. It names nothing of that.
func Misplaced(list List) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, "the owner templates %s would miss stored items or threads that other templates have placed. Go back to those. "+
		"If those items are not needed, or belong to another app, run `lethe templates allow %[1]s`", Arguments(list))
}
