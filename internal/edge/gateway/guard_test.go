package gateway

import (
	"net/http"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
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

// Over plain HTTP to another machine a browser sends no Sec-Fetch-Site, and a page can withhold its Referer.
func TestAPageOfAnotherOriginRenewsNoMemoryOverPlainHTTP(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)})
	c.done(http.MethodPut, `{"namespace": ["ana"], "key": "k", "value": {}, "ttl": 60}`)
	image := []string{"User-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0", "Accept: image/*", "Accept-Language: en"}
	c.do(http.MethodGet, renewingGet, "", image...).isRefusal(t, http.StatusForbidden, memory.Forbidden)
	c.do(http.MethodGet, renewingGet, "", image[0], "Accept-Language: ", "Referer: http://elsewhere.example/").isRefusal(t, http.StatusForbidden, memory.Forbidden)

	c.do(http.MethodGet, api.PathItems+"?namespace=ana&key=k", "", image...).has(t, "key", `"k"`)
	for _, caller := range [][]string{
		{"User-Agent: curl/8.5.0"},
		{"User-Agent: node", "Accept-Language: *", "Sec-Fetch-Mode: cors"},
		{"User-Agent: Mozilla/5.0 (Windows NT 10.0; Microsoft Windows 10.0.19045; en-US) PowerShell/7.4.1"},
		append(image, "Lethe-Process: crawler"),
		append(image, "Sec-Fetch-Site: same-origin"),
	} {
		c.do(http.MethodGet, renewingGet, "", caller...).has(t, "key", `"k"`)
	}
}
