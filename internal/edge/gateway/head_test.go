package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

// Together they weigh more than the room for heads, so each must give its share back.
func TestRequestsOfManyLinesAreServed(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t), MemoryBytes: 256 << 20})
	var headers []string
	for i := range 4000 {
		headers = append(headers, fmt.Sprintf("X%d: y", i))
	}
	for i := range 50 {
		body := `{"namespace": ["ana"],` + strings.Repeat("\n", i*i*i) + fmt.Sprintf(`"key": "k", "value": {"n": %d}, "ttl": 60}`, i)
		c.done(http.MethodPut, body)
		c.do(http.MethodGet, api.PathItems+"?namespace=ana&key=k", "", headers...).has(t, "value", fmt.Sprintf(`{"n": %d}`, i))
	}
}
