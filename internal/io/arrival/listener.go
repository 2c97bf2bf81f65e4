package arrival

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Listener accepts TCP connections that date their requests.
type Listener struct {
	tcp   *net.TCPListener
	fd    int32
	clock Clock
	// emptyAt is when the accept queue was last seen empty. Only Accept uses it.
	emptyAt time.Duration
	// looks counts the rounds over the connections. It is a clock that stops in a pause.
	looks   atomic.Int64
	closed  chan struct{}
	closing sync.Once

	mu    sync.Mutex
	conns map[*Conn]struct{}
}

// Listen returns a Listener on a host:port.
func Listen(address string, clock Clock) (*Listener, error) {
	l := &Listener{clock: clock, emptyAt: clock(), closed: make(chan struct{}), conns: map[*Conn]struct{}{}}
	config := net.ListenConfig{KeepAlive: -1} // its server closes idle connections
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	l.tcp = listener.(*net.TCPListener)
	if _, l.fd, err = descriptor(l.tcp); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	go l.watch()
	return l, nil
}

// Addr returns the address that it listens on.
func (l *Listener) Addr() net.Addr { return l.tcp.Addr() }

// Close leaves the accepted connections open.
func (l *Listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return l.tcp.Close()
}

// Accept returns a *Conn. Calls must not overlap.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		l.hasQueue()
		if c, err := l.acceptSoon(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return c, err
		}
	}
}

// AcceptQueued is Accept for a connection that is there already.
func (l *Listener) AcceptQueued() (_ net.Conn, ok bool) {
	if !l.hasQueue() {
		return nil, false
	}
	c, err := l.acceptSoon()
	return c, err == nil
}

// hasQueue notes the time if it has none.
func (l *Listener) hasQueue() bool {
	now, queue := l.clock(), []unix.PollFd{{Fd: l.fd, Events: unix.POLLIN}}
	empty := poll(queue) && queue[0].Revents == 0
	if empty {
		l.emptyAt = now
	}
	return !empty
}

func (l *Listener) acceptSoon() (net.Conn, error) {
	if err := l.tcp.SetDeadline(time.Now().Add(lookEvery)); err != nil {
		return nil, err
	}
	socket, err := l.tcp.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c, err := newConn(l, socket, l.emptyAt)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c] = struct{}{}
	return c, nil
}

func (l *Listener) forget(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.conns, c)
}

func (l *Listener) watch() {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		select {
		case <-l.closed:
			return
		case <-ticker.C:
			l.look()
			l.looks.Add(1)
		}
	}
}

// maxPolled is below what any system lets one poll ask about.
const maxPolled = 256

// look notes which sockets are empty, and wakes none of their readers. If a
// descriptor has been reused meanwhile, the note goes to a closed connection.
func (l *Listener) look() {
	l.mu.Lock()
	all := slices.Collect(maps.Keys(l.conns))
	l.mu.Unlock()
	for conns := range slices.Chunk(all, maxPolled) {
		now := l.clock()
		ask(conns, unix.POLLIN, func(i int, readable bool) {
			if !readable {
				conns[i].emptyAt.Store(int64(now))
			}
		})
	}
}

// HungUp returns the indexes of the connections that have ended, or whose clients send no more.
func HungUp(conns []*Conn) (indexes []int) {
	ask(conns, pollHungUp, func(i int, ended bool) {
		if ended {
			indexes = append(indexes, i)
		}
	})
	return indexes
}

// ask tells for each connection whether it has an event, or has failed. It leaves out those of which it cannot tell.
func ask(conns []*Conn, event int16, answer func(i int, has bool)) {
	var room [maxPolled]unix.PollFd
	for from := 0; from < len(conns); from += maxPolled {
		sockets := room[:min(len(conns)-from, maxPolled)]
		for i := range sockets {
			sockets[i] = unix.PollFd{Fd: conns[from+i].fd, Events: event}
		}
		if poll(sockets) {
			for i := range sockets {
				answer(from+i, sockets[i].Revents != 0)
			}
		}
	}
}

// poll does not wait. It reports whether the sockets' Revents are set.
func poll(sockets []unix.PollFd) bool {
	for {
		if _, err := unix.Poll(sockets, 0); !errors.Is(err, unix.EINTR) {
			return err == nil
		}
	}
}
