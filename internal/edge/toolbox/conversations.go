package toolbox

import (
	"context"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// The records that LangGraph's saver keeps of a conversation mean nothing to a model,
// and to change one ruins the conversation. So no tool shows or touches them.

var errConversation = memory.Errorf(memory.InvalidRequest, "this namespace holds the inner records of a conversation, which are no memories; only the application can delete a conversation")

func insideConversation(namespace []string) bool {
	return memory.NewNamespace(namespace...).InsideConversation()
}

// isInner tells the saver's records, which it never indexes, from memories that only lie in such a namespace.
func isInner(m *api.Memory) bool {
	unindexed := m.Index != nil && !*m.Index
	return unindexed && insideConversation(m.Namespace)
}

// forgetBesideConversation erases nothing that it has not seen to be a memory.
func (t *Toolbox) forgetBesideConversation(ctx context.Context, in nameInput) (string, error) {
	if _, err := t.get(ctx, in); err != nil {
		return "", err
	}
	return t.erase(ctx, &api.Erase{Owner: t.Owner, Scope: api.KeyScope, Namespace: in.Namespace, Key: &in.Key, Part: true})
}

// maxListReads bounds the work of one list. Its cursor then lets the model go on.
const maxListReads = 32

// listMemories leaves out conversations. All that it shows comes from its last read, since only that one is kept
// from lapsing. So it reads again until a page has the wanted number of memories, or can have no more.
func (t *Toolbox) listMemories(ctx context.Context, list *api.List) (text string, err error) {
	wanted := *list.Limit
	for range maxListReads {
		var places []int // of the memories in the page
		var size int
		var cursor *string
		text, err = ask(ctx, t, api.PathList, list, func(page *api.Page) any {
			var memories []api.Memory
			places, size, cursor = nil, len(page.Memories), page.Cursor
			for at, m := range page.Memories {
				if !isInner(&m) {
					places, memories = append(places, at), append(memories, m)
				}
			}
			return showAll(memories, page.Cursor)
		})
		mayGrow := size == *list.Limit && size < wire.MaxLimit
		switch {
		case err != nil:
			return "", err
		case len(places) > wanted:
			*list.Limit = places[wanted-1] + 1
		case len(places) == wanted || cursor == nil:
			return text, nil
		case mayGrow:
			*list.Limit = min(8*size, wire.MaxLimit)
		case len(places) > 0:
			return text, nil
		default:
			list.Cursor = *cursor
		}
	}
	return text, nil
}
