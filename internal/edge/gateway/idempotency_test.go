package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

// keyedCalls has a call for each route that takes a key, and says whether it writes.
var keyedCalls = map[string][]struct {
	body   string
	writes bool
}{
	"POST " + api.PathPut:    {{putOf("k"), true}},
	"POST " + api.PathTouch:  {{`{"owner": "ana", "namespace": ["{owner}"], "key": "k", "ttl_seconds": 60}`, true}},
	"POST " + api.PathBatch:  {{`{"owner": "ana", "operations": [{"put": {"key": "k", "value": 1, "ttl_seconds": 600}}]}`, true}},
	"POST " + api.PathImport: {{`{"owner": "ana", "lines": [{"key": "other", "value": 1, "ttl_seconds": 600}]}`, true}},
	"POST " + api.PathErase:  {{`{"owner": "ana", "scope": "owner", "close": false}`, true}},
	"POST " + api.PathReopen: {{`{"owner": "bo"}`, true}},
	"POST " + pathMCP: {
		{toolCall("save_memory", `{"text": "tea"}`), true},
		{toolCall("save_memory", `{"text": "tea", "key": "k"}`), true},
		{toolCall("forget_memory", `{"namespace": ["{owner}"], "key": "k"}`), true},
		{toolCall("forget_all_memories", `{}`), true},
		{toolCall("list_memories", `{}`), false},
	},
	"PUT " + api.PathItems:    {{`{"namespace": ["ana"], "key": "other", "value": {}}`, true}},
	"DELETE " + api.PathItems: {{`{"namespace": ["ana"], "key": "k"}`, true}},

	"POST " + api.PathGet:            {{`{"owner": "ana", "key": "k"}`, false}},
	"POST " + api.PathList:           {{`{"owner": "ana"}`, false}},
	"POST " + api.PathSearch:         {{`{"owner": "ana", "query": "tea"}`, false}},
	"POST " + api.PathNamespaces:     {{`{"owner": "ana"}`, false}},
	"POST " + api.PathOwners:         {{`{}`, false}},
	"POST " + api.PathReceipt:        {{`{"receipt": "none"}`, false}},
	"POST " + api.PathItemSearch:     {{`{"namespace_prefix": ["ana"]}`, false}},
	"POST " + api.PathItemNamespaces: {{`{"prefix": ["ana"]}`, false}},
	"POST " + api.PathStatus:         {{`{}`, false}},
	"POST " + api.PathFloorGet:       {{`{"fleet": "app"}`, false}},
	"POST " + api.PathFloorRaises:    {{`{}`, false}},
	"POST " + api.PathFloorProof:     {{`{"fleet": "app", "version": 2}`, false}},
	"POST " + api.PathFloorProofs:    {{`{}`, false}},
	"POST " + api.PathMigrationGet:   {{`{"name": "none"}`, false}},
	"POST " + api.PathRevisions:      {{`{"owner": "ana"}`, false}},
	"POST " + api.PathLocate:         {{`{}`, false}},
	"POST " + api.PathKeyGet:         {{`{"id": "0123456789abcdef"}`, false}},
	"POST " + api.PathKeyList:        {{`{}`, false}},
	"POST " + api.PathTemplatesList:  {{`{}`, false}},
	"POST " + api.PathAudit:          {{`{}`, false}},
	"POST " + api.PathBackupsGet:     {{`{}`, false}},
}

func TestEveryRouteHonoursAKeyOrRefusesIt(t *testing.T) {
	t.Parallel()
	options := Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)}
	options.DefaultLifetime.KeepUntilErased, options.MCPForgetAll = true, true
	c := serve(t, options)
	c.ok(api.PathItemSearch, `{"namespace_prefix": ["ana"]}`) // the first use registers the gateway's templates
	state := func() string {
		closed := c.ok(api.PathErase, `{"owner": "bo", "scope": "owner", "close": false}`).Get("closed").Raw
		return closed + c.ok(api.PathList, `{"owner": "ana"}`).Get("[memories,epoch]").Raw + c.ok(api.PathAudit, `{}`).Raw
	}
	reset := func() string {
		c.ok(api.PathErase, `{"owner": "bo", "scope": "owner"}`)
		c.ok(api.PathErase, `{"owner": "ana", "scope": "owner", "close": false}`)
		c.ok(api.PathPut, `{"owner": "ana", "namespace": ["{owner}"], "key": "k", "value": {}, "ttl_seconds": 600}`)
		return state()
	}
	refusesKey := func(r reply) bool {
		return r.status == http.StatusBadRequest && strings.Contains(r.Raw, api.HeaderIdempotencyKey)
	}

	for path, route := range routes {
		for method := range route {
			name := method + " " + path
			send := func(body string) reply {
				return c.dial(nil).send(raw(method, path, body, asMCP("Idempotency-Key: "+name+body)...)).reply()
			}
			if method != http.MethodGet && keyedCalls[name] == nil && !refusesKey(send(`{}`)) {
				t.Errorf("%s takes a key; show in keyedCalls that it honours it", name)
			}
			for _, call := range keyedCalls[name] {
				before, first := reset(), send(call.body)
				if changed := state() != before; changed != call.writes || refusesKey(first) {
					t.Errorf("%s %s changed something: %t. It got %s", name, call.body, changed, first.Raw)
				}
				before, repeat := reset(), send(call.body)
				if after := state(); after != before || call.writes && repeat.Raw != first.Raw {
					t.Errorf("the repeat of %s %s got %s, not %s, and left %s", name, call.body, repeat.Raw, first.Raw, after)
				}
			}
		}
	}

	save := toolCall("save_memory", `{"text": "tea"}`)
	c.dial(nil).send(raw(http.MethodPost, pathMCP, "["+save+","+save+"]", asMCP("Idempotency-Key: both")...)).reply().isRefusal(t, 400, memory.InvalidRequest)
}

func TestARepeatedForgetGivesItsFirstResult(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)})
	forget := func(key string) reply {
		return c.dial(nil).send(raw(http.MethodPost, pathMCP, toolCall("forget_memory", `{"key": "k"}`), asMCP("Idempotency-Key: "+key)...)).reply()
	}
	put := func() { c.ok(api.PathPut, `{"owner": "ana", "key": "k", "value": 1, "ttl_seconds": 600}`) }
	missed := forget("missed")
	put()
	found := forget("found")
	if !strings.Contains(missed.Raw, "not_found") || found.Get("result.isError").Bool() || !strings.Contains(found.Raw, "receipt") {
		t.Fatalf("a miss got %s, and a hit %s", missed.Raw, found.Raw)
	}
	for range 2 { // without the memory, and with a new one
		for key, first := range map[string]reply{"missed": missed, "found": found} {
			if repeat := forget(key); repeat.Raw != first.Raw {
				t.Errorf("the repeat got %s, not %s", repeat.Raw, first.Raw)
			}
		}
		c.ok(api.PathList, `{"owner": "ana"}`).has(t, "epoch", "2")
		put()
	}
}
