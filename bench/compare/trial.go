package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/lanternway/lethe/internal/bench"
)

// A trial is one run of one system: a new cluster, new data, and each case in turn.
type trial struct {
	*options
	system  system
	results *results

	servers *servers
	store   bench.Store
	bench   *bench.Bench
	current string // the case

	loadRate float64 // records a second
	peakRate float64 // standard turns a second; 0 until measured
}

func (t *trial) run(ctx context.Context, seed uint64) error {
	dir, err := os.MkdirTemp(t.Dir, "lethe-compare-")
	if err != nil {
		return err
	}
	t.servers = &servers{command: t.system.command, dir: dir, cores: t.ServerCores, memoryMB: t.MemoryMB, pids: map[string]int{}}
	defer t.servers.close()
	if t.store, err = t.system.start(ctx, t.servers); err != nil {
		return err
	}

	began := time.Now()
	cfg := bench.Config{
		Owners: t.Owners, Records: t.Records, ValueBytes: 400, Namespace: []string{"bench"}, Skew: t.Skew, Seed: seed,
		Lists: 1, ListLimit: 20, Concurrency: 1, Duration: t.Duration,
	}
	if t.bench, err = bench.Load(ctx, t.store, cfg, io.Discard); err != nil {
		return err
	}
	t.loadRate = float64(t.Owners*t.Records) / time.Since(began).Seconds()
	if err := t.settle(ctx); err != nil {
		return err
	}
	fmt.Printf("  loaded %d records in %.1f s\n", t.Owners*t.Records, time.Since(began).Seconds())

	for _, t.current = range t.Case {
		fmt.Printf("  %s\n", t.current)
		if err := cases[t.current](ctx, t); err != nil {
			return fmt.Errorf("%s: %w%s", t.current, err, t.servers.lastWords())
		}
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

// A load is what one measurement asks of a system.
type load struct {
	mix
	rate    float64 // turns a second; 0 is a closed loop
	workers int
	length  time.Duration
}

// openLoop has workers enough that only a system which falls behind runs out of them.
func openLoop(m mix, rate float64, length time.Duration) load { return load{m, rate, 1024, length} }

// measure prints each measurement, also those that only look for a load. A wrong
// answer is an error.
func (t *trial) measure(ctx context.Context, l load) (*bench.Report, error) {
	b := t.bench
	b.Lists, b.Gets, b.Puts, b.Rate, b.Concurrency, b.Duration = l.lists, l.gets, l.puts, l.rate, l.workers, l.length
	if t.Profiles != "" && l.length >= t.Duration {
		defer t.profile(ctx, l.length)()
	}
	r, err := b.Measure(ctx)
	if err != nil {
		return nil, err
	}
	asked := fmt.Sprintf("%d workers", l.workers)
	if l.rate > 0 {
		asked = fmt.Sprintf("%.0f turns/s", l.rate)
	}
	fmt.Printf("    %14s %4.1f s: %6.0f turns/s, %5.0f per CPU-s (client %2.0f%%), read p50 %.2f p99 %.2f ms, put p99 %.1f ms, %.2f%% answered\n",
		asked, r.Seconds, r.TurnsPerSecond, r.TurnsPerCPUSecond, 100*r.CPU.Bench/r.CPU.Total, r.Read.P50, r.Read.P99, r.Put.P99, 100*r.Answered)
	for _, f := range r.Failures {
		fmt.Printf("      %d failed like this: %s\n", f.Calls, f.Example)
	}
	if len(r.CPU.Unknown) > 0 {
		return nil, fmt.Errorf("%v died", r.CPU.Unknown)
	}
	return r, r.Err()
}

// profile keeps the profiles of a case's last full measurement. Failing to is no
// reason to lose the measurement.
func (t *trial) profile(ctx context.Context, length time.Duration) (stop func()) {
	path := func(process string) string {
		return filepath.Join(t.Profiles, fmt.Sprintf("%s-%s-%s.pprof", t.system.name, t.current, process))
	}
	complain := func(err error) {
		if err != nil {
			fmt.Println("      no profile:", err)
		}
	}
	fetched := make(chan error, 1)
	if l, ok := t.store.(*lethe); ok {
		url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", l.profiler, max(1, length/time.Second))
		go func() { fetched <- download(ctx, url, path("node")) }()
	} else {
		close(fetched)
	}
	file, err := os.Create(path("client"))
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	complain(err)
	return func() {
		pprof.StopCPUProfile()
		file.Close()
		complain(<-fetched)
	}
}

func download(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, body, 0o644)
}
