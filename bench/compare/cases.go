package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// cases each measure something on a loaded cluster, and note their figures.
var cases = map[string]func(context.Context, *trial) error{
	"turn":   turn,
	"rate":   rate,
	"curve":  curve,
	"puts":   peakOf(mix{puts: 1}),
	"writes": peakOf(mix{lists: 2, gets: 1, puts: 6}),
	"search": search,
	"idle":   idle,

	"change":    letheOnly(change),
	"erase":     letheOnly(eraseWhileRead),
	"history":   letheOnly(history),
	"expiry":    letheOnly(expiry),
	"big-owner": letheOnly(bigOwner),
	"overload":  letheOnly(overload),
	"restart":   letheOnly(restart),
	"memory":    letheOnly(peakMemory),
	"text":      letheOnly(text),
}

// letheOnly is a case that holds Lethe to its own quiet figures.
func letheOnly(run func(context.Context, *trial, *lethe) error) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		if l, ok := t.store.(*lethe); ok {
			return run(ctx, t, l)
		}
		return nil
	}
}

// turn measures the number that matters, at the shape's rate. It is zero for a run
// that misses a condition, such as read p99 within 10 ms.
func turn(ctx context.Context, t *trial) error {
	r, err := t.steady(ctx, t.Duration)
	if err != nil {
		return err
	}
	if len(r.Unmet) == 0 {
		t.score("turns per CPU-s", r.TurnsPerCPUSecond)
	} else {
		t.score("turns per CPU-s", 0)
		fmt.Println("      it would count with", strings.Join(r.Unmet, " and "))
	}
	t.note("clients' µs a turn", 1e6*r.CPU.Bench/r.Turns)
	t.note("servers' µs a turn", 1e6*(r.CPU.Total-r.CPU.Bench)/r.Turns)
	for i, calls := range []bench.Calls{r.Read, r.Put, r.Turn} {
		if name := []string{"read", "put", "turn"}[i]; calls.Calls > 0 {
			t.note(name+" p50, ms", calls.P50)
			t.note(name+" p99, ms", calls.P99)
		}
	}
	if t.shape.mix == (mix{puts: 1}) {
		t.note("µs a put on each replica", 1e6*(r.CPU.Total-r.CPU.Bench)/r.Turns/replicas)
	}
	t.noteUsage(r)
	return nil
}

// probe is the length of a measurement that only looks for a load.
const probe = 1500 * time.Millisecond

// peak finds how many turns at once make a closed loop fastest, and returns its probe.
func (t *trial) peak(ctx context.Context, m mix) (best *bench.Report, _ error) {
	for _, calls := range []int{1000, 4000} {
		r, err := t.measure(ctx, t.closedLoop(m, calls/int(m.calls()), probe))
		switch {
		case err != nil:
			return nil, err
		case best != nil && overloaded(r) > 0:
			// These turns spin on refusals. They would understate the peak, and so
			// would the limit that they leave behind for a moment.
			sleep(ctx, 2*time.Second)
		case best == nil || r.TurnsPerSecond > 1.1*best.TurnsPerSecond: // more of them cost CPU, so they must earn it
			best = r
		}
	}
	if m == standardTurn {
		t.peakRate = best.TurnsPerSecond
	}
	return best, nil
}

// rate halves its way to the highest open loop whose figure would count.
func rate(ctx context.Context, t *trial) error {
	if t.system.kind == "null" {
		return nil
	}
	peak, err := t.peak(ctx, standardTurn)
	if err != nil {
		return err
	}
	highest := new(bench.Report)
	for low, step := 0.0, 0.55*peak.TurnsPerSecond; step > peak.TurnsPerSecond/32; step /= 2 {
		r, err := t.measure(ctx, t.openLoop(standardTurn, low+step, probe))
		if err != nil {
			return err
		}
		if len(r.Unmet) == 0 {
			highest, low = r, low+step
		}
	}
	t.score("turns/s with read p99 within 10 ms", highest.TurnsPerSecond)
	t.score("turns per CPU-s there", highest.TurnsPerCPUSecond)
	return nil
}

func peakOf(m mix) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		peak, err := t.peak(ctx, m)
		if err == nil {
			peak, err = t.measure(ctx, t.closedLoop(m, peak.Config.Concurrency, t.Duration))
		}
		if err != nil {
			return err
		}
		t.score("calls per CPU-s at peak", peak.TurnsPerCPUSecond*m.calls())
		t.score("calls/s at peak", peak.TurnsPerSecond*m.calls())
		return nil
	}
}

// curve measures read latency from a light load up to the peak.
func curve(ctx context.Context, t *trial) error {
	peak, err := t.peak(ctx, standardTurn)
	if err != nil {
		return err
	}
	var points []point
	for _, share := range []float64{0.1, 0.25, 0.4, 0.55, 0.7, 0.85, 1} {
		r, err := t.measure(ctx, t.openLoop(standardTurn, share*peak.TurnsPerSecond, t.Duration))
		if err != nil {
			return err
		}
		points = append(points, point{r.Config.Rate, r.Read.P99})
	}
	t.note("read p99 at a tenth of the peak, ms", points[0].p99)
	t.results.curves = append(t.results.curves, line{t.system.name, points})
	return nil
}
