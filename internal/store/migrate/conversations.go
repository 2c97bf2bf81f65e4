package migrate

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Unthreads says, in words that hold no name, if a migration would take one of the saver's records out of its conversation.
// The saver looks nowhere else, and nothing would keep the conversation whole. It never indexes a record.
func Unthreads(m *rekey.Mapping, names *barrier.Names, name memory.Name, unindexed bool) (problem string) {
	if !unindexed || !name.Namespace.InsideConversation() || m.Side(name) != rekey.Old {
		return ""
	}
	twin, paired := m.Twin(name)
	if !paired || twin.Namespace.InsideConversation() && (movesWhole(m, name, twin) || goesBack(names, name, twin)) {
		return ""
	}
	return "it is a part of a conversation, which LangGraph's saver finds only under `" + memory.Conversations +
		"` and one label for its id, so a re-key may change only that id, and for all of its records"
}

// movesWhole reports whether a record keeps its place in its conversation, and all others of that go with it.
func movesWhole(m *rekey.Mapping, name, twin memory.Name) bool {
	const belowID = 2
	labels := name.Namespace.Labels()
	whole, paired := m.Twin(rekey.AnyKeyIn(name.Owner, memory.NewNamespace(labels[:belowID]...)))
	samePlace := memory.NewNamespace(slices.Concat(whole.Namespace.Labels(), labels[belowID:])...)
	return paired && len(whole.Namespace.Labels()) == belowID && twin.Namespace == samePlace && twin.Key == name.Key
}

// goesBack reports whether a migration undoes an earlier one for a record, which a floor below 7 may have allowed.
func goesBack(names *barrier.Names, name, twin memory.Name) bool {
	holder, _ := names.Lasting().Resolve(twin)
	return holder == name && names.Origin(name) != name.Source()
}
