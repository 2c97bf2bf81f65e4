package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func templatesOf(t *testing.T, texts ...string) Templates {
	ts := make(Templates, len(texts))
	for i, text := range texts {
		if err := ts[i].UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	return ts
}

func doors(t *testing.T) Doors {
	return Doors{Templates: templatesOf(t, "memories/{owner}", "{owner}")}
}

func (c *caller) done(method, body string, headers ...string) {
	c.t.Helper()
	if r := c.do(method, api.PathItems, body, headers...); r.status != http.StatusNoContent {
		c.t.Fatalf("%s %.200s: %d %s", method, body, r.status, r.Raw)
	}
}

func (c *caller) item(query string) reply { return c.do(http.MethodGet, api.PathItems+"?"+query, "") }

func testItems(t *testing.T, c *caller) {
	c.do(http.MethodGet, api.PathOK, "").has(t, "ok", "true")
	c.done(http.MethodPut, `{"namespace": ["memories", "lg", "food"], "key": "a b", "value": {"text": "likes teas"}, "ttl": 90}`)
	c.done(http.MethodPut, `{"namespace": ["memories", "lg"], "key": "hidden", "value": {"text": "tea", "n": 2}, "ttl": 1, "index": false}`)
	c.done(http.MethodPut, `{"namespace": ["lg", "memories", "food"], "key": "a b", "value": {}, "ttl": 1, "index": ["text"]}`)
	c.item("namespace=memories.lg.food&key=a+b").has(t, "[namespace,key,value]", `[["memories","lg","food"],"a b",{"text": "likes teas"}]`)
	if r := c.item("namespace=memories.lg&key=none"); r.status != http.StatusOK || r.Raw != "null\n" {
		t.Errorf("a missing item is %d %s", r.status, r.Raw)
	}

	const prefix = `{"namespace_prefix": ["memories", "lg"]`
	c.ok(api.PathItemSearch, prefix+`}`).has(t, "items.#.key", `["hidden","a b"]`)
	c.ok(api.PathItemSearch, prefix+`, "offset": 1}`).has(t, "items.#.key", `["a b"]`)
	c.ok(api.PathItemSearch, prefix+`, "filter": {"n": {"$gt": 1}}}`).has(t, "items.#.key", `["hidden"]`)
	c.ok(api.PathItemSearch, prefix+`, "query": "tea"}`).has(t, "items.#(score>0)#.key", `["a b"]`)
	c.ok(api.PathItemSearch, prefix+`, "query": "tea  `+strings.Repeat("é", 40_000)+`"}`).has(t, "items.#.key", `["a b"]`)
	c.ok(api.PathItemSearch, `{"namespace_prefix": ["nobody"]}`).has(t, "items", `[]`)
	for more, want := range map[string]string{
		``:                              `[["memories","lg"],["memories","lg","food"]]`,
		`, "max_depth": 1`:              `[["memories"]]`,
		`, "suffix": ["food"]`:          `[["memories","lg","food"]]`,
		`, "suffix": ["lg"]`:            `[["memories","lg"]]`,
		`, "suffix": ["{owner}"]`:       `[]`,
		`, "suffix": ["*"], "offset":1`: `[["memories","lg","food"]]`,
	} {
		c.ok(api.PathItemNamespaces, `{"prefix": ["memories", "lg"]`+more+`}`).has(t, "namespaces", want)
	}

	// A renewal keeps the lifetime and the order, and answers with the page that was asked for.
	renewedAt := func() time.Time {
		m := c.ok(api.PathList, `{"owner": "lg", "with_embeddings": true}`).Get("memories.2")
		at := m.Get("for_export.renewed_at").Time()
		if life := m.Get("expires_at").Time().Sub(at); life != 90*time.Minute {
			t.Errorf("the renewed lifetime is %s", life)
		}
		return at
	}
	c.ok(api.PathItemSearch, prefix+`, "offset": 1, "refresh_ttl": true}`).has(t, "items.#.key", `["a b"]`)
	first := renewedAt()
	c.ok(api.PathItemSearch, prefix+`, "refresh_ttl": true}`).has(t, "items.#.key", `["hidden","a b"]`)
	second := renewedAt()
	c.item("namespace=memories.lg.food&key=a+b&refresh_ttl=true").has(t, "key", `"a b"`)
	if third := renewedAt(); !first.Before(second) || !second.Before(third) {
		t.Errorf("three reads renewed it at %v, %v and %v", first, second, third)
	}
	c.ok(api.PathList, `{"owner": "lg"}`).has(t, "memories.#.revision", `[3,2,1]`).has(t, "memories.2.namespace", `["memories","{owner}","food"]`)

	for range 2 {
		c.done(http.MethodDelete, `{"namespace": ["memories", "lg"], "key": "hidden"}`)
	}
	c.ok(api.PathItemSearch, prefix+`}`).has(t, "items.#.key", `["a b"]`)

	c.do(http.MethodPut, api.PathItems, `{"namespace": ["lg"], "key": "k", "value": {}}`).isRefusal(t, 400, memory.ExpiryRequired)
	for _, bad := range []string{`[], "value": {}`, `["a.b"], "value": {}`, `["langgraph"], "value": {}`, `["lg"], "value": 1`, `["lg"], "value": {}, "index": 1`} {
		c.do(http.MethodPut, api.PathItems, `{"key": "k", "ttl": 1, "namespace": `+bad+`}`).isRefusal(t, 400, memory.InvalidRequest)
	}
	partly := `{"namespace": ["lg"], "key": "k", "ttl": 1, "value": {"title": "trip", "passport": "X1", "n": 1}, "index": `
	c.do(http.MethodPut, api.PathItems, partly+`["title"]}`).isRefusal(t, 400, memory.InvalidRequest)
	c.done(http.MethodPut, partly+`["title", "passport"]}`)
	c.done(http.MethodPut, partly+`["$"]}`)
	c.done(http.MethodDelete, `{"namespace": ["lg"], "key": "k"}`)
	c.item("key=k").isRefusal(t, 400, memory.InvalidRequest)
	c.refused(400, memory.InvalidRequest, api.PathItemSearch, `{"namespace_prefix": ["memories"]}`)

	// More than a page of the store's is still one page of LangGraph's.
	for i := range 7 {
		c.done(http.MethodPut, fmt.Sprintf(`{"namespace": ["large"], "key": "%d", "value": {"x": %q}, "ttl": 1}`, i, strings.Repeat("x", 1_000_000)))
	}
	devtest.Eventually(t, func() error {
		began := time.Now()
		page := c.do(http.MethodPost, api.PathItemSearch, `{"namespace_prefix": ["large"], "offset": 1}`)
		if page.status == http.StatusServiceUnavailable && time.Since(began) > client.MaxValidity { // on a starved machine, so large a reply lapses on its way
			return errors.New(page.Raw)
		}
		if keys := page.Get("items.#.key").Raw; page.status != http.StatusOK || keys != `["5","4","3","2","1","0"]` {
			t.Errorf("the large items are %s, with status %d", keys, page.status)
		}
		return nil
	})
}

func TestARetriedPutDoesNotUndoAnErase(t *testing.T) {
	t.Parallel()
	options := Options{Nodes: devtest.Start(t, dev.Config{}).Addresses(), Doors: doors(t)}
	options.DefaultLifetime.KeepUntilErased = true
	first, second := serve(t, options), serve(t, options)
	for owner, erase := range map[string]func(){
		"key": func() { first.done(http.MethodDelete, `{"namespace": ["key", "n"], "key": "k"}`) },
		"namespace": func() {
			first.ok(api.PathErase, `{"owner": "namespace", "scope": "namespace", "namespace": ["{owner}"]}`)
		},
		"owner": func() { first.ok(api.PathErase, `{"owner": "owner", "scope": "owner", "close": false}`) },
	} {
		put := func(n int) string {
			return fmt.Sprintf(`{"namespace": [%q, "n"], "key": "k", "value": {"n": %d}}`, owner, n)
		}
		first.done(http.MethodPut, put(1))
		first.done(http.MethodDelete, fmt.Sprintf(`{"namespace": [%q, "n"], "key": "another"}`, owner))
		second.done(http.MethodPut, put(1))
		first.done(http.MethodPut, put(2))
		erase()
		for n := 1; n <= 2; n++ {
			second.do(http.MethodPut, api.PathItems, put(n)).isRefusal(t, 409, memory.RecentlyErased)
		}
		second.ok(api.PathList, fmt.Sprintf(`{"owner": %q}`, owner)).has(t, "memories", `[]`)
		second.done(http.MethodPut, put(3))
		second.done(http.MethodPut, put(3))
		second.done(http.MethodPut, put(1), api.HeaderIdempotencyKey+": meant")
	}
}

func TestPrefixesNameOneOwner(t *testing.T) {
	ts := templatesOf(t, "memories/{owner}", "org/{any}/{owner}/notes", "t/{tenant}/{user}/*", "{owner}")
	for prefix, want := range map[string]string{
		"memories/ana": "ana", "memories/ana/*": "ana", "ana": "ana", "ana/*": "ana", "org/acme/ana/notes": "ana", "org/acme/ana/other": "org",
		"memories": "", "memories/*": "", "*/ana": "", "org/acme/ana": "", "org/acme/ana/*": "",
		"t/acme/a:b/c": "acme:a:b", "t/acme:a/b/c": "", "t/acme": "", "t/*/ana/c": "",
	} {
		if h, err := ts.homeOfPrefix(strings.Split(prefix, "/"), true); h.owner != want || (err != nil) != (want == "") {
			t.Errorf("%s belongs to %q (%v), want %q", prefix, h.owner, err, want)
		}
	}
	if _, err := Templates(nil).homeOf([]string{"ana"}); err == nil || !strings.Contains(err.Error(), "--langgraph-owner") {
		t.Errorf("without a template: %v", err)
	}
	for _, bad := range []string{"", "memories", "{owner}/{owner}", "a//{owner}", "user-{owner}", "{user}", "{any}", "a/*/{owner}", "{a}/*/{b}", "{tenant}/{owner}"} {
		if new(Template).UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q passes for a template", bad)
		}
	}
}

