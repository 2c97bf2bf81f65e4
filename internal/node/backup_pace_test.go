package node_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A farTarget makes the calls that go side by side last to first, and counts the chunks among them.
type farTarget struct {
	backup.Bucket
	chunks int
	atOnce []int
}

func (f *farTarget) Swap(name string, old, data []byte) error {
	if isChunk := old != nil && strings.HasPrefix(path.Base(name), "0000"); isChunk {
		f.chunks++
	}
	return f.Bucket.Swap(name, old, data)
}

func (f *farTarget) Together(calls ...func() error) error {
	before := f.chunks
	for _, call := range slices.Backward(calls) {
		if err := call(); err != nil {
			return err
		}
	}
	if f.chunks > before {
		f.atOnce = append(f.atOnce, f.chunks-before)
	}
	return nil
}

func TestABackupSendsAsManyChunksAtOnceAsItsNodeHasRoomFor(t *testing.T) {
	const records = 15 // three to a chunk
	for cacheMB, want := range map[int64][]int{40: {1, 1, 1, 1, 1}, 100: {2, 2, 1}, 400: {5}} {
		c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.DigestEvery, cfg.CacheBytes = time.Hour, cacheMB<<20 })
		for i := range records {
			c.do(putOfSize(fmt.Sprint(i), 700<<10))
		}
		target := &farTarget{Bucket: membucket.Bucket{}}
		c.bucket = target
		c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}})
		c.until("the backup is complete", func() bool { return len(c.backups()) > 0 && c.backups()[0].Complete })
		if !slices.Equal(target.atOnce, want) {
			t.Errorf("with %d MB of caches the steps had %v chunks, want %v", cacheMB, target.atOnce, want)
		}
		if restored := c.restorable(target); restored != records {
			t.Errorf("with %d MB of caches the backup has %d memories", cacheMB, restored)
		}
	}
}
