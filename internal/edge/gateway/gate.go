package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"os"
	"syscall"
)

var errWithdrawn = errors.New("the rest of the reply may no longer be shown")

// A gated writer asks mayShow just before each system call that sends some of what write
// writes. Once that says no, the connection ends, and its client finds the reply cut short.
type gated interface {
	sendWhile(mayShow func() bool, write func())
}

func (x *exchange) sendWhile(mayShow func() bool, write func()) {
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
	waiting := raw.Write(func(fd uintptr) (done bool) {
		for sent < len(data) && err == nil {
			if !(*mayShow)() {
				err = errWithdrawn
				break
			}
			switch n, failure := syscall.Write(int(fd), data[sent:]); {
			case errors.Is(failure, syscall.EAGAIN):
				return false
			case !errors.Is(failure, syscall.EINTR):
				sent, err = sent+max(n, 0), os.NewSyscallError("write", failure)
			}
		}
		return true
	})
	return sent, cmp.Or(waiting, err)
}
