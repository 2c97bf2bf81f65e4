package gateway

import (
	"testing"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestOnlyTheLastPageOfOwnersIsEmpty(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	c.ok(api.PathOwners, `{}`).has(t, "[owners,cursor]", `[[],null]`)
	c.ok(api.PathPut, `{"owner": "ana", "key": "k", "value": 1, "ttl_seconds": 600}`)
	if cursor := c.ok(api.PathOwners, `{}`).has(t, "owners", `["ana"]`).Get("cursor").Raw; cursor != "null" {
		c.ok(api.PathOwners, `{"cursor": `+cursor+`}`).has(t, "[owners,cursor]", `[[],null]`)
	}
}
