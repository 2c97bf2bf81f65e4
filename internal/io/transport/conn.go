package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxPendingCalls bounds the calls that wait on one connection.
const maxPendingCalls = 1 << 16

var (
	errIdle       = errors.New("the connection was idle")
	errUnanswered = errors.New("the call was never answered")
)

// A conn is one outgoing connection. It takes frames from before it is dialled.
type conn struct {
	out      *outbox
	gatherer *gatherer
	dialled  bool // belongs to the goroutine in run

	mu       sync.Mutex
	pending  map[uint64]func([]byte, error)
	lastCall uint64
	failure  error // once it has ended
	used     bool  // since the last look for idleness
}

func newConn(g *gatherer) *conn {
	return &conn{out: newOutbox(), gatherer: g, pending: map[uint64]func([]byte, error){}}
}

// send queues a call, or a one-way frame if done is nil.
func (c *conn) send(frame []byte, done func([]byte, error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure != nil {
		return c.failure
	}
	call := uint64(oneWay)
	if done != nil {
		if len(c.pending) >= maxPendingCalls {
			return errQueueFull
		}
		c.lastCall++
		call = c.lastCall
	}
	first, err := c.out.add(call, frame, nil)
	if err != nil {
		return err
	}
	if done != nil {
		c.pending[call] = done
		c.gatherer.calls.Add(1)
	}
	if c.used = true; first {
		c.gatherer.schedule(c.out)
	}
	return nil
}

// run dials and serves the connection, and returns why it ended.
func (c *conn) run(ctx context.Context, address string, config *tls.Config, idlePeriod time.Duration) error {
	socket, err := dial(ctx, address)
	if err == nil {
		socket, err = secure(ctx, socket, config)
	}
	if err != nil {
		return err
	}
	c.dialled = true
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.read(socket) })
	group.Go(func() error { return c.out.write(socket, ctx.Done()) })
	group.Go(func() error { return c.watch(ctx, idlePeriod) })
	<-ctx.Done()
	_ = socket.Close()
	return group.Wait()
}

func (c *conn) read(socket net.Conn) error {
	frames := newFrameReader(socket)
	for {
		call, reply, err := frames.next()
		if err != nil {
			return err
		}
		c.mu.Lock()
		done := c.pending[call]
		delete(c.pending, call)
		c.mu.Unlock()
		if done != nil {
			c.gatherer.calls.Add(-1)
			done(reply, nil)
		}
	}
}

// watch gives up on calls that a whole period has not answered, and ends a
// connection that a whole period has not used.
func (c *conn) watch(ctx context.Context, period time.Duration) error {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for old := uint64(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		c.mu.Lock()
		unanswered, idle := c.takeUpTo(old), !c.used
		old, c.used = c.lastCall, false
		if idle {
			c.out.close() // under the lock, so that no call slips in and is left in doubt
		}
		c.mu.Unlock()
		for _, done := range unanswered {
			done(nil, errUnanswered)
		}
		if idle {
			return errIdle
		}
	}
}

// fail ends the calls that are pending, and refuses later ones.
func (c *conn) fail(cause error) {
	c.mu.Lock()
	c.failure = cause
	written := c.out.close()
	pending := c.takeUpTo(c.lastCall)
	c.mu.Unlock()
	for call, done := range pending {
		if call > written {
			done(nil, notSent(cause))
		} else {
			done(nil, cause)
		}
	}
}

func (c *conn) takeUpTo(last uint64) map[uint64]func([]byte, error) {
	taken := map[uint64]func([]byte, error){}
	for call, done := range c.pending {
		if call <= last {
			taken[call] = done
			delete(c.pending, call)
		}
	}
	c.gatherer.calls.Add(-int64(len(taken)))
	return taken
}
