package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// steady measures the shape's turns at its rate, with other work beside them.
func (t *trial) steady(ctx context.Context, length time.Duration, beside ...func() error) (*bench.Report, error) {
	var group errgroup.Group
	for _, work := range beside {
		group.Go(work)
	}
	r, err := t.measure(ctx, t.openLoop(t.shape.mix, t.shape.rate, length))
	return r, errors.Join(err, group.Wait())
}

// latencies are in milliseconds, lowest first.
type latencies []float64

func (l latencies) percentile(p int) float64 { return l[(len(l)-1)*p/100] }

// repeat makes a call at even intervals, whether or not the last has returned,
// and times each from its start.
func repeat(ctx context.Context, every, length time.Duration, took *latencies, call func(i int) error) error {
	var mu sync.Mutex
	calls, failed := errgroup.WithContext(ctx)
	began := time.Now()
	for i := 0; i < max(1, int(length/every)) && sleep(failed, time.Until(began.Add(time.Duration(i)*every))); i++ {
		calls.Go(func() error {
			began := time.Now()
			err := call(i)
			ms := millisecondsSince(began)
			mu.Lock()
			defer mu.Unlock()
			*took = append(*took, ms)
			return err
		})
	}
	err := calls.Wait()
	slices.Sort(*took)
	return cmp.Or(err, ctx.Err())
}

func millisecondsSince(t time.Time) float64 { return time.Since(t).Seconds() * 1000 }

// poll repeats a question until the answer is yes.
func poll(ctx context.Context, done func() (bool, error)) error {
	for {
		if done, err := done(); done || err != nil {
			return err
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

const eraseEvery = 10 * time.Millisecond

// erasing returns work that erases from the busiest owners in turn: one time in ten
// a namespace, and otherwise a key. The bench's records lie in another namespace.
func (t *trial) erasing(ctx context.Context, l *lethe, owners int, took *latencies) func() error {
	return func() error {
		return repeat(ctx, eraseEvery, t.Duration, took, func(i int) (err error) {
			owner, namespace := t.bench.Owner(i%min(owners, t.shape.owners)), []string{"scratch"}
			if i%10 == 9 {
				_, err = l.Client.EraseNamespace(ctx, owner, namespace)
			} else {
				_, err = l.Client.EraseKey(ctx, client.EraseKeyRequest{Owner: owner, Namespace: namespace, Key: fmt.Sprint(i)})
			}
			return err
		})
	}
}

// eraseWhileRead times erases, which wait until the owner's reads have lapsed.
func eraseWhileRead(ctx context.Context, t *trial, l *lethe) error {
	var took latencies
	if _, err := t.steady(ctx, t.Duration, t.erasing(ctx, l, 11, &took)); err != nil {
		return err
	}
	t.note("p50, ms", took.percentile(50))
	t.note("p99, ms", took.percentile(99))
	return nil
}

// change measures while the floor rises, every record is being re-keyed, and erases
// land. It then rolls the re-key back.
func change(ctx context.Context, t *trial, l *lethe) error {
	quiet, err := t.steady(ctx, t.Duration)
	if err != nil {
		return err
	}
	old, err := l.dial(ctx, benchVersion-1)
	if err != nil {
		return err
	}
	if _, err := old.List(ctx, client.ListRequest{Owner: t.bench.Owner(0)}); err != nil { // takes a lease
		return err
	}
	rollOut := func() error {
		return poll(ctx, func() (bool, error) {
			floor, err := l.Client.RaiseFloor(ctx, client.AppFleet, benchVersion, false)
			return err == nil && floor.State == client.Raised, errors.Join(err, old.Close())
		})
	}

	migration := client.Migration{
		Name: "compare", Version: benchVersion + 1, Fields: map[string]string{"text": "content"},
		From: client.Pattern{Namespace: &t.bench.Namespace}, To: client.Pattern{Namespace: &[]string{"rekeyed"}},
	}
	var before *client.MigrationStatus
	err = poll(ctx, func() (_ bool, err error) {
		before, err = l.Client.StartMigration(ctx, migration, client.MigrationOptions{RowsPerSecond: t.RekeyRate})
		return err == nil && before.State != client.Preparing, err
	})
	if err != nil {
		return err
	}
	var erases latencies
	busy, err := t.steady(ctx, t.Duration, rollOut, t.erasing(ctx, l, t.shape.owners, &erases))
	if err != nil {
		return err
	}
	after, err := l.Client.Migration(ctx, migration.Name)
	if err != nil {
		return err
	}
	if after.State != client.Moving {
		return fmt.Errorf("the re-key was %s at the end of the measurement; load more records", after.State)
	}
	t.note("share of the quiet turns per CPU-s", busy.TurnsPerCPUSecond/quiet.TurnsPerCPUSecond)
	t.note("quiet read p99, ms", quiet.Read.P99)
	t.note("read p99, ms", busy.Read.P99)
	t.note("erase p99, ms", erases.percentile(99))
	t.note("rows moved a second", float64(after.Moved-before.Moved)/busy.Seconds)
	return poll(ctx, func() (bool, error) {
		status, err := l.Client.RollBackMigration(ctx, migration.Name, false)
		return err == nil && status.State == client.RolledBack, err
	})
}

// overload offers three times the peak, from as many callers as a large fleet has.
func overload(ctx context.Context, t *trial, _ *lethe) error {
	if _, err := t.peak(ctx, standardTurn); err != nil {
		return err
	}
	flood := t.closedLoop(standardTurn, 5000, t.Duration)
	flood.Rate = 3 * t.peakRate
	before := t.servers.residentMiB("VmRSS")
	most := before
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for sleep(watching, 100*time.Millisecond) {
			most = max(most, t.servers.residentMiB("VmRSS"))
		}
	})
	r, err := t.measure(ctx, flood)
	stop()
	watcher.Wait()
	if err != nil {
		return err
	}
	t.note("share of the peak served", r.TurnsPerSecond/t.peakRate)
	t.note("share of calls refused as overloaded", float64(overloaded(r))/float64(r.Read.Calls+r.Put.Calls))
	t.note("share of the peak's puts served", float64(r.Put.Answered)/r.Seconds/t.peakRate)
	t.note("read p50, refusals included, ms", r.Read.P50)
	t.note("largest node before, MiB", before)
	t.note("largest node meanwhile, MiB", most)
	return nil
}

// overloaded returns how many calls were refused as overloaded.
func overloaded(r *bench.Report) int64 {
	for _, f := range r.Failures {
		if f.Code == client.ErrOverloaded {
			return f.Calls
		}
	}
	return 0
}
