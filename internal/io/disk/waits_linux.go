package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached fills as much of p as the kernel has in memory, or nothing if the file
// system cannot tell. The scheduler is not told of the call, so that must be short.
func readCached(fd uintptr, p []byte, offset int64) int {
	if len(p) == 0 {
		return 0
	}
	into := unix.Iovec{Base: &p[0]}
	into.SetLen(min(len(p), 256<<10))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if errno != 0 {
		return 0
	}
	return int(n)
}
