package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/clock"
	"github.com/lanternway/lethe/internal/wire"
)

// A stopwatch is a process's elapsed clock, which has its own zero and rate.
type stopwatch struct {
	zero time.Duration
	ppm  int // how much faster than true time it runs
}

func (w *world) newStopwatch() stopwatch {
	return stopwatch{zero: w.now - w.anyScale(time.Millisecond, time.Hour), ppm: w.IntN(101) - 50}
}

func (s stopwatch) read(now time.Duration) time.Duration {
	return now - s.zero + (now-s.zero)*time.Duration(s.ppm)/1e6
}

// soundSkew draws a clock's error, often the greatest allowed.
func (w *world) soundSkew() time.Duration {
	return pick(w.dice, -clock.MaxError, clock.MaxError, w.between(-clock.MaxError, clock.MaxError))
}

func (w *world) stepClock(m *machine) bool {
	m.skew = w.soundSkew()
	return true
}

// swingClocks takes the agreed present as far ahead as it can be, and then as far
// back. What has expired at the first look must not be there at the second.
func (w *world) swingClocks(*machine) bool {
	const untilAgreed = 250 * time.Millisecond
	for _, skew := range []time.Duration{clock.MaxError, -clock.MaxError} {
		for _, m := range w.machines {
			if m.skew.Abs() <= clock.MaxError {
				m.skew = skew
			}
		}
		w.sleep(w.withinStorm(untilAgreed))
		for _, shard := range w.operator.Map().Shards {
			for _, id := range shard.Replicas {
				w.inspect(w.machines[id-1], shard.ID)
			}
		}
	}
	return true
}

// A clock that is off by plainlyWild agrees with no sound one. One that is off
// by less takes a third clock, or an earlier agreement, to be found out. A node
// that starts with one peer in reach has neither, so that is outside the fault model.
const plainlyWild = 2 * time.Second

// mayHaveTwoPeers reports whether some node may be left with only two peers.
// Otherwise each has four, in the control group.
func (w *world) mayHaveTwoPeers() bool { return w.Nodes == 3 || w.ReplaceAfter > 0 || w.lost != nil }

func (w *world) canTellClocksApart() bool {
	if !w.mayHaveTwoPeers() {
		return true
	}
	boots := w.boots
	return !slices.ContainsFunc(w.machines, func(m *machine) bool {
		if m.server == nil {
			return false
		}
		reply := w.askNode(m, wire.NodeCall{})
		return reply == nil || !reply.Clock
	}) && boots == w.boots
}

// beforeBoot keeps a starting node from meeting a clock that it cannot find out.
func (w *world) beforeBoot() {
	w.boots++
	if m := w.wildMachine(); w.mayHaveTwoPeers() && m.skew.Abs() > clock.MaxError && m.skew.Abs() < plainlyWild {
		m.skew *= 4
	}
}

// wildMachine is always the same, since the fault model allows one.
func (w *world) wildMachine() *machine { return w.machines[w.seed%uint64(w.Nodes)] }

func (w *world) wildClock(*machine) bool {
	m := w.wildMachine()
	off := pick(w.dice, w.between(clock.MaxError, 3*time.Second), w.anyScale(time.Second, 20*365*24*time.Hour))
	if off < plainlyWild && !w.canTellClocksApart() {
		off += plainlyWild
	}
	m.skew = pick(w.dice, off, -off)
	w.tracef(m.name, "has a clock that is off by %v", m.skew)
	w.sleep(w.withinStorm(3 * w.spell()))
	return w.stepClock(m)
}
