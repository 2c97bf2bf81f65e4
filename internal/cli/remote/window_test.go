package remote

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
)

// A scriptedGateway needs no socket, and so runs in virtual time. It returns its reply's validity.
type scriptedGateway func(*http.Request) (validFor string)

func (answer scriptedGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {"application/json"}, api.HeaderValidFor: {answer(r)}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader("{}")), Request: r}, nil
}

func (answer scriptedGateway) connect(t *testing.T) *Gateway {
	g, err := New(Options{Endpoint: "gateway.invalid", Version: 1})
	if err != nil {
		t.Fatal(err)
	}
	g.http.Transport = answer
	return g
}

func get(t *testing.T, g *Gateway) {
	if _, err := Call[api.Found](t.Context(), g, api.PathGet, &api.Get{}); err != nil {
		t.Error(err)
	}
}

func TestABacklogLeavesThroughAWindowThatSilentCallsDoNotBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		shardIsBack := make(chan struct{})
		g := scriptedGateway(func(*http.Request) string {
			sent.Add(1)
			<-shardIsBack
			return ""
		}).connect(t)
		for range 3 * windowSize {
			go get(t, g)
		}
		for want := int64(windowSize); want <= 3*windowSize; want += windowSize {
			if synctest.Wait(); sent.Load() != want {
				t.Errorf("%d calls have been sent, want %d", sent.Load(), want)
			}
			time.Sleep(placeLasts)
		}
		close(shardIsBack)
		if synctest.Wait(); len(g.window.places)+len(g.window.connections) > 0 {
			t.Error("calls that have ended are still in the window")
		}
	})
}

func TestAfterALapseReadsAskForALongValidityForASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked []string
		g := scriptedGateway(func(r *http.Request) string {
			if asked = append(asked, r.Header.Get(api.HeaderValidFor)); len(asked) == 1 {
				return "0"
			}
			return "600000"
		}).connect(t)
		get(t, g)
		get(t, g)
		time.Sleep(time.Second)
		if get(t, g); !slices.Equal(asked, []string{"", "750", "750", ""}) {
			t.Errorf("the reads asked for %q", asked)
		}
	})
}

func TestTheConnectionsOfABacklogAreKept(t *testing.T) {
	const backlog = 1100
	var underWay sync.WaitGroup
	var mu sync.Mutex
	connections := map[string]bool{}
	g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		connections[r.RemoteAddr] = true
		mu.Unlock()
		underWay.Done()
		underWay.Wait()
		fmt.Fprint(w, "{}")
	})
	for range 2 {
		var calls sync.WaitGroup
		underWay.Add(backlog)
		for range backlog {
			calls.Go(func() { get(t, g) })
		}
		calls.Wait()
	}
	if len(connections) != backlog {
		t.Errorf("%d calls at a time took %d connections", backlog, len(connections))
	}
}
