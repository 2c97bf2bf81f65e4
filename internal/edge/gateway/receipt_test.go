package gateway

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAReceiptPassesOnlyForItsOwnErase(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)})
	erases := []string{
		`{"owner": "ana", "scope": "key", "namespace": ["notes"], "key": "k"}`,
		`{"owner": "ana", "scope": "key", "namespace": [], "key": "notes"}`,
		`{"owner": "ana", "scope": "namespace", "namespace": ["notes"]}`,
		`{"owner": "ana", "scope": "owner"}`,
		`{"owner": "bo", "scope": "owner"}`,
	}
	for _, erase := range erases {
		receipt := c.ok(api.PathErase, erase).Get("receipt").Raw
		asThatOf := func(erase string) string { return `{"receipt": ` + receipt + `, "erase": ` + erase + `}` }
		for _, claimed := range erases {
			if claimed == erase {
				c.ok(api.PathReceipt, asThatOf(claimed)).has(t, "state", `"erased"`)
			} else {
				c.refused(404, memory.NotFound, api.PathReceipt, asThatOf(claimed))
			}
		}
		for _, unclear := range []string{`{"scope": "owner"}`, `{"owner": "ana"}`, `{"owner": "ana", "scope": "key", "namespace": [], "key": ""}`} {
			c.refused(400, memory.InvalidRequest, api.PathReceipt, asThatOf(unclear))
		}
	}
}
