package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// continuous is the loss of every node under load, with a continuous and encrypted target. The only backup is from
// before the fleet began. The fleet stops shortly before the loss, so the checker need forgive none of its
// writes. Scribes write on into it.
type continuous struct {
	*blow
	scribes []*scribe
	rekey   *wire.MigrationStatus // that is open

	until  check.Time // of the first restore; after the fleet's last call
	reach  check.Time // that the second has been promised
	lostAt check.Time
}

const (
	scribeCount = 16
	mayLose     = check.Time(10 * time.Second / time.Microsecond)
	clockError  = check.Time(100 * time.Millisecond / time.Microsecond) // all run on one machine
)

func (d *drill) giveBackupKey() error {
	path := filepath.Join(d.cluster.Dir, "backup.key")
	for _, node := range d.machines {
		node.Argv = append(node.Argv, "--backup-key="+path)
	}
	return os.WriteFile(path, []byte(vault.NewKey(host.Random).File()), 0o600)
}

func (d *drill) loseUnderLoad(ctx context.Context) error {
	d.heading("A continuous, encrypted target: split, move, re-key, lose every node under load, restore")
	c := &continuous{blow: &blow{drill: d, rng: d.rng, node: d.cluster.Nodes[0]}}
	return inOrder(ctx, d.load, c.setTarget, d.staff, d.deriveSome, c.commitRekey, c.writeIntoTheLoss,
		c.restoreUntil, c.restoreLatest, d.knockBelowFloor, d.staff, c.rollBackRekey, d.fleet.retire, d.epilogue, c.deleteBackups)
}

func (c *continuous) setTarget(ctx context.Context) error {
	if _, err := c.admin.SetBackupTarget(ctx, client.BackupTarget{Location: c.Target}); err != nil {
		return err
	}
	status, err := awaitBackups(ctx, c.admin, "the backup", func(b *client.Backups) bool { return b.State == client.NoTarget || lastIsComplete(b) })
	switch {
	case err != nil:
		return err
	case status.Key == "":
		return errors.New(*cmp.Or(status.Problem, new("the target is not encrypted")))
	}
	c.say("The backup holds %s, under key %s.", show.Count(status.Kept[0].Rows, "memory", "memories"), status.Key)
	return nil
}

func (c *continuous) commitRekey(ctx context.Context) error {
	rekey, err := c.moveRows(ctx, workload.Everything)
	if err == nil {
		err = inOrder(ctx, c.tell(c.splitShard), beat)
	}
	if err != nil {
		return err
	}
	return c.goForward(ctx, rekey)
}

func (c *continuous) tell(fault func(context.Context) (effect string, _ error)) func(context.Context) error {
	return func(ctx context.Context) error {
		effect, err := fault(ctx)
		if err == nil {
			c.say("Under load, %s.", effect)
		}
		return err
	}
}

func (c *continuous) writeIntoTheLoss(ctx context.Context) error {
	link, err := dial(ctx, client.Options{Nodes: c.addresses, Version: c.version, Process: "scribes"})
	if err != nil {
		return err
	}
	var all sync.WaitGroup
	writing, stop := context.WithCancel(ctx)
	for i := range uint64(scribeCount) {
		s := &scribe{owner: fmt.Sprint("scribe-", i)}
		c.scribes = append(c.scribes, s)
		all.Go(func() { s.write(writing, link, c.clock, rand.New(rand.NewPCG(c.Seed, i+1))) })
	}
	crash := func(ctx context.Context) error { return c.crashLeader(ctx, time.Second) }
	err = inOrder(ctx, c.openRekey, crash, c.tell(c.drainNode), c.tell(c.splitShard), c.endDrain, c.fleet.retire, c.markTime,
		c.forgetSome, c.shortenSome, beat, c.tell(c.splitShard), c.lose)
	stop()
	all.Wait()
	go link.Close() // it would wait to give its lease back
	return err
}

// openRekey starts one whose rows move for longer than the cluster will last.
func (c *continuous) openRekey(ctx context.Context) (err error) {
	c.newest++
	c.rekey, err = c.startRekey(ctx, c.newest, c.world.Records()/40+1, workload.Owners)
	return err
}

