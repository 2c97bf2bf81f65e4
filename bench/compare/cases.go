package main

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/bench"
)

// cases each measure something on a loaded cluster, and note their figures.
var cases = map[string]func(context.Context, *trial) error{
	"turn":   turn,
	"light":  light,
	"curve":  curve,
	"puts":   peakOf(mix{puts: 1}),
	"writes": peakOf(mix{lists: 2, gets: 1, puts: 6}),
	"search": search,
	"cold":   cold,

	"change":    letheOnly(change),
	"erase":     letheOnly(eraseWhileRead),
	"history":   letheOnly(history),
	"expiry":    letheOnly(expiry),
	"big-owner": letheOnly(bigOwner),
	"overload":  letheOnly(overload),
	"text":      letheOnly(text),
}

// letheOnly is a case that holds Lethe to its own quiet figures.
func letheOnly(run func(context.Context, *trial, *lethe) error) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		l, ok := t.store.(*lethe)
		if c, isCrowd := t.store.(*crowd); isCrowd {
			l, ok = c.lethe, true
		}
		if !ok {
			return nil
		}
		if t.peakRate == 0 {
			if _, err := t.peak(ctx, standardTurn); err != nil {
				return err
			}
		}
		return run(ctx, t, l)
	}
}

// probe is the length of a measurement that only looks for a load, and so warms up.
const probe = time.Second

// peak finds the number of workers with which a closed loop is fastest, and measures that.
func (t *trial) peak(ctx context.Context, m mix) (*bench.Report, error) {
	best, fastest := 0, 0.0
	for _, workers := range []int{64, 256, 1024, 4096} {
		r, err := t.measure(ctx, load{m, 0, workers, probe})
		if err != nil {
			return nil, err
		}
		if overloaded(r) > 0 {
			// These workers spin on refusals. They would understate the peak, and so
			// would the limit that they leave behind for a moment.
			sleep(ctx, 2*time.Second)
			break
		}
		if r.TurnsPerSecond > 1.1*fastest { // more workers cost CPU, so they must earn it
			best, fastest = workers, r.TurnsPerSecond
		}
	}
	r, err := t.measure(ctx, load{m, 0, best, t.Duration})
	if err == nil && m == standardTurn {
		t.peakRate = r.TurnsPerSecond
	}
	return r, err
}

// highest steps down from the peak to the first open loop whose figure counts. It
// returns an empty report if there is none.
func (t *trial) highest(ctx context.Context, peak float64) (*bench.Report, error) {
steps:
	for _, share := range []float64{0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3, 0.2, 0.1} {
		var r *bench.Report
		for _, length := range []time.Duration{probe, t.Duration} {
			var err error
			if r, err = t.measure(ctx, openLoop(standardTurn, share*peak, length)); err != nil {
				return nil, err
			}
			if len(r.Unmet) > 0 {
				continue steps
			}
		}
		return r, nil
	}
	return &bench.Report{}, nil
}

// turn measures the standard turn: the number that matters, and the highest rates.
func turn(ctx context.Context, t *trial) error {
	peak, err := t.peak(ctx, standardTurn)
	if err != nil {
		return err
	}
	counted, err := t.highest(ctx, peak.TurnsPerSecond)
	if err != nil {
		return err
	}
	t.score("turns per CPU-s, read p99 within 10 ms", counted.TurnsPerCPUSecond)
	t.score("turns/s, read p99 within 10 ms", counted.TurnsPerSecond)
	t.score("turns per CPU-s at peak", peak.TurnsPerCPUSecond)
	t.score("turns/s at peak", peak.TurnsPerSecond)
	return nil
}

// light measures a load too thin for anything to be batched.
func light(ctx context.Context, t *trial) error {
	r, err := t.measure(ctx, openLoop(standardTurn, 200, t.Duration))
	if err != nil {
		return err
	}
	t.score("turns per CPU-s", r.TurnsPerCPUSecond)
	t.note("read p50, ms", r.Read.P50)
	t.note("read p99, ms", r.Read.P99)
	return nil
}

func peakOf(m mix) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		peak, err := t.peak(ctx, m)
		if err != nil {
			return err
		}
		t.score("calls/s at peak", peak.TurnsPerSecond*m.calls())
		t.score("calls per CPU-s at peak", peak.TurnsPerCPUSecond*m.calls())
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
		r, err := t.measure(ctx, openLoop(standardTurn, share*peak.TurnsPerSecond, t.Duration))
		if err != nil {
			return err
		}
		points = append(points, point{r.Config.Rate, r.Read.P99})
	}
	t.note("read p99 at a tenth of the peak, ms", points[0].p99)
	t.results.curves = append(t.results.curves, line{t.system.name, points})
	return nil
}
