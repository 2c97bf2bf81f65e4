package gateway

import (
	"net/http"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestItemsMeetSourcesLifetimesAndErases(t *testing.T) {
	t.Parallel()
	options := Options{Nodes: devtest.Start(t, dev.Config{}).Addresses(), Doors: doors(t)}
	options.DefaultLifetime.TTLSeconds = new(60.0)
	c := serve(t, options)
	const stored = `{"owner": "ana", "namespace": ["memories", "{owner}"], "key": "k"`
	c.ok(api.PathPut, `{"owner": "ana", "namespace": ["turns"], "key": "1", "value": 1, "ttl_seconds": 60}`)
	c.ok(api.PathPut, stored+`, "value": {}, "ttl_seconds": 60, "derived_from": [{"namespace": ["turns"], "key": "1"}]}`)

	c.done(http.MethodPut, `{"namespace": ["memories", "ana"], "key": "k", "value": {"changed": true}, "ttl": null}`)
	c.ok(api.PathGet, stored+`}`).has(t, "memory.[expires_at,ancestors.#.key]", `[null,["1"]]`)
	c.do(http.MethodPut, api.PathItems, `{"namespace": ["memories", "ana"], "key": "k", "value": {}, "ttl": "5"}`).isRefusal(t, 400, memory.InvalidRequest)

	c.refused(400, memory.InvalidRequest, api.PathErase, `{"owner": "ana", "scope": "namespace", "namespace": ["memories", "ana"]}`)
	c.ok(api.PathErase, `{"owner": "ana", "scope": "key", "namespace": ["turns"], "key": "1"}`)
	c.ok(api.PathList, `{"owner": "ana"}`).has(t, "memories", `[]`)

	c.refused(409, memory.StaleEpoch, api.PathPut, stored+`, "value": {}, "ttl_seconds": 60, "if_sources_epoch": 0}`)
	c.ok(api.PathPut, stored+`, "value": {}, "ttl_seconds": 60, "if_owner_epoch": 0}`)
	const basedOnATurn = stored + `, "value": {}, "ttl_seconds": 60, "based_on": [{"namespace": ["turns"], "key": "1", "epoch": 0}]}`
	c.ok(api.PathPut, basedOnATurn)
	c.ok(api.PathErase, `{"owner": "ana", "scope": "namespace", "namespace": ["turns"]}`)
	c.refused(409, memory.StaleEpoch, api.PathPut, basedOnATurn)
	c.refused(409, memory.Conflict, api.PathPut, stored+`, "value": {}, "ttl_seconds": 60, "if_owner_id": "`+memory.Hash{1}.String()+`"}`)
	c.ok(api.PathErase, `{"owner": "ana", "scope": "owner", "close": false}`)
	c.refused(409, memory.StaleEpoch, api.PathPut, stored+`, "value": {}, "ttl_seconds": 60, "if_owner_epoch": 1}`)
}
