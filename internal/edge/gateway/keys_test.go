package gateway

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/disk/disktest"
)

func bearer(key string) string { return "Authorization: Bearer " + key }

// testKeys comes last, since it closes the cluster.
func testKeys(t *testing.T, c *caller) {
	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).Get("key").Str)
	id := `{"id": ` + c.ok(api.PathKeyCreate, `{"name": "ada", "roles": ["read"], "owner": "ada"}`, admin).Get("id").Raw + `}`
	c.ok(api.PathKeyGet, id, admin).has(t, "owner", `"ada"`).has(t, "rate", "2000").has(t, "key", "")
	c.ok(api.PathKeyRevoke, id, admin)
	c.ok(api.PathKeyRevoke, id, admin)
	c.refused(404, memory.NotFound, api.PathKeyRevoke, `{"id": "0123456789abcdef"}`, admin)
	c.ok(api.PathKeyList, `{}`, admin).has(t, "keys.#.name", `["root"]`)
	c.ok(api.PathAudit, `{}`, admin).has(t, `entries.#(action=="floor/raise").outcome`, `"ok"`)
}

func TestKeysAtEveryDoor(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, dev.Config{Shards: 2}), devtest.Context(t)
	var template Template
	if err := template.UnmarshalText([]byte("{owner}")); err != nil {
		t.Fatal(err)
	}
	c := serve(t, Options{Nodes: cluster.Addresses(), Doors: Doors{Templates: Templates{template}, DefaultLifetime: api.Lifetime{KeepUntilErased: true}}})
	direct := devtest.Dial(t, cluster, client.Options{})

	c.ok(api.PathList, `{"owner": "acme:ada"}`, "X-Api-Key: another service's")
	c.refused(409, memory.Conflict, api.PathKeyCreate, `{"name": "first", "roles": ["read"]}`)
	created := c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).has(t, "state", `"active"`)
	admin := created.Get("key").Str
	for _, bad := range []string{`"roles": []`, `"roles": ["root"]`, `"roles": ["read"], "owner": ""`, `"roles": ["admin"], "owner": "ada"`} {
		c.refused(400, memory.InvalidRequest, api.PathKeyCreate, `{"name": "bad", `+bad+`}`, bearer(admin))
	}

	keys := map[string]string{"admin": admin, "none": "", "forged": admin[:len(admin)-8] + "00000000"}
	made := make(chan [2]string)
	all := []client.Role{client.ReadRole, client.WriteRole, client.EraseRole}
	specs := []client.KeySpec{
		{Name: "read", Roles: all[:1]}, {Name: "write", Roles: all[1:2]}, {Name: "erase", Roles: all[2:]},
		{Name: "ada", Roles: all, Owner: "acme:ada"}, {Name: "acme", Roles: all, OwnerPrefix: "acme:"},
		{Name: "almost", Roles: all, Owner: "acme:ad"}, {Name: "other", Roles: all, OwnerPrefix: "other:"},
		{Name: "slow", Roles: all, Rate: 1},
	}
	for _, spec := range specs {
		go func() {
			key, _, err := direct.WithKey(admin).CreateKey(ctx, spec)
			if err != nil {
				t.Error(err)
			}
			made <- [2]string{spec.Name, key}
		}()
	}
	for range specs {
		key := <-made
		keys[key[0]] = key[1]
	}
	slow := keys["slow"]
	delete(keys, "slow")

	over := func(method, path, body string) func(string) memory.Code {
		return func(key string) memory.Code {
			return memory.Code(c.do(method, path, body, bearer(key)).Get("error.code").Str)
		}
	}
	tool := func(name, arguments string) func(string) memory.Code {
		return func(key string) memory.Code {
			r := c.do(http.MethodPost, pathMCP, `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "`+name+`", "arguments": `+arguments+`}}`,
				"X-Api-Key: "+key, headerOwner+": acme:ada", "Content-Type: application/json", "Accept: application/json, text/event-stream")
			if r.Get("result.isError").Bool() && strings.Contains(r.Raw, "key ") {
				return memory.Forbidden
			} else if r.Get("result.isError").Bool() || r.Get("error.code").Num != 0 {
				t.Errorf("%s: %s", name, r.Raw)
			}
			return memory.Code(r.Get("error.code").Str)
		}
	}
	const name, item = `"owner": "acme:ada", "key": "k"`, `"namespace": ["acme:ada"], "key": "k"`
	put := client.PutRequest{Owner: "acme:ada", Key: "k", Value: json.RawMessage("1"), Lifetime: client.Lifetime{TTL: time.Hour}}
	for door, test := range map[string]struct {
		try     func(key string) memory.Code
		allowed string
	}{
		"get":          {over("POST", api.PathGet, `{`+name+`}`), "read ada acme"},
		"renewing get": {over("POST", api.PathGet, `{`+name+`, "refresh_ttl": true}`), "ada acme"},
		"put":          {over("POST", api.PathPut, `{`+name+`, "value": 1, "ttl_seconds": 60}`), "write ada acme"},
		"erase":        {over("POST", api.PathErase, `{"owner": "acme:ada", "scope": "namespace", "namespace": ["n"]}`), "erase ada acme"},
		"batch":        {over("POST", api.PathBatch, `{"owner": "acme:ada", "operations": [{"get": {"key": "k"}}, {"put": {"key": "k", "value": 1, "ttl_seconds": 60}}]}`), "ada acme"},
		"owners":       {over("POST", api.PathOwners, `{}`), "read"},
		"status":       {over("POST", api.PathStatus, `{}`), "admin"},
		"raise":        {over("POST", api.PathFloorRaise, `{"fleet": "app", "version": 1}`), "admin"},
		"keys":         {over("POST", api.PathKeyList, `{}`), "admin"},
		"nodes":        {over("GET", api.PathNodes, ``), "admin read write erase ada acme almost other"},
		"item get":     {over("GET", api.PathItems+"?namespace=acme:ada&key=k", ``), "read ada acme"},
		"item delete":  {over("DELETE", api.PathItems, `{`+item+`}`), "erase ada acme"},
		"item search":  {over("POST", api.PathItemSearch, `{"namespace_prefix": ["acme:ada"]}`), "read ada acme"},
		"tool list":    {tool("list_memories", `{}`), "read ada acme"},
		"binary put":   {func(key string) memory.Code { _, err := direct.WithKey(key).Put(ctx, put); return client.CodeOf(err) }, "write ada acme"},
		"binary audit": {func(key string) memory.Code { _, err := direct.WithKey(key).Audit(ctx, 0); return client.CodeOf(err) }, "admin"},
	} {
		for who, key := range keys {
			want := memory.Forbidden
			if slices.Contains(strings.Fields(test.allowed), who) {
				want = ""
			} else if who == "none" || who == "forged" {
				want = memory.Unauthenticated
			}
			if got := test.try(key); got != want {
				t.Errorf("%s with the key %s: got %q, want %q", door, who, got, want)
			}
		}
	}
	if _, err := direct.Put(ctx, put); !errors.Is(err, memory.Unauthenticated) {
		t.Errorf("a client from before the first key got %v", err)
	}
	c.ok(api.PathFloorGet, `{"fleet": "app"}`, bearer(keys["ada"])).has(t, "floor", "1")

	many := `{"owner": "a", "operations": [` + strings.Repeat(`{"get": {"key": "k"}},`, 999) + `{"get": {"key": "k"}}]}`
	c.do(http.MethodPost, api.PathBatch, many, bearer(slow))
	c.refused(429, memory.Overloaded, api.PathBatch, many, bearer(slow))
	c.ok(api.PathBatch, many, bearer(keys["read"]))

	id := `{"id": "` + strings.Split(keys["ada"], "_")[1] + `"}`
	c.ok(api.PathKeyRevoke, id, bearer(admin))
	devtest.Eventually(t, func() error {
		if r := c.ok(api.PathKeyGet, id, bearer(admin)); r.Get("state").Str != "revoked" {
			return errors.New(r.Raw)
		}
		return nil
	})
	c.refused(401, memory.Unauthenticated, api.PathGet, `{`+name+`}`, bearer(keys["ada"]))
	if _, err := direct.WithKey(keys["ada"]).Put(ctx, put); !errors.Is(err, memory.Unauthenticated) {
		t.Errorf("a revoked key got %v", err)
	}
	c.refused(409, memory.Conflict, api.PathKeyRevoke, `{"id": `+created.Get("id").Raw+`}`, bearer(admin))

	trail := c.ok(api.PathAudit, `{}`, bearer(admin)).has(t, "entries.#", "13").has(t, "entries.0.outcome", `"conflict"`).
		has(t, "entries.11.action", `"keys/revoke"`).has(t, "entries.11.by.name", `"root"`)
	c.ok(api.PathAudit, `{"after": 12}`, bearer(admin)).has(t, "entries.#.seq", "[13]")
	if strings.Contains(trail.Raw, "acme:") {
		t.Errorf("the audit trail names an owner: %s", trail.Raw)
	}
	files, credential := disktest.Read(t, cluster.Dir), keys["write"]
	secret := strings.Split(credential, "_")[2]
	raw, _ := hex.DecodeString(secret)
	if in := slices.Concat(files.Holding(secret), files.Holding(string(raw))); in != nil || files.Holding(strings.Split(credential, "_")[1]) == nil {
		t.Errorf("a key's secret is in %v, or its id is nowhere", in)
	}
}

