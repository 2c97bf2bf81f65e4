package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestACallBeyondItsKeyCostsNothing(t *testing.T) {
	t.Parallel()
	model, asked, letGo := heldModel(t)
	close(letGo)
	options := Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)}
	options.DefaultLifetime.KeepUntilErased, options.Embedder = true, model
	c := serve(t, options)
	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).Get("key").Str)
	key := func(spec string) string { return bearer(c.ok(api.PathKeyCreate, spec, admin).Get("key").Str) }
	reader, bo := key(`{"name": "reader", "roles": ["read"]}`), key(`{"name": "bo", "roles": ["read", "write"], "owner": "bo"}`)

	for _, call := range []struct{ key, method, path, body string }{
		{reader, http.MethodPost, api.PathPut, putOf("k")},
		{reader, http.MethodPost, api.PathBatch, `{"owner": "ana", "operations": [{"search": {"query": "tea"}}, {"erase": {"scope": "key", "namespace": [], "key": "k"}}]}`},
		{reader, http.MethodPut, api.PathItems, `{"namespace": ["ana"], "key": "k", "value": {"text": "tea"}}`},
		{reader, http.MethodPost, pathMCP, toolCall("save_memory", `{"text": "tea"}`)},
		{bo, http.MethodPost, api.PathPut, putOf("k")},
		{bo, http.MethodPost, api.PathSearch, `{"owner": "ana", "query": "tea"}`},
		{bo, http.MethodPost, api.PathItemSearch, `{"namespace_prefix": ["ana"], "query": "tea"}`},
		{bo, http.MethodPost, api.PathOwners, `{}`},
		{admin, http.MethodPost, api.PathSearch, `{"owner": "ana", "query": "tea"}`},
	} {
		r := c.dial(nil).send(raw(call.method, call.path, call.body, asMCP(call.key, version("7"))...)).reply()
		if !strings.Contains(r.Raw, string(memory.Forbidden)) || len(asked) > 0 {
			t.Fatalf("%s %s got %s, after %d embeddings", call.path, call.body, r.Raw, len(asked))
		}
	}
	if raise := c.ok(api.PathFloorRaise, `{"fleet": "app", "version": 8}`, admin); raise.Get("holdouts.#").Int() > 0 {
		t.Errorf("a forbidden call took a lease: %s", raise.Raw)
	}

	slow := key(`{"name": "slow", "roles": ["read"], "rate": 1}`)
	// As many as go to the model in one request. Of several, one could arrive after the call has failed.
	searches := `{"owner": "ana", "operations": [` + strings.Repeat(`{"search": {"query": "tea"}},`, 31) + `{"search": {"query": "tea"}}]}`
	c.do(http.MethodPost, api.PathBatch, searches, slow, version("8")) // a key may run ahead of its rate once
	embedded := len(asked)
	if c.refused(429, memory.Overloaded, api.PathBatch, searches, slow, version("8")); len(asked) > embedded {
		t.Error("a key that is past its rate had texts embedded")
	}
}

func TestOneCallersVersionsLockNobodyOut(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	for v := range 300 {
		c.do(http.MethodPost, api.PathList, `{"owner": "eve"}`, version(fmt.Sprint(100+v)))
	}
	c.ok(api.PathList, `{"owner": "ana"}`, version("2"))
}

func TestAForbiddenRenewalReachesNoEmbedder(t *testing.T) {
	t.Parallel()
	model, asked, letGo := heldModel(t)
	close(letGo)
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: Doors{Embedder: model}})
	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).Get("key").Str)
	reader := bearer(c.ok(api.PathKeyCreate, `{"name": "reader", "roles": ["read"]}`, admin).Get("key").Str)
	c.refused(403, memory.Forbidden, api.PathSearch, `{"owner": "ana", "query": "tea", "refresh_ttl": true}`, reader)
	c.refused(403, memory.Forbidden, api.PathBatch, `{"owner": "ana", "operations": [{"search": {"query": "tea", "refresh_ttl": true}}]}`, reader)
	if len(asked) > 0 {
		t.Error("the forbidden search was embedded")
	}
}
