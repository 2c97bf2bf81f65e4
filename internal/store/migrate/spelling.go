package migrate

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

const giveOwnerLabel = "write {" + memory.OwnerLabel + "} there, and give from.owner if one owner is meant"

// misspells says, in words that hold no name, if a migration names a record as LangGraph shows it, and not as it is stored.
// It would leave that record behind, or move it to where LangGraph does not look.
func misspells(m *rekey.Mapping, side rekey.Side, name, twin memory.Name) (problem string) {
	if m.RenamesOwners() {
		return ""
	}
	takes := func(labels ...string) bool {
		return side == rekey.Neither && m.Side(memory.Name{Owner: name.Owner, Namespace: memory.NewNamespace(labels...), Key: name.Key}) == rekey.Old
	}
	if name.Namespace.HasOwnerLabel() {
		// One label alone is a kind of memory, which an owner's name may equal by chance.
		shown := withOwner(name.Namespace.Labels(), name.Owner)
		if takes(shown...) && !takes(shown[0]) || side == rekey.Old && !twin.Namespace.HasOwnerLabel() && slices.Contains(twin.Namespace.Labels(), name.Owner) {
			return "the migration spells out its owner, where LangGraph's store keeps the text " + memory.OwnerLabel + "; " + giveOwnerLabel
		}
	}
	if stored := name.Namespace.ConversationID(); len(stored) > 1 {
		for _, id := range [][]string{stored, withOwner(stored, name.Owner)} {
			under := func(first string) bool { return takes(append([]string{first}, id...)...) }
			if takes(memory.Conversation(id).Labels()...) || under(memory.Conversations) && !under("any other") && !takes(memory.Conversations, id[0]) {
				return "the migration spells its conversation's id otherwise, since " + memory.ConversationAdvice + "; " + giveOwnerLabel
			}
		}
	}
	return ""
}

func withOwner(labels []string, owner string) []string {
	if at := slices.Index(labels, memory.OwnerLabel); at >= 0 {
		return slices.Concat(labels[:at], []string{owner}, labels[at+1:])
	}
	return labels
}
