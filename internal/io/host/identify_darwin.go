package host

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Identify returns a file's inode, or zero if it cannot be relied on. It gives no birth, which a copy keeps here.
func Identify(f *os.File) (inode uint64, born int64, _ error) {
	var system unix.Statfs_t
	var stat unix.Stat_t
	err := errors.Join(unix.Fstatfs(int(f.Fd()), &system), unix.Fstat(int(f.Fd()), &stat))
	if err != nil || !slices.Contains([]string{"apfs", "hfs", "nfs"}, unix.ByteSliceToString(system.Fstypename[:])) {
		return 0, 0, err
	}
	return stat.Ino, 0, nil
}
