package gateway

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/edge/embed"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// A slowClock lags behind the gateway's own, so that it can jump ahead to it. While it is
// paused it stops whoever reads it, as a listener does before each accept and after it has read a request.
type slowClock struct {
	lag      atomic.Int64
	running  sync.RWMutex
	readings atomic.Int64
}

func newSlowClock(lag time.Duration) *slowClock {
	k := new(slowClock)
	k.lag.Store(int64(lag))
	return k
}

func (k *slowClock) read() time.Duration {
	k.running.RLock()
	defer k.running.RUnlock()
	k.readings.Add(1)
	return host.Elapsed() - time.Duration(k.lag.Load())
}

func (k *slowClock) pause() (wake func()) {
	k.running.Lock()
	return func() {
		k.lag.Store(0)
		k.running.Unlock()
	}
}

// idle lets a listener with nothing to do look at its sockets twice more.
func (k *slowClock) idle(t *testing.T) {
	enough := k.readings.Load() + 5
	devtest.Eventually(t, func() error {
		if k.readings.Load() < enough {
			return io.ErrNoProgress
		}
		return nil
	})
}

// A line is one connection, which can send without waiting for a reply.
type line struct {
	net.Conn
	t       *testing.T
	replies *bufio.Reader
}

func (c *caller) dial(secure *tls.Config) line {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.url, "http://"))
	if err == nil {
		err = conn.SetDeadline(time.Now().Add(time.Minute))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { conn.Close() })
	if secure != nil {
		return line{Conn: tls.Client(conn, secure), t: c.t}.buffered()
	}
	return line{Conn: conn, t: c.t}.buffered()
}

func (l line) buffered() line {
	l.replies = bufio.NewReader(l.Conn)
	return l
}

func raw(method, path, body string, headers ...string) string {
	headers = append(headers, "Host: localhost", fmt.Sprint("Content-Length: ", len(body)))
	return fmt.Sprintf("%s %s HTTP/1.1\r\n%s\r\n\r\n%s", method, path, strings.Join(headers, "\r\n"), body)
}

func (l line) send(requests ...string) line {
	l.t.Helper()
	if _, err := io.WriteString(l, strings.Join(requests, "")); err != nil {
		l.t.Fatal(err)
	}
	return l
}

