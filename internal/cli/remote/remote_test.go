package remote

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func fakeGateway(t *testing.T, version memory.Version, handle http.HandlerFunc) (*Gateway, *httptest.Server) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Type", "application/json")
		handle(w, r)
	}))
	t.Cleanup(server.Close)
	g, err := New(Options{Endpoint: server.URL + "/", Version: version})
	if err != nil {
		t.Fatal(err)
	}
	return g, server
}

func TestALapsedReplyIsNotHandedOn(t *testing.T) {
	var calls, goodFrom atomic.Uint64
	g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.HeaderValidFor, "0")
		if calls.Add(1) >= goodFrom.Load() && r.Header.Get(api.HeaderValidFor) == "750" {
			w.Header().Set(api.HeaderValidFor, "600000")
		}
		fmt.Fprintf(w, `{"epoch": %d}`, calls.Load())
	})
	if found, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); err != nil || found.Epoch != 2 {
		t.Errorf("got %+v, %v; want the second reply", found, err)
	}
	goodFrom.Store(1000)
	batch := &api.Batch{Operations: []api.Operation{{Get: &api.Get{}}, {Put: &api.Put{}}}}
	if _, err := Call[api.Found](t.Context(), g, api.PathBatch, batch); !errors.Is(err, memory.OutcomeUnknown) || calls.Load() != 3 {
		t.Errorf("got %v after %d calls; a batch that writes must not be repeated", err, calls.Load())
	}
	if found, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); !errors.Is(err, ErrLapsed) {
		t.Errorf("got %+v, %v", found, err)
	}
}

func TestAReplyThatIsCutShortCountsAsLapsed(t *testing.T) {
	var calls, wholeFrom atomic.Uint64
	g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.HeaderValidFor, "600000")
		if calls.Add(1) < wholeFrom.Load() {
			w.Header().Set("Content-Length", "100")
		}
		fmt.Fprintf(w, `{"epoch": %d}`, calls.Load())
	})
	wholeFrom.Store(2)
	if found, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); err != nil || found.Epoch != 2 {
		t.Errorf("got %+v, %v; want the second reply", found, err)
	}
	wholeFrom.Store(1000)
	batch := &api.Batch{Operations: []api.Operation{{Get: &api.Get{}}, {Put: &api.Put{}}}}
	if _, err := Call[api.Found](t.Context(), g, api.PathBatch, batch); !errors.Is(err, memory.OutcomeUnknown) || calls.Load() != 3 {
		t.Errorf("got %v after %d calls; a batch that writes must not be repeated", err, calls.Load())
	}
	if _, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); !errors.Is(err, ErrLapsed) {
		t.Errorf("got %v, from which an export would not learn to ask for less", err)
	}
}

func TestAGatewayThatDiesLeavesAWriteInDoubt(t *testing.T) {
	var server atomic.Pointer[httptest.Server]
	g, s := fakeGateway(t, 1, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathPut {
			server.Load().Listener.Close()
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(w, `{}`)
	})
	server.Store(s)
	if _, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); err != nil { // leaves a connection to reuse
		t.Fatal(err)
	}
	put := Request{Path: api.PathPut, Body: &api.Put{}, IdempotencyKey: "k"}
	for _, want := range []memory.Code{memory.OutcomeUnknown, memory.Unavailable} {
		if err := g.Send(t.Context(), put, nil); !errors.Is(err, want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAProxysJSONLeavesAWriteInDoubt(t *testing.T) {
	g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadGateway)
		fmt.Fprint(w, `{"error": {"code": "BadGateway", "message": "no"}}`)
	})
	if err := g.Send(t.Context(), Request{Path: api.PathPut, Body: &api.Put{}, IdempotencyKey: "k"}, nil); !errors.Is(err, memory.OutcomeUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestAClosedOwnersRefusalHoldsForACopyThatAProxyMayHaveSent(t *testing.T) {
	var calls atomic.Uint64
	g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, _ *http.Request) {
		code := memory.OwnerClosed
		if calls.Add(1) == 1 {
			code = memory.Overloaded
		}
		w.WriteHeader(api.HTTPStatus(code))
		fmt.Fprintf(w, `{"error": {"code": %q, "message": "no"}}`, string(code))
	})
	if err := g.Send(t.Context(), NewRequest(api.PathPut, &api.Put{}), nil); memory.CodeOf(err) != memory.OwnerClosed {
		t.Errorf("got %v", err)
	}
}

func TestTheVersionFollowsTheFloor(t *testing.T) {
	var floor atomic.Uint64
	g, _ := fakeGateway(t, 0, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == api.PathFloorGet:
			fmt.Fprintf(w, `{"floor": 1, "target": %d}`, floor.Load())
		case r.Header.Get(api.HeaderVersion) != fmt.Sprint(floor.Load()):
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprint(w, `{"error": {"code": "below_floor", "message": "upgrade"}}`)
		default:
			fmt.Fprint(w, `{}`)
		}
	})
	for _, target := range []uint64{3, 4} {
		floor.Store(target)
		if _, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); err != nil {
			t.Errorf("at %d: %v", target, err)
		}
	}
}

func TestAMistakeAboutTLSNamesTheWayOut(t *testing.T) {
	secure, plain := httptest.NewTLSServer(nil), httptest.NewServer(nil)
	defer secure.Close()
	defer plain.Close()
	for endpoint, advice := range map[string]string{
		secure.URL: "LETHE_TLS",
		"http://" + secure.Listener.Addr().String(): "write https://",
		"https://" + plain.Listener.Addr().String(): "write http://",
	} {
		g, err := New(Options{Endpoint: endpoint, Version: 1})
		if err == nil {
			err = g.Send(t.Context(), Request{Path: api.PathPut, Body: &api.Put{}}, nil)
		}
		if !errors.Is(err, memory.InvalidRequest) || !strings.Contains(err.Error(), advice) {
			t.Errorf("%s: got %v, want a refusal that says %q", endpoint, err, advice)
		}
	}
}

func TestABinaryBelowTheStoreFloorMakesNoCopy(t *testing.T) {
	for floor, refused := range map[memory.Version]bool{memory.StoreVersion - 1: false, memory.StoreVersion: false, memory.StoreVersion + 1: true} {
		g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"floor": %d}`, floor) })
		if err := g.CheckStoreFloor(t.Context()); (err != nil) != refused {
			t.Errorf("at store floor %d, got %v", floor, err)
		}
	}
}

func TestARefusalForOverloadIsRetriedIfThereIsTime(t *testing.T) {
	var calls atomic.Uint64
	g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(api.HeaderTimeout) == "" {
			t.Error("the call does not say how long it has")
		}
		if ms, refused := map[uint64]int{1: 1, 2: 1, 4: 60_000}[calls.Add(1)]; refused {
			w.Header().Set("Retry-After", "600")
			w.WriteHeader(http.StatusTooManyRequests)
			fmt.Fprintf(w, `{"error": {"code": "overloaded", "scope": "tenant", "retry_after_ms": %d}}`, ms)
			return
		}
		fmt.Fprint(w, "{}")
	})
	if _, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); err != nil || calls.Load() != 3 {
		t.Errorf("got %v after %d calls", err, calls.Load())
	}
	_, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{})
	if refusal, _ := errors.AsType[*memory.Error](err); refusal == nil || refusal.Scope != memory.TenantShare || refusal.RetryAfter != time.Minute {
		t.Errorf("got %#v", err)
	}
}
