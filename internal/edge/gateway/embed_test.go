package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/edge/embed"
)

// petModel knows that dogs are pets. Like a real endpoint, it answers a little
// differently each time, and in any order.
func petModel(t *testing.T) *embed.Endpoint {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Model string
			Input []string
		}
		if json.NewDecoder(r.Body).Decode(&request) != nil || request.Model != "pets" || r.URL.Path != "/v1/embeddings" || r.Header.Get("Authorization") != "Bearer k" {
			t.Errorf("%s was sent %+v", r.URL, request)
		}
		var data []any
		for i, text := range slices.Backward(request.Input) {
			embedding := []float64{0, 1, float64(calls.Add(1)) / 1e6}
			switch {
			case strings.Contains(text, "outage"):
				w.WriteHeader(http.StatusBadGateway)
			case strings.Contains(text, "nonsense"):
				embedding = nil
			case strings.Contains(text, "dog"), strings.Contains(text, "pet"):
				embedding[0] = 9
			}
			data = append(data, map[string]any{"index": i, "embedding": embedding})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"data": data})
	}))
	t.Cleanup(server.Close)
	endpoint, err := embed.New(server.URL+"/v1/", "pets", "k")
	if err != nil {
		t.Fatal(err)
	}
	return endpoint
}

func TestTheGatewayEmbedsText(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: Doors{Embedder: petModel(t)}})
	for range 2 {
		c.ok(api.PathBatch, `{"owner": "ana", "operations": [
			{"put": {"key": "dog", "value": {"has": ["a dog"]}, "ttl_seconds": 600}},
			{"put": {"key": "car", "value": {"pet": "a car"}, "ttl_seconds": 600}},
			{"put": {"key": "own", "value": "outage", "embedding": [1], "ttl_seconds": 600}},
			{"put": {"key": "hidden", "value": "outage", "index": false, "ttl_seconds": 600}},
			{"put": {"key": "wordless", "value": 1, "ttl_seconds": 600}}
		]}`, api.HeaderIdempotencyKey+": once").has(t, "results.0.revision", "1")
	}
	c.ok(api.PathSearch, `{"owner": "ana", "query": "any pets?"}`).has(t, "memories.#.key", `["dog","car"]`)
	for _, text := range []string{"outage", "nonsense"} {
		c.refused(503, memory.Unavailable, api.PathPut, `{"owner": "ana", "key": "k", "value": "`+text+`", "ttl_seconds": 600}`)
	}
	c.ok(api.PathGet, `{"owner": "ana", "key": "k"}`).has(t, "memory", "null")
}

func TestAnEmptyListOfMoreEmbeddingsIsNone(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: Doors{Embedder: petModel(t)}})
	c.ok(api.PathPut, `{"owner": "ana", "key": "dog", "value": "a dog", "more_embeddings": [], "ttl_seconds": 600}`)
	c.ok(api.PathSearch, `{"owner": "ana", "embedding": [9, 1, 0]}`).has(t, "memories.#.key", `["dog"]`)
}
