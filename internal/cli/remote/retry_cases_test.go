package remote

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/retrycases"
)

func TestTheRetriesOfAllClients(t *testing.T) {
	table := retrycases.Load(t)
	requests := map[string]Request{
		"get":   NewRequest(api.PathGet, &api.Get{}),
		"put":   NewRequest(api.PathPut, &api.Put{}),
		"erase": NewRequest(api.PathErase, &api.Erase{}),
	}
	for _, call := range table.Calls {
		t.Run(call.Name(), func(t *testing.T) {
			t.Parallel()
			answers, end := table.Script(call, call.CommandLineEnds)
			request, arrivals := requests[call.Call], make(chan time.Time, 100)
			g, _ := fakeGateway(t, 1, func(w http.ResponseWriter, r *http.Request) {
				arrivals <- time.Now()
				if key := r.Header.Get(api.HeaderIdempotencyKey); key != request.IdempotencyKey {
					t.Errorf("an attempt has the key %q", key)
				}
				writeAnswer(w, answers[min(len(arrivals), len(answers))-1])
			})
			err := g.Send(t.Context(), request, func([]byte) error { return nil })
			if memory.CodeOf(err) != end || (err == nil) != (end == "") || len(arrivals) != len(answers) {
				t.Fatalf("got %v after %d attempts, want %q after %d", err, len(arrivals), string(end), len(answers))
			}
			last := <-arrivals
			for _, answer := range answers[:len(answers)-1] {
				next := <-arrivals
				if next.Sub(last) < answer.RetryAfter() {
					t.Errorf("it came back after %v", next.Sub(last))
				}
				last = next
			}
		})
	}
}

func writeAnswer(w http.ResponseWriter, a retrycases.Answer) {
	header, body := w.Header(), `{}`
	switch {
	case a.Status == 0:
		panic(http.ErrAbortHandler)
	case a.Code != "":
		body = fmt.Sprintf(`{"error": {"code": %q, "message": "no", "scope": %q, "retry_after_ms": %d}}`, string(a.Code), a.Scope, a.RetryAfterMs)
	case a.Proxied:
		body = "<html>"
		header.Set("Content-Type", "text/html")
		header.Set("Retry-After", strconv.Itoa(a.RetryAfterMs/1000))
	case a.Lapsed:
		header.Set(api.HeaderValidFor, "0")
	}
	if !a.Proxied {
		header.Set(api.HeaderDirect, "true")
	}
	w.WriteHeader(a.Status)
	fmt.Fprint(w, body)
}
