package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// A trial is one run of one system in one shape: a new cluster, new data, and each case in turn.
type trial struct {
	*options
	shape   shape
	system  system
	results *results

	servers *servers
	store   bench.Store // this process's client, for all but the turns
	bench   *bench.Bench
	current string // the case

	loadRate float64 // records a second
	peakRate float64 // standard turns a second; 0 until measured
}

// warmup fills caches, opens connections, and lets the first records expire.
const warmup = 4 * time.Second

func (t *trial) run(ctx context.Context, seed uint64) error {
	dir, err := os.MkdirTemp(t.Dir, "lethe-compare-")
	if err != nil {
		return err
	}
	t.servers = &servers{
		command: t.system.command, dir: dir, cores: t.ServerCores, memoryMB: t.shape.memoryMB, cgroup: t.Cgroup, pids: map[string]int{},
		measured: t.Duration, rate: t.shape.rate,
	}
	defer t.servers.close()
	if err := t.setUp(ctx, seed); err != nil {
		return fmt.Errorf("%w%s", err, t.servers.lastWords())
	}
	for _, t.current = range t.Case {
		fmt.Printf("  %s\n", t.current)
		if err := cases[t.current](ctx, t); err != nil {
			return fmt.Errorf("%s: %w%s", t.current, err, t.servers.lastWords())
		}
	}
	return nil
}

// setUp leaves the system in a steady state at the shape's rate.
func (t *trial) setUp(ctx context.Context, seed uint64) error {
	to, err := t.system.start(ctx, t.servers)
	if err != nil {
		return err
	}
	to.Processes, to.data = 1, t.shape.data(seed)
	to.ShortOfMemory = t.shape.memoryMB > 0
	if t.store, err = t.system.dial(ctx, to, t.servers); err != nil {
		return err
	}
	began, steady := time.Now(), t.openLoop(standardTurn, t.shape.rate, warmup)
	if t.bench, err = bench.New(ctx, t.store, bench.Config{Data: to.data, Load: steady, CallersRank: !t.system.ours}, io.Discard); err != nil {
		return err
	}
	t.loadRate, to.Processes = float64(t.bench.Loaded())/time.Since(began).Seconds(), t.shape.processes
	if t.bench.Loaded() > 0 {
		if err := t.loadPast(ctx); err != nil {
			return err
		}
		fmt.Printf("  loaded %d records in %.1f s; a replica's files have %d MiB\n", t.bench.Loaded(), time.Since(began).Seconds(), t.servers.fileBytes()/replicas>>20)
	}
	if store, ok := t.store.(maintainer); ok {
		if err := store.maintain(ctx, t.Duration); err != nil {
			return err
		}
	}
	if err := t.servers.limitMemory(ctx); err != nil {
		return err
	}
	if err := t.hire(to); err != nil { // last, since an idle process gives its heap back
		return err
	}
	_, err = t.measure(ctx, steady)
	return err
}

func (t *trial) loadPast(ctx context.Context) error {
	if err := t.settle(ctx); err != nil {
		return err
	}
	// Each batch is one owner's, and most owners have few records in the past.
	allowed := 3*time.Second + time.Duration((1.5*workingRecords+50*float64(t.shape.owners))/t.loadRate*float64(time.Second))
	if err := t.bench.LoadPast(ctx, allowed); err != nil || t.servers.shrink == nil {
		return err
	}
	t.servers.settle(ctx)
	return t.servers.shrink()
}

func (t *trial) settle(ctx context.Context) error {
	if store, ok := t.store.(tidier); ok {
		if err := store.tidy(ctx); err != nil {
			return err
		}
	}
	t.servers.settle(ctx)
	runtime.GC()
	return nil
}

// A mix is the calls of one turn.
type mix struct{ lists, gets, puts int }

var standardTurn = mix{6, 3, 1}

func (m mix) calls() float64 { return float64(m.lists + m.gets + m.puts) }

func (t *trial) closedLoop(m mix, turns int, length time.Duration) bench.Load {
	return bench.Load{Lists: m.lists, Gets: m.gets, Puts: m.puts, ListLimit: 20, Reads: t.shape.reads, Concurrency: turns, Duration: length}
}

// openLoop allows so many turns at once that only a system which falls behind reaches that.
func (t *trial) openLoop(m mix, rate float64, length time.Duration) bench.Load {
	load := t.closedLoop(m, max(1024, 64*t.shape.processes), length)
	load.Rate = rate
	return load
}

// measure prints each measurement, also those that only look for a load. A wrong
// answer is an error.
func (t *trial) measure(ctx context.Context, load bench.Load) (*bench.Report, error) {
	if t.bench.Load = load; t.current != "" && load.Duration >= t.Duration {
		defer t.profileNode(ctx, load.Duration)()
	}
	r, err := t.bench.Measure(ctx)
	if err != nil {
		return nil, err
	}
	asked := fmt.Sprintf("%d at once", load.Concurrency)
	if load.Rate > 0 {
		asked = fmt.Sprintf("%.0f turns/s", load.Rate)
	}
	fmt.Printf("    %14s %4.1f s: %6.0f turns/s, %5.0f per CPU-s (client %2.0f%%), read p50 %.2f p99 %.2f ms, put p50 %.1f p99 %.1f ms, %.2f%% answered\n",
		asked, r.Seconds, r.TurnsPerSecond, r.TurnsPerCPUSecond, 100*r.CPU.Bench/r.CPU.Total, r.Read.P50, r.Read.P99, r.Put.P50, r.Put.P99, 100*r.Answered)
	for _, f := range r.Failures {
		fmt.Printf("      %d failed like this: %s\n", f.Calls, f.Example)
	}
	if len(r.CPU.Unknown) > 0 {
		return nil, fmt.Errorf("%v died", r.CPU.Unknown)
	}
	return r, r.Err()
}
