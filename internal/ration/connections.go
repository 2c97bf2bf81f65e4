package ration

import "syscall"

// connectionBytes is about what a busy connection costs in stacks and buffers.
const connectionBytes = 64 << 10

// Connections returns how many a process with that much memory should accept. It
// leaves half of the file descriptors for its files and its own calls.
func Connections(memoryBytes int64) int64 {
	most := memoryBytes / connectionBytes
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		most = int64(min(uint64(most), files.Cur/2))
	}
	return most
}
