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
	c.ok(api.PathTemplatesList, `{}`).has(t, "lists", `[{"templates":["memories/{owner}","{owner}"]}]`)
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
	after.do(http.MethodPut, api.PathItems, name+`, "value": {}, "ttl": 5}`, app).isRefusal(t, 400, memory.InvalidRequest) // its item is still there
	before.done(http.MethodDelete, name+`}`, app)
	after.done(http.MethodPut, name+`, "value": {}, "ttl": 5}`, app)
}

func TestAKeyRegistersTemplatesOnlyForThoseItSavesFor(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1})
	c := serve(t, Options{Nodes: cluster.Addresses()})
	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin", "write"]}`).Get("key").Str)
	c.ok(api.PathTemplatesCheck, `{"templates": ["acme/{owner}"]}`, admin)
	for _, spec := range []string{`"roles": ["read"]`, `"roles": ["write"], "owner": "ana"`, `"roles": ["write"], "owner_prefix": "b:"`} {
		key := bearer(c.ok(api.PathKeyCreate, `{"name": "k", `+spec+`}`, admin).Get("key").Str)
		c.ok(api.PathTemplatesCheck, `{"templates": ["notes/{owner}"]}`, key).has(t, "checked", "true")
		r := c.do(http.MethodPost, api.PathTemplatesCheck, `{"templates": ["{owner}"]}`, key)
		if r.isRefusal(t, 400, memory.InvalidRequest); strings.Contains(r.Raw, "acme") {
			t.Errorf("%s was shown another's list: %s", spec, r.Raw)
		}
		c.refused(403, memory.Forbidden, api.PathTemplatesList, `{}`, key)
	}
	c.ok(api.PathTemplatesList, `{}`, admin).has(t, "lists", `[{"templates":["acme/{owner}"]},`+
		`{"templates":["notes/{owner}"],"owner":"ana"},{"templates":["notes/{owner}"],"owner_prefix":"b:"}]`)
}

func TestATenantsTemplatesBindItAndNoOtherTenant(t *testing.T) {
	t.Parallel()
	nodes := devtest.Start(t, dev.Config{Nodes: 1}).Addresses()
	c := serve(t, Options{Nodes: nodes, Doors: Doors{Templates: templatesOf(t, "notes/{owner}")}})
	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).Get("key").Str)
	acme := bearer(c.ok(api.PathKeyCreate, `{"name": "a", "roles": ["write"], "owner_prefix": "acme-"}`, admin).Get("key").Str)
	globex := bearer(c.ok(api.PathKeyCreate, `{"name": "g", "roles": ["write"], "owner_prefix": "globex-"}`, admin).Get("key").Str)

	c.refused(400, memory.InvalidRequest, api.PathTemplatesCheck, `{"templates": ["notes/{any}/{owner}"]}`, acme)
	c.done(http.MethodPut, `{"namespace": ["notes", "globex-bo"], "key": "k", "value": {}, "ttl": 5}`, globex)

	const changed = `{"templates": ["m/{any}/{owner}"]`
	c.ok(api.PathTemplatesCheck, `{"templates": ["m/{owner}"], "owner_prefix": "globex-"}`, acme) // its key says whose it is
	c.refused(400, memory.InvalidRequest, api.PathTemplatesCheck, changed+`}`, acme)
	c.ok(api.PathTemplatesCheck, changed+`}`, globex)
	c.refused(400, memory.InvalidRequest, api.PathTemplatesCheck, changed+`}`, acme)
	c.ok(api.PathTemplatesAllow, changed+`, "owner_prefix": "acme-"}`, admin)
	c.ok(api.PathTemplatesCheck, changed+`}`, acme)
}
