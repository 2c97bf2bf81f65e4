package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

const smallMachineMB = 256

func startSmall(t *testing.T) *dev.Cluster {
	budget := fmt.Sprint("--memory-mb=", smallMachineMB)
	return devtest.Start(t, dev.Config{
		Nodes: 1, Shards: 1, Gateways: 1,
		NodeArgs:    func(wire.NodeID) []string { return []string{budget} },
		GatewayArgs: []string{budget, "--default-ttl=1h", "--langgraph-owner={owner}", "--mcp-owner=ada"},
	})
}

// request returns a reply's body, or the reason why there is none.
func request(t *testing.T, web *http.Client, method, url, body string, headers ...string) string {
	r, err := http.NewRequestWithContext(devtest.Context(t), method, url, strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set("Accept", "application/json, text/event-stream")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	response, err := web.Do(r)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body)
	return string(reply)
}

// keptWithinMemory checks the most that each process has ever had, where the system tells.
func keptWithinMemory(t *testing.T, cluster *dev.Cluster, memoryMB int) {
	for _, p := range cluster.Processes() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid()))
		if peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); peak != nil {
			kb, _ := strconv.Atoi(string(peak[1]))
			if t.Logf("%s peaked at %d MiB", p.Name, kb>>10); kb>>10 > memoryMB {
				t.Errorf("%s went past its %d MiB", p.Name, memoryMB)
			}
		}
	}
}

func repeated(item string, count int) string { return strings.Repeat(item+",", count-1) + item }

func TestWhatIsPastALimitIsRefusedAtEveryDoor(t *testing.T) {
	t.Parallel()
	cluster := startSmall(t)
	text := func(size int) string { return `"` + strings.Repeat("x", size) + `"` }
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	tool := func(name string) string {
		return `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "` + name + `", "arguments": `
	}
	const put, item = `{"owner": "ada", "ttl_seconds": 60, `, `{"namespace": ["ada"], `
	list := func(item string) func(int) string {
		return func(count int) string { return "[" + repeated(item, count) + "]" }
	}
	for _, limit := range []struct {
		path, body string // with a place for the part
		part       func(int) string
		most, huge int
	}{
		{api.PathPut, put + `"value": 1, "key": %s}`, text, memory.MaxNameBytes, 8e6},
		{api.PathPut, put + `"key": "k", "value": %s}`, text, memory.MaxValueBytes - 2, 9e6},
		{api.PathPut, put + `"key": "k", "value": %s}`, nested, memory.MaxNesting, 4e6},
		{api.PathPut, put + `"key": "k", "value": 1, "namespace": %s}`, list(`"a"`), memory.MaxLabels, 2e6},
		{api.PathPut, put + `"key": "k", "value": 1, "embedding": %s}`, list("1"), memory.MaxDimensions, 4e6},
		{api.PathBatch, `{"owner": "ada", "operations": %s}`, list(`{"get": {"key": "none"}}`), wire.MaxOps, 3e5},
		{api.PathList, `{"owner": "ada", "filter": {"a": {"$in": %s}}}`, list("1"), 20_000, 5e5},
		{api.PathSearch, `{"owner": "ada", "query": %s}`, text, 64 << 10, 8e6},
		{api.PathItems, item + `"value": {}, "key": %s}`, text, memory.MaxNameBytes, 9e6},
		{api.PathItems, item + `"key": "k", "value": {"a": %s}}`, nested, memory.MaxNesting - 1, 4e6},
		{"/mcp", tool("save_memory") + `{"text": %s}}}`, text, memory.MaxValueBytes - len(`{"text":""}`), 9e6},
		{"/mcp", tool("get_memory") + `{"key": "k", "namespace": %s}}}`, list(`"a"`), memory.MaxLabels, 5e5},
		{"/mcp", `{"jsonrpc": "2.0", "id": 1, "method": "ping", "params": {"_meta": {"a": %s}}}`, nested, memory.MaxNesting - 3, 1e6},
		{"/mcp", `%s`, list(`{"jsonrpc": "2.0", "method": "notifications/initialized"}`), 16, 3e4},
	} {
		method := http.MethodPost
		if limit.path == api.PathItems {
			method = http.MethodPut
		}
		for _, size := range []int{limit.most, limit.most + 1, limit.huge} {
			reply := request(t, http.DefaultClient, method, cluster.Endpoint()+limit.path, fmt.Sprintf(limit.body, limit.part(size)))
			served := reply == "" || gjson.Valid(reply) && !gjson.Get(reply, "error").Exists() && !gjson.Get(reply, "result.isError").Bool()
			if size == limit.most && !served || size > limit.most && !strings.Contains(reply, string(memory.TooLarge)) {
				t.Errorf("%s at size %d: %.300s", limit.body, size, reply)
			}
		}
	}
	keptWithinMemory(t, cluster, smallMachineMB)
}

