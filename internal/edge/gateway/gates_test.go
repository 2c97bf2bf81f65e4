package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

const smallGatewayBytes = 256 << 20

// An inner gateway is called without a socket, so that a test can see what it holds.
type inner struct {
	*gateway
	t *testing.T
}

// newInner has an owner "many" with 1,000 small memories, and "few" with 10.
func newInner(t *testing.T) inner {
	g := inner{&gateway{
		Options: Options{Doors: doors(t), MemoryBytes: smallGatewayBytes}, metrics: newMetrics(),
		replies: ration.NewRoom(smallGatewayBytes / 16), gates: newGates(smallGatewayBytes),
		connected: make(chan struct{}), client: devtest.Dial(t, devtest.Start(t, dev.Config{Nodes: 1}), client.Options{}),
	}, t}
	g.doorman.ring.Store(new(access.Keyring))
	g.isSilent = g.client.Silent
	g.registrar.cluster = g.client
	close(g.connected)
	go g.gates.cpu.run(t.Context())
	g.serves(api.PathBatch, batchOf("many", 1000, shortPut))
	g.serves(api.PathBatch, batchOf("few", 10, shortPut))
	return g
}

const shortPut = `{"put": {"namespace": ["memories", "{owner}"], "key": "k%d", "value": {"a": "fact"}, "ttl_seconds": 3600}}`

func batchOf(owner string, count int, format string) string {
	operations := make([]string, count)
	for i := range operations {
		operations[i] = fmt.Sprintf(format, i)
	}
	return fmt.Sprintf(`{"owner": %q, "operations": [%s]}`, owner, strings.Join(operations, ","))
}

func (g inner) post(path, body string) error {
	r := httptest.NewRequestWithContext(devtest.Context(g.t), http.MethodPost, path, strings.NewReader(body))
	return routes[path][http.MethodPost](g.gateway, httptest.NewRecorder(), r)
}

func (g inner) serves(path, body string) {
	g.t.Helper()
	if err := g.post(path, body); err != nil {
		g.t.Fatalf("%s %.200s: %v", path, body, err)
	}
}

func (g inner) take(from *admit.Gate, bytes int64) {
	g.t.Helper()
	if _, ok := from.TryEnter(admit.Work{Tenant: wire.KeyID(fmt.Sprint(from.Held())), Cost: bytes}); !ok {
		g.t.Fatal("a call that has ended still holds memory")
	}
}

func TestOnlySmallRepliesNeedNoTurn(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	large := [][2]string{
		{api.PathList, `{"owner": "many", "limit": 1000}`},
		{api.PathBatch, batchOf("many", 1000, `{"get": {"namespace": ["memories", "{owner}"], "key": "k%d"}}`)},
		{api.PathBatch, `{"owner": "many", "operations": [{"list": {"limit": 1000}}, ` + fmt.Sprintf(shortPut, 0) + `]}`},
		{api.PathSearch, `{"owner": "many", "query": "fact", "limit": 500}`},
		{"/store/items/search", `{"namespace_prefix": ["memories", "many"], "limit": 1000}`},
	}
	for range 2 {
		for _, read := range large {
			g.serves(read[0], read[1])
		}
		g.take(g.gates.replies, smallGatewayBytes/8)
	}

	g.serves(api.PathList, `{"owner": "few", "limit": 1000}`)
	g.serves(api.PathList, `{"owner": "many", "limit": 20}`)
	g.serves(api.PathBatch, `{"owner": "few", "operations": [{"list": {"limit": 1000}}, `+fmt.Sprintf(shortPut, 0)+`]}`)
	for _, read := range large {
		t.Run(read[0], func(t *testing.T) {
			t.Parallel()
			if err := g.post(read[0], read[1]); !errors.Is(err, errNoRoomForReply) {
				t.Errorf("got %v, though the gateway has no memory left for it", err)
			}
		})
	}
}

func TestABatchTakesPlacesByItsOperations(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	g.take(g.gates.requests, g.gates.requests.Limit()-32*g.gates.leanBytes)
	const get = `{"get": {"key": "k%d"}}`
	r := httptest.NewRequest(http.MethodPost, api.PathBatch, strings.NewReader(batchOf("few", 1000, get)))
	r.Header.Set(api.HeaderTimeout, "500")
	if err := routes[api.PathBatch][http.MethodPost](g.gateway, httptest.NewRecorder(), r); !errors.Is(err, errNoTurn) {
		t.Errorf("got %v, though 1,000 operations need over 32 places", err)
	}
	g.take(g.gates.requests, 30*g.gates.leanBytes)
	g.serves(api.PathBatch, batchOf("few", 10, get))
}

