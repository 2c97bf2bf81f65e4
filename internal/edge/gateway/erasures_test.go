package gateway

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func testErasures(t *testing.T, c *caller) {
	cursor := c.ok(api.PathErasures, `{"limit": 1000, "cursor": null}`).Get("cursor").Raw
	c.ok(api.PathErasures, `{"wait_seconds": 1e30, "cursor": `+cursor+`}`, api.HeaderTimeout+": 3000").has(t, "[erasures,cursor]", `[[],`+cursor+`]`)
	c.ok(api.PathBatch, `{"owner": "fed", "operations": [{"erase": {"namespace": [], "key": "a", "reference": "é <b>"}}, {"erase": {"namespace": [], "key": "b"}}]}`)
	id := c.ok(api.PathErase, `{"owner": "fed", "scope": "owner", "reference": "all"}`).Get("owner_id").Raw
	page := c.ok(api.PathErasures, `{"limit": 2, "cursor": `+cursor+`}`).has(t, "erasures.#.[scope,epoch,reference]", `[["key",1,"é <b>"],["key",2,null]]`)
	c.ok(api.PathErasures, `{"cursor": `+page.Get("cursor").Raw+`}`).has(t, "erasures.#.[scope,reference,owner_id]", `[["owner","all",`+id+`]]`)
	for _, wrong := range []string{`{"cursor": "?"}`, `{"limit": 0}`, `{"limit": 1001}`, `{"wait_seconds": -1}`} {
		c.refused(400, memory.InvalidRequest, api.PathErasures, wrong)
	}
}
