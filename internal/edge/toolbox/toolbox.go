// Package toolbox is one owner's memories as the tools of an MCP server.
//
// No tool takes an owner, so a model cannot be talked into reading another's
// memories. They are not resources either, since a client may cache those.
package toolbox

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// A Store makes a call of the HTTP interface and gives the reply to prepare. It
// reads again if the reply has lapsed by the time prepare is done.
type Store func(ctx context.Context, path string, body any, prepare func(reply []byte) error) error

// A Toolbox says whose memories the tools reach, and how.
type Toolbox struct {
	Store           Store
	Owner           string
	DefaultLifetime api.Lifetime // if zero, the model must choose one
	ForgetAll       bool         // offer the tool that erases the owner
	// IdempotencyKey is the one that Store sends, if it serves one call under a key.
	IdempotencyKey string
}

const instructions = "Long-term memory of the user that you are working with. Search it before you answer from what they may have " +
	"told you before, and save what will be of use later. What they ask you to forget, forget here too, and do not save it again."

// Server returns an MCP server that offers the tools.
func (t *Toolbox) Server() *mcp.Server {
	server := mcp.NewServer(&mcp.Implementation{Name: "lethe", Version: fmt.Sprint(memory.StoreVersion)}, &mcp.ServerOptions{
		Instructions: instructions,
		Capabilities: &mcp.ServerCapabilities{Tools: &mcp.ToolCapabilities{}},
	})
	lifetimes := "Give ttl_seconds or keep_until_erased."
	if t.DefaultLifetime != (api.Lifetime{}) {
		lifetimes = "Without ttl_seconds or keep_until_erased it gets the default lifetime."
	}
	add(server, "save_memory", destroys, t.save, "Save one fact or note, in words that stand on their own. "+lifetimes)
	add(server, "search_memories", reads, t.search, "Find the memories that best match a question or some words.")
	add(server, "list_memories", reads, t.list, "List memories, last saved first.")
	add(server, "get_memory", reads, t.get, "Read one memory in full.")
	add(server, "forget_memory", destroys, t.forget, "Erase one memory for good, with all that was derived from it. Take its key and namespace from a search or a list.")
	if t.ForgetAll {
		add(server, "forget_all_memories", destroys, t.forgetAll, "Erase all of the user's memories for good. Only if the user has asked for just that.")
	}
	return server
}

type effect uint8

const (
	reads    effect = iota
	destroys        // as a save does, if its key is taken
)

// add registers a tool. Its error becomes a result that the model can act on.
func add[In any](server *mcp.Server, name string, does effect, run func(context.Context, In) (string, error), description string) {
	input := inputOf[In]()
	tool := &mcp.Tool{Name: name, Description: description, InputSchema: input, Annotations: &mcp.ToolAnnotations{
		ReadOnlyHint: does == reads, DestructiveHint: new(does == destroys), OpenWorldHint: new(false),
	}}
	server.AddTool(tool, func(ctx context.Context, call *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
		var in In
		text, err := "", readArguments(call.Params.Arguments, input, &in)
		if err == nil {
			text, err = run(ctx, in)
		}
		if err != nil {
			text = err.Error()
		}
		return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: text}}, IsError: err != nil}, nil
	})
}

// ask makes a call, and returns as JSON what show makes of a reply that is still valid.
func ask[Reply any](ctx context.Context, t *Toolbox, path string, body any, show func(*Reply) any) (text string, err error) {
	err = t.Store(ctx, path, body, func(data []byte) error {
		reply := new(Reply)
		if err := json.Unmarshal(data, reply); err != nil {
			return err
		}
		text = string(api.Append(nil, show(reply)))
		return nil
	})
	if err != nil {
		return "", err
	}
	return text, nil
}
