package migrate

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Hides says, in words that hold no name, if a migration would rename an owner whose parts a record's labels spell.
// LangGraph's store looks for such a record by its owner's parts, so it would find it under neither name.
func Hides(m *rekey.Mapping, name memory.Name) (problem string) {
	if m.OwnerSide(name.Owner) != rekey.Old || !spellsOwner(name) {
		return ""
	}
	if twin, ok := m.Twin(name); ok && spellsOwner(twin) {
		return ""
	}
	return "its labels spell its owner's parts, which LangGraph's store goes by, and a re-key of owners leaves labels alone, " +
		"so those labels must be re-keyed first"
}

// spellsOwner reports whether two or more labels, joined in their order, are the owner.
// The checkpointer keeps those of a thread's id in one, with slashes between them.
func spellsOwner(name memory.Name) bool {
	if !strings.Contains(name.Owner, ":") {
		return false
	}
	labels := name.Namespace.Labels()
	return spell(labels, name.Owner) || slices.ContainsFunc(labels, func(id string) bool { return spell(strings.Split(id, "/"), name.Owner) })
}

func spell(labels []string, owner string) bool {
	rest := owner
	for _, label := range labels {
		if label == rest && rest != owner {
			return true
		}
		if part, after, more := strings.Cut(rest, ":"); more && part == label {
			rest = after
		}
	}
	return false
}
