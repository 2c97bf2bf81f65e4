package gateway

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func testImport(t *testing.T, c *caller) {
	const copied = `{"key": "a", "value": 1, "keep_until_erased": true, "updated_at": "2020-01-01T00:00:00Z"}`
	const expired = `{"key": "b", "value": 1, "ttl_seconds": 60, "updated_at": "2020-01-01T00:00:00Z"}`
	c.ok(api.PathImport, `{"owner": "import", "lines": [`+copied+`, `+copied+`, `+expired+`]}`).
		has(t, "results.#.verdict", `["saved","unchanged","expired"]`)
	c.ok(api.PathGet, `{"owner": "import", "key": "a", "with_embeddings": true}`).
		has(t, "memory.created_at", `"2020-01-01T00:00:00Z"`).has(t, "memory.for_export.expires_at", "null")
	c.ok(api.PathErase, `{"owner": "import", "scope": "owner", "close": false}`)
	c.ok(api.PathImport, `{"owner": "import", "lines": [`+copied+`]}`).has(t, "results", `[{"verdict":"erased"}]`)
	c.refused(409, memory.StaleEpoch, api.PathBatch, `{"owner": "import", "operations": [{"put": `+copied+`}]}`)
	c.refused(400, memory.InvalidRequest, api.PathBatch, `{"owner": "import", "operations": [{"put": `+copied+`}, {"get": {"key": "a"}}]}`)
	c.refused(400, memory.InvalidRequest, api.PathImport, `{"owner": "import", "lines": []}`)
	c.refused(400, memory.InvalidRequest, api.PathImport, `{"owner": "import", "lines": [{"key": "a", "value": 1, "ttl_seconds": 60, "created_at": "2020-01-01T00:00:00Z"}]}`)
}
