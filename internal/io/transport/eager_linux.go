package transport

import (
	"syscall"
	"unsafe"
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
