package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// cold measures the standard turn with no more memory than the servers were given:
// their files are kept out of the kernel's cache.
func cold(ctx context.Context, t *trial) error {
	if t.MemoryMB == 0 {
		return errors.New("it needs --memory-mb, and --owners enough to exceed that")
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	t.note("files of a replica, MiB", float64(uncache(t.servers.dir))/replicas/(1<<20))
	go func() {
		for sleep(ctx, 100*time.Millisecond) {
			uncache(t.servers.dir)
		}
	}()
	peak, err := t.peak(ctx, standardTurn)
	if err != nil {
		return err
	}
	t.score("turns per CPU-s at peak", peak.TurnsPerCPUSecond)
	t.score("turns/s at peak", peak.TurnsPerSecond)
	t.note("read p99 at peak, ms", peak.Read.P99)
	t.note("the largest process, MiB", t.servers.largestMiB())
	return nil
}

// uncache drops the large files under dir from the kernel's cache, and returns
// their size. It passes over those that a server deletes meanwhile.
func uncache(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.Size() < 1<<20 {
			return nil //nolint:nilerr // it has gone
		}
		if f, err := os.Open(path); err == nil {
			bytes += info.Size()
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // fails only on a pipe
			f.Close()
		}
		return nil
	})
	return bytes
}
