package main

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// A shape is a way in which turns reach a store.
type shape struct {
	name      string
	processes int
	mix       mix
	reads     bench.Sending
	rate      float64 // turns a second, for every system
	share     float64 // if set, each system is measured at that share of its own highest rate
	repeats   int

	owners  int
	uniform float64 // the share of turns whose owner is not drawn by Zipf's law
	// working is how many of the turns' records are alive at any time. It stands for
	// a day's, and is enough for each to leave the write buffers before it expires.
	working  int
	day      bool // it has the customer's chores, and working follows from its owners
	notes    int  // of each owner, which a day re-keys
	memoryMB int  // of each replica, the kernel's cache included; 0 is no limit
}

// shapes give only what differs from the usual.
var shapes = []shape{
	{name: "day", day: true, rate: customerRate, owners: 3000, uniform: 0.5, memoryMB: 192, repeats: 1},
	{name: "fleet", processes: 48, reads: bench.InSequence},
	{name: "concurrent"},
	{name: "dense", rate: 2500},
	{name: "single", processes: 1},
	{name: "light", processes: 20, reads: bench.InSequence, rate: 333},
	{name: "cold", rate: 333, owners: 16_000, uniform: 0.5, working: 300_000, memoryMB: 192, repeats: 1},
	{name: "batch", processes: 48, reads: bench.InBatch},
	{name: "busy", rate: 8000, share: 0.7},
	{name: "churn", mix: mix{puts: 1}, rate: 15_000, working: 1_200_000, repeats: 1},
}

var usual = shape{processes: 16, mix: standardTurn, reads: bench.AtOnce, rate: 1000, repeats: 3, owners: 500, working: 600_000}

func (s *shape) lifetime() time.Duration {
	return time.Duration(float64(s.working) / s.rate * float64(time.Second))
}

// data has Lanternway's sizes: 100 lasting records at the median, and 3,000 at p99.
// Each of a turn's six lists has a namespace of its own.
func (s *shape) data(seed uint64) bench.Data {
	return bench.Data{
		Seed: seed, Owners: s.owners, Records: 100, Sigma: 1.462, LargeRecords: 30_000, ValueBytes: 400,
		Namespace: []string{"turns"}, Lifetime: s.lifetime(), Lasting: []string{"facts", "episodes", "prefs", "tasks", "summaries"},
		Skew: 0.99, Uniform: s.uniform,
	}
}

// adjusted completes a shape, and applies the flags that override it.
func (o *options) adjusted(s shape) shape {
	s.processes, s.mix, s.reads = cmp.Or(s.processes, usual.processes), cmp.Or(s.mix, usual.mix), cmp.Or(s.reads, usual.reads)
	s.rate, s.repeats = cmp.Or(o.Rate, s.rate, usual.rate), cmp.Or(o.Repeats, s.repeats, usual.repeats)
	s.owners, s.working = cmp.Or(o.Owners, s.owners, usual.owners), cmp.Or(o.Working, s.working, usual.working)
	s.memoryMB = cmp.Or(o.MemoryMB, s.memoryMB)
	if s.day {
		s.fitDay()
	}
	return s
}
