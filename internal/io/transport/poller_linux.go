package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller is an epoll set, for one goroutine at a time to poll. It sleeps in Go's own
// poller, as one file. A system call that slept would keep the scheduler's monitor thread awake.
type poller struct {
	fd   int
	file *os.File
	raw  syscall.RawConn

	events [128]unix.EpollEvent
	ready  int
	looks  int
	look   func(uintptr) (found bool) // made once, so that a poll allocates nothing
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(fd, true) // which has NewFile add it to Go's poller
	p := &poller{fd: fd, file: os.NewFile(uintptr(fd), "epoll")}
	p.look = func(uintptr) bool { return p.collect() }
	p.raw, _ = p.file.SyscallConn() // it fails only for no file
	// A deadline can be set only on a file that Go's poller has taken.
	if err = errors.Join(err, p.file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	return p, nil
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: readEvents | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(fd)})
}

// remove is needed although the descriptor is then closed, since a child process may have it too.
func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

// poll returns the events since the last poll, which are good until the next.
func (p *poller) poll(wait bool) (events []unix.EpollEvent, slept bool) {
	if p.ready, p.looks = 0, 0; wait {
		_ = p.raw.Read(p.look) // it fails only once closed
	} else {
		p.collect()
	}
	return p.events[:p.ready], p.looks > 1
}

func (p *poller) collect() (found bool) {
	p.looks++
	// It does not wait, so it is never interrupted.
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno == 0 {
		p.ready = int(n)
	}
	return p.ready > 0
}

func (p *poller) close() { _ = p.file.Close() }
