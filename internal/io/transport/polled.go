package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/io/loop"
)

// A polledPort is a socket that a loop watches, and Go's poller does not. An event says
// that more has arrived, so a read that does not fill its buffer needs no second one.
type polledPort struct {
	answerer *answerer
	task     *loop.Task
	fd       int

	readable, writable chan struct{} // hold a token after an event
	arrived            atomic.Bool   // the socket may have something to read
	ending             atomic.Bool   // the stream's end has arrived, and no event will say so again
	stopped            atomic.Bool
	adopted            atomic.Bool // from then on it takes turns, until it is broken
}

// adopt has a loop take a connection over, if it can.
func adopt(l *loop.Loop, line loop.Line, a *answerer) bool {
	if l == nil {
		return false
	}
	p := &polledPort{answerer: a, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	p.task = l.NewTask(line, p.takeTurn)
	if a.socket.moveTo(func(socket syscall.RawConn) (port, error) { return p, p.open(socket) }) != nil {
		return false
	}
	a.out.task = p.task
	p.arrived.Store(true)
	p.adopted.Store(true)
	p.task.Wake()
	return true
}

// open takes a descriptor of its own for the socket.
func (p *polledPort) open(socket syscall.RawConn) (err error) {
	failure := socket.Control(func(fd uintptr) { p.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(failure, err); err != nil {
		return err
	}
	if err = p.task.Watch(p.fd, p.note); err != nil {
		_ = unix.Close(p.fd)
	}
	return err
}

func (p *polledPort) note(events loop.Events) {
	if events&loop.Ended != 0 {
		p.ending.Store(true)
	}
	if events&loop.Writable != 0 {
		signal(p.writable)
	}
	if events&loop.Readable != 0 {
		p.arrived.Store(true)
		signal(p.readable)
	}
}

func signal(token chan struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}

func (p *polledPort) takeTurn(w *loop.Worker) (more bool) {
	if !p.adopted.Load() {
		return false
	}
	backlog := &p.answerer.backlog
	backlog.beginTurn(w.Times())
	left := p.answerer.takeTurn(w)
	if left == drained {
		backlog.drained()
	}
	if left == broken {
		p.adopted.Store(false)
		go p.answerer.close()
	}
	return left == unfinished
}

// rawBytes keeps a system call short, since the garbage collector cannot stop a thread
// that has not told the scheduler of it.
const rawBytes = 256 << 10

func (p *polledPort) read(buf []byte, wait bool) (int, error) {
	buf = buf[:min(len(buf), rawBytes)]
	for !p.stopped.Load() {
		if !p.arrived.Swap(false) && !wait {
			return 0, errWouldWait
		}
		n, err := readNow(uintptr(p.fd), buf)
		empty := err != nil && wouldBlock(err)
		if n == len(buf) || !empty && p.ending.Load() {
			p.arrived.Store(true)
		}
		switch {
		case empty && wait:
			p.answerer.beforeWait()
			<-p.readable
		case empty:
		case err == nil && n == 0:
			return 0, io.EOF
		default:
			p.answerer.backlog.read(n, n == len(buf), p.unread)
			return n, os.NewSyscallError("read", err)
		}
	}
	return 0, net.ErrClosed
}

// unread returns how many bytes the socket holds, or zero if it has failed.
func (p *polledPort) unread() int {
	bytes, _ := unix.IoctlGetInt(p.fd, unreadRequest)
	return bytes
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

// A shutdown is an event, so the port gets a turn, or its wait ends, and it is found stopped.
func (p *polledPort) stopReading() { p.shutdown(unix.SHUT_RD) }
func (p *polledPort) cutOff()      { p.shutdown(unix.SHUT_RDWR) }

func (p *polledPort) shutdown(how int) {
	p.stopped.Store(true)
	_ = unix.Shutdown(p.fd, how) // it fails only if the connection has ended, which was an event too
}

func (p *polledPort) close() {
	p.task.Forget(p.fd)
	_ = unix.Close(p.fd)
}
