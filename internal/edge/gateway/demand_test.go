package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

func demandFor(owner string) demand {
	return demand{body: fmt.Appendf(nil, `{"owner": %q}`, owner), url: &url.URL{Path: api.PathPut}}
}

func TestANoisyOwnerIsRefusedAloneAtEveryDoor(t *testing.T) {
	t.Parallel()
	g, noisy := newInner(t), demandFor("noisy")
	for class := range admit.Bulk {
		if _, ok := g.gates.requests.TryEnter(noisy.work(class, g.gates.requests.Limit()*3/10)); !ok {
			t.Fatal("the gate is not empty")
		}
	}
	const name, item = `{"owner": "WHO", "key": "k"`, `{"namespace": ["memories", "WHO"], "key": "k"`
	for _, door := range [][3]string{
		{"POST", api.PathPut, name + `, "value": 1, "ttl_seconds": 60}`}, {"POST", api.PathGet, name + `}`}, {"POST", api.PathTouch, name + `, "ttl_seconds": 60}`},
		{"POST", api.PathList, `{"owner": "WHO"}`}, {"POST", api.PathSearch, `{"query": "a", "owner": "WHO"}`}, {"POST", api.PathNamespaces, `{"owner": "WHO"}`},
		{"POST", api.PathBatch, `{"operations": [{"get": {"key": "k"}}], "owner": "WHO"}`}, {"POST", api.PathErase, `{"owner": "WHO", "scope": "owner", "close": false}`},
		{"PUT", api.PathItems, item + `, "value": {}, "ttl": 1}`}, {"GET", api.PathItems + "?namespace=memories.WHO&key=k", ""}, {"DELETE", api.PathItems, item + `}`},
		{"POST", api.PathItemSearch, `{"namespace_prefix": ["memories", "WHO"]}`}, {"POST", api.PathItemNamespaces, `{"prefix": ["memories", "WHO"]}`},
	} {
		send := func(owner, timeout string) error {
			r := httptest.NewRequestWithContext(arrival.With(t.Context(), arrival.Request{Arrived: host.Elapsed()}),
				door[0], strings.ReplaceAll(door[1], "WHO", owner), strings.NewReader(strings.ReplaceAll(door[2], "WHO", owner)))
			r.Header.Set(api.HeaderTimeout, timeout)
			return routes[r.URL.Path][r.Method](g.gateway, httptest.NewRecorder(), r)
		}
		if refused, other := send("noisy", "5"), send("ada", "60000"); !errors.Is(refused, memory.Overloaded) || other != nil {
			t.Errorf("%s: the noisy owner gets %v, and another %v", door, refused, other)
		}
	}
}

func TestAKeyHasOneShareOfTheRequestsHoweverItIsSpelled(t *testing.T) {
	g := &gateway{isSilent: func(string) bool { return false }, gates: newGates(1 << 30), connected: make(chan struct{}), client: new(client.Client)}
	go g.gates.cpu.run(t.Context())
	key := wire.Credential(bytes.Repeat([]byte{0xab}, len(wire.Credential{})))
	g.doorman.ring.Store(new(access.Keyring).With(&wire.Keys{Revision: 1, Live: []wire.Key{{ID: key.ID(), Digest: key.Digest(), KeySpec: wire.KeySpec{Rate: 1 << 20}}}}))
	g.doorman.heard.Store(true)
	g.doorman.askedAt.Store(int64(host.Elapsed() + time.Hour))
	close(g.connected)
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	taken := 0
	for n := range 2 * maxRequests {
		text := []byte(key.Text())
		for bit := range 16 {
			if n>>bit&1 == 1 {
				text[len(text)-1-bit] -= 'a' - 'A'
			}
		}
		if wire.ParseCredential(string(text)) != key { // to take one spelling only is right too
			text = []byte(key.Text())
		}
		r := httptest.NewRequestWithContext(gone, http.MethodPost, api.PathGet, strings.NewReader(fmt.Sprintf(`{"owner": "eve:%d"}`, n)))
		r.Header.Set("X-Api-Key", string(text))
		caller, _, err := g.identify(nil, r)
		c := &call{gates: g.gates, caller: caller, arrived: host.Elapsed()}
		if err == nil && g.admit(httptest.NewRecorder(), r, c, new(bytes.Buffer), new(api.Get)) == nil {
			taken++
		}
		c.forCPU.Leave()
	}
	if taken < maxRequests/2 || taken > maxRequests*8/9+1 {
		t.Errorf("one key has %d of the %d places", taken, maxRequests)
	}
}

func TestARequestIsRefusedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	g, w := newInner(t), httptest.NewRecorder()
	g.guard = newGuard(g.Options)
	g.gates.requests.SetLimit(0)
	r := httptest.NewRequest(http.MethodPost, "http://localhost"+api.PathPut, strings.NewReader("not JSON"))
	r.Header.Set(api.HeaderTimeout, "5")
	g.ServeHTTP(w, r)
	if got := gjson.Get(w.Body.String(), "error.[code,scope,retry_after_ms]").Raw; got != `["overloaded","server",1000]` || w.Header().Get("Retry-After") != "1" {
		t.Errorf("%d %v %s", w.Code, w.Header(), w.Body)
	}
}

