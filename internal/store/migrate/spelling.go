package migrate

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
)

const giveOwnerLabel = "write {" + memory.OwnerLabel + "} there, and give from.owner if one owner is meant"

// misspells says, in words that hold no name, if a migration names a record as LangGraph shows it, and not as it is stored.
// It would leave that record behind, or move it to where LangGraph does not look.
func misspells(m *rekey.Mapping, names *barrier.Names, side rekey.Side, name, twin memory.Name) (problem string) {
	if m.RenamesOwners() {
		return ""
	}
	takes := func(labels ...string) bool {
		return side == rekey.Neither && m.Side(memory.Name{Owner: name.Owner, Namespace: memory.NewNamespace(labels...), Key: name.Key}) == rekey.Old
	}
	// A variable may fit the owner's name by chance, so the migration must have it as text.
	withOwner := func(labels []string) []string {
		if at := slices.Index(labels, memory.OwnerLabel); at >= 0 && m.Spells(name.Owner) {
			return slices.Concat(labels[:at], []string{name.Owner}, labels[at+1:])
		}
		return labels
	}
	if name.Namespace.HasOwnerLabel() {
		// One label alone is a kind of memory, which an owner's name may equal by chance.
		shown := withOwner(name.Namespace.Labels())
		if takes(shown...) && !takes(shown[0]) || side == rekey.Old && spellsOwnerAnew(names, name, twin) {
			return "the migration spells out its owner, where LangGraph's store keeps the text " + memory.OwnerLabel + "; " + giveOwnerLabel
		}
	}
	if stored := storedID(name.Namespace); len(stored) > 1 {
		for _, id := range [][]string{stored, withOwner(stored)} {
			under := func(first string) bool { return takes(append([]string{first}, id...)...) }
			if takes(memory.Conversation(id).Labels()...) || under(memory.Conversations) && !under("any other") && !takes(memory.Conversations, id[0]) {
				return "the migration spells its conversation's id otherwise, since " + memory.ConversationAdvice + "; " + giveOwnerLabel
			}
		}
	}
	return ""
}

// mayBeMeant returns the namespaces beside the old layout's in which misspells can find a record of an owner.
func mayBeMeant(m *rekey.Mapping, owner string) (meant []memory.Namespace) {
	from, _ := m.Namespaces()
	for at, label := range from.Labels() {
		if label == owner {
			meant = append(meant, from.WithOwnerLabel(at))
		}
		if at == 0 && label == memory.Conversations {
			meant = append(meant, memory.NewNamespace(memory.Conversations))
		}
	}
	return meant
}

// spellsOwnerAnew lets a record go back to a name that it has had.
func spellsOwnerAnew(names *barrier.Names, name, twin memory.Name) bool {
	if twin.Namespace.HasOwnerLabel() || !slices.Contains(twin.Namespace.Labels(), name.Owner) {
		return false
	}
	holder, _ := names.Resolve(twin)
	return holder != name
}

// storedID leaves out the further labels, by which the saver sorts a conversation's records.
func storedID(ns memory.Namespace) []string {
	if !memory.NewNamespace(memory.Conversations).Covers(ns) {
		return nil
	}
	labels := ns.Labels()
	return memory.NewNamespace(labels[:min(len(labels), 2)]...).ConversationID()
}
