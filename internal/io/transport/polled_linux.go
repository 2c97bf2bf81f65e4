package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	endEvents  = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	readEvents = unix.EPOLLIN | endEvents
)

// A polledPort is a socket that a loop watches, and Go's poller does not. An event says
// that more has arrived, so a read that does not fill its buffer needs no second one.
type polledPort struct {
	loop     *loop
	answerer *answerer
	fd       int

	readable, writable chan struct{} // hold a token after an event
	ending             atomic.Bool   // the stream's end has arrived, and no event will say so again
	stopped            atomic.Bool
	drained            bool // as far as this turn knows

	// The loop's lock guards these.
	busy    bool // it has a turn, or awaits one
	arrived bool // more has, since then
}

func newPolledPort(l *loop, a *answerer) *polledPort {
	return &polledPort{loop: l, answerer: a, busy: true, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
}

// open takes a descriptor of its own for the socket.
func (p *polledPort) open(socket syscall.RawConn) (err error) {
	failure := socket.Control(func(fd uintptr) { p.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(failure, err); err != nil {
		return err
	}
	p.loop.mu.Lock()
	p.loop.ports[int32(p.fd)] = p
	p.loop.mu.Unlock()
	if err = p.loop.poller.add(p.fd); err != nil {
		p.close()
	}
	return err
}

// note takes an event, under the loop's lock, and reports whether the port now awaits a turn.
func (p *polledPort) note(events uint32) bool {
	if events&endEvents != 0 {
		p.ending.Store(true)
	}
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		signal(p.writable)
	}
	if events&readEvents == 0 {
		return false
	}
	if p.busy {
		p.arrived = true
		signal(p.readable)
		return false
	}
	p.busy = true
	return true
}

func signal(token chan struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}

// rest follows a turn, under the loop's lock. It reports false if another is due.
func (p *polledPort) rest(left outcome) bool {
	p.busy, p.arrived = p.arrived || left == unfinished, false
	return !p.busy
}

func (p *polledPort) takeTurn(w *worker) outcome {
	p.drained = false
	return p.answerer.takeTurn(w)
}

// serveAlone takes turns on a goroutine that is no worker, until the port can rest.
func (p *polledPort) serveAlone(left outcome) {
	for ; left != broken; left = p.takeTurn(nil) {
		p.loop.mu.Lock()
		rests := p.rest(left)
		p.loop.mu.Unlock()
		if rests {
			return
		}
	}
	p.answerer.close()
}

// rawBytes keeps a system call short, since the garbage collector cannot stop a thread
// that has not told the scheduler of it.
const rawBytes = 256 << 10

func (p *polledPort) read(buf []byte, wait bool) (int, error) {
	buf = buf[:min(len(buf), rawBytes)]
	for !p.stopped.Load() {
		if p.drained && !wait {
			return 0, errWouldWait
		}
		n, err := readNow(uintptr(p.fd), buf)
		empty := err != nil && wouldBlock(err)
		switch p.drained = empty || n < len(buf) && !p.ending.Load(); {
		case empty && wait:
			p.answerer.beforeWait()
			<-p.readable
		case empty:
		case err == nil && n == 0:
			return 0, io.EOF
		default:
			return n, os.NewSyscallError("read", err)
		}
	}
	return 0, net.ErrClosed
}

func (p *polledPort) write(buf []byte, wait bool) (written int, err error) {
	for written < len(buf) {
		n, err := writeNow(uintptr(p.fd), buf[written:min(len(buf), written+rawBytes)])
		switch written += n; {
		case err == nil:
		case !wouldBlock(err):
			return written, os.NewSyscallError("write", err)
		case wait:
			<-p.writable
		default:
			return written, errWouldWait
		}
	}
	return written, nil
}

// A shutdown is an event, so whoever has the port, or a worker, then finds it stopped.
func (p *polledPort) stopReading() { p.shutdown(unix.SHUT_RD) }
func (p *polledPort) cutOff()      { p.shutdown(unix.SHUT_RDWR) }

func (p *polledPort) shutdown(how int) {
	p.stopped.Store(true)
	_ = unix.Shutdown(p.fd, how) // it fails only if the connection has ended, which was an event too
}

func (p *polledPort) close() {
	p.loop.mu.Lock()
	delete(p.loop.ports, int32(p.fd))
	p.loop.mu.Unlock()
	p.loop.poller.remove(p.fd)
	_ = unix.Close(p.fd)
}
