package httpserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/arrival"
)

const (
	watchEvery = 100 * time.Millisecond
	// A shorter timeout than leastWatched gets a timer of its own.
	leastWatched = 20 * watchEvery
)

// A watch ends the contexts of requests whose clients have hung up, or whose time is over. A timer or
// a reader for each would wake a second thread, though most are answered long before either matters.
type watch struct {
	due     atomic.Bool // a round is
	looking sync.Mutex
}

// keepWatch has rounds go on for as long as requests are served.
func (s *Server) keepWatch() {
	if !s.watch.due.Load() && !s.watch.due.Swap(true) {
		time.AfterFunc(watchEvery, s.lookAtRequests)
	}
}

func (s *Server) lookAtRequests() {
	s.watch.looking.Lock()
	defer s.watch.looking.Unlock()
	s.watch.due.Store(false)
	var slow []*Exchange
	var sockets []*arrival.Conn
	now := time.Now()
	s.each(func(v *visitor) {
		x := v.serving.Load()
		if x == nil {
			return
		}
		if deadline := x.deadline.Load(); deadline != nil && now.After(*deadline) {
			x.cancel()
		} else if x.seen {
			slow, sockets = append(slow, x), append(sockets, v.socket.Conn)
		}
		x.seen = true
		s.keepWatch()
	})
	for _, i := range arrival.HungUp(sockets) {
		slow[i].hungUp.Store(true)
		slow[i].cancel()
	}
}

// HungUp reports whether the client has been seen to stop waiting.
func (x *Exchange) HungUp() bool { return x.hungUp.Load() }

// EndWithin is context.WithTimeout for the rest of the request, whose context ctx must stem from.
// It may be late by a twentieth. Without an Exchange it is just that function.
func (x *Exchange) EndWithin(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if x == nil || timeout < leastWatched {
		return context.WithTimeout(ctx, timeout)
	}
	deadline := time.Now().Add(timeout)
	if earlier, ok := ctx.Deadline(); !ok || deadline.Before(earlier) {
		watched := &watchedContext{ctx, deadline}
		x.deadline.Store(&watched.deadline)
		ctx = watched
	}
	return ctx, func() {}
}

type watchedContext struct {
	context.Context
	deadline time.Time
}

func (c *watchedContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (c *watchedContext) Err() error {
	err := c.Context.Err()
	if err != nil && time.Now().After(c.deadline) {
		return context.DeadlineExceeded
	}
	return err
}
