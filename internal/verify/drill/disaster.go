package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// disaster plays three scenes side by side, since all mostly wait.
func (d *drill) disaster(ctx context.Context) error {
	var beside errgroup.Group
	var erases, reached, forbidden uint64
	beside.Go(func() (err error) {
		reached, forbidden, err = d.eraseAsTenants(ctx)
		return err
	})
	beside.Go(func() (err error) {
		erases, err = d.restoreBesideSurvivors(ctx)
		return err
	})
	if err := errors.Join(d.loseEverything(ctx), beside.Wait()); err != nil {
		return err
	}
	d.say("Meanwhile another cluster lost three of five nodes, and the other two acknowledged %s through a rehearsal, "+
		"a refused restore and a restore. None came back.", count(erases, "erase"))
	d.say("On a third, two tenants' keys erased by live and retired names through three renames: %s reached their own users, and %d were forbidden.",
		count(reached, "erase"), forbidden)
	return nil
}

// loseEverything loses the whole cluster, and restores a backup that is older than two
// re-keys and many erases. Nothing is saved after that backup except what expires
// before the restore, so the checker need forgive nothing.
func (d *drill) loseEverything(ctx context.Context) error {
	d.heading("Disaster: back up, erase, re-key, lose every node, restore")
	if err := inOrder(ctx, d.backUp, d.changeBackupKey, d.forgetSome, d.shortenSome); err != nil {
		return err
	}
	rows, err := d.moveRows(ctx, workload.Everything)
	if err != nil {
		return err
	}
	if err := d.forgetSome(ctx); err != nil {
		return err
	}
	d.version = rows.Version
	if _, err := d.pursue(ctx, raising(d.version, true), floorRaised); err != nil {
		return err
	}
	if err := d.commit(ctx, rows.Name); err != nil {
		return err
	}
	owners, err := d.moveRows(ctx, workload.Owners)
	if err != nil {
		return err
	}
	d.say("The first re-key is committed, the floor is %d, and the second is left open.", d.version)
	if err := inOrder(ctx, d.forgetSome, d.dropFormerBackupKey, d.loseAndRestore, d.epilogue, d.knockBelowFloor, d.staff, beat); err != nil {
		return err
	}
	if owners, err = d.rollBack(ctx, owners.Name, false); err != nil {
		return err
	}
	d.say("The fleet is at work on the new cluster, which has rolled the open re-key back: %s restored.", count(owners.Restored, "row"))
	return inOrder(ctx, d.fleet.retire, d.epilogue)
}

func (d *drill) target() string {
	dir, _ := filepath.Abs(d.dir) // the drill has just made it
	return filepath.Join(dir, "backups")
}

// awaitBackups waits until the cluster's backups are as wanted.
func awaitBackups(ctx context.Context, admin *client.Client, what string, done func(*client.Backups) bool) (status *client.Backups, err error) {
	err = await(ctx, what, func() (err error) {
		if status, err = admin.Backups(ctx); err == nil && !done(status) {
			return errors.New(string(wire.JSON(status)))
		}
		return err
	})
	return status, err
}

func lastIsComplete(b *client.Backups) bool { return len(b.Kept) > 0 && b.Kept[len(b.Kept)-1].Complete }

// backUp takes one backup under load, and another once the fleet has stopped.
func (d *drill) backUp(ctx context.Context) error {
	if err := inOrder(ctx, d.load, d.staff); err != nil {
		return err
	}
	if _, err := d.admin.SetBackupTarget(ctx, client.BackupTarget{Location: d.target()}); err != nil {
		return err
	}
	if _, err := awaitBackups(ctx, d.admin, "the first backup", lastIsComplete); err != nil {
		return err
	}
	if err := inOrder(ctx, beat, d.fleet.retire, d.load, d.deriveSome); err != nil {
		return err
	}
	if _, err := d.admin.TakeBackup(ctx); err != nil {
		return err
	}
	status, err := awaitBackups(ctx, d.admin, "the second backup", lastIsComplete)
	if err == nil {
		d.say("The last backup holds %s.", show.Count(status.Kept[len(status.Kept)-1].Rows, "memory", "memories"))
	}
	return err
}

// forgetSome erases a tenth of the records by key, one namespace and one owner.
func (d *drill) forgetSome(ctx context.Context) error {
	sample := d.sample()
	sample = sample[:min(len(sample), d.world.Records()/10+2)]
	err := d.withClerk(ctx, len(sample), func(ctx context.Context, c *clerk, i int) error {
		_, _, err := c.insist(ctx, func(p *workload.Process) *workload.Call {
			call := c.byKey(wire.EraseKey, sample[i])(p)
			switch op := &call.Ops[0]; {
			case i == 0 && !op.Namespace.IsRoot():
				op.Kind, op.Key = wire.EraseNamespace, ""
			case i == 1:
				*op = wire.Op{Kind: wire.EraseOwner}
			}
			return call
		})
		return err
	})
	if err == nil {
		d.say("%s acknowledged, of keys, a namespace and an owner.", count(len(sample), "erase"))
	}
	return err
}

