package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/lanternway/lethe/internal/base/memory"
)

// VersionCmd is `lethe version`.
type VersionCmd struct{}

// Run prints the build and the store version that it speaks.
func (VersionCmd) Run() error {
	build := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		build = info.Main.Version
	}
	fmt.Printf("lethe %s, store version %d, %s %s/%s\n", build, memory.StoreVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return nil
}
