package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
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

func TestABatchIsNotRefusedForTheRateThatItsTrialHasUsed(t *testing.T) {
	t.Parallel()
	g, ctx := newInner(t), devtest.Context(t)
	key, _, err := g.client.CreateKey(ctx, client.KeySpec{Name: "app", Roles: []client.Role{client.AdminRole, client.ReadRole, client.WriteRole}, Rate: 400})
	if err != nil {
		t.Fatal(err)
	}
	body := `{"owner": "few", "operations": [` + strings.Repeat(`{"get": {"key": "none"}}, `, 800) + fmt.Sprintf(shortPut, 0) + `]}`
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, api.PathBatch, strings.NewReader(body))
	r.Header.Set("X-Api-Key", key)
	if err := routes[api.PathBatch][http.MethodPost](g.gateway, httptest.NewRecorder(), r); err != nil {
		t.Error(err)
	}
}

func TestABatchThatHasWrittenKeepsItsReadsThoughLargeRepliesHaveNoRoom(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	swap := fmt.Sprintf(`{"owner": "few", "operations": [{"get": {"key": "k"}}, {"put": {"key": "k", "value": %q, "ttl_seconds": 3600}}]}`, strings.Repeat("x", 70<<10))
	g.serves(api.PathBatch, swap)
	g.replies.Take(smallGatewayBytes, 0, func() {})
	g.serves(api.PathBatch, swap)
	g.take(g.gates.replies, g.gates.replies.Limit())
}
