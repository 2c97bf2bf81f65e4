package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// openRekey starts one so slow that it is still moving rows when the shards convert them.
func (u *upgrade) openRekey(ctx context.Context) (*wire.MigrationStatus, error) {
	u.newest++
	rekey, err := u.startRekey(ctx, u.newest, max(u.world.Records()/50, 1))
	if err == nil {
		u.say("A re-key of %s to %s is %s.", inWords(rekey.From), inWords(rekey.To), rekey.State)
	}
	return rekey, err
}

// convert kills the upgraded nodes as soon as the first shard has converted its rows, and
// rolls the re-key back once all have. The fleet writes and erases throughout.
func (u *upgrade) convert(ctx context.Context, rekey *wire.MigrationStatus) error {
	left, err := u.awaitConverted(ctx, func(left, shards int) bool { return left < shards })
	if err != nil {
		return err
	}
	upgraded, back := u.cluster.Nodes[:u.Nodes-1], u.beginIncident("kill-all", check.Crash)
	if err := cmp.Or(kill(upgraded...), start(upgraded...)); err != nil {
		return err
	}
	u.say("With %s still converting, every upgraded node is killed and started again.", count(left, "shard"))
	if _, err := u.follow(ctx, rekey.Name, wire.Moving, wire.Moved, wire.Refused); err != nil && rekey.State != wire.Refused {
		return err
	}
	back()
	if _, err := u.awaitConverted(ctx, func(left, _ int) bool { return left == 0 }); err != nil {
		return err
	}
	if u.say("Every shard has converted its rows."); rekey.State == wire.Refused {
		return nil
	}
	rekey, err = u.rollBack(ctx, rekey.Name, false)
	if err == nil {
		u.say("The re-key is rolled back: %s restored, %d left out as erased.", count(rekey.Restored, "row"), rekey.LeftOutErased)
	}
	return err
}

// awaitConverted returns how many shards were still converting when that was few enough.
func (u *upgrade) awaitConverted(ctx context.Context, enough func(left, shards int) bool) (left int, err error) {
	err = await(ctx, "shards to convert their rows", func() error {
		status, err := u.admin.Status(ctx)
		if err != nil {
			return err
		}
		shards := len(status.Shards)
		if left = len(slices.DeleteFunc(status.Shards, func(s wire.ShardStatus) bool { return !s.Converting })); !enough(left, shards) {
			return fmt.Errorf("%d of %d have not", left, shards)
		}
		return nil
	})
	return left, err
}

// inspect reads a copy of a stopped node's store, since opening a store changes its files.
func (u *upgrade) inspect(node *dev.Process, look func(kv.Store, kv.Reader) error) error {
	dir, err := os.MkdirTemp(u.dir, "inspected-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := os.CopyFS(dir, os.DirFS(server.StoreDir(node.Dir))); err != nil {
		return err
	}
	store, err := disk.Open(dir, disk.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	keys := store.Snapshot()
	if err := errors.Join(look(store, keys), keys.Close(), store.Close()); err != nil {
		return fmt.Errorf("the store of %s: %w", node.Name, err)
	}
	return nil
}

// nothingPacked finds what the old binary would pass over, and so neither serve nor purge.
func nothingPacked(store kv.Store, keys kv.Reader) error {
	for key := range keys.Scan(layout.Roots(wire.Everywhere)) {
		return fmt.Errorf("below the floor it has the key %x of packed rows", key)
	}
	if segments, err := store.ListSegments(); err != nil || len(segments) > 0 {
		return cmp.Or(err, errors.New("below the floor it has segments"))
	}
	return store.ReadEntries(layout.TailLog, 0, math.MaxUint64, func([]byte) error {
		return errors.New("below the floor it has a log of tails")
	})
}

func nothingKeyed(_ kv.Store, keys kv.Reader) error {
	for key := range keys.Scan(layout.Owners(wire.Everywhere)) {
		if bytes.Equal(key, layout.RowPart.Key(layout.PlaceIn(key), layout.RevisionIn(key))) {
			return fmt.Errorf("after its conversion it has the row %x", key)
		}
	}
	return nil
}
