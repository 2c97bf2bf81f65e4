package embed

import (
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// maxRest keeps one wild header from stopping all saves for long.
const maxRest = time.Minute

var errResting = errors.New("it has asked for a rest")

// A rest is the time in which the endpoint wants no request, from any caller.
type rest struct {
	mu    sync.Mutex
	until time.Time
}

// begin reports whether a Retry-After asks for a rest.
func (r *rest) begin(retryAfter string) bool {
	var length time.Duration
	if seconds, err := strconv.ParseFloat(retryAfter, 64); err == nil && seconds > 0 {
		length = time.Duration(min(max(seconds, 1), maxRest.Seconds()) * float64(time.Second))
	} else if date, err := http.ParseTime(retryAfter); err == nil {
		length = min(time.Until(date), maxRest)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if until := time.Now().Add(length); until.After(r.until) {
		r.until = until
	}
	return length > 0
}

func (r *rest) left() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Until(r.until)
}
