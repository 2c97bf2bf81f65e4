package gateway

import (
	"net/http"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

const renewingGet = api.PathItems + "?namespace=ana&key=k&refresh_ttl=true"

// An image on a page makes such a call.
func TestAPageOfAnotherOriginRenewsNoMemory(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)})
	c.done(http.MethodPut, `{"namespace": ["ana"], "key": "k", "value": {}, "ttl": 60}`)
	c.do(http.MethodGet, renewingGet, "").has(t, "key", `"k"`)
	c.do(http.MethodGet, renewingGet, "", "Sec-Fetch-Site: cross-site").isRefusal(t, http.StatusForbidden, memory.Forbidden)
}

// Over plain HTTP to another machine a browser sends no Sec-Fetch-Site, and a page can withhold its Referer. What is left
// to go by is the User-Agent, which some programs share with browsers.
func TestAPageOfAnotherOriginRenewsNoMemoryOverPlainHTTP(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "got 200") {
		return
	}
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)})
	c.done(http.MethodPut, `{"namespace": ["ana"], "key": "k", "value": {}, "ttl": 60}`)
	image := []string{"User-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0", "Accept: image/*", "Accept-Language: en"}
	c.do(http.MethodGet, renewingGet, "", image...).isRefusal(t, http.StatusForbidden, memory.Forbidden)
}
