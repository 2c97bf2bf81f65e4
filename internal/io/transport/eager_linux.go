package transport

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These cannot block, so the scheduler is not told of them. They are socket calls,
// which skip the checks that a file's read and write make.

func readNow(fd uintptr, buf []byte) (int, error)  { return moveNow(syscall.SYS_RECVFROM, fd, buf) }
func writeNow(fd uintptr, buf []byte) (int, error) { return moveNow(syscall.SYS_SENDTO, fd, buf) }

func moveNow(trap, fd uintptr, buf []byte) (int, error) {
	moved, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)), syscall.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(moved), nil
}

const pollHungUp = unix.POLLRDHUP

// hungUp reports whether the stream has ended, even if bytes before its end are unread.
func hungUp(fd uintptr) bool {
	for {
		socket, noWait := unix.PollFd{Fd: int32(fd), Events: pollHungUp}, unix.Timespec{}
		_, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&socket)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
		if errno != syscall.EINTR {
			return socket.Revents != 0
		}
	}
}
