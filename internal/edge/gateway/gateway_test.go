package gateway

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

func TestEveryRoute(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Lease: 2 * time.Second}).Addresses(), Doors: doors(t)})
	for _, part := range []func(*testing.T, *caller){testValues, testEmbeddings, testReads, testWrites, testBatch, testImport, testErase, testEraseRequests, testClosing, testHeaders, testItems, testPages, testBackups, testAdmin, testGets, testTemplates, testKeys} {
		part(t, c)
	}
	served := slices.Sorted(maps.Keys(routes))
	if described := slices.Sorted(maps.Keys(c.spec.Paths.Map())); !slices.Equal(served, described) {
		t.Errorf("the gateway serves %q, and the OpenAPI file describes %q", served, described)
	}
	if tested := slices.Sorted(maps.Keys(c.succeeded)); !slices.Equal(served, tested) {
		t.Errorf("the gateway serves %q, and only %q have answered", served, tested)
	}
}

func testValues(t *testing.T, c *caller) {
	const name = `"owner": "values", "namespace": ["a/b", "", "é\u0000"], "key": "<k>"`
	for _, value := range []string{`null`, `false`, `""`, `1.50E+2`, `12345678901234567890123`, "{ \"b\" :\n[ ],\t\"a\": \"<&>\u2028\\u00e9\\ud800\", \"a\": 0 }"} {
		c.ok(api.PathPut, `{`+name+`, "value": `+value+` , "keep_until_erased": true}`).has(t, "expires_at", "null")
		c.ok(api.PathGet, `{`+name+`}`).has(t, "memory.value", value).has(t, "memory.namespace", `["a/b","","é\u0000"]`)
		c.ok(api.PathList, `{"owner": "values"}`).has(t, "memories.0.value", value)
	}
	c.refused(400, memory.InvalidRequest, api.PathPut, `{`+name+`, "keep_until_erased": true}`)
	for _, size := range []int{memory.MaxValueBytes, api.MaxBodyBytes} {
		c.refused(400, memory.TooLarge, api.PathPut, `{`+name+`, "ttl_seconds": 60, "value": "`+strings.Repeat("x", size)+`"}`)
	}
}

func testEmbeddings(t *testing.T, c *caller) {
	const put = `{"owner": "several", "value": 1, "ttl_seconds": 600, `
	c.ok(api.PathPut, put+`"key": "one", "embedding": [1, 1]}`)
	c.ok(api.PathPut, put+`"key": "three", "embedding": [1, 0], "more_embeddings": [[0, 2], "AACAvwAAAAA="]}`)
	c.ok(api.PathGet, `{"owner": "several", "key": "three", "with_embeddings": true}`).has(t, "memory.embedding", "[1,0]").has(t, "memory.more_embeddings", "[[0,2],[-1,0]]")
	for range 3 { // the later rounds go by sketches
		for query, best := range map[string]string{"[1, 0]": "three", "[0, 1]": "three", "[-1, 0]": "three", "[2, 2]": "one"} {
			c.ok(api.PathSearch, `{"owner": "several", "limit": 1, "embedding": `+query+`}`).has(t, "memories.#.key", `["`+best+`"]`).has(t, "memories.0.score", "1")
		}
	}
	for _, other := range []string{"[1]", "[1, 0, 1, 0, 1]", "[1, 0, 1, 0, 1, 0, 1, 0]"} {
		c.refused(400, memory.InvalidRequest, api.PathSearch, `{"owner": "several", "embedding": `+other+`}`)
	}
	for _, bad := range []string{`[1, 0], "more_embeddings": [[1]]`, `[1], "more_embeddings": [[1, 0, 1]]`, `[1], "more_embeddings": [[]]`, `[1], "more_embeddings": [[0]]`, `null, "more_embeddings": [[1]]`} {
		c.refused(400, memory.InvalidRequest, api.PathPut, put+`"key": "bad", "embedding": `+bad+`}`)
	}
}

