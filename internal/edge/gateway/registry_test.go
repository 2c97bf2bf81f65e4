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

func testTemplates(t *testing.T, c *caller) {
	const list = `{"templates": ["memories/{any}/{owner}"]}`
	c.ok(api.PathTemplatesCheck, `{"templates": ["memories/{owner}", "{owner}"]}`).has(t, "checked", "true")
	c.refused(400, memory.InvalidRequest, api.PathTemplatesCheck, list)
	c.ok(api.PathTemplatesAllow, list).has(t, "lists.#", "2")
	c.ok(api.PathTemplatesCheck, list)
	c.ok(api.PathTemplatesForget, list)
	c.refused(400, memory.InvalidRequest, api.PathTemplatesCheck, list)
	c.ok(api.PathTemplatesList, `{}`).has(t, "lists", `[["memories/{owner}","{owner}"]]`)
}

func TestAGatewayWithOtherTemplatesIsRefused(t *testing.T) {
	t.Parallel()
	nodes := devtest.Start(t, dev.Config{Nodes: 1}).Addresses()
	before := serve(t, Options{Nodes: nodes, Doors: Doors{Templates: templatesOf(t, "memories/{owner}")}})
	after := serve(t, Options{Nodes: nodes, Doors: Doors{Templates: templatesOf(t, "memories/{any}/{owner}")}})
	admin := bearer(before.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).Get("key").Str)
	app := bearer(before.ok(api.PathKeyCreate, `{"name": "app", "roles": ["read", "write", "erase"]}`, admin).Get("key").Str)
	coach := bearer(before.ok(api.PathKeyCreate, `{"name": "coach", "roles": ["write"], "owner": "coach"}`, admin).Get("key").Str)

	const name = `{"namespace": ["memories", "coach", "ana"], "key": "k"`
	before.done(http.MethodPut, name+`, "value": {}, "ttl": 5}`, coach) // a gateway registers its own for any caller
	for _, r := range []reply{
		after.do(http.MethodGet, api.PathItems+"?namespace=memories.coach.ana&key=k", "", app),
		after.do(http.MethodPut, api.PathItems, name+`, "value": {}, "ttl": 5}`, app),
		after.do(http.MethodDelete, api.PathItems, name+`}`, app),
		after.do(http.MethodPost, api.PathItemSearch, `{"namespace_prefix": ["memories", "coach", "ana"]}`, app),
		after.do(http.MethodPost, api.PathItemNamespaces, `{"prefix": ["memories", "coach", "ana"]}`, app),
	} {
		if r.isRefusal(t, 400, memory.InvalidRequest); !strings.Contains(r.Raw, "lethe templates allow") {
			t.Errorf("no way out in %s", r.Raw)
		}
	}
	after.refused(403, memory.Forbidden, api.PathTemplatesForget, `{"templates": ["memories/{owner}"]}`, app)
	after.refused(403, memory.Forbidden, api.PathTemplatesAllow, `{"templates": ["{owner}"]}`, app)
	before.ok(api.PathTemplatesForget, `{"templates": ["memories/{owner}"]}`, admin)
	after.done(http.MethodPut, name+`, "value": {}, "ttl": 5}`, app)
}

func TestAKeyThatCannotSaveForAllOnlyChecksTemplates(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1})
	c := serve(t, Options{Nodes: cluster.Addresses()})
	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin", "write"]}`).Get("key").Str)
	c.ok(api.PathTemplatesCheck, `{"templates": ["acme/{owner}"]}`, admin)
	for _, spec := range []string{`"roles": ["read"]`, `"roles": ["write"], "owner": "ana"`, `"roles": ["write"], "owner_prefix": "a"`} {
		key := bearer(c.ok(api.PathKeyCreate, `{"name": "k", `+spec+`}`, admin).Get("key").Str)
		c.ok(api.PathTemplatesCheck, `{"templates": ["notes/{owner}"]}`, key).has(t, "checked", "true")
		r := c.do(http.MethodPost, api.PathTemplatesCheck, `{"templates": ["{owner}"]}`, key)
		if r.isRefusal(t, 400, memory.InvalidRequest); strings.Contains(r.Raw, "acme") {
			t.Errorf("%s was shown another's list: %s", spec, r.Raw)
		}
		c.refused(403, memory.Forbidden, api.PathTemplatesList, `{}`, key)
	}
	c.ok(api.PathTemplatesList, `{}`, admin).has(t, "lists", `[["acme/{owner}"]]`)
}
