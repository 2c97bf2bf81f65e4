package main

import (
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

type assistant struct {
	*mcp.ClientSession
	t *testing.T
}

func connect(t *testing.T, transport mcp.Transport) assistant {
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(devtest.Context(t), transport, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { session.Close() })
	return assistant{session, t}
}

// use calls a tool. What it wants is the JSON at a path, or with the path "error" a part of the refusal.
func (a assistant) use(tool, arguments, path, want string) {
	a.t.Helper()
	result, err := a.CallTool(devtest.Context(a.t), &mcp.CallToolParams{Name: tool, Arguments: gjson.Parse(arguments).Value()})
	if err != nil {
		a.t.Fatal(err)
	}
	text := result.Content[0].(*mcp.TextContent).Text
	if result.IsError != (path == "error") || result.IsError && !strings.Contains(text, want) || !result.IsError && gjson.Get(text, path).Raw != want {
		a.t.Errorf("%s %.200s: got %.200s, want %s at %s", tool, arguments, text, want, path)
	}
}

func (a assistant) destructiveTools() (names []string) {
	for tool, err := range a.Tools(devtest.Context(a.t), nil) {
		if err != nil {
			a.t.Fatal(err)
		}
		if *tool.Annotations.DestructiveHint {
			names = append(names, tool.Name)
		}
	}
	return names
}

type asOwner string

func (owner asOwner) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Lethe-Owner", string(owner))
	return http.DefaultTransport.RoundTrip(r)
}

func TestMCP(t *testing.T) {
	t.Parallel()
	endpoint := devtest.Start(t, dev.Config{Nodes: 1, Gateways: 1, GatewayArgs: []string{"--default-ttl=until-erased"}}).Endpoint()
	overHTTP := func(owner asOwner) assistant {
		return connect(t, &mcp.StreamableClientTransport{Endpoint: endpoint + "/mcp", HTTPClient: &http.Client{Transport: owner}})
	}
	command := exec.CommandContext(devtest.Context(t), devtest.Binary(t), "mcp", "--owner=ana", "--forget-all", "--endpoint", endpoint)
	stdio, web := connect(t, &mcp.CommandTransport{Command: command}), overHTTP("ana")

	stdio.use("save_memory", `{"text": "no lifetime"}`, "error", "ttl_seconds")
	web.use("save_memory", `{"text": "`+strings.Repeat("long ", 1000)+`", "key": "essay"}`, "expires_at", "null")
	for _, pair := range [][2]assistant{{stdio, web}, {web, stdio}} {
		one, other := pair[0], pair[1]
		one.use("save_memory", `{"text": "She keeps bees", "key": "hobby", "namespace": ["facts"], "ttl_seconds": 600}`, "key", `"hobby"`)
		other.use("search_memories", `{"query": "bee keeping"}`, "memories.#.value.text", `["She keeps bees"]`)
		other.use("list_memories", `{}`, "[memories.#.key,memories.#.value.text]", `[["hobby","essay"],["She keeps bees"]]`)
		other.use("search_memories", `{"query": "bees", "saved_since": "2020-01-31", "half_life_seconds": 60}`, "memories.#.key", `["hobby"]`)
		other.use("list_memories", `{"saved_since": "2020-01-31", "saved_before": "2020-02-01T09:00"}`, "memories", `[]`)
		other.use("list_memories", `{"saved_since": "last week"}`, "error", "a date such as")
		other.use("list_memories", `{"owner": "bo"}`, "error", "owner")
		overHTTP("bo").use("list_memories", `{}`, "memories", `[]`)
		other.use("forget_memory", `{"key": "hobby"}`, "error", "not_found")
		other.use("get_memory", `{"key": "hobby", "namespace": ["facts"]}`, "value.text", `"She keeps bees"`)
		one.use("save_memory", `{"text": "Likes honey", "key": "guess", "ttl_seconds": 600, "derived_from": [{"key": "hobby", "namespace": ["facts"]}]}`, "key", `"guess"`)
		other.use("forget_memory", `{"key": "hobby", "namespace": ["facts"]}`, "erased", "true")
		one.use("get_memory", `{"key": "guess"}`, "error", "not_found")
		one.use("get_memory", `{"key": "hobby", "namespace": ["facts"]}`, "error", "not_found")
	}
	overHTTP("").use("list_memories", `{}`, "error", "Lethe-Owner")

	if got := web.destructiveTools(); !slices.Equal(got, []string{"forget_memory", "save_memory"}) {
		t.Errorf("without a flag, the tools that destroy are %q", got)
	}
	stdio.use("forget_all_memories", `{}`, "erased", "true")
	web.use("list_memories", `{}`, "memories", `[]`)
}
