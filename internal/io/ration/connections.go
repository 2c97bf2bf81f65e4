package ration

import "syscall"

// connectionBytes is about what a busy connection costs in stacks and buffers.
const connectionBytes = 64 << 10

// ownFiles is enough for a store's open tables and a call to each of 1,000 nodes.
const ownFiles = 4096

// Connections returns how many a process with that much memory should accept. It
// leaves descriptors for its own use, but no more than half.
func Connections(memoryBytes int64) int64 {
	most := memoryBytes / connectionBytes
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		most = int64(min(uint64(most), files.Cur-min(files.Cur/2, ownFiles)))
	}
	return most
}
