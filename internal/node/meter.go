package node

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	measureEvery = 2 * time.Second
	// One request in sampleEvery has its place noted.
	sampleEvery = 16
	// A shard may be hot only once it has had busyRate requests a second for as many
	// rounds as its rate remembers. A burst is no reason to split, and when a whole
	// cluster's load rises, some node is the first to report it.
	busyRate   = 1000
	rateMemory = 5
)

// A meter counts the requests that a shard has served, and knows where some recent ones fell.
// Refused attempts would make a stuck shard look hot.
type meter struct {
	count  atomic.Uint64
	points [128]atomic.Uint32

	// Of the loop.
	counted    uint64 // the count at the last measurement
	rate       float64
	rounds     int // of measurement, since this node began to lead
	busyRounds int // the latest of those in a row
}

// gauges is the node's rounds of measurement.
type gauges struct {
	at    time.Duration // of the latest
	busy  bool
	fresh []wire.ShardLoad // for the next check-in
}

// count is safe for concurrent use.
func (s *shardGroup) count(req *request) {
	m := &s.meter
	if n := m.count.Add(1); n%sampleEvery == 0 {
		m.points[n/sampleEvery%uint64(len(m.points))].Store(s.reads.State().Place(req.Owner).Point())
	}
}

// measureIfDue measures the shards that this node leads. Their sizes may take a
// read of the disk, so they are found off the loop.
func (n *Node) measureIfDue(now time.Duration) {
	elapsed := now - n.gauges.at
	if n.gauges.busy || elapsed < measureEvery {
		return
	}
	var loads []wire.ShardLoad
	for _, g := range n.groups {
		if s, ok := g.machine.(*shardGroup); ok {
			if load, ok := s.measure(elapsed); ok {
				loads = append(loads, load)
			}
		}
	}
	if n.gauges.at, n.gauges.busy = now, loads != nil; loads == nil {
		return
	}
	n.host.Go(func() {
		for i := range loads {
			loads[i].Bytes, loads[i].BytesCut = n.weigh(loads[i].Range)
		}
		n.loop.Post(func(time.Duration) { n.gauges.busy, n.gauges.fresh = false, loads })
	})
}

// measure reports false until this node has led for a whole round.
func (s *shardGroup) measure(elapsed time.Duration) (wire.ShardLoad, bool) {
	m, count := &s.meter, s.meter.count.Load()
	rate := float64(count-m.counted) / elapsed.Seconds()
	if m.counted = count; !s.replica.Ready() || !s.state.Founded() {
		m.rounds = 0
		return wire.ShardLoad{}, false
	}
	if m.rounds++; m.rounds == 1 {
		m.busyRounds = 0
		return wire.ShardLoad{}, false
	}
	m.rate += (rate - m.rate) / float64(min(m.rounds-1, rateMemory))
	load := wire.ShardLoad{Shard: s.id, Range: s.state.Range(), Requests: uint64(math.Round(m.rate))}
	if m.busyRounds++; rate < busyRate {
		m.busyRounds = 0
	} else if m.busyRounds >= rateMemory {
		load.RequestsCut = m.cut(load.Range)
	}
	return load, true
}

func (m *meter) cut(r wire.Range) uint32 {
	var points []uint32
	for i := range m.points {
		if point := m.points[i].Load(); max(r.First, 1) <= point && point <= r.Last {
			points = append(points, point)
		}
	}
	if len(points) < len(m.points)/2 {
		return 0
	}
	slices.Sort(points)
	return halve(r, uint64(len(points)), func(point uint32) uint64 {
		below, _ := slices.BinarySearch(points, point)
		return uint64(below)
	})
}

// weigh returns the bytes in a range and, if they are too many, where to cut it.
func (n *Node) weigh(r wire.Range) (bytes uint64, cut uint32) {
	upTo := func(last uint32) uint64 {
		return n.store.Size(wire.Range{First: r.First, Last: last})
	}
	if bytes = upTo(r.Last); bytes > n.cfg.ShardBytes {
		cut = halve(r, bytes, func(point uint32) uint64 { return upTo(point - 1) })
	}
	return bytes, cut
}

// halve returns the point that divides a range's weight most evenly, given the
// weight below each point. An owner cannot be divided, so it returns zero if one
// is so heavy that a split would take little off it.
func halve(r wire.Range, total uint64, below func(point uint32) uint64) (cut uint32) {
	past := r.First + uint32(sort.Search(int(r.Last-r.First), func(i int) bool { return 2*below(r.First+uint32(i)+1) >= total }))
	// The owner at the middle lies at past, and may go to either side.
	best := total / 5
	for _, point := range []uint32{past, past + 1} {
		if r.First < point && point <= r.Last {
			left := min(below(point), total)
			if lighter := min(left, total-left); lighter > best {
				cut, best = point, lighter
			}
		}
	}
	return cut
}