func testReads(t *testing.T, c *caller) {
	for i, rest := range []string{`"embedding": [1, 0]`, `"embedding": [0, 0.1]`, `"embedding": [1, 0], "index": false`} {
		c.ok(api.PathPut, fmt.Sprintf(`{"owner": "reads", "namespace": ["n", "%d"], "key": "%[1]d", "value": {"i": %[1]d}, "ttl_seconds": 600, %s}`, i, rest))
	}
	first := c.ok(api.PathList, `{"owner": "reads", "limit": 2, "cursor": null}`).has(t, "memories.#.key", `["2","1"]`).has(t, "memories.0.index", "false").has(t, "memories.0.embedding", "")
	c.ok(api.PathList, `{"owner": "reads", "cursor": `+first.Get("cursor").Raw+`}`).has(t, "memories.#.key", `["0"]`).has(t, "cursor", "null")
	c.ok(api.PathList, `{"owner": "reads", "filter": {"i": 1}, "with_embeddings": true}`).has(t, "memories.#.embedding", `[[0,0.1]]`)
	c.ok(api.PathList, `{"owner": "reads", "namespace": ["m"]}`).has(t, "memories", `[]`)
	c.ok(api.PathSearch, `{"owner": "reads", "embedding": [2, 0]}`).has(t, "memories.#.key", `["0","1"]`).has(t, "memories.#.score", `[1,0]`)
	c.ok(api.PathSearch, `{"owner": "reads", "embedding": [2, 0], "offset": 1}`).has(t, "memories.#.key", `["1"]`)
	c.ok(api.PathNamespaces, `{"owner": "reads", "prefix": ["n"], "offset": 1, "limit": 1}`).has(t, "namespaces", `[["n","1"]]`)
	c.ok(api.PathNamespaces, `{"owner": "reads", "max_depth": 1}`).has(t, "namespaces", `[["n"]]`)

	var owners []string
	for cursor := "null"; owners == nil || cursor != "null"; {
		page := c.ok(api.PathOwners, `{"limit": 1, "cursor": `+cursor+`}`)
		owners, cursor = append(owners, page.Get("owners.0").Str), page.Get("cursor").Raw
	}
	if !slices.Contains(owners, "reads") || !slices.Contains(owners, "values") {
		t.Errorf("the owners are %q", owners)
	}
	c.refused(400, memory.InvalidRequest, api.PathSearch, `{"owner": "reads"}`)
	c.ok(api.PathPut, `{"owner": "words", "key": "k", "value": {"text": "She painted it"}, "ttl_seconds": 600}`)
	c.ok(api.PathSearch, `{"owner": "words", "query": "Who paints?"}`).has(t, "memories.#.key", `["k"]`)
	c.ok(api.PathList, `{"owner": "words", "offset": 1}`).has(t, "memories", `[]`)
	c.refused(400, memory.InvalidRequest, api.PathList, `{"owner": "reads", "cursor": "?"}`)
	c.refused(400, memory.InvalidRequest, api.PathList, `{"owner": "reads", "filter": {"i": {"$near": 1}}}`)
}

func testWrites(t *testing.T, c *caller) {
	const name = `"owner": "writes", "namespace": [], "key": "k"`
	c.refused(400, memory.ExpiryRequired, api.PathPut, `{`+name+`, "value": 1}`)
	c.refused(400, memory.ExpiryRequired, api.PathPut, `{`+name+`, "value": 1, "keep_until_erased": false}`)
	c.refused(400, memory.InvalidRequest, api.PathPut, `{`+name+`, "value": 1, "expires_at": "2001-01-01T00:00:00Z"}`)
	c.refused(404, memory.NotFound, api.PathPut, `{`+name+`, "value": 1, "ttl_seconds": 60, "derived_from": [{"namespace": [], "key": "j"}]}`)
	c.refused(404, memory.NotFound, api.PathTouch, `{`+name+`, "ttl_seconds": 60}`)
	c.ok(api.PathGet, `{`+name+`}`).has(t, "memory", "null")

	c.ok(api.PathPut, `{`+name+`, "value": 1, "ttl_seconds": 600.5, "if_revision": 0}`)
	if m := c.ok(api.PathGet, `{`+name+`}`); m.Get("memory.expires_at").Time().Sub(m.Get("memory.updated_at").Time()) != 600500*time.Millisecond {
		t.Errorf("a lifetime of 600.5 s gave %s", m.Raw)
	}
	c.refused(409, memory.RevisionMismatch, api.PathPut, `{`+name+`, "value": 2, "ttl_seconds": 60, "if_revision": 0}`)
	c.ok(api.PathTouch, `{`+name+`, "expires_at": "2099-01-01T01:00:00+01:00", "if_revision": 1}`).has(t, "expires_at", `"2099-01-01T00:00:00Z"`)
}

