package httpserver

import (
	"cmp"
	"errors"
	"net/http"
	"os"
	"syscall"
)

// ErrWithdrawn ends a reply that is partly sent.
var ErrWithdrawn = errors.New("the rest of the reply may no longer be shown")

// SendWhile asks mayShow just before each system call that sends some of what write
// writes. Once that says no, the connection ends, and its client finds the reply cut short.
func (x *Exchange) SendWhile(mayShow func() bool, write func()) {
	x.socket.gate.Store(&mayShow)
	defer x.socket.gate.Store(nil)
	write()
	_ = http.NewResponseController(x).Flush() // fails only if the connection has ended
}

// Write lies below TLS and the server's buffers, so nothing waits between the gate and the kernel.
func (c *lingeringConn) Write(data []byte) (sent int, _ error) {
	mayShow := c.gate.Load()
	if mayShow == nil {
		return c.Conn.Write(data)
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	for sent < len(data) && err == nil {
		// Not inside raw.Write: closing the socket waits for that, and a recheck can take long.
		if !(*mayShow)() {
			return sent, ErrWithdrawn
		}
		full := false
		waiting := raw.Write(func(fd uintptr) (done bool) {
			if full {
				return true // it has room again
			}
			n, failure := syscall.Write(int(fd), data[sent:])
			if full = errors.Is(failure, syscall.EAGAIN); !full && !errors.Is(failure, syscall.EINTR) {
				sent, err = sent+max(n, 0), os.NewSyscallError("write", failure)
			}
			return !full
		})
		err = cmp.Or(waiting, err)
	}
	return sent, err
}
