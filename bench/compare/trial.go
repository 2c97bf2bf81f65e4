package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// A trial is one run of one system in one shape: a new cluster, new data, and each case in turn.
type trial struct {
	*options
	shape   shape
	system  system
	results *results
	rota    *rota // of all systems' trials in this run

	servers *servers
	store   bench.Store // this process's client, for all but the turns
	bench   *bench.Bench
	current string // the case

	used     usage   // in the last measurement
	peakRate float64 // standard turns a second; 0 until measured
}

// warmup fills caches, opens connections, and lets the first records expire.
const warmup = 4 * time.Second

func (t *trial) run(ctx context.Context, seed uint64) error {
	return t.withServers(func() error { return t.runCases(ctx, seed) })
}

// withServers gives the trial a place for its servers, and ends them after the work.
func (t *trial) withServers(work func() error) error {
	dir, err := os.MkdirTemp(t.Dir, "lethe-compare-")
	if err != nil {
		return err
	}
	t.servers = &servers{
		command: t.system.command, dir: dir, cores: t.ServerCores, memoryMB: t.shape.memoryMB, cgroup: t.Cgroup, pids: map[string]int{},
		measured: t.Duration, rate: t.shape.rate, day: t.shape.day, secure: t.Secure || t.system.secure,
	}
	defer t.servers.close()
	defer t.rota.yield() // the others' last slices come first
	if err := work(); err != nil {
		err = errors.Join(err, t.servers.deaths())
		t.say("failed: %v%s", err, t.servers.lastWords())
		return err
	}
	return nil
}

func (t *trial) say(format string, args ...any) {
	fmt.Printf("  %-15s %s\n", t.system.name, fmt.Sprintf(format, args...))
}

