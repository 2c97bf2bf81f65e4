package node_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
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
	carry  func(bytes int) // a chunk over the link that they share
	chunks int
	atOnce []int
}

func (f *farTarget) Swap(name string, old, data []byte) error {
	if isChunk := old != nil && strings.HasPrefix(path.Base(name), "0000"); isChunk {
		f.chunks++
		f.carry(len(data))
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

// expectSteps takes a backup, and checks how many chunks each step has.
func expectSteps(t *testing.T, cacheMB int64, chunkTakes time.Duration, want ...int) {
	t.Helper()
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.DigestEvery, cfg.CacheBytes = time.Hour, cacheMB<<20 })
	const recordsInAChunk = 3
	var records uint64
	for _, chunks := range want {
		records += recordsInAChunk * uint64(chunks)
	}
	for i := range records {
		c.do(putOfSize(fmt.Sprint(i), 700<<10))
	}
	target := &farTarget{Bucket: membucket.Bucket{}, carry: func(int) { c.wait(chunkTakes) }}
	c.bucket = target
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}})
	c.until("the backup is complete", func() bool { return len(c.backups()) > 0 && c.backups()[0].Complete })
	if !slices.Equal(target.atOnce, want) {
		t.Errorf("with %d MB of caches and %v for a chunk, the steps had %v chunks, want %v", cacheMB, chunkTakes, target.atOnce, want)
	}
	if restored := c.restorable(target); restored != records {
		t.Errorf("with %d MB of caches the backup has %d memories", cacheMB, restored)
	}
}

func TestABackupSendsAsManyChunksAtOnceAsItsNodeHasRoomFor(t *testing.T) {
	expectSteps(t, 40, 0, 1, 1, 1, 1, 1)
	expectSteps(t, 100, 0, 1, 2, 2)
	expectSteps(t, 400, 0, 1, 5)
}

// Chunks that go side by side all end late, so too many would all run out of time, in each try.
func TestABackupSendsFewChunksAtOnceOverASlowLink(t *testing.T) {
	expectSteps(t, 400, 4*time.Second, 1, 2, 2)
	expectSteps(t, 400, 12*time.Second, 1, 1, 1)
}

func TestAChunkThatCompressesWellSendsNoCrowdOverASlowLink(t *testing.T) {
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.DigestEvery, cfg.CacheBytes = time.Hour, 400<<20 })
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 525<<10)
	for i := range 15 {
		op := putOfSize(fmt.Sprint(i), 700<<10)
		if i < 12 { // the newest three are the first chunk
			_, _ = random.Read(noise)
			op.Value = []byte(`"` + base64.StdEncoding.EncodeToString(noise) + `"`)
		}
		c.do(op)
	}
	const bytesPerSecond = 200 << 10
	target := &farTarget{Bucket: membucket.Bucket{}, carry: func(bytes int) { c.wait(time.Duration(bytes) * time.Second / bytesPerSecond) }}
	c.bucket = target
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}})
	c.until("the backup is complete", func() bool { return len(c.backups()) > 0 && c.backups()[0].Complete })
	if slices.Max(target.atOnce) > 1 {
		t.Errorf("the steps had %v chunks, though each but the first takes about 8 s", target.atOnce)
	}
}