func TestAGatewayThatReachesNoNodeCallsNoKeyWrong(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	direct, c := devtest.Dial(t, cluster, client.Options{}), serve(t, Options{Nodes: cluster.Addresses()})
	root, _, err := direct.CreateKey(devtest.Context(t), client.KeySpec{Name: "root", Roles: []client.Role{client.AdminRole}})
	if err != nil {
		t.Fatal(err)
	}
	c.ok(api.PathFloorGet, `{"fleet": "app"}`, "Authorization: Bearer "+root)
	newer, _, err := direct.WithKey(root).CreateKey(devtest.Context(t), client.KeySpec{Name: "new", Roles: []client.Role{client.ReadRole}})
	if err != nil {
		t.Fatal(err)
	}
	cluster.Nodes[0].Kill()
	time.Sleep(refusalsLastFor)
	c.refused(http.StatusServiceUnavailable, memory.Unavailable, api.PathList, `{"owner": "ana"}`, "Authorization: Bearer "+newer)
	c.refused(http.StatusUnauthorized, memory.Unauthenticated, api.PathList, `{"owner": "ana"}`)
}

func TestAKeyPastItsBytesStillReadsAndErases(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Shards: 1})
	c := serve(t, Options{Nodes: cluster.Addresses()})
	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin", "write"]}`).Get("key").Str)
	const spec = `{"name": "slow", "roles": ["read", "write", "erase"], "bytes_per_second": `
	for _, bad := range []string{"-1", "10", "1000000000001"} {
		c.refused(400, memory.InvalidRequest, api.PathKeyCreate, spec+bad+"}", admin)
	}
	slow := bearer(c.ok(api.PathKeyCreate, spec+"1000}", admin).has(t, "bytes_per_second", "1000").Get("key").Str)

	put := func(key, value string) string {
		return `{"owner": "ada", "key": "` + key + `", "value": "` + value + `", "ttl_seconds": 600}`
	}
	c.ok(api.PathPut, put("large", strings.Repeat("x", 500_000)), slow) // which takes 500 s to pay for
	refusal := c.do(http.MethodPost, api.PathPut, put("small", "x"), slow).has(t, "error.code", `"overloaded"`).has(t, "error.scope", `"rate"`)
	if wait := refusal.Get("error.retry_after_ms").Int(); wait < 300_000 || wait > 501_000 {
		t.Errorf("told to come back after %d ms", wait)
	}
	c.ok(api.PathList, `{"owner": "ada"}`, slow).has(t, "memories.#.key", `["large"]`)
	c.ok(api.PathTouch, `{"owner": "ada", "key": "large", "ttl_seconds": 900}`, slow)
	c.ok(api.PathErase, `{"owner": "ada", "scope": "key", "namespace": [], "key": "large"}`, slow)
	c.ok(api.PathPut, put("another's", "x"), admin)
}
