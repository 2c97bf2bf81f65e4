package host

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const zfsMagic, lustreMagic = 0x2fc12fc1, 0x0bd00bd0

// These keep a file's inode through a remount, and give every machine the same. FUSE, SMB, 9P and overlays may make one up.
var keepInodes = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, zfsMagic,
	unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, lustreMagic,
}

// Identify returns a file's inode, and its birth in Unix milliseconds. Either is zero if it cannot be relied on.
func Identify(f *os.File) (inode uint64, born int64, _ error) {
	var system unix.Statfs_t
	var stat unix.Stat_t
	fd := int(f.Fd())
	if err := unix.Fstatfs(fd, &system); err != nil {
		return 0, 0, err
	}
	if slices.Contains(keepInodes, uint32(system.Type)) {
		if err := unix.Fstat(fd, &stat); err != nil {
			return 0, 0, err
		}
	}
	var more unix.Statx_t
	// A sandbox may refuse the call, and a FUSE driver may give the time of the last change.
	if system.Type != unix.FUSE_SUPER_MAGIC && unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		born = time.Unix(more.Btime.Sec, int64(more.Btime.Nsec)).UnixMilli()
	}
	return stat.Ino, born, nil
}
