package drill

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/disk/rawfiles"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// purgeWithin is so short that every fault meets a pass.
const purgeWithin = 8 * time.Second

func (b *blow) splitShard(ctx context.Context) (effect string, err error) {
	at := b.rng.Uint32()
	err = await(ctx, "a split", func() error {
		if err := b.admin.SplitShard(ctx, at); err != nil {
			return err
		}
		status, err := b.admin.Status(ctx)
		if err != nil {
			return err
		}
		effect = fmt.Sprintf("there are now %d shards", len(status.Shards))
		if !slices.ContainsFunc(status.Shards, func(s wire.ShardStatus) bool { return s.Range.First == at }) {
			return fmt.Errorf("no shard begins at %d", at)
		}
		return nil
	})
	return effect, err
}

// takeBackup leaves the target set, so every later erase waits for its evidence.
func (b *blow) takeBackup(ctx context.Context) (string, error) {
	var begun int
	if err := await(ctx, "a backup to begin", func() error {
		status, err := b.admin.SetBackupTarget(ctx, client.BackupTarget{Location: b.target()})
		if err == nil && lastIsComplete(status) {
			status, err = b.admin.TakeBackup(ctx)
		}
		if err == nil {
			begun = len(status.Kept)
		}
		return err
	}); err != nil {
		return "", err
	}
	status, err := awaitBackups(ctx, b.admin, "a backup", func(s *client.Backups) bool { return len(s.Kept) >= begun && lastIsComplete(s) })
	if err != nil {
		return "", err
	}
	return "it holds " + count(status.Kept[len(status.Kept)-1].Rows, "record"), nil
}

// purge erases a record of its own. Once the receipt says purged, no file of any
// node may hold its value.
func (b *blow) purge(ctx context.Context) (string, error) {
	began, oldDisks := time.Now(), b.oldDisks.Load()
	var mark, receipt string
	if err := await(ctx, "a record to be saved and erased", func() (err error) {
		mark, receipt, err = b.saveAndErase(ctx)
		return err
	}); err != nil {
		return "", err
	}
	if err := await(ctx, "a receipt to say purged", func() error { return b.purged(ctx, receipt) }); err != nil {
		return "", err
	}

	var left []string
	if err := await(ctx, "the files to be free of a purged record", func() (err error) {
		// An old copy of a store is beyond any purge, until its node has made another pass.
		left, err = b.filesWith(mark)
		if len(left) > 0 && (oldDisks%2 == 1 || b.oldDisks.Load() != oldDisks) {
			return fmt.Errorf("it is in %v", left)
		}
		return err
	}); err != nil {
		return "", err
	}
	if len(left) > 0 {
		return "", fmt.Errorf("the receipt says purged, but %s is in %v", mark, left)
	}
	return "an erased record had left every file after " + seconds(time.Since(began)), nil
}

// purged asks with a new client each time, since floors rise meanwhile.
func (b *blow) purged(ctx context.Context, receipt string) error {
	c, err := client.Dial(ctx, client.Options{Nodes: b.addresses, Version: b.fleet.oldest(), Process: "auditor"})
	if err != nil {
		return err
	}
	status, err := c.Receipt(ctx, receipt)
	if c.Close(); err == nil && status.State != client.Purged {
		return cmp.Or(b.vouchForFormerDisks(ctx), host.Sleep(ctx, purgeWithin/32), fmt.Errorf("it says %+v", status))
	}
	return err
}

// vouchForFormerDisks gives the operator's word for the stores that faults have deleted.
func (d *drill) vouchForFormerDisks(ctx context.Context) error {
	status, err := d.admin.Status(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if err == nil && node.FormerDisk && !node.Lost {
			_, err = d.admin.DeclareDestroyed(ctx, node.ID)
		}
	}
	return err
}

// saveAndErase returns the part of the record's value that is like no other. It
// works at the fleet's oldest version, so a release may get in its way.
func (b *blow) saveAndErase(ctx context.Context) (mark, receipt string, err error) {
	dialing, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c, err := b.newClerk(dialing, b.fleet.oldest())
	if err != nil {
		return "", "", err
	}
	defer c.route.close()
	defer b.ledger.beginFault(check.ProcessPaused, c.process.Name)()

	put, event := c.do(ctx, func(p *workload.Process) *workload.Call {
		call := p.Load(c.names, b.rng.IntN(b.world.Records()))
		call.Ops[0].Key += "~purge"
		return call
	})
	if event.Err != "" {
		return "", "", event.Err
	}
	var value struct{ Tag json.RawMessage }
	if err := json.Unmarshal(put.Ops[0].Value, &value); err != nil {
		return "", "", err
	}
	mark = string(value.Tag)
	if in, err := b.filesWith(mark); len(in) == 0 {
		return "", "", cmp.Or(err, noEffect("no file shows the record"))
	}
	erase := wire.Op{Kind: wire.EraseKey, Namespace: put.Ops[0].Namespace, Key: put.Ops[0].Key}
	if _, event = c.do(ctx, func(*workload.Process) *workload.Call {
		return &workload.Call{Owner: put.Owner, Ops: []wire.Op{erase}}
	}); event.Err != "" {
		return "", "", event.Err
	}
	return mark, c.receipt.Load().(string), nil
}

// filesWith fails while a node's files are changing, or have been damaged.
func (d *drill) filesWith(text string) (paths []string, _ error) {
	for _, node := range d.machines {
		files, err := rawfiles.Read(node.Dir)
		if _, noDir := os.Stat(node.Dir); err != nil && !errors.Is(noDir, fs.ErrNotExist) {
			return nil, err
		}
		paths = append(paths, files.Holding(text)...)
	}
	return paths, nil
}
