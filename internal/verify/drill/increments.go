package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// A loss is that of every node, under load and with a re-key open. The only backup is from before the fleet began, so all
// else must come from its increments. The fleet stops before the first time that is restored, so the checker need forgive
// none of its writes. Scribes write on into the loss.
type loss struct {
	*blow
	scribes []*scribe
	rekey   *wire.MigrationStatus // that is open

	marks  []check.Time // to restore until
	lostAt check.Time
}

const (
	scribeCount = 16
	mayLose     = check.Time(10 * time.Second / time.Microsecond)
	clockError  = check.Time(100 * time.Millisecond / time.Microsecond) // all run on one machine
)

func (d *drill) loseUnderLoad(ctx context.Context) error {
	d.heading("Split, re-key, lose every node under load, restore to three times")
	l := &loss{blow: &blow{drill: d, rng: d.rng, node: d.cluster.Nodes[0]}}
	return inOrder(ctx, d.load, l.setTarget, d.staff, d.deriveSome, l.commitRekey, l.writeIntoTheLoss,
		l.restoreUntilMarks, l.restoreLatest, d.knockBelowFloor, d.staff, l.rollBackRekey, d.fleet.retire, d.epilogue, l.deleteBackups)
}

// deleteBackups leaves nothing large at a target whose key goes with the drill.
func (l *loss) deleteBackups(ctx context.Context) error {
	if _, err := l.admin.StopBackups(ctx, false); err != nil {
		return err
	}
	_, err := awaitBackups(ctx, l.admin, "the backups to be deleted", func(b *client.Backups) bool { return b.State == client.NoTarget })
	return err
}

func (l *loss) setTarget(ctx context.Context) error {
	if _, err := l.admin.SetBackupTarget(ctx, client.BackupTarget{Location: l.Target}); err != nil {
		return err
	}
	status, err := awaitBackups(ctx, l.admin, "the backup", func(b *client.Backups) bool { return b.State == client.NoTarget || lastIsComplete(b) })
	switch {
	case err != nil:
		return err
	case status.Key == "":
		return errors.New(*cmp.Or(status.Problem, new("the target is not encrypted")))
	}
	l.say("The only backup holds %s.", show.Count(status.Kept[0].Rows, "memory", "memories"))
	return nil
}

func (l *loss) commitRekey(ctx context.Context) error {
	rekey, err := l.moveRows(ctx, workload.Everything)
	if err == nil {
		err = inOrder(ctx, l.split, beat)
	}
	if err != nil {
		return err
	}
	return l.goForward(ctx, rekey)
}

func (l *loss) split(ctx context.Context) error {
	effect, err := l.splitShard(ctx)
	if err == nil {
		l.say("Under load, %s.", effect)
	}
	return err
}

func (l *loss) writeIntoTheLoss(ctx context.Context) error {
	link, err := dial(ctx, client.Options{Nodes: l.addresses, Version: l.version, Process: "scribes"})
	if err != nil {
		return err
	}
	var all sync.WaitGroup
	writing, stop := context.WithCancel(ctx)
	for i := range uint64(scribeCount) {
		s := &scribe{owner: fmt.Sprint("scribe-", i)}
		l.scribes = append(l.scribes, s)
		all.Go(func() { s.write(writing, link, l.clock, rand.New(rand.NewPCG(l.Seed, i+1))) })
	}
	crash := func(ctx context.Context) error { return l.crashLeader(ctx, time.Second) }
	err = inOrder(ctx, l.openRekey, crash, l.split, l.fleet.retire, l.markTime, l.forgetSome, l.shortenSome, beat, l.markTime, l.split, l.lose)
	stop()
	all.Wait()
	go link.Close() // it would wait to give its lease back
	return err
}

// openRekey starts one whose rows move for longer than the cluster will last.
func (l *loss) openRekey(ctx context.Context) (err error) {
	l.newest++
	l.rekey, err = l.startRekey(ctx, l.newest, l.world.Records()/40+1, workload.Owners)
	return err
}

func (l *loss) markTime(ctx context.Context) error {
	l.marks = append(l.marks, l.clock.now()+clockError)
	return host.Sleep(ctx, between(0, 2*clockError))
}

// lose asks nothing first, but waits until the last mark is as old as a write that may be lost.
func (l *loss) lose(ctx context.Context) error {
	if err := host.Sleep(ctx, between(l.clock.now(), l.marks[len(l.marks)-1]+mayLose)); err != nil {
		return err
	}
	l.lostAt = l.clock.now()
	l.say("Every node is killed, while %s write on.", count(scribeCount, "owner"))
	return kill(l.cluster.Processes()...)
}

func (l *loss) restoreUntilMarks(ctx context.Context) error {
	for _, mark := range l.marks {
		if _, err := l.restore(ctx, client.RestoreOptions{Until: time.UnixMicro(int64(mark)), Rehearsal: true}, mark, mark); err != nil {
			return err
		}
		if err := kill(l.cluster.Processes()...); err != nil {
			return err
		}
	}
	return nil
}

func (l *loss) restoreLatest(ctx context.Context) error {
	lostFrom, err := l.restore(ctx, client.RestoreOptions{LostAt: time.UnixMicro(int64(l.lostAt))}, l.lostAt-mayLose, l.clock.now())
	if err == nil {
		l.say("It lacks confirmed writes of the last %s before the loss.", seconds(between(lostFrom, l.lostAt)))
	}
	return err
}

// restore wants the calls before one time, and none after another. It returns when the first of those that it lacks was answered.
func (l *loss) restore(ctx context.Context, options client.RestoreOptions, reach, until check.Time) (lostFrom check.Time, err error) {
	defer l.ledger.beginFault(check.Crash, "all")()
	defer l.ledger.beginFault(check.Restored, "")()
	if err := l.foundAnew(ctx); err != nil {
		return 0, err
	}
	restore, err := mustRestore(ctx, l.admin, l.Target, options)
	if err != nil {
		return 0, err
	}
	if last := check.Time(restore.LastWrite); last < reach-mayLose || last > until || restore.Lacks != nil {
		return 0, fmt.Errorf("the restore has a gap, or misreports how far it went: %s", wire.JSON(restore))
	}
	l.say("A new cluster is restored until %s: %s", restore.LastWrite, show.Tally(restore.Tally))
	if _, err := l.readBack(ctx); err != nil {
		return 0, err
	}
	return l.judgeScribes(ctx, max(reach, check.Time(restore.LastWrite))-clockError, until+clockError)
}

func (l *loss) judgeScribes(ctx context.Context, reach, until check.Time) (lostFrom check.Time, _ error) {
	link, err := dial(ctx, client.Options{Nodes: l.addresses, Version: l.version, Process: "scribes"})
	if err != nil {
		return 0, err
	}
	defer link.Close()
	lostFrom = l.lostAt
	for _, s := range l.scribes {
		got, err := s.read(ctx, link)
		if err != nil {
			return 0, err
		}
		switch kept, err := s.judge(got, reach, until); {
		case err != nil:
			return 0, err
		case kept == 0 || s.calls[len(s.calls)-1].start < l.marks[len(l.marks)-1]:
			return 0, fmt.Errorf("a call of %s failed long before the loss", s.owner)
		case kept < len(s.calls):
			lostFrom = min(lostFrom, s.calls[kept].end)
		}
	}
	return lostFrom, nil
}

func (l *loss) rollBackRekey(ctx context.Context) error {
	rekey, err := l.rollBack(ctx, l.rekey.Name, false)
	if err == nil {
		l.say("The fleet is at work there, and the open re-key is rolled back: %s restored.", count(rekey.Restored, "row"))
	}
	return err
}
