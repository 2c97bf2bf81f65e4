package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// The shape day is three of the customer's 300 nodes, through a day at the peak.
//
// Turns come at their true rate, but the nodes hold fewer rows, and the day is shorter by the same factor.
// So there are as many turns to a row in a day as the customer has. Work that goes on all day is measured in
// an ordinary stretch. Each rarer chore is run once, to its end, beside the turns. What it adds to their cost
// is counted as often as it comes in a day.
const (
	customerRate     = 300 // turns a second, of 30,000
	customerRows     = 120e6
	customerRowBytes = 505
	customerReplicas = 62                        // on each node, by the default size of a shard for 60 GB on a disk of 150
	turnsPerErase    = 30_000 * 86_400 / 200_000 // of an owner
	rekeyedOneIn     = 24

	daily, weekly = 1.0, 1.0 / 7
)

// fitDay makes the turns' records live for one of the shape's days.
func (s *shape) fitDay() {
	data := s.data(0)
	const ofTurns = customerRate * 86_400 / customerRows // the share of all rows
	rows := float64(data.LastingRecords()) / (1 - ofTurns - 1.0/rekeyedOneIn)
	s.working, s.notes = int(rows*ofTurns), int(math.Round(rows/rekeyedOneIn/float64(s.owners)))
}

// A caretaker is a store that can go through a day.
type caretaker interface {
	// beginDay follows the load of the lasting records, and awaitDay that of the past.
	beginDay(context.Context, *trial) error
	awaitDay(context.Context, *trial) error
	// pauseDigests reports whether the store had any to pause.
	pauseDigests(context.Context, *trial) (bool, error)

	backUp(context.Context) error
	rekeyNotes(context.Context, *trial) error
	eraseOwner(ctx context.Context, owner string, namespaces []string) error
	// ownChores follow the others.
	ownChores(*trial) []chore
}

func (t *trial) beginDay(ctx context.Context) error {
	store, ok := t.store.(caretaker)
	if !ok {
		return errors.New("the shape day has no chores for this system")
	}
	if err := t.loadNotes(ctx); err != nil {
		return err
	}
	return store.beginDay(ctx, t)
}

// A chore is work that comes a few times a day at most.
type chore struct {
	name           string
	perDay         float64
	prepare, check func(context.Context) error // are not measured, and may be nil
	run            func(context.Context) error
}

// A cost is that of the clients and all servers.
type cost struct{ seconds, readBytes, writtenBytes float64 }

// plus adds another cost some number of times.
func (c cost) plus(times float64, other cost) cost {
	return cost{c.seconds + times*other.seconds, c.readBytes + times*other.readBytes, c.writtenBytes + times*other.writtenBytes}
}

// A stretch is some time of turns.
type stretch struct {
	*bench.Report
	cost    cost
	leaders string  // at its end
	peakMiB float64 // of the largest server, since its last start
}

func (s stretch) perTurn() cost { return cost{}.plus(1/s.Turns, s.cost) }

// measureDay is the case turn for the shape day.
func measureDay(ctx context.Context, t *trial) error {
	if t.system.bound {
		r, err := t.steady(ctx, warmup)
		if err == nil {
			t.score("turns per CPU-s", r.TurnsPerCPUSecond)
		}
		return err
	}
	store := t.store.(caretaker)
	if err := store.awaitDay(ctx, t); err != nil {
		return err
	}
	ordinary, err := t.measureStretch(ctx, "ordinary", t.Duration, nil)
	if err != nil {
		return err
	}
	quiet, err := t.measureQuiet(ctx, store, ordinary)
	if err != nil {
		return err
	}
	account := []entry{{name: "turns and expiry", perTurn: quiet.perTurn(), during: quiet}}
	if quiet != ordinary {
		hourly := ordinary.perTurn().plus(-1, quiet.perTurn())
		account = append(account, entry{name: "digests", perTurn: cost{}.plus(customerDigests, hourly), during: ordinary})
	}
	unmet := ordinary.Unmet
	for _, c := range t.chores(store) {
		busy, err := t.measureChore(ctx, c)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		once := busy.cost.plus(-busy.Turns, quiet.perTurn())
		account = append(account, entry{c.name, cost{}.plus(c.perDay/float64(t.shape.working), once), once.seconds, busy})
		if busy.Answered < 0.999 {
			unmet = append(unmet, "99.9% answered during "+c.name)
		}
	}
	t.noteDay(account, ordinary, unmet)
	return nil
}

// measureQuiet returns a stretch with no work but the turns' own, against which each chore is set.
func (t *trial) measureQuiet(ctx context.Context, store caretaker, ordinary stretch) (stretch, error) {
	paused, err := store.pauseDigests(ctx, t)
	if !paused || err != nil {
		return ordinary, err
	}
	if _, err := t.steady(ctx, warmup); err != nil {
		return stretch{}, err
	}
	return t.measureStretch(ctx, "quiet", t.Duration/2, nil)
}

