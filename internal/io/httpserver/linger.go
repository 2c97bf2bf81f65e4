package httpserver

import (
	"errors"
	"os"
	"time"
)

// A socket that is closed with input unread, or gets more afterwards, is reset. That drops the
// answers which its client has not read. So a connection ends in two steps: the gateway stops
// sending, and then discards input until the client has taken everything and gone quiet.

// lingerQuiet is how long a client must have sent nothing.
const lingerQuiet = time.Second

// linger closes the socket. One that was idle and has delivered everything does not wait.
func (c *socket) linger(idle bool) {
	defer c.cutOff()
	_ = c.CloseWrite() // fails only if it has ended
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
