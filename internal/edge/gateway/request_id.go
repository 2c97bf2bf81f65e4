package gateway

import (
	"crypto/rand"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

const (
	maxRequestIDBytes = 128
	slowRequest       = 2 * time.Second
	troublesASecond   = 10 // so that an overload fills no disk
)

// echoRequestID returns the caller's id. One that is not short and plain counts as none: a proxy
// may have added it, and that must fail no call.
func echoRequestID(w http.ResponseWriter, r *http.Request) string {
	given := r.Header[api.HeaderRequestID]
	if len(given) == 0 || len(given[0]) > maxRequestIDBytes || strings.ContainsFunc(given[0], func(c rune) bool { return c < ' ' || c > '~' }) {
		return ""
	}
	w.Header().Set(api.HeaderRequestID, given[0])
	return given[0]
}

func newRequestID(w http.ResponseWriter) string {
	id := rand.Text()
	w.Header().Set(api.HeaderRequestID, id)
	return id
}

// withRequestID takes a copy, since many calls may share one refusal.
func withRequestID(refusal memory.Error, id string) *memory.Error {
	refusal.RequestID = id
	return &refusal
}

// isTrouble leaves out what only the caller can mend, and the feed's waiting.
func isTrouble(path string, status int, took time.Duration) bool {
	return status >= http.StatusTooManyRequests || took >= slowRequest && path != api.PathErasures
}

// troubles rations the log's lines about requests.
type troubles struct {
	mu    sync.Mutex
	since time.Duration
	lines int
}

func (t *troubles) allow(now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.since >= time.Second {
		t.since, t.lines = now, 0
	}
	t.lines++
	return t.lines <= troublesASecond
}
