package main

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// A rawSocket reads and writes without telling Go's scheduler of the system calls, as Lethe's
// client does. The peers' clients get it through their public hooks, and it gains them 5 to 50%.
// It shares no code with Lethe's, so that a peer's figure is the same beside any build.
type rawSocket struct {
	net.Conn
	raw         syscall.RawConn
	read, write direction
}

// A direction keeps its state between calls, so that they allocate nothing.
type direction struct {
	call  uintptr
	buf   []byte
	moved uintptr
	errno syscall.Errno
	try   func(fd uintptr) (done bool)
}

// dialRaw returns a socket for one reader and one writer at a time.
func dialRaw(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	s := &rawSocket{Conn: socket, read: direction{call: syscall.SYS_READ}, write: direction{call: syscall.SYS_WRITE}}
	s.read.try, s.write.try = s.read.once, s.write.once
	s.raw, err = socket.(*net.TCPConn).SyscallConn()
	return s, err
}

func (d *direction) once(fd uintptr) (done bool) {
	for {
		d.moved, _, d.errno = syscall.RawSyscall(d.call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(d.buf))), uintptr(len(d.buf)))
		if d.errno != syscall.EINTR {
			return d.errno != syscall.EAGAIN
		}
	}
}

func (d *direction) move(buf []byte, whenReady func(func(uintptr) bool) error) (int, error) {
	d.buf = buf
	if err := whenReady(d.try); err != nil {
		return 0, err
	}
	if d.errno != 0 {
		return 0, os.NewSyscallError("socket", d.errno)
	}
	return int(d.moved), nil
}

func (s *rawSocket) Read(buf []byte) (int, error) {
	n, err := s.read.move(buf, s.raw.Read)
	if n == 0 && err == nil && len(buf) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (s *rawSocket) Write(buf []byte) (written int, err error) {
	for written < len(buf) && err == nil {
		var n int
		n, err = s.write.move(buf[written:], s.raw.Write)
		written += n
	}
	return written, err
}