func (t *trial) runCase(ctx context.Context, name string) error {
	t.rota.yield()
	t.say("%s", name)
	t.current = name
	defer func() { t.current = "" }()
	if err := cases[name](ctx, t); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (t *trial) runCases(ctx context.Context, seed uint64) error {
	to, err := t.load(ctx, seed)
	busy := slices.DeleteFunc(slices.Clone(t.Case), func(name string) bool { return name == "idle" })
	if err == nil && len(busy) < len(t.Case) {
		err = t.runCase(ctx, "idle")
	}
	if err == nil && len(busy) > 0 {
		err = t.reachSteadyState(ctx, to)
	}
	for i := 0; i < len(busy) && err == nil; i++ {
		err = t.runCase(ctx, busy[i])
	}
	return err
}

// load starts the system, and gives it the lasting records. If they will not fit in memory,
// the servers have no limit yet and borrow the clients' cores, or it would take far longer.
func (t *trial) load(ctx context.Context, seed uint64) (to target, err error) {
	if t.shape.memoryMB > 0 {
		t.servers.cores += "," + t.ClientCores
	}
	if to, err = t.system.start(ctx, t.servers); err != nil {
		return to, err
	}
	to.Processes, to.data = 1, t.shape.data(seed)
	to.ShortOfMemory = t.shape.memoryMB > 0
	if t.store, err = t.system.dial(ctx, to, t.servers); err != nil {
		return to, err
	}
	defer t.stage("loaded the lasting records")()
	config := bench.Config{Data: to.data, Load: t.openLoop(t.shape.mix, t.shape.rate, warmup), CallersRank: !t.system.ours}
	if t.bench, err = bench.New(ctx, t.store, config, io.Discard); err != nil {
		return to, err
	}
	t.watchSlices(ctx)
	if t.shape.day && !t.system.bound {
		if err := t.beginDay(ctx); err != nil {
			return to, err
		}
	}
	if err := t.settle(ctx); err != nil || !to.ShortOfMemory {
		return to, err
	}
	if err := t.servers.pinTo(t.ServerCores); err != nil || t.servers.nodes == nil {
		return to, err
	}
	return to, t.servers.restartNodes(ctx)
}

// watchSlices has each slice wait for its turn. The servers' clocks run on until they have done what the slice left them.
func (t *trial) watchSlices(ctx context.Context) {
	var before reading
	t.bench.OnStart = func() {
		if t.bench.Slice > 0 {
			t.rota.yield()
		}
		before = t.servers.read()
	}
	t.bench.OnEnd = func() {
		if t.bench.Slice > 0 && !t.shape.day { // whose chores go on between slices
			t.servers.awaitIdle(ctx)
		}
		t.used.add(before, t.servers.read())
	}
}

// stage prints how long a step took, unless it loaded nothing.
func (t *trial) stage(what string) (done func()) {
	began := time.Now()
	return func() {
		if t.bench != nil && t.bench.Loaded() > 0 {
			t.say("%s in %.1f s: %d so far, in %.0f MiB a replica", what, time.Since(began).Seconds(), t.bench.Loaded(), t.servers.fileBytes()/replicas/(1<<20))
		}
	}
}

// reachSteadyState leaves the system as if it had long been taking the shape's turns.
// Nothing empties its write buffers after the past has filled them.
func (t *trial) reachSteadyState(ctx context.Context, to target) error {
	t.rota.yield()
	if err := t.loadPast(ctx); err != nil {
		return err
	}
	if err := t.servers.limitMemory(ctx); err != nil {
		return err
	}
	t.rota.yield()
	to.Processes = t.shape.processes
	if err := t.hire(to); err != nil { // last, since an idle process gives its heap back
		return err
	}
	if to.ShortOfMemory && !t.system.bound { // the caches still hold the end of the load
		if _, err := t.measure(ctx, t.closedLoop(t.shape.mix, t.shape.processes, 2*warmup)); err != nil {
			return err
		}
	}
	_, err := t.steady(ctx, warmup)
	return err
}

func (t *trial) loadPast(ctx context.Context) error {
	if t.system.bound {
		return nil
	}
	done := t.stage("loaded the past")
	if err := t.bench.LoadPast(ctx, warmup); err != nil {
		return err
	}
	t.servers.settle(ctx) // or the measurement would pay for a backlog that only the load's speed made
	done()
	if store, ok := t.store.(maintainer); ok {
		return store.maintain(ctx, t.Duration)
	}
	return nil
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

// sideBySide measures in slices, which alternate with the other systems'. So all see the same moods of the machine.
// A profile needs its time in one piece, and a system that is short of memory runs alone.
func (t *trial) sideBySide(ctx context.Context, load bench.Load) (*bench.Report, error) {
	if t.Profiles == "" && t.shape.memoryMB == 0 {
		t.bench.Slice = t.Slice
		defer func() { t.bench.Slice = 0 }()
	}
	return t.measure(ctx, load)
}

// measure prints each measurement, also those that only look for a load. A wrong
// answer is an error.
func (t *trial) measure(ctx context.Context, load bench.Load) (*bench.Report, error) {
	if t.bench.Load = load; t.current != "" && !t.shape.day && load.Duration >= t.Duration {
		defer t.profileNode(ctx, load.Duration)()
	}
	t.used = usage{}
	r, err := t.bench.Measure(ctx)
	if err != nil {
		return nil, err
	}
	asked := fmt.Sprintf("%d at once", load.Concurrency)
	if load.Rate > 0 {
		asked = fmt.Sprintf("%.0f turns/s", load.Rate)
	}
	t.say("%16s %4.1f s: %6.0f turns/s, %5.0f per CPU-s (client %2.0f%%), read p50 %.2f p99 %.2f ms, put p50 %.1f p99 %.1f ms, %.2f%% answered",
		asked, r.Seconds, r.TurnsPerSecond, r.TurnsPerCPUSecond, 100*r.CPU.Bench/r.CPU.Total, r.Read.P50, r.Read.P99, r.Put.P50, r.Put.P99, 100*r.Answered)
	for _, f := range r.Failures {
		t.say("    %d failed like this: %s", f.Calls, f.Example)
	}
	if len(r.CPU.Unknown) > 0 {
		return nil, fmt.Errorf("%v died", r.CPU.Unknown)
	}
	return r, r.Err()
}
