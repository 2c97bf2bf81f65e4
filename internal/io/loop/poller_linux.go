package loop

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A poller whose sleeps begin less than busyGap apart, on average, keeps its thread.
	busyGap = 5 * time.Millisecond
	// It gives that up after quietFor without an event. Between two calls the garbage collector
	// can stop it, should its signal go astray.
	quietFor, longestCall = 100 * time.Millisecond, 20 * time.Millisecond
)

// A poller is an epoll set, for one goroutine at a time to poll.
//
// While busy it sleeps in a system call of which the scheduler is not told, and that the
// scheduler's signals interrupt. That is the cheapest way to wake, but it holds a
// processor, and so keeps the scheduler's monitor thread up. Otherwise it parks in Go's
// own poller, as one file. It must not be there meanwhile, or each event would wake two threads.
type poller struct {
	fd     int
	bell   int // an eventfd
	events []unix.EpollEvent

	mayHold      bool // there are other processors
	sleptAt, gap time.Duration
	yieldedAt    time.Duration

	file   *os.File // a second descriptor, while it parks
	parked syscall.RawConn
	found  func(uintptr) bool // made once, so that a poll allocates nothing
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &poller{fd: fd, mayHold: runtime.GOMAXPROCS(0) > 1, gap: quietFor}
	p.found = func(uintptr) bool { return p.collect(0) }
	p.bell, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	// NewFile adds to Go's poller only what does not block.
	if err = errors.Join(err, p.add(p.bell, 0, false), unix.SetNonblock(fd, true)); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

// add is edge-triggered, so neither an eventfd nor a timer need be read.
func (p *poller) add(fd int, serial int32, socket bool) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd), Pad: serial} // Pad is the rest of the kernel's data
	if socket {
		event.Events |= unix.EPOLLOUT | unix.EPOLLRDHUP
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &event))
}

// remove is needed although the descriptor is then closed, since a child process may have it too.
func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

// rouse ends the present sleep, or else the next.
func (p *poller) rouse() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.bell), uintptr(unsafe.Pointer(&one)), 8) // it fails only after 2⁶⁴ calls
}

// look, nap and sleep each replace the events that deliver passes on.
func (p *poller) look() { p.collect(0) }

// veryBusy reports whether a nap is all but sure to end with an event.
func (p *poller) veryBusy() bool { return p.mayHold && p.file == nil && p.gap < nap/8 }

func (p *poller) nap(now time.Duration) {
	p.noteSleep(now)
	p.yieldIfDue(now)
	p.collect(nap)
}

// yieldIfDue forestalls the monitor, which interrupts a goroutine that has kept its processor for 10 ms, and so wakes two more threads.
func (p *poller) yieldIfDue(now time.Duration) {
	if now-p.yieldedAt > 3*time.Millisecond {
		p.yieldedAt = now
		yield()
	}
}

func (p *poller) noteSleep(now time.Duration) {
	p.gap += (min(now-p.sleptAt, quietFor) - p.gap) / 32
	p.sleptAt = now
}

func (p *poller) sleep(now time.Duration) {
	p.noteSleep(now)
	if busy := p.gap < busyGap || p.file == nil && p.gap < 2*busyGap; busy && p.mayHold {
		p.leaveGoPoller()
		p.yieldIfDue(now)
		for began := time.Now(); time.Since(began) < quietFor; {
			if p.collect(longestCall) {
				return
			}
		}
		p.gap = quietFor
	}
	if p.joinGoPoller() != nil {
		p.collect(longestCall) // descriptors have run out
		return
	}
	_ = p.parked.Read(p.found) // it fails only once closed
}

func (p *poller) joinGoPoller() error {
	if p.file != nil {
		return nil
	}
	fd, err := unix.FcntlInt(uintptr(p.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	p.file = os.NewFile(uintptr(fd), "epoll")
	p.parked, _ = p.file.SyscallConn() // it fails only for no file
	// A deadline can be set only on a file that Go's poller has taken.
	if err = p.file.SetReadDeadline(time.Time{}); err != nil {
		p.leaveGoPoller()
	}
	return err
}

func (p *poller) leaveGoPoller() {
	if p.file != nil {
		_ = p.file.Close()
		p.file = nil
		runtime.Gosched() // which wakes another thread to watch that poller, and Go's timers
	}
}

// collect takes all events, so that no mail waits in the kernel behind a flood of calls.
func (p *poller) collect(wait time.Duration) (found bool) {
	const atOnce = 128
	p.events = p.events[:0]
	for n := uintptr(atOnce); n == atOnce && len(p.events) < 1<<16; wait = 0 {
		p.events = slices.Grow(p.events, atOnce)
		room := p.events[len(p.events):cap(p.events)]
		var errno syscall.Errno
		if n, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&room[0])), atOnce, uintptr(wait.Milliseconds()), 0, 0); errno == 0 {
			p.events = p.events[:len(p.events)+int(n)]
		}
	}
	return len(p.events) > 0
}

// deliver passes on what the last poll found.
func (p *poller) deliver(to func(fd, serial int32, events Events)) {
	for _, event := range p.events {
		var events Events
		if event.Events&unix.EPOLLIN != 0 {
			events |= Readable
		}
		if event.Events&unix.EPOLLOUT != 0 {
			events |= Writable
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			events |= Readable | Writable | Ended
		}
		to(event.Fd, event.Pad, events)
	}
}

func (p *poller) close() error {
	if p.file != nil {
		_ = p.file.Close()
	}
	return errors.Join(unix.Close(p.bell), unix.Close(p.fd))
}

func threadID() int { return unix.Gettid() }