func (l line) reply() reply {
	l.t.Helper()
	response, err := http.ReadResponse(l.replies, nil)
	if err != nil {
		l.t.Fatal(err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		l.t.Fatal(err)
	}
	return reply{gjson.ParseBytes(data), response.StatusCode, response.Header}
}

// warm returns a line that has been served, and is idle.
func (l line) warm() line {
	l.t.Helper()
	l.send(raw(http.MethodGet, "/readyz", "")).reply().has(l.t, "ok", "true")
	return l
}

func putOf(key string) string {
	return fmt.Sprintf(`{"owner": "ana", "key": %q, "value": "text", "ttl_seconds": 86400}`, key)
}

func toolCall(tool, arguments string) string {
	return fmt.Sprintf(`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": %q, "arguments": %s}}`, tool, arguments)
}

func asMCP(headers ...string) []string {
	return append(headers, "Content-Type: application/json", "Accept: application/json, text/event-stream", headerOwner+": ana")
}

// certified returns a gateway's TLS, and that of a client who trusts it.
func certified() (serving, trust *tls.Config) {
	authority := httptest.NewTLSServer(nil)
	defer authority.Close()
	return &tls.Config{Certificates: authority.TLS.Certificates},
		&tls.Config{RootCAs: authority.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}
}

// overBothSchemes runs a test with and without TLS, whose own buffers hide what has arrived.
func overBothSchemes(t *testing.T, test func(t *testing.T, options Options, dial func(*caller) line)) {
	serving, trust := certified()
	t.Run("http", func(t *testing.T) {
		t.Parallel()
		test(t, Options{}, func(c *caller) line { return c.dial(nil) })
	})
	t.Run("https", func(t *testing.T) {
		t.Parallel()
		test(t, Options{HTTPS: serving}, func(c *caller) line { return c.dial(trust) })
	})
}

func TestARequestThatWaitedInAPausedGatewayIsRefused(t *testing.T) {
	t.Parallel()
	const pause = 25 * time.Minute // after which the shard has forgotten every id
	clockFile := filepath.Join(t.TempDir(), "clock")
	cluster := devtest.Start(t, dev.Config{Nodes: 1, NodeArgs: func(wire.NodeID) []string { return []string{"--clock-file=" + clockFile} }})
	options := Options{Nodes: cluster.Addresses(), Doors: doors(t)}
	options.DefaultLifetime.KeepUntilErased = true
	other, clock := serve(t, options), newSlowClock(pause)
	plain := serveOn(t, clock.read, options)
	serving, trust := certified()
	options.HTTPS = serving
	secured := serveOn(t, clock.read, options)

	const policy = `{"namespace": ["turns"], "max_ttl_seconds": 1, "version": 1}`
	stamp := api.HeaderNotAfter + ": " + time.Now().Add(time.Minute).Format(time.RFC3339)
	waiting := map[string]struct {
		line    line
		request string
		want    memory.Code
	}{
		"a stock LangGraph put": {plain.dial(nil).warm(), raw(http.MethodPut, api.PathItems, `{"namespace": ["ana"], "key": "k", "value": {}}`), memory.Unavailable},
		"a put":                 {plain.dial(nil).warm(), raw(http.MethodPost, api.PathPut, putOf("bare")), memory.Unavailable},
		"a keyed put":           {plain.dial(nil).warm(), raw(http.MethodPost, api.PathPut, putOf("keyed"), "Idempotency-Key: 1"), memory.Unavailable},
		"a stamped put":         {plain.dial(nil).warm(), raw(http.MethodPost, api.PathPut, putOf("stamped"), stamp), memory.Conflict},
		"a put over TLS":        {secured.dial(trust).warm(), raw(http.MethodPost, api.PathPut, putOf("tls"), "Idempotency-Key: 2"), memory.Unavailable},
		"a tool's put":          {plain.dial(nil).warm(), raw(http.MethodPost, pathMCP, toolCall("save_memory", `{"text": "tea"}`), asMCP()...), memory.Unavailable},
		"an admin call":         {plain.dial(nil).warm(), raw(http.MethodPost, api.PathPolicySet, policy), memory.Unavailable},
	}
	inQueue := raw(http.MethodPost, api.PathPut, putOf("queued"), "Idempotency-Key: 3")
	idle := []line{plain.dial(nil).warm(), secured.dial(trust).warm()}

	wake := clock.pause()
	// The first may be accepted still. The others wait in the accept queue.
	queued := []line{plain.dial(nil).send(inQueue), plain.dial(nil).send(inQueue), plain.dial(nil).send(inQueue)}
	other.dial(nil).send(inQueue).reply().has(t, "revision", "1")
	for name, w := range waiting {
		w.line.send(w.request)
		if retry := other.dial(nil).send(w.request).reply(); retry.status >= 300 {
			t.Errorf("the retry of %s got %s", name, retry.Raw)
		}
	}
	other.ok(api.PathErase, `{"owner": "ana", "scope": "owner", "close": false}`)
	other.await("deleted", api.PathPolicyDelete, `{"namespace": ["turns"]}`)
	node := cluster.Nodes[0] // a running one would not believe the step
	if err := errors.Join(node.Stop(), os.WriteFile(clockFile, []byte(pause.String()), 0o600), node.Start()); err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error {
		if date, _ := http.ParseTime(other.do(http.MethodGet, "/readyz", "").header.Get("Date")); time.Until(date) < pause/2 {
			return fmt.Errorf("the cluster's time is %s", date)
		}
		return nil
	})
	wake()

	for _, l := range queued {
		l.reply().isRefusal(t, 503, memory.Unavailable)
	}
	for name, w := range waiting {
		if r := w.line.reply(); !strings.Contains(r.Raw, string(w.want)) {
			t.Errorf("%s got %d %s, want %s", name, r.status, r.Raw, w.want)
		}
	}
	other.ok(api.PathList, `{"owner": "ana"}`).has(t, "memories", `[]`)

	clock.idle(t)
	clock.idle(t) // there are two listeners
	for _, l := range append(idle, plain.dial(nil)) {
		if r := l.warm().send(raw(http.MethodPost, api.PathPut, putOf("new"))).reply(); r.status != http.StatusOK {
			t.Errorf("a connection that was idle got %s", r.Raw)
		}
	}
}

