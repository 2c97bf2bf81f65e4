package gateway

import (
	"net/http"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

// An image on a page makes such a call.
func TestAPageOfAnotherOriginRenewsNoMemory(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)})
	c.done(http.MethodPut, `{"namespace": ["ana"], "key": "k", "value": {}, "ttl": 60}`)
	const renewal = api.PathItems + "?namespace=ana&key=k&refresh_ttl=true"
	c.do(http.MethodGet, renewal, "").has(t, "key", `"k"`)
	c.do(http.MethodGet, renewal, "", "Sec-Fetch-Site: cross-site").isRefusal(t, http.StatusForbidden, memory.Forbidden)
}
