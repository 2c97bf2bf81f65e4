package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

func TestABatchTakesNoReplyWithoutRoomThoughItsMemoryGrows(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "though it has no room") {
		return
	}
	const rounds, callers = 100, 8
	const put = `{"owner": "few", "key": "grows %d", "value": {"a": %q}, "ttl_seconds": 3600}`
	const batch = `{"owner": "few", "operations": [{"get": {"key": "grows %d"}}, ` + shortPut + `]}`
	g, large := newInner(t), strings.Repeat("x", 100_000)
	g.take(g.gates.replies, smallGatewayBytes/8)
	g.take(g.gates.replies, smallGatewayBytes/8)
	for round := 0; round < rounds && !t.Failed(); round++ {
		var calls sync.WaitGroup
		var grown atomic.Bool
		for caller := range callers {
			calls.Go(func() {
				for !grown.Load() {
					w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, api.PathBatch, strings.NewReader(fmt.Sprintf(batch, round, caller)))
					if routes[api.PathBatch][http.MethodPost](g.gateway, w, r) == nil && w.Body.Len() > len(large) {
						t.Errorf("in round %d the gateway took a reply of %d bytes, though it has no room", round, w.Body.Len())
					}
				}
			})
		}
		err := g.post(api.PathPut, fmt.Sprintf(put, round, large))
		grown.Store(true)
		if calls.Wait(); err != nil {
			t.Fatal(err)
		}
	}
}
