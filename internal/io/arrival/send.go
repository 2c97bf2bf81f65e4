package arrival

import (
	"cmp"
	"errors"
	"os"
	"syscall"
)

// A sending is the SendOrWait under way. Its function is made once, so that it allocates nothing.
type sending struct {
	try         func(fd uintptr) (done bool)
	first, rest []byte
	full        bool
	sent        int
	err         error
}

// SendOrWait sends what the kernel takes at once, of one part and then the other. If that is nothing, it
// waits for room, and leaves it to its caller whether to send after that wait. It must not overlap itself.
func (c *Conn) SendOrWait(first, rest []byte) (sent int, _ error) {
	s := &c.sending
	*s = sending{try: s.try, first: first, rest: rest}
	waiting := c.raw.Write(s.try)
	s.first, s.rest = nil, nil
	return s.sent, cmp.Or(waiting, s.err)
}

func (s *sending) once(fd uintptr) (done bool) {
	if s.full {
		return true // it has room again
	}
	sent, err := sendNow(fd, s.first, s.rest)
	if s.full = errors.Is(err, syscall.EAGAIN); !s.full && !errors.Is(err, syscall.EINTR) {
		s.sent, s.err = max(sent, 0), os.NewSyscallError("write", err)
	}
	return !s.full
}