func TestAnIdleConnectionStaysUsable(t *testing.T) {
	t.Parallel()
	clock := newSlowClock(time.Minute)
	c := serveOn(t, clock.read, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	used, unused := c.dial(nil).warm(), c.dial(nil)
	clock.idle(t)
	clock.lag.Store(0)
	clock.idle(t)
	for i, l := range []line{used, unused, c.dial(nil)} {
		l.send(raw(http.MethodPost, api.PathPut, putOf("k"))).reply().has(t, "revision", fmt.Sprint(i+1))
	}
}

// heldModel embeds a text only when it is let go, and tells of each that it has been sent.
func heldModel(t *testing.T) (_ *embed.Endpoint, asked, letGo chan struct{}) {
	asked, letGo = make(chan struct{}, 100), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked <- struct{}{}
		<-letGo
		_, _ = io.WriteString(w, `{"data": [{"index": 0, "embedding": [1]}]}`)
	}))
	t.Cleanup(server.Close)
	endpoint, err := embed.New(server.URL, "held", "")
	if err != nil {
		t.Fatal(err)
	}
	return endpoint, asked, letGo
}

func TestAPauseCountsAfterARequestHasBeenRead(t *testing.T) {
	t.Parallel()
	overBothSchemes(t, testAPauseCounts)
}

func testAPauseCounts(t *testing.T, options Options, dial func(*caller) line) {
	model, asked, letGo := heldModel(t)
	clock := newSlowClock(time.Minute)
	options.Nodes, options.Embedder = devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), model
	c := serveOn(t, clock.read, options)
	put := raw(http.MethodPost, api.PathPut, `{"owner": "ana", "key": "k", "value": 1, "ttl_seconds": 600}`)

	embedding := dial(c).warm().send(raw(http.MethodPost, api.PathPut, putOf("embedded")))
	halfSent := dial(c).warm().send(put[:len(put)-5])
	pipelined := dial(c).warm().send(raw(http.MethodPost, api.PathSearch, `{"owner": "ana", "query": "tea"}`), put)
	<-asked
	<-asked
	clock.pause()()
	clock.idle(t) // so each socket has been seen empty since
	pipelined.send(put[:1])
	halfSent.send(put[len(put)-5:]).reply().isRefusal(t, 503, memory.Unavailable)
	close(letGo)
	embedding.reply().isRefusal(t, 503, memory.Unavailable)
	pipelined.reply().has(t, "memories", `[]`)
	if rest, _ := io.ReadAll(pipelined.replies); len(rest) > 0 {
		t.Errorf("a connection went on after a request that was a minute old: %s", rest)
	}
	dial(c).send(raw(http.MethodPost, api.PathList, `{"owner": "ana"}`)).reply().has(t, "memories", `[]`)
}

func TestTimeSpentOnARequestDoesNotCountAgainstIt(t *testing.T) {
	t.Parallel()
	model, asked, letGo := heldModel(t)
	clock := newSlowClock(wire.DefaultNotAfter - 4*time.Second) // so that a request has 4 s left
	c := serveOn(t, clock.read, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: Doors{Embedder: model}})
	c.do(http.MethodGet, "/readyz", "")
	l := c.dial(nil).send(raw(http.MethodPost, api.PathPut, putOf("k")))
	<-asked
	for range 2 {
		clock.idle(t)
	}
	close(letGo)
	l.reply().has(t, "revision", "1")
}