func TestManyEmbeddingsWaitForMemory(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	g.Embedder = petModel(t)
	g.serves(api.PathBatch, batchOf("few", 100, shortPut))
	g.take(g.gates.embeddings, smallGatewayBytes/16)
	g.serves(api.PathBatch, batchOf("few", 100, shortPut)) // the model has shown that its embeddings are small

	g.Embedder = petModel(t)
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	operations := make([]api.Operation, 100)
	for i := range operations {
		operations[i].Put = &api.Put{Value: []byte(`"a fact"`)}
	}
	c := &call{doors: &g.Doors, gates: g.gates, demand: demandFor("few")}
	if _, err := embedded(gone, c, func() (any, error) { return nil, nil }, operations...); !errors.Is(err, memory.Overloaded) {
		t.Errorf("got %v, though there is no memory for the embeddings", err)
	}
}

// turnsOf has calls queue for embeddings, and returns their owners in the order of service. One of bulk's takes all the room.
func turnsOf(t *testing.T, owners ...string) (order []string) {
	all := newGates(0)
	go all.cpu.run(t.Context())
	synctest.Test(t, func(t *testing.T) {
		turns := make(chan string)
		sizes := map[string]int64{"bulk": api.MaxBodyBytes, "quiet": api.MaxBodyBytes, "small": 120 << 10}
		for _, owner := range owners {
			go func() {
				c := &call{gates: all, demand: demandFor(owner)}
				defer c.leave()
				if !c.awaitEmbeddings(t.Context(), sizes[owner]) {
					t.Error("a call has had no turn")
				}
				turns <- owner
			}()
			synctest.Wait()
		}
		for range owners {
			order = append(order, <-turns)
			synctest.Wait()
		}
	})
	return order
}

func TestNobodyWaitsBehindAllOfAnothersEmbeddings(t *testing.T) {
	if order := turnsOf(t, "bulk", "bulk", "bulk", "bulk", "bulk", "quiet"); slices.Index(order, "quiet") > 2 {
		t.Errorf("the turns are %v", order)
	}
}

func TestAnOwnersSmallCallsShareOneTurn(t *testing.T) {
	if order := turnsOf(t, "bulk", "bulk", "bulk", "bulk", "small", "small", "small"); slices.Contains(order[5:], "small") {
		t.Errorf("the turns are %v", order)
	}
}

func TestASmallBatchIsEmbeddedInTimeBesideManyOwnersBulkSaves(t *testing.T) {
	all := newGates(smallGatewayBytes)
	go all.cpu.run(t.Context())
	synctest.Test(t, func(t *testing.T) {
		embed := func(owner string, bytes int64) bool {
			c := &call{gates: all, demand: demandFor(owner)}
			defer c.leave()
			admitted := c.awaitEmbeddings(t.Context(), bytes)
			time.Sleep(time.Second) // at the endpoint
			return admitted
		}
		var bulk sync.WaitGroup
		for i := range 40 {
			bulk.Go(func() { embed(fmt.Sprint("bulk", i), 6<<20) })
		}
		synctest.Wait()
		if began := time.Now(); !embed("quiet", 120<<10) || time.Since(began) > session.DefaultTimeout {
			t.Errorf("after %v, a client has given up", time.Since(began))
		}
		bulk.Wait()
	})
}

func TestAToolsResultCountsUntilItIsSent(t *testing.T) {
	t.Parallel()
	g, shown := newInner(t), new(toolReplies)
	store := g.storeFor(httptest.NewRequest(http.MethodPost, pathMCP, nil), shown)
	list := &api.List{Selection: api.Selection{Owner: "many", Limit: new(1000)}}
	if err := store(devtest.Context(t), api.PathList, list, func([]byte) error { return nil }); err != nil {
		t.Fatal(err)
	}
	// MCP's library has yet to encode it.
	free := func() bool {
		return g.gates.replies.Held() == 0 && g.replies.Take(smallGatewayBytes/16, 0, func() {}) != nil
	}
	if free() {
		t.Error("the result counts nowhere")
	}
	if shown.release(); !free() {
		t.Error("the result still counts")
	}
}