func TestCallsThatStayKeepNobodyFromTheProcessors(t *testing.T) {
	cpu := newRounds()
	go cpu.run(t.Context())
	var calls sync.WaitGroup
	for i := range 4 * int(cpu.gate.Limit()) {
		calls.Go(func() {
			d := demandFor(fmt.Sprint(i))
			d.class, d.operations = admit.Class(i%4), i%7*i
			ticket, err := cpu.enter(devtest.Context(t), &d)
			if cpu.decoded(&ticket, &d); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestTheLastRoundOfAFloodEnds(t *testing.T) {
	cpu := newRounds()
	go cpu.run(t.Context())
	ticket, _ := cpu.gate.TryEnter(admit.Work{Class: admit.Read})
	cpu.takeOver(&ticket, admit.Read)
	if _, err := enter(devtest.Context(t), cpu.gate, admit.Work{Cost: cpu.gate.Limit()}); err != nil {
		t.Errorf("an idle gateway holds %d", cpu.gate.Held())
	}
}

// A stall of a second at half load leaves so many, and one core serves them in half a second.
func TestCallersWithoutATimeoutOutwaitAStall(t *testing.T) {
	const backlog = 2000
	var stalls admit.Stalls
	stalls.Arrived(host.Elapsed())
	stalls.Arrived(host.Elapsed() + time.Second)
	gate, served := newCPUGate(1, &stalls), 0
	gate.SetLimit(0)
	for i := range backlog {
		d := demandFor(fmt.Sprint(i))
		d.impatient = true
		gate.Wait(d.work(admit.Read, 1), func(ticket admit.Ticket, refusal *admit.Refusal) {
			if ticket.Leave(); refusal == nil {
				served++
			}
		})
	}
	if gate.SetLimit(roundCost); served != backlog {
		t.Errorf("only %d of the backlog are served", served)
	}
}

func TestAGatewayRefusesAKeyPastItsRate(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	admin := "X-Api-Key: " + c.ok(api.PathKeyCreate, `{"name": "root", "roles": ["admin"]}`).Get("key").Str
	slow := "X-Api-Key: " + c.ok(api.PathKeyCreate, `{"name": "slow", "roles": ["read"], "rate": 1}`, admin).Get("key").Str
	c.ok(api.PathBatch, batchOf("ada", 100, `{"get": {"key": "k%d"}}`), slow, api.HeaderValidFor+": 750")
	r := c.do(http.MethodPost, api.PathGet, "not JSON", slow).has(t, "error.[code,scope]", `["overloaded","rate"]`)
	if wait := r.Get("error.retry_after_ms").Int(); wait < 30_000 || r.header.Get("Retry-After") == "1" {
		t.Errorf("100 s of its rate are spent, and it may try again in %d ms: %v", wait, r.header)
	}
}

func TestAGatewayRefusesAtOnceOnlyWhatWouldJoinAStandingQueue(t *testing.T) {
	t.Parallel()
	g, now := newInner(t), time.Nanosecond
	g.guard = newGuard(g.Options)
	cpu := admit.NewGate(admit.Config{Now: func() time.Duration { return now }, Limit: 1})
	g.gates.cpu = &rounds{gate: cpu}
	gone, cancel := context.WithCancel(t.Context()) // so that a call which joins the queue leaves it again
	cancel()
	shed := func(path string, body []byte) (*httptest.ResponseRecorder, bool) {
		w := httptest.NewRecorder()
		g.ServeHTTP(w, httptest.NewRequestWithContext(gone, http.MethodPost, "http://localhost"+path, bytes.NewReader(body)))
		return w, gjson.Get(w.Body.String(), "error.message").Str != errNoTurn.Message
	}
	noisy := demandFor("noisy")
	inside, _ := cpu.TryEnter(noisy.work(admit.Read, 1))
	for step := range 1000 {
		if step == 300 {
			if _, refused := shed(api.PathGet, noisy.body); refused {
				t.Fatal("a burst is refused")
			}
		}
		now += time.Millisecond
		new(inside).Leave()
		for range 3 {
			cpu.Wait(noisy.work(admit.Read, 1), func(ticket admit.Ticket, refusal *admit.Refusal) {
				if refusal == nil {
					inside = ticket
				}
			})
		}
	}
	if w, _ := shed(api.PathGet, noisy.body); w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") != "1" || w.Header().Get(api.HeaderDate) == "" ||
		gjson.Get(w.Body.String(), "error.[code,scope]").Raw != `["overloaded","owner"]` {
		t.Errorf("%+v", w)
	}
	for path, body := range map[string][]byte{
		api.PathGet: demandFor("quiet").body, api.PathPut: noisy.body, api.PathErase: noisy.body,
		api.PathBatch: []byte(batchOf("noisy", 1, `{"erase": {"key": "%d"}}`)),
	} {
		if w, refused := shed(path, body); refused {
			t.Errorf("%s %s is refused too: %s", path, body, w.Body)
		}
	}
}

// Each call that waits for slow nodes takes a connection, and thousands would pile up before their queue was seen to stand.
func TestCallersWithoutATimeoutJoinALongQueueOfRequestsOnlyAfterAStall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, stalled := range []bool{false, true} {
		all, refused := newGates(1<<30), 0
		all.cpu.stalls.Note(host.Elapsed() - time.Minute)
		if stalled {
			all.cpu.stalls.Note(host.Elapsed())
		}
		all.requests.SetLimit(0)
		for i := range maxImpatient + 100 {
			d := demandFor(fmt.Sprint(i))
			d.impatient, d.stalls = true, &all.cpu.stalls
			all.requests.Wait(d.work(admit.Write, 1), func(admit.Ticket, *admit.Refusal) { refused++ })
		}
		if (refused == 0) != stalled {
			t.Errorf("after a stall: %v; %d are refused", stalled, refused)
		}
	}
}