func (t *trial) chores(store caretaker) []chore {
	rekey := func(ctx context.Context) error { return store.rekeyNotes(ctx, t) }
	return append([]chore{
		{name: "backup", perDay: daily, run: store.backUp},
		{name: "re-key", perDay: weekly, run: rekey, check: t.checkNotes},
		{name: "erases", perDay: daily, run: func(ctx context.Context) error { return t.eraseOwners(ctx, store) }},
	}, store.ownChores(t)...)
}

// eraseOwners makes a day's erases. It spares the busiest owners, whose sizes sway the figure.
func (t *trial) eraseOwners(ctx context.Context, store caretaker) error {
	random, spared := rand.New(rand.NewPCG(t.bench.Seed, 1)), t.shape.owners/10
	namespaces := append(append([]string{rekeyedNotes}, t.bench.Namespace...), t.bench.Lasting...)
	var erases errgroup.Group
	erases.SetLimit(4)
	for _, i := range random.Perm(t.shape.owners - spared)[:max(t.shape.working/turnsPerErase, 1)] {
		erases.Go(func() error {
			return t.bench.Wipe(ctx, spared+i, func(owner string) error { return store.eraseOwner(ctx, owner, namespaces) })
		})
	}
	return erases.Wait()
}

func (t *trial) measureChore(ctx context.Context, c chore) (busy stretch, err error) {
	if c.prepare != nil {
		if err := c.prepare(ctx); err != nil {
			return busy, err
		}
	}
	const patience = 10 * time.Minute
	busy, err = t.measureStretch(ctx, c.name, patience, c.run)
	if err == nil && c.check != nil {
		err = c.check(ctx)
	}
	return busy, err
}

// measureStretch makes turns for a time or, if there is work, until that has ended. The servers' clocks run throughout.
func (t *trial) measureStretch(ctx context.Context, name string, length time.Duration, work func(context.Context) error) (stretch, error) {
	t.say("  %s", name)
	defer t.profileThroughout(ctx, name)()
	before, cpuBefore := t.servers.read(), t.servers.totalCPUSeconds()
	working, stop := context.WithTimeout(ctx, length)
	defer stop()
	var done atomic.Bool
	var worker errgroup.Group
	if work != nil {
		worker.Go(func() error {
			defer done.Store(true)
			return work(working)
		})
	}
	t.bench.Slice, t.bench.Enough = 2*time.Second, done.Load
	r, err := t.measure(ctx, t.openLoop(t.shape.mix, t.shape.rate, length))
	t.bench.Slice, t.bench.Enough = 0, nil
	if err != nil {
		return stretch{}, err
	}
	var used usage
	used.add(before, t.servers.read())
	seconds := t.servers.totalCPUSeconds() - cpuBefore + r.CPU.Bench
	measured := stretch{r, cost{seconds, used.readBytes, used.writtenBytes}, t.leaders(ctx), t.servers.residentMiB("VmHWM")}
	return measured, worker.Wait()
}

// An entry is one line in the account of a day.
type entry struct {
	name        string
	perTurn     cost
	onceSeconds float64 // of CPU, for a chore
	during      stretch
}

func (t *trial) noteDay(account []entry, ordinary stretch, unmet []string) {
	var total cost
	table := &t.results.accounts
	fmt.Fprintf(table, "%s, a turn\tµs\tKB read\tKB written\tCPU-s once\tread p99, ms\tpeak MiB\tleaders\n", t.system.name)
	for _, e := range account {
		total = total.plus(1, e.perTurn)
		fmt.Fprintf(table, "  %s\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%s\n", e.name, 1e6*e.perTurn.seconds,
			e.perTurn.readBytes/1000, e.perTurn.writtenBytes/1000, e.onceSeconds, e.during.Read.P99, e.during.peakMiB, e.during.leaders)
	}
	fmt.Fprintf(table, "  all\t%.0f\t%.1f\t%.1f\t\t\t\t\n", 1e6*total.seconds, total.readBytes/1000, total.writtenBytes/1000)
	score := 1 / total.seconds
	if len(unmet) > 0 {
		t.say("    it would count with %s", strings.Join(unmet, " and "))
		if t.system.ours {
			score = 0
		}
	}
	t.score("turns per CPU-s", score)
	t.note("clients' µs a turn", 1e6*ordinary.CPU.Bench/ordinary.Turns)
	t.note("put p50, ms", ordinary.Put.P50)
	t.note("put p99, ms", ordinary.Put.P99)
}