func testBatch(t *testing.T, c *caller) {
	const put = `{"put": {"namespace": [], "key": "a", "value": 1, "ttl_seconds": 600, "embedding": [1]}}`
	c.ok(api.PathBatch, `{"owner": "batch", "operations": [`+put+`, {"get": {"key": "a"}}]}`, "Lethe-Valid-For-Ms: 750").
		has(t, "results.0.revision", "1").has(t, "results.1.memory", "null")
	c.refused(404, memory.NotFound, api.PathBatch, `{"owner": "batch", "operations": [`+put+`, {"touch": {"key": "b", "ttl_seconds": 1}}]}`)
	c.ok(api.PathBatch, `{"owner": "batch", "operations": [{"list": {}}, {"search": {"embedding": [3]}}]}`).
		has(t, "results.0.memories.#.revision", "[1]").has(t, "results.1.memories.#.score", "[1]")
	erased := c.ok(api.PathBatch, `{"owner": "batch", "operations": [{"erase": {"namespace": [], "key": "a"}}]}`).has(t, "results.0.epoch", "1")
	c.ok(api.PathReceipt, `{"receipt": `+erased.Get("results.0.receipt").Raw+`}`).has(t, "state", `"erased"`)
}

func testErase(t *testing.T, c *caller) {
	c.ok(api.PathErase, `{"owner": "reads", "scope": "key", "namespace": ["n", "0"], "key": "0"}`).has(t, "epoch", "1")
	c.ok(api.PathErase, `{"owner": "reads", "scope": "namespace", "namespace": ["n", "1"]}`)
	c.refused(400, memory.InvalidRequest, api.PathErase, `{"owner": "reads", "scope": "namespace"}`)
	c.ok(api.PathList, `{"owner": "reads"}`).has(t, "memories.#.key", `["2"]`).has(t, "epoch", "2")
	c.ok(api.PathErase, `{"owner": "reads", "scope": "owner", "close": false}`)
	c.refused(409, memory.StaleEpoch, api.PathPut, `{"owner": "reads", "key": "k", "value": 1, "ttl_seconds": 60, "if_epoch": 2}`)
	c.ok(api.PathList, `{"owner": "reads"}`).has(t, "memories", `[]`)
	c.refused(400, memory.InvalidRequest, api.PathReceipt, `{"receipt": "forged"}`)
}

func testEraseRequests(t *testing.T, c *caller) {
	c.ok(api.PathPut, `{"owner": "requests", "key": "k", "value": 1, "ttl_seconds": 600}`)
	c.ok(api.PathStats, `{"owner": "requests"}`).has(t, "memories", "1")
	receipt := c.ok(api.PathErase, `{"owner": "requests", "scope": "owner", "reference": "ticket 7"}`).Get("receipt").Raw
	c.ok(api.PathStats, `{"owner": "requests"}`).has(t, "memories", "0")
	c.ok(api.PathErasures, `{}`).has(t, `erasures.#(reference=="ticket 7").receipt`, receipt)
	if proof := c.ok(api.PathProveErase, `{"receipt": `+receipt+`}`); strings.Count(proof.Get("proof").Str, ".") != 2 {
		t.Errorf("the proof is %s", proof.Raw)
	}
	c.refused(400, memory.InvalidRequest, api.PathProveErase, `{"receipt": "forged"}`)
}

