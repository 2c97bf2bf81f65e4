package httpserver

import (
	"net"

	"github.com/lanternway/lethe/internal/io/arrival"
)

// A lobby takes connections out of the kernel's queue, which costs little beside their first request, and
// lets the newest and the oldest in by turns. So one that comes after a thousand does not wait for them all.
type lobby struct {
	*arrival.Listener
	size int
	pace func()

	waiting    []net.Conn
	newestNext bool
}

// next fails only once the lobby is empty, also after Close.
func (l *lobby) next() (*socket, error) {
	if len(l.waiting) == 0 {
		conn, err := l.Accept()
		if err != nil {
			return nil, err
		}
		l.waiting = []net.Conn{conn}
	}
	for l.pace(); len(l.waiting) < l.size; l.pace() {
		conn, ok := l.AcceptQueued()
		if !ok {
			break
		}
		l.waiting = append(l.waiting, conn)
	}
	next, rest := l.waiting[0], l.waiting[1:]
	if l.newestNext {
		next, rest = l.waiting[len(rest)], l.waiting[:len(rest)]
	}
	l.waiting, l.newestNext = rest, !l.newestNext
	return &socket{Conn: next.(*arrival.Conn)}, nil
}