// stall has many clients send the same bytes, and then neither send nor read until
// the test ends.
func stall(t *testing.T, address string, clients int, data []byte) {
	var sending sync.WaitGroup
	for range clients {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		sending.Go(func() { _, _ = conn.Write(data) }) // it may be cut off
	}
	sending.Wait()
}

func framed(size int, call uint64, start []byte) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(size)), call), start...)
}

func posted(path string, size int, start string) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, size, start)
}

func TestStalledClientsAreInNobodysWay(t *testing.T) {
	t.Parallel()
	servesBesideStalledClients(t, startSmall(t), smallMachineMB)
}

func servesBesideStalledClients(t *testing.T, cluster *dev.Cluster, memoryMB int) {
	ctx := devtest.Context(t)
	node, gateway, direct := cluster.Nodes[0].Address, strings.TrimPrefix(cluster.Endpoint(), "http://"), devtest.Dial(t, cluster, client.Options{})
	large := json.RawMessage(`"` + strings.Repeat("x", 1e6) + `"`)
	if _, err := direct.Put(ctx, client.PutRequest{Owner: "noisy", Key: "k", Value: large, Lifetime: client.Lifetime{UntilErased: true}}); err != nil {
		t.Fatal(err)
	}
	state, err := direct.Status(ctx)
	if err != nil {
		t.Fatal(err)
	}
	const gets = 20
	read := wire.Request{
		Lease:   wire.Token{ID: 1, Versions: memory.Versions{App: 1, Store: memory.StoreVersion}, LastTick: 1 << 40},
		Cluster: mapOf(t, node).Cluster(), Shard: state.Shards[0].ID, Owner: "noisy",
	}
	for range gets {
		read.Ops = append(read.Ops, wire.Op{Kind: wire.Get, Key: "k"})
	}
	batch := `{"owner": "noisy", "operations": [` + repeated(`{"get": {"key": "k"}}`, gets) + `]}`
	for _, count := range []int{1, 2, 7, gets} {
		body := `{"owner": "noisy", "operations": [` + repeated(`{"get": {"key": "k"}}`, count) + `]}`
		if reply := request(t, http.DefaultClient, http.MethodPost, cluster.Endpoint()+api.PathBatch, body); len(reply) < count*len(large) {
			t.Fatalf("%d large values: %.200s", count, reply)
		}
	}
	const get = `{"owner": "noisy", "key": "k"}`
	half := strings.Repeat(" ", 2e6)

	for _, crowd := range []struct {
		name, address string
		clients       int
		data          []byte
	}{
		{"half a call", node, 200, framed(wire.MaxRequestBytes, 1, []byte(half))},
		{"unread replies", node, 40, framed(len(read.Frame()), 1, read.Frame())},
		{"silent at the node", node, 4500, nil},
		{"half a body", gateway, 200, posted(api.PathPut, api.MaxBodyBytes, half)},
		{"half a message", gateway, 200, posted("/mcp", len(half)+1, half)},
		{"unread pages", gateway, 40, posted(api.PathBatch, len(batch), batch)},
		{"unread values", gateway, 600, posted(api.PathGet, len(get), get)},
		{"no body", gateway, 4500, posted(api.PathPut, 100, "")},
	} {
		t.Run(crowd.name, func(t *testing.T) {
			stall(t, crowd.address, crowd.clients, crowd.data)
			newcomer := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			for _, body := range []string{`{"put": {"key": "k", "ttl_seconds": 600, "value": ` + string(large) + `}}`, `{"get": {"key": "k"}}`} {
				// The second of grace that a stalled client has is all that it may cost others.
				for tries := 1; ; tries++ {
					reply := request(t, newcomer, http.MethodPost, cluster.Endpoint()+api.PathBatch, `{"owner": "ada", "operations": [`+body+`]}`)
					if gjson.Get(reply, "results").Exists() {
						break
					} else if tries == 50 {
						t.Fatalf("%.200s", reply)
					}
					time.Sleep(100 * time.Millisecond)
				}
			}
			keptWithinMemory(t, cluster, memoryMB)
		})
	}
}

func mapOf(t *testing.T, address string) *wire.Map {
	pool, done := transport.NewPool(), make(chan []byte, 1)
	defer pool.Close()
	pool.Call(address, wire.JSONFrame(wire.NodeFrame, wire.NodeCall{Map: true}), func(reply []byte, _ error) { done <- reply })
	var account wire.NodeReply
	if err := json.Unmarshal(<-done, &account); err != nil {
		t.Fatal(err)
	}
	return account.Map
}
