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
	// One system call's arguments and results, kept here so that it allocates nothing.
	try   func(fd uintptr)
	call  func(fd uintptr, buf []byte) (int, error)
	buf   []byte
	moved int
	err   error
	probe [1]byte
}

func newEagerSocket(tcp *net.TCPConn) (*eagerSocket, error) {
	raw, err := tcp.SyscallConn()
	s := &eagerSocket{Conn: quiet(tcp), raw: raw}
	s.try = func(fd uintptr) { s.moved, s.err = s.call(fd, s.buf) }
	return s, err
}

// once makes one system call, and needs the lock.
func (s *eagerSocket) once(call func(uintptr, []byte) (int, error), buf []byte) (moved int, err error) {
	s.call, s.buf, s.moved = call, buf, 0
	err = s.raw.Control(s.try)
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
		moved, err := s.once(writeNow, buf)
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

// silent reports whether nothing has arrived, not even the stream's end. If
// something has, the socket is of no more use.
func (s *eagerSocket) silent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.once(readNow, s.probe[:])
	return wouldBlock(err)
}

func wouldBlock(err error) bool {
	return errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR)
}
