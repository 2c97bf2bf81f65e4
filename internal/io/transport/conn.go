package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// maxPendingCalls bounds the calls that wait on one connection.
const maxPendingCalls = 1 << 16

const (
	// retireWithin bounds how long a connection that has been replaced waits for its replies.
	retireWithin = 5 * time.Second
	// retirePause lets a sender that has just picked it go ahead.
	retirePause = 100 * time.Millisecond
)

var (
	errIdle       = errors.New("the connection was idle")
	errStale      = errors.New("the connection had been closed")
	errUnanswered = errors.New("the call was never answered")
)

// A conn is one outgoing connection. It takes frames from before it is dialled.
//
// One goroutine at a time writes it, and one reads it. A sender takes either role if
// it is free, and passes what it cannot finish to the connection's own goroutines.
type conn struct {
	company                *Company
	mailBytes              int // the Pool's
	end                    context.CancelCauseFunc
	wakeWriter, wakeReader chan struct{} // pass a role on
	retired                atomic.Bool   // its Pool has no more use for it

	// Set by the dial, which has both roles until then.
	socket  *eagerSocket
	stream  net.Conn    // the socket, or TLS on it
	replies replyParser // belongs to the reader

	mu               sync.Mutex
	writing, reading bool    // the role is taken
	mailed           bool    // so it is always read, to notice its end before a frame is lost
	queued           *[]byte // from buffers, or nil
	pending          map[uint64]func([]byte, error)
	bounds           map[uint64]func(int) bool // of the pending calls of a Bounded
	lastCall         uint64
	written          uint64              // no call above it has left
	failure          error               // once it has ended
	unusedFor        int                 // sweeps since its last use
	swept            [replySweeps]uint64 // lastCall at the latest sweeps, oldest first
}

func newConn(company *Company, end context.CancelCauseFunc) *conn {
	c := &conn{
		company: company, end: end, wakeWriter: make(chan struct{}, 1), wakeReader: make(chan struct{}, 1),
		writing: true, reading: true, pending: map[uint64]func([]byte, error){}, bounds: map[uint64]func(int) bool{},
	}
	c.replies.unwanted = c.unwanted
	return c
}

// send sends a call, or a one-way frame if done is nil. The waiter may be nil.
func (c *conn) send(frame []byte, done func([]byte, error), w *Waiter) error {
	c.mu.Lock()
	if err := c.queue(frame, done, done != nil && (w == nil || !w.Repeatable)); err != nil {
		c.mu.Unlock()
		return err
	}
	if w != nil && w.takes != nil {
		c.bounds[c.lastCall] = w.takes
	}
	write, read, overlaps := !c.writing, !c.reading, len(c.pending) > 1
	c.writing, c.reading = true, true
	c.mu.Unlock()

	if read && !w.adopt(c) {
		c.wakeReader <- struct{}{}
	}
	if write {
		c.flush(done != nil && c.company.Likely(overlaps))
	}
	return nil
}

// queue needs the lock. A call that is sent after the connection's end is left in doubt.
// So a check asks the kernel: there may be no reader, or one that has yet to run.
func (c *conn) queue(frame []byte, done func([]byte, error), check bool) error {
	if check && c.failure == nil && c.socket != nil && c.socket.ended() {
		if c.failure = errStale; !c.reading { // a reader first takes the replies before the end
			c.end(errStale)
		}
	}
	call := uint64(oneWay)
	if done != nil {
		call = c.lastCall + 1
	}
	switch {
	case c.failure != nil:
		return c.failure
	case len(frame) > frameLimit(call):
		return wire.ErrFrameTooLarge
	case done == nil && c.mailBytes > 0 && !wire.MailFits(len(frame), c.queuedBytes(), c.mailBytes):
		return errQueueFull
	case c.queuedBytes()+len(frame) > maxQueuedBytes, done != nil && len(c.pending) >= maxPendingCalls:
		return errQueueFull
	case done != nil:
		c.lastCall, c.pending[call] = call, done
	default:
		c.mailed = true
	}
	if c.unusedFor = 0; c.queued == nil {
		c.queued = buffers.Get().(*[]byte)
	}
	*c.queued = appendFrame(*c.queued, call, frame)
	return nil
}

func (c *conn) queuedBytes() int {
	if c.queued == nil {
		return 0
	}
	return len(*c.queued)
}

// run dials and serves the connection, and returns why it ended.
func (c *conn) run(ctx context.Context, resolver *net.Resolver, address string, config *tls.Config) error {
	socket, err := dial(ctx, resolver, address)
	if err != nil {
		return err
	}
	if c.stream, err = secure(ctx, socket, config); err != nil {
		return err
	}
	c.mu.Lock()
	c.socket, socket.eager = socket, true
	c.mu.Unlock()
	c.wakeWriter <- struct{}{}
	c.wakeReader <- struct{}{}
	var roles sync.WaitGroup
	roles.Go(func() { c.standBy(ctx, c.wakeWriter, c.writeAll) })
	roles.Go(func() { c.standBy(ctx, c.wakeReader, c.readAll) })
	if hostName(address) != "" {
		roles.Go(func() { c.followName(ctx, resolver, address) })
	}
	<-ctx.Done()
	_ = c.stream.Close()
	roles.Wait()
	return context.Cause(ctx)
}

// standBy plays a role whenever it is passed on.
func (c *conn) standBy(ctx context.Context, wake <-chan struct{}, play func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		if err := play(); err != nil {
			c.end(err)
		}
	}
}

// sweep gives up on the calls that have waited too long, and ends the connection if it is idle.
func (c *conn) sweep() {
	c.mu.Lock()
	if c.unusedFor++; c.unusedFor > idleSweeps {
		c.failure = errIdle // under the lock, so that no call slips in and is left in doubt
		c.end(errIdle)
	}
	unanswered := c.takeUpTo(c.swept[0])
	copy(c.swept[:], c.swept[1:])
	c.swept[replySweeps-1] = c.lastCall
	c.mu.Unlock()
	for _, done := range unanswered {
		done(nil, errUnanswered)
	}
}

// retire ends the connection when it is quiet. A sender that comes after that gets another.
func (c *conn) retire(ctx context.Context) {
	defer c.end(errStale)
	for range retireWithin / retirePause {
		select {
		case <-ctx.Done():
			return
		case <-time.After(retirePause):
		}
		c.mu.Lock()
		quiet := len(c.pending) == 0 && c.queued == nil && !c.writing
		if quiet && c.failure == nil {
			c.failure = errStale
		}
		ended := c.failure != nil && len(c.pending) == 0
		c.mu.Unlock()
		if ended {
			return
		}
	}
}

// fail ends the calls that are pending, and refuses later ones.
func (c *conn) fail(cause error) {
	c.mu.Lock()
	c.failure, c.queued = cause, nil
	written, pending := c.written, c.takeUpTo(c.lastCall)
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
			delete(c.bounds, call)
		}
	}
	return taken
}
