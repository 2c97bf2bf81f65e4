package httpserver

import (
	"errors"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/ration"
)

// ErrWithdrawn ends a reply that is partly sent.
var ErrWithdrawn = errors.New("the rest of the reply may no longer be shown")

// A socket lies below TLS and all buffers, so nothing waits between its gate and the kernel.
type socket struct {
	*arrival.Conn
	handshake ration.Handshake
	gate      atomic.Pointer[func() bool] // while a reply that can lapse is being sent
}

func (c *socket) Read(buffer []byte) (int, error) {
	return c.handshake.Read(func() (int, error) { return c.Conn.Read(buffer) })
}

func (c *socket) Write(data []byte) (int, error) {
	if err := c.send(nil, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// send takes one system call for both parts, if the kernel has room.
func (c *socket) send(first, rest []byte) error {
	for mayShow := c.gate.Load(); len(first)+len(rest) > 0; {
		if mayShow != nil && !(*mayShow)() {
			return ErrWithdrawn
		}
		sent, err := c.SendOrWait(first, rest)
		if err != nil {
			return err
		}
		first, rest = first[min(sent, len(first)):], rest[max(sent-len(first), 0):]
	}
	return nil
}

// cutOff ends the connection at once.
func (c *socket) cutOff() { _ = c.Close() }
