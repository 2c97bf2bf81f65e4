package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// A quietSocket reads and writes without telling Go's scheduler of the system
// calls, which never block. Each call that the scheduler hears of after a lull
// has its monitor thread poll at 50 kHz for a while: a sixth of a node's CPU.
type quietSocket struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
}

// A transfer is the state of one direction, kept so that a call allocates nothing.
type transfer struct {
	move  func(fd uintptr, buf []byte) (int, error)
	buf   []byte
	moved int
	err   error
	try   func(fd uintptr) (done bool)
}

// quiet returns a socket for one reader and one writer at a time.
func quiet(socket net.Conn) net.Conn {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	q := &quietSocket{Conn: socket, raw: raw, read: transfer{move: readNow}, write: transfer{move: writeNow}}
	q.read.try, q.write.try = q.read.once, q.write.once
	return q
}

func (t *transfer) once(fd uintptr) (done bool) {
	for {
		if t.moved, t.err = t.move(fd, t.buf); !errors.Is(t.err, syscall.EINTR) {
			return !errors.Is(t.err, syscall.EAGAIN)
		}
	}
}

// run moves at least one byte, unless the stream has ended.
func (t *transfer) run(name string, buf []byte, whenReady func(func(uintptr) bool) error) (int, error) {
	// The garbage collector cannot stop a thread in such a call, so it must be short.
	const mostAtOnce = 256 << 10
	t.buf = buf[:min(len(buf), mostAtOnce)]
	err := whenReady(t.try)
	t.buf = nil
	switch {
	case err != nil:
		return 0, err
	case t.err != nil:
		return 0, os.NewSyscallError(name, t.err)
	}
	return t.moved, nil
}

func (q *quietSocket) Read(buf []byte) (int, error) {
	if len(buf) == 0 {
		return 0, nil
	}
	n, err := q.read.run("read", buf, q.raw.Read)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (q *quietSocket) Write(buf []byte) (written int, err error) {
	for written < len(buf) && err == nil {
		var n int
		n, err = q.write.run("write", buf[written:], q.raw.Write)
		written += n
	}
	return written, err
}