// shortenSome gives records that the backup holds a second to live.
func (d *drill) shortenSome(ctx context.Context) error {
	sample := d.sample()
	sample = sample[:min(len(sample), d.world.Records()/10+1)]
	d.say("%s are given one second to live.", show.Count(len(sample), "memory", "memories"))
	return d.withClerk(ctx, len(sample), func(ctx context.Context, c *clerk, i int) error {
		_, _, err := c.insist(ctx, c.put(sample[i], memory.Lifetime{TTL: time.Second}))
		return err
	})
}

func (d *drill) loseAndRestore(ctx context.Context) error {
	defer d.ledger.beginFault(check.Crash, "all")()
	defer d.ledger.beginFault(check.Restored, "")()
	lostAt := time.Now()
	if err := kill(d.cluster.Processes()...); err != nil {
		return err
	}
	if err := d.foundAnew(ctx); err != nil {
		return err
	}
	d.say("Every node is killed and its directory deleted. A new, empty cluster with 5 shards is up.")
	if err := d.restoreWithoutLastEvidence(ctx); err != nil {
		return err
	}
	restore, err := mustRestore(ctx, d.admin, d.target(), client.RestoreOptions{LostAt: lostAt})
	if err == nil {
		d.say("With the file back, the restore goes ahead: %s", show.Tally(restore.Tally))
	}
	return err
}

// foundAnew puts an empty cluster in the place of one that has been killed.
func (d *drill) foundAnew(ctx context.Context) error {
	d.admin.Close()
	for _, node := range d.cluster.Nodes {
		if err := errors.Join(node.ForgetWitness(), os.RemoveAll(node.Dir)); err != nil {
			return err
		}
		node.Argv = dev.Overridden(append(node.Argv, "--shards=5"))
	}
	d.cluster.KeepFounders()
	if err := patiently(ctx, d.cluster.Start); err != nil {
		return err
	}
	admin, err := dial(ctx, client.Options{Nodes: d.addresses})
	if err != nil {
		return err
	}
	d.admin = admin
	return nil
}

func tryRestore(ctx context.Context, admin *client.Client, target string, options client.RestoreOptions) (*wire.RestoreStatus, error) {
	if _, err := admin.Restore(ctx, target, options); err != nil {
		return nil, err
	}
	status, err := awaitBackups(ctx, admin, "the restore", func(b *client.Backups) bool { return !b.Restore.Running() })
	if err != nil {
		return nil, err
	}
	return status.Restore, nil
}

func mustRestore(ctx context.Context, admin *client.Client, target string, options client.RestoreOptions) (*wire.RestoreStatus, error) {
	restore, err := tryRestore(ctx, admin, target, options)
	if err == nil && restore.Refusal != nil {
		err = errors.New("the restore was refused: " + *restore.Refusal)
	}
	return restore, err
}

// refuseRestore wants a refusal that gives the cause, and returns it.
func refuseRestore(ctx context.Context, admin *client.Client, target string, options client.RestoreOptions, cause string) (string, error) {
	restore, err := tryRestore(ctx, admin, target, options)
	switch {
	case err != nil:
		return "", err
	case restore.Refusal == nil || !strings.Contains(*restore.Refusal, cause):
		return "", fmt.Errorf("a restore was not refused with %q: %s", cause, wire.JSON(restore))
	}
	return *restore.Refusal, nil
}

// restoreWithoutLastEvidence takes away the very end of a shard's evidence, which
// leaves no hole among the rest.
func (d *drill) restoreWithoutLastEvidence(ctx context.Context) error {
	runs, _ := filepath.Glob(filepath.Join(d.target(), "evidence", "*", "1", "notes", "0*"))
	if len(runs) == 0 {
		return errors.New("the target has no evidence of shard 1")
	}
	last, aside := runs[len(runs)-1], filepath.Join(d.dir, "evidence")
	if err := os.Rename(last, aside); err != nil {
		return err
	}
	refusal, err := refuseRestore(ctx, d.admin, d.target(), client.RestoreOptions{}, "of shard 1's journal")
	if err == nil {
		d.say("With one file of evidence taken away, the restore is refused: %s.", refusal)
	}
	return cmp.Or(err, os.Rename(aside, last))
}

// knockBelowFloor calls as the version that the lost cluster had shut out.
func (d *drill) knockBelowFloor(ctx context.Context) error {
	floor := d.version
	defer func() { d.version = floor }()
	d.version--
	err := d.withClerk(ctx, 1, func(ctx context.Context, c *clerk, i int) error {
		_, _, err := c.insist(ctx, c.byKey(wire.Get, i))
		return err
	})
	if !errors.Is(err, memory.BelowFloor) {
		return cmp.Or(err, errors.New("the restored cluster serves a version below the floor"))
	}
	d.say("Version %d is still refused with below_floor.", d.version)
	return nil
}
