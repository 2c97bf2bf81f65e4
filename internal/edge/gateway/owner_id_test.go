package gateway

import (
	"testing"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestEveryReadGivesOneIDForAllOfAnOwnersNames(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	c.ok(api.PathPut, `{"owner": "ana", "key": "k", "value": 1, "ttl_seconds": 600}`)
	id := c.ok(api.PathList, `{"owner": "ana"}`).Get("owner_id").Raw
	if other := c.ok(api.PathList, `{"owner": "bea"}`).Get("owner_id").Raw; other == id {
		t.Fatalf("two owners have the id %s", id)
	}
	c.ok(api.PathMigrationStart, `{"name": "one", "version": 2, "from": {"owner": "ana"}, "to": {"owner": "bea"}}`)
	c.await("moved", api.PathMigrationGet, `{"name": "one"}`)
	for _, owner := range []string{`{"owner": "ana"`, `{"owner": "bea"`} {
		for path, rest := range map[string]string{
			api.PathGet: `, "key": "k", "refresh_ttl": true}`, api.PathList: `}`, api.PathSearch: `, "query": "1"}`, api.PathNamespaces: `}`,
		} {
			c.ok(path, owner+rest).has(t, "owner_id", id)
		}
		c.ok(api.PathBatch, owner+`, "operations": [{"get": {"key": "none"}}, {"put": {"key": "k", "value": 2, "ttl_seconds": 600}}]}`).has(t, "results.0.owner_id", id)
		c.ok(api.PathErase, owner+`, "scope": "owner", "close": false}`)
	}
}
