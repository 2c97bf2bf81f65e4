package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

// A Bench is a set of owners in a store, and all that is known of their records.
type Bench struct {
	// Config's Load and Warmup may be changed between measurements.
	Config
	// Slice, if not zero, cuts the measured time into parts of that length.
	Slice time.Duration
	// Enough, if set, is asked after each part, and ends the measurement early.
	Enough func() bool
	// OnStart and OnEnd, if set, are called at the two ends of each part, just before the servers' clocks are read.
	OnStart, OnEnd func()

	store    Store
	data     *data
	judge    *judge
	driver   *driver // makes the turns unless there are workers
	workers  []*worker
	unread   []bulletin // of theirs
	progress io.Writer
	faults   faults
	loaded   atomic.Int64
}

// Run loads new data into the store, warms up and measures. Wrong answers and
// failed calls are in the report; an error means that there was no measurement.
func Run(ctx context.Context, store Store, cfg Config, progress io.Writer) (*Report, error) {
	b, err := New(ctx, store, cfg, progress)
	if err != nil {
		return nil, err
	}
	return b.Measure(ctx)
}

// New puts new data into the store.
func New(ctx context.Context, store Store, cfg Config, progress io.Writer) (*Bench, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	b := &Bench{Config: cfg, store: store, data: newData(cfg.Data, time.Now()), progress: progress}
	b.judge = newJudge(b.data, &b.faults, cfg.CallersRank)
	b.driver = &driver{data: b.data, store: store, sleep: time.Sleep, observe: b.judge.observe, faults: &b.faults}
	if b.unjudged() {
		return b, nil
	}
	if err := b.eachOwner(ctx, "loading", b.loadOwner); err != nil {
		return nil, fmt.Errorf("loading: %w", err)
	}
	return b, nil
}

// unjudged reports whether the store makes up its answers.
func (b *Bench) unjudged() bool {
	_, madeUp := b.store.(interface{ MakesUpAnswers() })
	return madeUp
}

// Measure warms up and measures. Its report has the faults since the last one.
func (b *Bench) Measure(ctx context.Context) (*Report, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	if _, err := b.stretch(ctx, "warming up", b.Warmup); err != nil {
		return nil, err
	}
	b.judgeWorkers()
	measured, cpu, wrongBefore := outcome{Tally: newTally()}, CPU{Servers: map[string]float64{}, Unknown: []string{}}, b.faults.wrongSoFar()
	for left, slice := b.Duration, cmp.Or(b.Slice, b.Duration); left > 0; left -= slice {
		if err := b.measureSlice(ctx, min(left, slice), &measured, &cpu); err != nil {
			return nil, err
		}
		if b.Enough != nil && b.Enough() {
			break
		}
	}
	wrong := b.faults.wrongSoFar() - wrongBefore
	rollback, err := b.rekey(ctx)
	if err != nil {
		return nil, err
	}
	report := b.report(measured.Tally, wrong, measured.Took, cpu, rollback)
	b.faults = faults{}
	return report, nil
}

// measureSlice adds to the sums.
func (b *Bench) measureSlice(ctx context.Context, length time.Duration, sum *outcome, cpu *CPU) error {
	if b.OnStart != nil {
		b.OnStart()
	}
	before := b.store.CPUSeconds(ctx)
	slice, err := b.stretch(ctx, "measuring", length)
	if err != nil {
		return err
	}
	if b.OnEnd != nil {
		b.OnEnd()
	}
	cpu.add(before, b.store.CPUSeconds(ctx), slice.CPUSeconds)
	sum.Tally.merge(slice.Tally)
	sum.Took += max(slice.Took, length)
	b.judgeWorkers()
	return nil
}

// An outcome is what came of a stretch of turns.
type outcome struct {
	Tally      *tally
	Took       time.Duration
	CPUSeconds float64 // of the processes that made them
}

func (d *driver) measure(ctx context.Context, load Load) outcome {
	began, used := d.now(), host.CPUSeconds()
	tally := d.drive(ctx, load, nil)
	return outcome{tally, d.now() - began, host.CPUSeconds() - used}
}

func (b *Bench) stretch(ctx context.Context, title string, length time.Duration) (outcome, error) {
	load, began := b.Load, time.Now()
	if load.Duration = length; length == 0 {
		return outcome{}, nil
	}
	defer b.showProgress(func() string {
		return fmt.Sprintf("%s: %v of %v, %s", title, time.Since(began).Round(time.Second), length, &b.faults)
	})()
	if len(b.workers) > 0 {
		return b.measureWorkers(load)
	}
	b.driver.older = b.judge.older(0, 1)
	return b.driver.measure(ctx, load), ctx.Err()
}

// Owner returns the name of the owner with a rank; 0 is the busiest.
func (b *Bench) Owner(rank int) string { return b.data.names[rank] }

// showProgress writes a line every two seconds until it is stopped.
func (b *Bench) showProgress(line func() string) (stop func()) {
	done := make(chan struct{})
	go func() {
		for ticks := time.Tick(2 * time.Second); ; {
			select {
			case <-ticks:
				fmt.Fprintln(b.progress, line())
			case <-done:
				return
			}
		}
	}()
	return func() { done <- struct{}{} }
}
