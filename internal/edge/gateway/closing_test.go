package gateway

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func testClosing(t *testing.T, c *caller) {
	const put = `{"owner": "closing", "key": "k", "value": 1, "ttl_seconds": 600}`
	const erase, clearing = `{"owner": "closing", "scope": "owner"}`, `{"owner": "closing", "scope": "owner", "close": false}`
	c.ok(api.PathPut, put)
	c.ok(api.PathErase, clearing, "Idempotency-Key: clears").has(t, "found", "true").has(t, "closed", "false")
	c.refused(409, memory.Conflict, api.PathErase, erase, "Idempotency-Key: clears")
	c.ok(api.PathPut, put)
	c.ok(api.PathBatch, `{"owner": "closing", "operations": [{"erase": {"namespace": [], "key": "K"}}, {"erase": {"namespace": [], "key": "k"}}]}`).
		has(t, "results.#.found", "[false,true]")

	c.ok(api.PathErase, erase).has(t, "found", "false").has(t, "closed", "true")
	c.refused(409, memory.OwnerClosed, api.PathPut, put)
	c.refused(400, memory.InvalidRequest, api.PathErase, `{"owner": "closing", "scope": "namespace", "namespace": ["n"], "close": true}`)
	c.refused(400, memory.InvalidRequest, api.PathReopen, `{}`)
	c.ok(api.PathReopen, `{"owner": "closing"}`)
	c.ok(api.PathPut, put)
}
