package drill

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
)

type drill struct {
	Options
	*narrator
	dir    string
	clock  clock
	rng    *rand.Rand // of releases; faults have their own
	abort  context.CancelCauseFunc
	ledger *ledger
	report *Report

	cluster    *dev.Cluster   // nil if the cluster is not the drill's own
	network    *network       // nil unless a fault needs it
	machines   []*dev.Process // its nodes, and the spares that may join
	backupKeys []string       // their files, the newest first
	draining   *dev.Process
	oldDisks   atomic.Int64 // rises before a store is copied, and again once the copy is in use
	addresses  []string
	gateway    string
	admin      *client.Client

	fleet      fleet
	workerLog  *os.File
	version    memory.Version // the app floor, or the version that it is about to reach
	newest     memory.Version // the highest that has been released
	releases   int
	storeFloor memory.Version // when the drill began

	rounds    int
	world     *workload.World // of this round
	incidents incidents       // likewise
}

// Run plays a drill and tells its story to out. The error is for a drill that
// could not begin or was interrupted; all else is in the report.
func Run(ctx context.Context, options Options, out io.Writer) (*Report, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	if options.OldBinary != "" && len(options.Faults) == 0 {
		options.Faults = upgradeFaults
	}
	dir, err := os.MkdirTemp(options.Dir, "lethe-drill-")
	if err != nil {
		return nil, err
	}
	d := &drill{
		Options: options, narrator: &narrator{out: out, began: time.Now()}, dir: dir, clock: newClock(),
		rng: rand.New(rand.NewPCG(options.Seed, 0)), report: &Report{Seed: options.Seed}, version: 1, newest: 1,
	}
	d.fleet.binary = cmp.Or(d.OldBinary, d.Binary)
	d.ledger, d.fleet.slots = &ledger{clock: d.clock}, make([]*member, d.Processes)

	playing, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	d.abort = abort
	err = errors.Join(d.play(playing), d.close())
	if ctx.Err() != nil || errors.Is(err, errUnfit) {
		return nil, errors.Join(cmp.Or(ctx.Err(), err), os.RemoveAll(dir))
	}
	if d.report.conclude(err, time.Since(d.began)); !d.report.Passed || d.Keep {
		d.report.Kept = dir
		return d.report, nil
	}
	return d.report, os.RemoveAll(dir)
}

func (d *drill) play(ctx context.Context) (err error) {
	if d.workerLog, err = os.Create(filepath.Join(d.dir, "workers.log")); err != nil {
		return err
	}
	if err := d.open(ctx); err != nil {
		return err
	}
	if err := d.learnStoreFloor(ctx); err != nil {
		return err
	}
	story := len(d.Faults) == 0 && d.cluster != nil
	switch {
	case d.Target != "":
		return d.round(ctx, d.loseUnderLoad)
	case d.OldBinary != "":
		err = d.round(ctx, d.playUpgrade)
	case !story:
		err = d.endure(ctx)
	case !d.Disaster:
		err = d.round(ctx, d.story)
	}
	if err == nil && (story || d.Disaster) {
		err = d.round(ctx, d.disaster)
	}
	for _, scene := range tamperScenes {
		if err == nil && chosen(d.Tamper, scene.name) {
			err = d.round(ctx, func(ctx context.Context) error { return scene.play(d, ctx) })
		}
	}
	if err == nil && chosen(d.Faults, repairFault) && d.OldBinary == "" {
		err = d.playRepair(ctx)
	}
	return err
}

// errBroken ends a drill early. The report says what broke.
var errBroken = errors.New("a promise was broken")

// round plays on fresh owners and judges what happened, even if the play failed.
func (d *drill) round(ctx context.Context, play func(context.Context) error) error {
	d.rounds++
	d.world, d.incidents.all = workload.New(d.workload()), nil
	err := play(ctx)
	d.fleet.kill() // none is left, unless the play failed
	if errors.Is(context.Cause(ctx), context.Canceled) {
		return ctx.Err()
	}
	err = cmp.Or(context.Cause(ctx), err)

	history := d.ledger.close()
	verdict := check.Judge(history, check.Options{Recovery: recovery, StoreFloor: d.storeFloor})
	d.report.judged.Add(verdict)
	err = errors.Join(err, d.report.addIncidents(d.incidents.all, outagesOf(history)))
	if verdict.Wrong() != nil {
		err = cmp.Or(err, errBroken)
	}
	if err != nil || d.Keep {
		return errors.Join(err, save(filepath.Join(d.dir, "history.json"), history))
	}
	return nil
}

// recovery is how long after a fault has healed its calls may still fail.
const recovery = 5 * time.Second

func (d *drill) workload() workload.Config {
	const keys = 50
	cfg := workload.Config{
		Seed: d.Seed, Owners: (d.Records + keys - 1) / keys, ValueBytes: 200,
		Adversarial: 0.3, Input: d.Input,
	}
	cfg.Keys = d.Records / max(cfg.Owners, 1)
	if d.rounds > 1 {
		cfg.Suffix = fmt.Sprintf("~%d", d.rounds)
	}
	return cfg
}

func save(path string, history *check.History) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(history), file.Close())
}

// inOrder runs steps until one fails.
func inOrder(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}