func testHeaders(t *testing.T, c *caller) {
	const put = `{"owner": "headers", "key": "k", "value": 1, "ttl_seconds": 600}`
	notAfter := func(d time.Duration) string {
		return api.HeaderNotAfter + ": " + time.Now().Add(d).Format(time.RFC3339)
	}
	for _, header := range []string{
		version("0"), version("two"), version(""), version("4294967297"), "Lethe-Valid-For-Ms: -1", "Lethe-Not-After: soon",
		notAfter(time.Hour), "Idempotency-Key: ", "Lethe-Process: " + strings.Repeat("x", 256),
	} {
		c.refused(400, memory.InvalidRequest, api.PathPut, put, header)
	}
	c.refused(400, memory.InvalidRequest, api.PathPut, put, version("1"), version("2"))
	c.refused(409, memory.Conflict, api.PathPut, put, notAfter(-time.Minute))

	for range 2 {
		c.ok(api.PathPut, put, "Idempotency-Key: once", notAfter(5*time.Minute)).has(t, "revision", "1")
	}
	c.refused(409, memory.Conflict, api.PathErase, `{"owner": "headers", "scope": "owner", "close": false}`, "Idempotency-Key: once")

	// Whatever a caller was told it may hand on has lapsed when an erase returns.
	sent := time.Now()
	validFor, _ := strconv.Atoi(c.ok(api.PathGet, `{"owner": "headers", "key": "k"}`, "Lethe-Valid-For-Ms: 5000").header.Get(api.HeaderValidFor))
	c.ok(api.PathErase, `{"owner": "headers", "scope": "owner", "close": false}`)
	if taken := time.Since(sent); validFor < 700 || taken < time.Duration(validFor)*time.Millisecond {
		t.Errorf("a reply was valid for %d ms, and an erase returned after %v", validFor, taken)
	}
}

func testAdmin(t *testing.T, c *caller) {
	migration := func(name string) string {
		return `{"name": "` + name + `", "version": 2, "from": {"namespace": ["old"]}, "to": {"namespace": ["new"]}, "fields": {"a": "b"}, "rows_per_second": -1}`
	}
	c.ok(api.PathPut, `{"owner": "admin", "namespace": ["old"], "key": "1", "value": {"a": 1}, "ttl_seconds": 600}`)
	c.ok(api.PathPut, `{"owner": "admin", "namespace": ["new"], "key": "2", "value": {"b": 1}, "ttl_seconds": 600}`)
	c.ok(api.PathMigrationStart, migration("collides"))
	row := c.await("refused", api.PathMigrationGet, `{"name": "collides"}`).Get("collision.row").Raw
	c.ok(api.PathLocate, row).has(t, "name", `{"owner":"admin","namespace":["new"],"key":"2"}`)
	c.ok(api.PathErase, `{"owner": "admin", "scope": "namespace", "namespace": ["new"]}`)
	c.ok(api.PathLocate, row).has(t, "name", "null")

	c.await("moved", api.PathMigrationStart, migration("undone"))
	c.ok(api.PathMigrationPace, `{"name": "undone", "rows_per_second": 500}`).has(t, "rows_per_second", "500")
	c.await("rolled_back", api.PathMigrationRollback, `{"name": "undone", "evict": true}`).has(t, "report.totals.restored", "1")
	c.refused(http.StatusConflict, memory.Conflict, api.PathMigrationStart, migration("undone"))

	c.ok(api.PathPolicySet, `{"namespace": ["new"], "max_ttl_seconds": 3600, "version": 2}`).has(t, "state", `"waiting"`)
	c.ok(api.PathFloorWithdraw, `{"fleet": "app"}`).has(t, "floor", "1")
	c.ok(api.PathGet, `{"owner": "admin", "key": "1"}`)
	c.ok(api.PathFloorRaise, `{"fleet": "app", "version": 2}`)
	c.ok(api.PathStatus, `{}`).has(t, "nodes.#.id", "[1,2,3]")
	// The gateway gives up its lease at version 1 by itself.
	c.await("raised", api.PathFloorGet, `{"fleet": "app"}`).has(t, "floor", "2")
	c.ok(api.PathFloorProofs, `{}`).has(t, "proofs.#.version", "[2]")
	c.ok(api.PathFloorRaises, `{}`).has(t, "raises.#.version", "[2]")
	c.ok(api.PathFloorProof, `{"fleet": "app", "version": 2}`).has(t, "from", "1")
	c.refused(403, memory.BelowFloor, api.PathGet, `{"owner": "admin", "key": "1"}`)
	if r := c.do(http.MethodPost, api.PathList, `{"owner": "admin"}`); !strings.Contains(r.Raw, api.HeaderVersion) {
		t.Errorf("a caller without a version is not told how to give one: %s", r.Raw)
	}

	c.ok(api.PathMigrationStart, strings.ReplaceAll(migration("kept"), `"new"`, `"newer"`))
	c.await("moved", api.PathMigrationGet, `{"name": "kept"}`)
	c.refused(409, memory.RollbackRefused, api.PathMigrationRollback, `{"name": "kept"}`)
	c.await("committed", api.PathMigrationCommit, `{"name": "kept"}`)
	c.refused(409, memory.NameRetired, api.PathGet, `{"owner": "admin", "namespace": ["old"], "key": "1"}`, version("2"))
	c.refused(409, memory.NameRetired, api.PathRevisions, `{"owner": "admin", "namespace": ["old"]}`, version("2"))
	c.await("deleted", api.PathPolicyDelete, `{"namespace": ["new"]}`)
	c.ok(api.PathStatus, `{}`).has(t, "floors.app", "2")
}