func TestTenantsShareAnOwnerOnlyIfTheTemplateSaysSo(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{
		Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(),
		Doors: Doors{Templates: templatesOf(t, "apart/{tenant}/{user}", "shared/{any}/{owner}")},
	})
	for _, namespace := range []string{`"apart", "acme"`, `"apart", "beta"`, `"shared", "acme"`, `"shared", "beta"`} {
		c.done(http.MethodPut, `{"namespace": [`+namespace+`, "42"], "key": "k", "value": {}, "ttl": 5}`)
	}
	c.ok(api.PathList, `{"owner": "42"}`).has(t, "memories.#.namespace", `[["shared","beta","{owner}"],["shared","acme","{owner}"]]`)
	c.ok(api.PathItemNamespaces, `{"prefix": ["apart", "acme", "42"]}`).has(t, "namespaces", `[["apart","acme","42"]]`)
	c.ok(api.PathErase, `{"owner": "acme:42", "scope": "owner", "close": false}`)
	c.ok(api.PathItemSearch, `{"namespace_prefix": ["apart", "acme", "42"]}`).has(t, "items", `[]`)
	c.ok(api.PathItemSearch, `{"namespace_prefix": ["apart", "beta", "42"]}`).has(t, "items.#.namespace", `[["apart","beta","42"]]`)
	c.ok(api.PathErase, `{"owner": "beta:42", "scope": "namespace", "namespace": ["apart", "beta", "42"]}`)
	c.ok(api.PathItemSearch, `{"namespace_prefix": ["apart", "beta", "42"]}`).has(t, "items", `[]`)
}
