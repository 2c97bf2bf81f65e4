package client

import (
	"fmt"
	"sync/atomic"
)

// maxCalls bounds a client's memory while nodes are silent. Nodes that answer
// late get fewer calls long before that, because the session measures the delay.
const maxCalls = 12 << 10

var errNoSlot = Error{Code: ErrOverloaded, Message: fmt.Sprintf(
	"this client has %d calls under way, more than the cluster keeps up with; slow down and try again", maxCalls)}

// slots bounds the reads and writes that are under way.
type slots struct{ taken atomic.Int32 }

// take returns an error if the call must not be sent.
func (s *slots) take() error {
	if s.taken.Add(1) > maxCalls {
		s.release()
		return new(errNoSlot)
	}
	return nil
}

func (s *slots) release() { s.taken.Add(-1) }