func testGets(t *testing.T, c *caller) {
	for _, path := range []string{"/healthz", "/readyz", "/openapi.json"} {
		c.do(http.MethodGet, path, "")
	}
	c.ok(pathMCP, `{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`, "Content-Type: application/json", "Accept: application/json, text/event-stream").
		has(t, "result.tools.#", "5")
	c.do(http.MethodGet, api.PathNodes, "").has(t, "nodes.#", "3")
	c.do(http.MethodGet, "/v1/memories/ana", "").isRefusal(t, 404, memory.NotFound)
	c.do(http.MethodGet, api.PathGet, "").isRefusal(t, 405, memory.InvalidRequest)
	metrics := c.do(http.MethodGet, "/metrics", "").Raw
	if !strings.Contains(metrics, `lethe_gateway_requests_total{code="stale_epoch",path="/v1/memories/put"} 1`) || strings.Contains(metrics, "/ana") {
		t.Errorf("the metrics lack a refusal, or hold a name:\n%s", metrics)
	}
}

func TestVersionOfARequest(t *testing.T) {
	t.Parallel()
	nodes := devtest.Start(t, dev.Config{Lease: time.Minute}).Addresses()
	for name, test := range map[string]struct {
		options Options
		headers []string
		want    string
	}{
		"plain":          {Options{}, nil, "1"},
		"declared":       {Options{}, []string{version("7")}, "7"},
		"versioned":      {Options{Version: 3}, nil, "1"},
		"capped":         {Options{Version: 3}, []string{version("7")}, "3"},
		"sidecar":        {Options{Version: 3, Sidecar: true}, nil, "3"},
		"behind sidecar": {Options{Version: 3, Sidecar: true}, []string{version("2")}, "2"},
	} {
		test.options.Nodes, test.options.Process = nodes, name
		c := serve(t, test.options)
		own := `leases.#(process=="` + name + `")#`
		c.ok(api.PathFloorGet, `{"fleet": "app"}`)
		c.ok(api.PathStatus, `{}`).has(t, own, "[]")
		c.ok(api.PathList, `{"owner": "ana"}`, append(test.headers, "Lethe-Process: web-1")...)
		c.ok(api.PathStatus, `{}`).has(t, own+".versions.app", "["+test.want+"]").has(t, own+".callers", `[["web-1"]]`)
		c.stop()
	}
}

func TestWithoutACluster(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := serve(t, Options{Nodes: []string{listen(t).Addr().String()}, AllowHosts: []string{"proxy.test"}})
	c.do(http.MethodGet, "/readyz", "").isRefusal(t, 503, memory.Unavailable)
	for _, host := range []string{"localhost:1", "[::1]:1", "Proxy.test"} {
		c.do(http.MethodGet, "/healthz", "", "Host: "+host).has(t, "ok", "true")
	}
	c.do(http.MethodGet, "/healthz", "", "Host: rebound.test").isRefusal(t, 403, memory.Forbidden)
	c.refused(403, memory.Forbidden, api.PathErase, `{}`, "Origin: http://other.test")
	c.refused(403, memory.Forbidden, api.PathErase, `{}`, "Sec-Fetch-Site: cross-site")
	c.refused(503, memory.Unavailable, api.PathErase, `{}`, "Origin: "+c.url)
}
