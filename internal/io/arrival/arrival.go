// Package arrival tells how long ago a request may have reached this process.
//
// A process that was paused finds requests in its sockets, and nothing in them says
// how long they have waited. One may be a copy of a write that has since been
// repeated elsewhere, erased and forgotten. But bytes cannot have come before the
// last time that their socket was seen empty, so a request is dated by that.
package arrival

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Clock is monotonic and counts pauses.
type Clock func() time.Duration

// lookEvery is how often an idle input is seen to be empty, and so how much older
// than it is a request may seem.
const lookEvery = time.Second

// A Request is the times that bound one request's writes.
type Request struct {
	Arrived  time.Duration // on the Clock; it was not here before
	NotAfter memory.Time   // its sender's stamp, or zero
	// Allowance is how much of the time that this process spends running on the request
	// does not count against it: a slow body, a slow embedder, earlier calls.
	Allowance time.Duration

	listener *Listener
	looks    int64 // the listener's, when work on the request began
}

// Start returns the moment from which the time of the request's next write counts.
// A pause does not move it.
func (r Request) Start() time.Duration {
	if r.listener == nil {
		return r.Arrived
	}
	return r.Arrived + min(time.Duration(r.listener.looks.Load()-r.looks)*lookEvery, r.Allowance)
}

type contextKey struct{}

// With returns a context under which the Go client dates every write by the request.
func With(ctx context.Context, r Request) context.Context {
	return context.WithValue(ctx, contextKey{}, r)
}

// From returns the request that a context serves, if there is one.
func From(ctx context.Context) (Request, bool) {
	r, ok := ctx.Value(contextKey{}).(Request)
	return r, ok
}
