package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/edge/api"
)

func testPages(t *testing.T, c *caller) {
	for batch := range 5 {
		puts := make([]string, 700)
		for i := range puts {
			puts[i] = fmt.Sprintf(`{"put": {"namespace": ["{owner}", "%04d"], "key": "k", "value": {"text": "tea"}, "ttl_seconds": 600}}`, 700*batch+i)
		}
		c.ok(api.PathBatch, `{"owner": "pages", "operations": [`+strings.Join(puts, ",")+`]}`)
	}
	for more, want := range map[string]string{
		`"limit": 1000000000`:                        `[3500,"3499","1400"]`,
		`"limit": 2100, "offset": 5`:                 `[2100,"3494","1395"]`,
		`"limit": 9999, "query": "tea"`:              `[3500,"3499","1400"]`,
		`"limit": 2100, "offset": 5, "query": "tea"`: `[2100,"3494","1395"]`,
	} {
		// With so short a validity, the pages must be confirmed.
		c.ok(api.PathItemSearch, `{"namespace_prefix": ["pages"], `+more+`}`, api.HeaderValidFor+": 5").has(t, "[items.#,items.0.namespace.1,items.2099.namespace.1]", want)
	}
	c.ok(api.PathItemNamespaces, `{"prefix": ["pages"], "limit": 2100, "offset": 5}`).has(t, "[namespaces.#,namespaces.2099.1]", `[2100,"2104"]`)

	const name = `"owner": "pages", "namespace": ["{owner}", "0100"], "key": "k"`
	gone := c.ok(api.PathGet, `{`+name+`}`).Get("memory.revision").Int()
	c.ok(api.PathErase, `{"scope": "key", `+name+`}`)
	c.ok(api.PathRevisions, fmt.Sprintf(`{"owner": "pages", "from": %d}`, gone-7)).has(t, "runs", fmt.Sprintf("[[%d,%d],[%d,%d]]", gone+1, gone+3399, gone-7, gone-1))
	c.ok(api.PathRevisions, `{"owner": "pages", "namespace": ["{owner}", "0100"]}`).has(t, "runs", "[]")
}
