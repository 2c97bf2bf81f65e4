package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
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
func petModel(t *testing.T) *embed.Endpoint { return embedder(t, petHandler(t)) }

func petHandler(t *testing.T) http.HandlerFunc {
	var calls atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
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
	}
}

func embedder(t *testing.T, model http.HandlerFunc) *embed.Endpoint {
	server := httptest.NewServer(model)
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
	c.refused(400, memory.InvalidRequest, api.PathSearch, `{"owner": "ana", "query": "any pets?"}`) // one has kept its own size
	c.ok(api.PathSearch, `{"owner": "ana", "query": "a dog", "embed": false}`).has(t, "memories.#.key", `["dog"]`)
	c.ok(api.PathPut, `{"owner": "ana", "key": "own", "value": "outage", "embed": false, "ttl_seconds": 600}`)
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

func TestARepeatGetsItsFirstResultThoughTheEmbedderIsDown(t *testing.T) {
	t.Parallel()
	var state atomic.Int64 // a status, or hanging
	const hanging = -1
	pets, ended := petHandler(t), make(chan struct{})
	defer close(ended)
	options := Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors(t)}
	options.DefaultLifetime.KeepUntilErased = true
	options.Embedder = embedder(t, func(w http.ResponseWriter, r *http.Request) {
		switch status := state.Load(); status {
		case 0:
			pets(w, r)
		case hanging:
			<-ended
		default:
			w.WriteHeader(int(status))
		}
	})
	c := serve(t, options)
	const put = `"key": "k", "value": "a dog", "ttl_seconds": 600`
	calls := [][3]string{
		{http.MethodPost, api.PathPut, `{"owner": "ana", ` + put + `}`},
		{http.MethodPost, api.PathPut, `{"owner": "ana", "if_revision": 99, ` + put + `}`},
		{http.MethodPost, api.PathBatch, `{"owner": "ana", "operations": [{"put": {` + put + `}}]}`},
		{http.MethodPost, api.PathImport, `{"owner": "ana", "lines": [{"key": "line", "value": "a dog", "ttl_seconds": 600}]}`},
		{http.MethodPut, api.PathItems, `{"namespace": ["ana"], "key": "k", "value": {"has": "a dog"}}`},
		{http.MethodPost, pathMCP, toolCall("save_memory", `{"text": "a dog"}`)},
	}
	send := func(i int) reply {
		return c.dial(nil).send(raw(calls[i][0], calls[i][1], calls[i][2], asMCP("Idempotency-Key: "+strconv.Itoa(i))...)).reply()
	}
	var firsts []reply
	for i := range calls {
		firsts = append(firsts, send(i))
	}
	const mixed = `{"owner": "ana", "operations": [{"search": {"namespace": ["other"], "query": "pets"}}, {"put": {` + put + `}}]}`
	written := c.ok(api.PathBatch, mixed, "Idempotency-Key: mixed").Get("results.1").Raw
	saved := c.ok(api.PathList, `{"owner": "ana"}`).has(t, "memories.#", "4").Raw

	for _, failure := range []int64{http.StatusUnauthorized, hanging, http.StatusInternalServerError} {
		state.Store(failure)
		for i, first := range firsts {
			if repeat := send(i); repeat.status != first.status || repeat.Raw != first.Raw {
				t.Errorf("with the embedder at %d, %s got %d %s, not %s", failure, calls[i], repeat.status, repeat.Raw, first.Raw)
			}
		}
	}
	c.ok(api.PathBatch, mixed, "Idempotency-Key: mixed").has(t, "results.1", written).has(t, "results.0.error.code", `"unavailable"`)
	c.refused(409, memory.Conflict, api.PathPut, `{"owner": "ana", "key": "other", "value": "a cat", "ttl_seconds": 600}`, "Idempotency-Key: 0")
	c.refused(503, memory.Unavailable, api.PathPut, calls[0][2], "Idempotency-Key: new")
	if now := c.ok(api.PathList, `{"owner": "ana"}`).Raw; now != saved {
		t.Errorf("the repeats left %s, not %s", now, saved)
	}
	state.Store(0)
	c.ok(api.PathPut, calls[0][2], "Idempotency-Key: new") // the refusal has not taken the key
}

func TestTheGatewayNamesItsModel(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: Doors{Embedder: petModel(t)}})
	c.ok(api.PathPut, `{"owner": "ana", "key": "dog", "value": "a dog", "ttl_seconds": 600}`)
	c.ok(api.PathList, `{"owner": "ana", "with_embeddings": true}`).has(t, "memories.0.embedding_model", `"pets"`)
	c.ok(api.PathSearch, `{"owner": "ana", "embedding": [1, 0, 0], "embedding_model": "pets"}`).has(t, "memories.#.key", `["dog"]`)
	c.refused(400, memory.InvalidRequest, api.PathSearch, `{"owner": "ana", "embedding": [1, 0, 0], "embedding_model": "cars"}`)

	c.ok(api.PathPut, `{"owner": "ana", "key": "car", "value": "a car", "embedding": [1, 0, 0], "embedding_model": "cars", "ttl_seconds": 600}`)
	c.refused(400, memory.InvalidRequest, api.PathSearch, `{"owner": "ana", "query": "any pets?"}`)
}