func (c *continuous) markTime(ctx context.Context) error {
	c.until = c.clock.now() + clockError
	return host.Sleep(ctx, between(0, 2*clockError))
}

func (c *continuous) lose(ctx context.Context) error {
	status, err := awaitBackups(ctx, c.admin, "the fleet's writes to reach the target", func(b *client.Backups) bool {
		return b.RestorableUntil != nil && check.Time(*b.RestorableUntil) > c.until
	})
	if err != nil {
		return err
	}
	if c.lostAt = c.clock.now(); c.lostAt > c.until+3*mayLose || len(status.Kept) > 1 {
		return fmt.Errorf("the target has fallen behind, or has had a gap: %s", wire.JSON(status))
	}
	c.reach = max(check.Time(*status.RestorableUntil), c.lostAt-mayLose)
	return kill(c.cluster.Processes()...)
}

func (c *continuous) restoreUntil(ctx context.Context) error {
	c.say("Every node is killed, %s after the fleet's last call, while %s write on.", seconds(between(c.until, c.lostAt)), count(scribeCount, "owner"))
	_, err := c.restore(ctx, client.RestoreOptions{Until: time.UnixMicro(int64(c.until)), Rehearsal: true}, c.until, c.until)
	return err
}

func (c *continuous) restoreLatest(ctx context.Context) error {
	if err := kill(c.cluster.Processes()...); err != nil {
		return err
	}
	lostFrom, err := c.restore(ctx, client.RestoreOptions{}, c.reach, c.clock.now())
	if err == nil {
		c.say("It lacks writes of the last %s. The status had allowed for %s.", seconds(between(lostFrom, c.lostAt)), seconds(between(c.reach, c.lostAt)))
	}
	return err
}

// restore returns when the first of the calls that it lacks was answered.
func (c *continuous) restore(ctx context.Context, options client.RestoreOptions, reach, until check.Time) (lostFrom check.Time, err error) {
	defer c.ledger.beginFault(check.Crash, "all")()
	defer c.ledger.beginFault(check.Restored, "")()
	if err := c.foundAnew(ctx); err != nil {
		return 0, err
	}
	restore, err := mustRestore(ctx, c.admin, c.Target, options)
	if err != nil {
		return 0, err
	}
	if last := check.Time(restore.LastWrite); last < c.until-mayLose || last > until || restore.GapFrom != 0 {
		return 0, fmt.Errorf("the restore misreports how far it went: %s", wire.JSON(restore))
	}
	c.say("A new cluster is restored until %s: %s", restore.LastWrite, show.Tally(restore.Tally))
	if _, err := c.readBack(ctx); err != nil {
		return 0, err
	}
	return c.judgeScribes(ctx, reach-clockError, until+clockError)
}

func (c *continuous) judgeScribes(ctx context.Context, reach, until check.Time) (lostFrom check.Time, _ error) {
	link, err := dial(ctx, client.Options{Nodes: c.addresses, Version: c.version, Process: "scribes"})
	if err != nil {
		return 0, err
	}
	defer link.Close()
	lostFrom = c.lostAt
	for _, s := range c.scribes {
		got, err := s.read(ctx, link)
		if err != nil {
			return 0, err
		}
		switch kept, err := s.judge(got, reach, until); {
		case err != nil:
			return 0, err
		case kept == 0 || s.calls[len(s.calls)-1].start < c.until:
			return 0, fmt.Errorf("a call of %s failed long before the loss", s.owner)
		case kept < len(s.calls):
			lostFrom = min(lostFrom, s.calls[kept].end)
		}
	}
	return lostFrom, nil
}

func (c *continuous) rollBackRekey(ctx context.Context) error {
	rekey, err := c.rollBack(ctx, c.rekey.Name, false)
	if err == nil {
		c.say("The fleet is at work there, and the open re-key is rolled back: %s restored.", count(rekey.Restored, "row"))
	}
	return err
}

// deleteBackups leaves nothing large at a target whose key goes with the drill.
func (c *continuous) deleteBackups(ctx context.Context) error {
	if _, err := c.admin.StopBackups(ctx, false); err != nil {
		return err
	}
	_, err := awaitBackups(ctx, c.admin, "the backups to be deleted", func(b *client.Backups) bool { return b.State == client.NoTarget })
	return err
}
