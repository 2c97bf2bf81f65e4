package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached fills as much of p as the kernel has in memory, or nothing if the file
// system cannot tell. The kernel begins to fetch the rest.
func readCached(fd uintptr, p []byte, offset int64) int {
	if len(p) == 0 {
		return 0
	}
	into := unix.Iovec{Base: &p[0]}
	into.SetLen(len(p))
	n, _, errno := unix.Syscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// readDirectly fills as much of p as it can past the kernel's cache, or nothing if the file system declines.
func readDirectly(path string, p []byte, offset int64) int {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	n, _ := unix.Pread(fd, p, offset)
	return max(n, 0)
}
