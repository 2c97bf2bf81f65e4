package transport

import (
	"syscall"
	"unsafe"
)

// These cannot block, so the scheduler is not told of them.

func readNow(fd uintptr, buf []byte) (int, error)  { return moveNow(syscall.SYS_READ, fd, buf) }
func writeNow(fd uintptr, buf []byte) (int, error) { return moveNow(syscall.SYS_WRITE, fd, buf) }

func moveNow(trap, fd uintptr, buf []byte) (int, error) {
	moved, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
	if errno != 0 {
		return 0, errno
	}
	return int(moved), nil
}
