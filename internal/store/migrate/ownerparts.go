package migrate

import (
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
func spellsOwner(name memory.Name) bool {
	rest := name.Owner
	for label := range name.Namespace.All() {
		if label == rest && rest != name.Owner {
			return true
		}
		if part, after, more := strings.Cut(rest, ":"); more && part == label {
			rest = after
		}
	}
	return false
}
