package main

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// A shape is a way in which the standard turn reaches a store.
type shape struct {
	name      string
	processes int
	reads     bench.Sending
	rate      float64 // turns a second, for every system

	owners   int
	uniform  float64 // the share of turns whose owner is not drawn by Zipf's law
	memoryMB int     // of each replica, the kernel's cache included; 0 is no limit
}

var shapes = []shape{
	{name: "fleet", processes: 48, reads: bench.InSequence, rate: 1000, owners: 500},
	{name: "concurrent", processes: 16, reads: bench.AtOnce, rate: 1000, owners: 500},
	{name: "single", processes: 1, reads: bench.AtOnce, rate: 1000, owners: 500},
	{name: "light", processes: 20, reads: bench.InSequence, rate: 333, owners: 500},
	{name: "cold", processes: 16, reads: bench.AtOnce, rate: 333, owners: 15_000, uniform: 0.5, memoryMB: 192},
	{name: "batch", processes: 48, reads: bench.InBatch, rate: 1000, owners: 500},
}

// workingRecords is how many of the turns' records are alive at any time. It stands
// for a day's, and is enough for each to go through several write-backs first.
const workingRecords = 300_000

func (s *shape) lifetime() time.Duration {
	return time.Duration(workingRecords / s.rate * float64(time.Second))
}

// data has Lanternway's sizes: 100 lasting records at the median, and 3,000 at p99.
func (s *shape) data(seed uint64) bench.Data {
	return bench.Data{
		Seed: seed, Owners: s.owners, Records: 100, Sigma: 1.462, LargeRecords: 30_000, ValueBytes: 400,
		Namespace: []string{"turns"}, Lifetime: s.lifetime(), Lasting: []string{"facts", "episodes", "prefs"},
		Skew: 0.99, Uniform: s.uniform,
	}
}

// adjusted applies the flags that override a shape.
func (o *options) adjusted(s shape) shape {
	s.rate, s.owners, s.memoryMB = cmp.Or(o.Rate, s.rate), cmp.Or(o.Owners, s.owners), cmp.Or(o.MemoryMB, s.memoryMB)
	return s
}
