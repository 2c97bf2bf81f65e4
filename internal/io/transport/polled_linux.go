package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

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

func (p *polledPort) read(buf []byte, wait bool) (int, error) {
	for !p.stopped.Load() {
		if p.drained && !wait {
			return 0, errWouldWait
		}
		buf = buf[:min(len(buf), rawBytes)]
		n, errno := p.transfer(unix.SYS_RECVFROM, buf)
		switch p.drained = errno == unix.EAGAIN || n < len(buf) && !p.ending.Load(); {
		case errno == unix.EAGAIN && wait:
			p.answerer.beforeWait()
			<-p.readable
		case errno == unix.EAGAIN:
		case errno != 0:
			return 0, os.NewSyscallError("read", errno)
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
	return 0, net.ErrClosed
}

func (p *polledPort) write(buf []byte, wait bool) (written int, err error) {
	for written < len(buf) {
		n, errno := p.transfer(unix.SYS_SENDTO, buf[written:min(len(buf), written+rawBytes)])
		switch written += n; {
		case errno == unix.EAGAIN && wait:
			<-p.writable
		case errno == unix.EAGAIN:
			return written, errWouldWait
		case errno != 0:
			return written, os.NewSyscallError("write", errno)
		}
	}
	return written, nil
}

// rawBytes keeps a system call short, since the garbage collector cannot stop a thread
// that has not told the scheduler of it. Telling it would wake its monitor thread.
const rawBytes = 256 << 10

func (p *polledPort) transfer(trap uintptr, buf []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(trap, uintptr(p.fd), uintptr(unsafe.Pointer(unsafe.SliceData(buf))), uintptr(len(buf)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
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
