package disk

import (
	"os"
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

// uncache drops each page that has some of those bytes from the kernel's cache.
func uncache(fd uintptr, offset, size int64) {
	page := int64(os.Getpagesize())
	first, end := offset/page*page, (offset+size+page-1)/page*page
	_ = unix.Fadvise(int(fd), first, end-first, unix.FADV_DONTNEED) // only advice
}
