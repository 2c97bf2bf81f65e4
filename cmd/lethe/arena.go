//go:build linux && cgo

package main

import (
	"os"
	"syscall"
)

// With cgo, Pebble takes its cache from glibc, which keeps freed memory apart for
// each thread: the cache then takes two to four times its size. The remedy can be
// chosen only before a program starts, so a node starts itself again with it.
//
// This runs in init, on the first thread, whose settings an exec keeps.
func init() {
	const arenas = "MALLOC_ARENA_MAX"
	if len(os.Args) < 2 || os.Args[1] != "node" || os.Getenv(arenas) != "" {
		return
	}
	if self, err := os.Executable(); err == nil && os.Setenv(arenas, "1") == nil {
		_ = syscall.Exec(self, os.Args, os.Environ()) // if it fails, the node only needs more memory
	}
}
