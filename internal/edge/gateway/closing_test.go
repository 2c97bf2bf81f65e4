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

func TestAClosedOwnerIsRefusedAtEveryDoor(t *testing.T) {
	t.Parallel()
	options := Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)}
	options.DefaultLifetime.KeepUntilErased = true
	c := serve(t, options)
	for _, wrong := range []string{`"owner", "close_for_seconds": 0`, `"owner", "close_for_seconds": 1e300`, `"namespace", "namespace": ["a"], "close_for_seconds": 60`} {
		c.refused(400, memory.InvalidRequest, api.PathErase, `{"owner": "ana", "scope": `+wrong+`}`)
	}
	c.refused(400, memory.InvalidRequest, api.PathBatch, `{"owner": "ana", "operations": [{"erase": {"namespace": [], "key": "k", "close_for_seconds": 60}}]}`)

	until := c.ok(api.PathErase, `{"owner": "ana", "scope": "owner", "close_for_seconds": 3600}`).Get("closed_until")
	c.ok(api.PathErase, `{"owner": "ana", "scope": "owner"}`).has(t, "closed_until", until.Raw)
	for _, call := range []struct{ method, path, body string }{
		{http.MethodPost, api.PathPut, putOf("k")},
		{http.MethodPost, api.PathTouch, `{"owner": "ana", "namespace": [], "key": "k", "ttl_seconds": 60}`},
		{http.MethodPost, api.PathBatch, `{"owner": "ana", "operations": [{"put": {"namespace": [], "key": "k", "value": 1, "ttl_seconds": 60}}]}`},
		{http.MethodPut, api.PathItems, `{"namespace": ["ana"], "key": "k", "value": {"text": "tea"}}`},
		{http.MethodPost, pathMCP, toolCall("save_memory", `{"text": "tea"}`)},
	} {
		if r := c.dial(nil).send(raw(call.method, call.path, call.body, asMCP()...)).reply(); !strings.Contains(r.Raw, string(memory.OwnerClosed)) {
			t.Errorf("%s got %s", call.path, r.Raw)
		}
	}

	admin := bearer(c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).Get("key").Str)
	key := func(spec string) string { return bearer(c.ok(api.PathKeyCreate, spec, admin).Get("key").Str) }
	job, ana := key(`{"name": "job", "roles": ["read", "write"]}`), `{"owner": "ana"}`
	c.refused(403, memory.Forbidden, api.PathReopen, ana, job)
	c.refused(403, memory.Forbidden, api.PathReopen, ana, key(`{"name": "bo", "roles": ["erase"], "owner": "bo"}`))
	c.refused(409, memory.OwnerClosed, api.PathPut, putOf("k"), job)
	c.ok(api.PathReopen, ana, key(`{"name": "ana", "roles": ["erase"], "owner": "ana"}`))
	c.ok(api.PathPut, putOf("k"), job)
}

func testClosing(_ *testing.T, c *caller) {
	const erase, put = `{"owner": "closed", "scope": "owner", "close_for_seconds": 600}`, `{"owner": "closed", "key": "k", "value": 1, "ttl_seconds": 60}`
	closeAndReopen := func() {
		c.ok(api.PathErase, erase)
		c.ok(api.PathReopen, `{"owner": "closed"}`, "Idempotency-Key: once")
	}
	closeAndReopen()
	c.ok(api.PathPut, put)
	closeAndReopen()
	c.refused(409, memory.OwnerClosed, api.PathPut, put)
}
