package main

import (
	"context"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// cases each measure something on a loaded cluster, and note their figures.
var cases = map[string]func(context.Context, *trial) error{
	"turn":      turn,
	"rate":      rate,
	"curve":     curve,
	"puts":      peakOf(mix{puts: 1}),
	"writes":    peakOf(mix{lists: 2, gets: 1, puts: 6}),
	"search":    search,
	"recall":    recall,
	"returning": returning,
	"idle":      idle,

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

// turn measures the number that matters. If a run misses a condition, such as read p99
// within 10 ms, Lethe scores zero. A peer keeps its figure, or the ratio would flatter Lethe.
func turn(ctx context.Context, t *trial) error {
	if t.shape.day {
		return measureDay(ctx, t)
	}
	rate := t.shape.rate
	if t.shape.share > 0 {
		highest, err := t.highestRate(ctx)
		if err != nil {
			return err
		}
		rate = max(1, t.shape.share*highest.TurnsPerSecond)
		t.note("turns/s", rate)
		t.rota.yield()
	}
	r, err := t.sideBySide(ctx, t.openLoop(t.shape.mix, rate, t.Duration))
	if err != nil {
		return err
	}
	if len(r.Unmet) > 0 {
		if t.say("    it would count with %s", strings.Join(r.Unmet, " and ")); t.system.ours {
			r.TurnsPerCPUSecond = 0
		}
	}
	t.score("turns per CPU-s", r.TurnsPerCPUSecond)
	if leaders := t.leaders(ctx); leaders != "" {
		t.say("    shards that each node leads: %s", leaders)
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

func rate(ctx context.Context, t *trial) error {
	if t.system.bound {
		return nil
	}
	highest, err := t.highestRate(ctx)
	if err == nil {
		t.score("turns/s with read p99 within 10 ms", highest.TurnsPerSecond)
		t.score("turns per CPU-s there", highest.TurnsPerCPUSecond)
	}
	return err
}

// highestRate halves its way to the highest open loop whose figure would count.
func (t *trial) highestRate(ctx context.Context) (*bench.Report, error) {
	peak, err := t.peak(ctx, standardTurn)
	if err != nil {
		return nil, err
	}
	highest := new(bench.Report)
	for low, step := 0.0, 0.55*peak.TurnsPerSecond; step > peak.TurnsPerSecond/32; step /= 2 {
		r, err := t.measure(ctx, t.openLoop(standardTurn, low+step, probe))
		if err != nil {
			return nil, err
		}
		if len(r.Unmet) == 0 {
			highest, low = r, low+step
		}
	}
	return highest, nil
}

func peakOf(m mix) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		peak, err := t.peak(ctx, m)
		if err == nil {
			t.rota.yield()
			peak, err = t.sideBySide(ctx, t.closedLoop(m, peak.Config.Concurrency, t.Duration))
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
