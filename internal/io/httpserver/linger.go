package httpserver

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/ration"
)

// A socket that is closed with input unread, or gets more afterwards, is reset. That drops the
// answers which its client has not read. So a connection ends in two steps: the gateway stops
// sending, and then discards input until the client has taken everything and gone quiet.

// lingerQuiet is how long a client must have sent nothing.
const lingerQuiet = time.Second

// A lingeringConn keeps its socket after Close, until linger.
type lingeringConn struct {
	*arrival.Conn
	handshake ration.Handshake
	closed    atomic.Bool
	gate      atomic.Pointer[func() bool] // while a reply that can lapse is being sent
}

func (c *lingeringConn) Read(buffer []byte) (int, error) {
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	return c.handshake.Read(func() (int, error) { return c.Conn.Read(buffer) })
}

// cutOff ends the connection at once.
func (c *lingeringConn) cutOff() { _ = c.Conn.Close() }

func (c *lingeringConn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	return errors.Join(c.SetReadDeadline(time.Now()), c.CloseWrite())
}

// linger closes the socket. One that was idle and has delivered everything does not wait.
func (c *lingeringConn) linger(idle bool) {
	defer c.Conn.Close()
	quiet, discarded := lingerQuiet, make([]byte, 4<<10)
	if idle {
		quiet = lingerQuiet / 100
	}
	for end := time.Now().Add(TransferLimit); time.Now().Before(end); quiet = lingerQuiet {
		if c.SetReadDeadline(time.Now().Add(quiet)) != nil {
			return
		}
		if _, err := c.TCPConn.Read(discarded); err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || c.Delivered()) {
			return
		}
	}
}
