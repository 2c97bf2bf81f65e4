package disk

import "golang.org/x/sys/unix"

// punchHole reports whether the file system has made one. It zeroes the blocks at either end.
func punchHole(fd uintptr, offset, size int64) bool {
	return unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size) == nil
}
