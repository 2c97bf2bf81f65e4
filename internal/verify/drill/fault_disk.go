package drill

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/server"
)

// oldDisk copies a node's store, lets the node run on, and brings it back on the copy.
func (b *blow) oldDisk(ctx context.Context) (string, error) {
	store, backup := server.StoreDir(b.node.Dir), filepath.Join(b.dir, "old-disk")
	b.oldDisks.Add(1)
	defer b.oldDisks.Add(1)
	if err := b.copyFrozen(ctx, store, backup); err != nil {
		return "", err
	}
	then, err := b.applied(ctx)
	if err := cmp.Or(err, host.Sleep(ctx, b.length)); err != nil {
		return "", err
	}
	var lost uint64
	if err := await(ctx, b.node.Name+" to get ahead of the copy", func() error {
		now, err := b.applied(ctx)
		if lost = now - then; err == nil && lost == 0 {
			return noEffect("it has applied nothing since")
		}
		return err
	}); err != nil {
		return "", err
	}
	b.length /= 4
	err = b.crash(ctx, func(node *dev.Process) error {
		return cmp.Or(os.RemoveAll(store), os.Rename(backup, store), b.perhapsReboot(node))
	}, b.node)
	return fmt.Sprintf("%s came back on a copy that lacked %s or more", b.node.Name, show.Count(lost, "entry", "entries")), err
}

// copyFrozen copies a store as a snapshot of its volume would.
func (b *blow) copyFrozen(ctx context.Context, store, backup string) error {
	if err := cmp.Or(b.node.Pause(), host.Sleep(ctx, silence)); err != nil {
		return err
	}
	return cmp.Or(os.CopyFS(backup, os.DirFS(store)), b.node.Resume())
}

func (b *blow) applied(ctx context.Context) (entries uint64, err error) {
	err = await(ctx, b.node.Name+" to answer", func() error {
		state, err := b.node.State(ctx)
		if err == nil {
			for _, g := range state.Groups {
				entries += g.Applied
			}
		}
		return err
	})
	return entries, err
}

// perhapsReboot drops the sync counter half of the time. A node must see through
// a bad disk with it and without it.
func (b *blow) perhapsReboot(node *dev.Process) error {
	if b.rng.IntN(2) == 0 {
		return nil
	}
	return dropWitness(node)
}

func (b *blow) emptyDisk(ctx context.Context) (string, error) {
	b.length /= 4
	return b.node.Name + " came back with nothing, and rebuilt from its peers", b.crash(ctx, func(node *dev.Process) error {
		return cmp.Or(server.Discard(node.Dir, true), b.perhapsReboot(node))
	}, b.node)
}

// corruptDisk rots a stopped node's files. The node must notice and stop, and is
// then rebuilt as its message advises.
func (b *blow) corruptDisk(ctx context.Context) (string, error) {
	var rotten int
	b.length /= 4
	if err := b.crash(ctx, func(node *dev.Process) (err error) {
		rotten, err = b.rot(server.StoreDir(node.Dir))
		return err
	}, b.node); err != nil {
		return "", err
	}
	if err := b.lastWords(ctx, "lethe node discard"); err != nil {
		return "", err
	}
	effect := fmt.Sprintf("%s found damage in %s, stopped, and was rebuilt", b.node.Name, count(rotten, "rotten file"))
	return effect, cmp.Or(server.Discard(b.node.Dir, false), b.node.Start())
}

// rot flips a bit in every few hundred bytes of the tables, segments and write-ahead logs.
func (b *blow) rot(store string) (files int, err error) {
	const stride = 512
	offset := b.rng.IntN(stride)
	err = filepath.WalkDir(store, func(path string, _ fs.DirEntry, err error) error {
		if kind := filepath.Ext(path); err != nil || kind != ".sst" && kind != ".log" && kind != ".seg" {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) <= offset {
			return err
		}
		for i := offset; i < len(data); i += stride {
			data[i] ^= 0x10
		}
		files++
		return os.WriteFile(path, data, 0o600)
	})
	return files, err
}

// fullDisk has the kernel refuse the node's writes. The node must stop and say so.
func (b *blow) fullDisk(ctx context.Context) (string, error) {
	if err := b.node.FillDisk(); err != nil {
		return "", err
	}
	if err := b.lastWords(ctx, "Make room"); err != nil {
		return "", err
	}
	return b.node.Name + " could not write, stopped, and came back when it had room", cmp.Or(host.Sleep(ctx, b.length/2), b.node.Start())
}

// lastWords waits for the node to stop by itself, with advice that names the way out.
func (b *blow) lastWords(ctx context.Context, advice string) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(patience):
		return noEffect(b.node.Name + " kept running")
	case <-b.node.Exited():
	}
	if !strings.Contains(b.node.Output(), advice) {
		return fmt.Errorf("the node stopped without advising %q: %w", advice, b.node.Err())
	}
	return nil
}
