package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func readNow(fd uintptr, buf []byte) (int, error)  { return syscall.Read(int(fd), buf) }
func writeNow(fd uintptr, buf []byte) (int, error) { return syscall.Write(int(fd), buf) }

const pollHungUp = unix.POLLHUP

// hungUp reports whether the stream has ended, even if bytes before its end are unread.
func hungUp(fd uintptr) bool {
	socket := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
	_, _ = unix.Poll(socket, 0) // it does not wait, so it is not interrupted
	return socket[0].Revents&^unix.POLLIN != 0
}
