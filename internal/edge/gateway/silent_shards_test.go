package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/session"
)

// A session has more room for them than a gateway has places, so each call must carry the gateway's bound.
func TestCallsForSilentShardsGetHalfOfTheRequests(t *testing.T) {
	g := &gateway{gates: newGates(256 << 20)}
	c := &call{desk: new(desk), gates: g.gates, arrived: host.Elapsed()}
	defer c.leave()
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.PathGet, strings.NewReader(`{"owner": "ana"}`))
	if err := g.admit(httptest.NewRecorder(), r, c, new(bytes.Buffer), (*api.Get)(nil)); err != nil {
		t.Fatal(err)
	}
	var request session.Request
	if c.applyOptions(&request); request.StrandedRoom != maxRequests/2 {
		t.Errorf("%d calls may wait for silent shards, of %d requests", request.StrandedRoom, maxRequests)
	}
}
