package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
)

// An eagerSocket's Write never blocks: what the kernel has no room for waits in a
// backlog. It lies below TLS, which cannot resume a write that was cut short.
type eagerSocket struct {
	net.Conn
	raw   syscall.RawConn
	eager bool // once the handshake is over

	mu      sync.Mutex
	backlog []byte
	// A system call's arguments and results, kept here so that it allocates nothing.
	write, poll func(fd uintptr)
	buf         []byte
	moved       int
	err         error
	hungUp      bool
}

func newEagerSocket(tcp *net.TCPConn) (*eagerSocket, error) {
	raw, err := tcp.SyscallConn()
	s := &eagerSocket{Conn: quiet(tcp), raw: raw}
	s.write = func(fd uintptr) { s.moved, s.err = writeNow(fd, s.buf) }
	s.poll = func(fd uintptr) { s.hungUp = hungUp(fd) }
	return s, err
}

// writeOnce makes one system call, and needs the lock.
func (s *eagerSocket) writeOnce(buf []byte) (moved int, err error) {
	s.buf, s.moved = buf, 0
	err = s.raw.Control(s.write)
	s.buf = nil
	return max(s.moved, 0), cmp.Or(err, s.err)
}

func (s *eagerSocket) Write(buf []byte) (int, error) {
	if !s.eager {
		return s.Conn.Write(buf)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := buf
	if len(s.backlog) == 0 && len(buf) > 0 {
		moved, err := s.writeOnce(buf)
		if err != nil && !wouldBlock(err) {
			return 0, os.NewSyscallError("write", err)
		}
		rest = buf[moved:]
	}
	s.backlog = append(s.backlog, rest...)
	return len(buf), nil
}

func (s *eagerSocket) backedUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.backlog) > 0
}

// drain blocks until the kernel has taken the backlog.
func (s *eagerSocket) drain() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.backlog) > 0 {
		backlog := s.backlog
		s.mu.Unlock()
		moved, err := s.Conn.Write(backlog)
		if s.mu.Lock(); err != nil {
			return err
		}
		s.backlog = s.backlog[moved:]
	}
	s.backlog = nil
	return nil
}

// ended asks the kernel whether either end has closed. It takes nothing from the reader.
func (s *eagerSocket) ended() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.raw.Control(s.poll) != nil || s.hungUp
}

func wouldBlock(err error) bool {
	return errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR)
}
