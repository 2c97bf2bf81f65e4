package migrate

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Unthreads says, in words that hold no name, if a migration would take one of the saver's records out of its conversation.
// The saver looks nowhere else, and nothing would keep the conversation whole. It never indexes a record.
func Unthreads(m *rekey.Mapping, name memory.Name, unindexed bool) (problem string) {
	if !unindexed || !name.Namespace.InsideConversation() {
		return ""
	}
	twin, paired := m.Twin(name)
	if !paired || m.Side(name) != rekey.Old || twin.Namespace.InsideConversation() {
		return ""
	}
	return "it is a part of a conversation, which LangGraph's saver finds only under `" + memory.Conversations +
		"` and one label for its id, so a re-key may change only that id"
}
