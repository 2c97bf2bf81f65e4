package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// A Pool sweeps its connections, so each limit may take one more period to be noticed.
const (
	sweepPeriod = 30 * time.Second
	// replySweeps is how long a call waits for its reply.
	replySweeps = 2
	// idleSweeps is how long a connection lasts unused. A process may call each of hundreds of nodes
	// only now and then, and a dial with TLS costs as much as five calls. It must end before a server's idleLimit.
	idleSweeps = 4
)

// redialAfter is how long the second of two failed dials in quick succession
// answers for its address. Calls to a dead node then cost no system call.
const redialAfter = 100 * time.Millisecond

// A Pool is the calling side. It keeps one connection to each address, dialled
// at first use and closed when idle. No method but Close blocks.
type Pool struct {
	// TLS, if it is set before the first call, secures every connection.
	TLS *tls.Config
	// Ended, if it is set by then too, is told why each connection has ended.
	Ended func(cause error)
	// Lost, likewise, is told the address of each that has ended or could not be made.
	Lost func(address string)
	// MailBytes, if it is set before the first call, bounds the one-way frames that wait for each address.
	MailBytes int

	sweepPeriod time.Duration
	resolver    *net.Resolver // nil for the machine's
	ctx         context.Context
	cancel      context.CancelFunc
	running     sync.WaitGroup
	sweeping    sync.Once
	company     Company
	shortcut    atomic.Pointer[Shortcut]

	mu       sync.RWMutex
	conns    map[string]*conn     // nil once closed
	failedAt map[string]time.Time // by address, the last dial that failed
}

// NewPool returns a Pool with no connections.
func NewPool() *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	return &Pool{sweepPeriod: sweepPeriod, ctx: ctx, cancel: cancel, conns: map[string]*conn{}, failedAt: map[string]time.Time{}}
}

// Call sends a copy of the frame, and calls done once with the reply or an error.
// If the error is wire.ErrNotSent the frame never left; otherwise it may have
// arrived. done may run before Call returns, and must not block.
func (p *Pool) Call(address string, frame []byte, done func(reply []byte, err error)) {
	p.call(address, frame, done, nil)
}

func (p *Pool) call(address string, frame []byte, done func([]byte, error), w *Waiter) {
	if err := p.send(address, frame, done, w); err != nil {
		done(nil, notSent(err))
	}
}

// Send sends a copy of a frame that gets no reply. If the socket has room, the frame
// has left when Send returns. It drops the frame if the address cannot be reached or
// too much is queued for it. Package link makes none that is too large.
func (p *Pool) Send(address string, frame []byte) { _ = p.send(address, frame, nil, nil) }

func (p *Pool) send(address string, frame []byte, done func([]byte, error), w *Waiter) error {
	p.mu.RLock()
	c := p.conns[address]
	p.mu.RUnlock()
	if c == nil {
		if c = p.open(address); c == nil {
			return net.ErrClosed
		}
	}
	err := c.send(frame, done, w)
	if errors.Is(err, errStale) { // a connection that is still being dialled is never stale
		p.forget(address, c)
		return p.send(address, frame, done, w)
	}
	return err
}

func (p *Pool) open(address string) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.conns[address]; c != nil || p.conns == nil {
		return c
	}
	p.sweeping.Do(func() { p.running.Go(p.sweep) })
	ctx, end := context.WithCancelCause(p.ctx)
	c := newConn(&p.company, end)
	c.mailBytes, p.conns[address] = p.MailBytes, c
	p.running.Go(func() {
		defer end(nil)
		err := c.run(ctx, p.resolver, address, p.TLS)
		if p.Ended != nil {
			p.Ended(err)
		}
		if p.Lost != nil && !c.retired.Load() {
			p.Lost(address)
		}
		if c.socket == nil && p.failedAgain(address) {
			c.fail(err)
			select {
			case <-time.After(redialAfter):
			case <-p.ctx.Done():
			}
		}
		// Forget it first, so that a caller who tries again gets a new one.
		p.forget(address, c)
		c.fail(err)
	})
	return c
}

// sweep runs until Close.
func (p *Pool) sweep() {
	alarm := host.NewAlarm()
	alarm.Run(p.ctx, func() {
		p.mu.RLock()
		conns := slices.Collect(maps.Values(p.conns))
		p.mu.RUnlock()
		for _, c := range conns {
			c.sweep()
		}
		alarm.Set(p.sweepPeriod)
	})
}

func (p *Pool) forget(address string, c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns[address] == c {
		delete(p.conns, address)
	}
}

// failedAgain notes a failed dial, and reports whether another has just failed.
func (p *Pool) failedAgain(address string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	again := time.Since(p.failedAt[address]) < 2*redialAfter
	p.failedAt[address] = time.Now()
	return again
}

// Redial ends the present connections, and fails the calls under way.
func (p *Pool) Redial() {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, c := range p.conns {
		c.end(errStale)
	}
}

// Renew has later frames take new connections. Each of the present ones ends once it has
// nothing under way, or after retireWithin, and does not count as lost.
func (p *Pool) Renew() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address, c := range p.conns {
		delete(p.conns, address)
		c.retired.Store(true)
		p.running.Go(func() { c.retire(p.ctx) })
	}
}

// Close closes the connections and fails the calls under way.
func (p *Pool) Close() {
	p.mu.Lock()
	p.conns = nil
	p.mu.Unlock()
	p.cancel()
	p.running.Wait()
}

func notSent(cause error) error { return fmt.Errorf("%w: %w", wire.ErrNotSent, cause) }
