package ration

import (
	"fmt"
	"math"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// The memory that a process must have for each connection: about three times what a
// client can make one hold without a share of any Room. Where keys yield, the open part comes on top of what they keep.
const (
	PlainConnectionBytes = 64 << 10
	HTTPConnectionBytes  = 96 << 10 * (openPart - 1) / openPart
	TLSConnectionBytes   = 320 << 10 * (openPart - 1) / openPart // its buffer for records grows to about 90 KiB
)

// TinyBytes is the most of a request that a connection may hold without any share, while it waits for the rest.
const TinyBytes = 4 << 10

const (
	// ownFiles is enough for a store's open files and a call to each of 1,000 nodes.
	ownFiles = 4096
	// leastFiles leaves a node's store room for its commit log, its compactions and its reads under way.
	leastFiles = 1024
)

// descriptors divides the process's limit. It keeps some for its own use, but no more than half.
func descriptors() (own, connections uint64) {
	files := syscall.Rlimit{Cur: math.MaxUint64}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // fails only for an unknown resource
	own = min(files.Cur/2, ownFiles)
	return own, files.Cur - own
}

var twoServers atomic.Bool

// ShareDescriptors must come first in a process that has two servers.
func ShareDescriptors() { twoServers.Store(true) }

// Connections returns how many a server with that much memory should accept.
func Connections(memoryBytes, connectionBytes int64) int64 {
	_, connections := descriptors()
	if twoServers.Load() {
		connections /= 2
	}
	return int64(min(uint64(memoryBytes/connectionBytes), connections))
}

// StoreFiles returns how many tables and segments a node may keep open.
func StoreFiles() (int, error) {
	own, connections := descriptors()
	if limit := own + connections; limit < leastFiles {
		return 0, fmt.Errorf("a node needs %d file descriptors, and may have %d; raise `ulimit -n`, or LimitNOFILE under systemd", leastFiles, limit)
	}
	return int(own / 2), nil
}

// PrepareFor grows the process's table of descriptors to hold so many. Linux doubles it as it fills, and
// each time stops whoever needs one for 10 ms or more, which would be just when connections pour in.
func PrepareFor(connections int64) {
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(connections)); err == nil { // or else it grows later
		_ = unix.Close(fd)
	}
}
