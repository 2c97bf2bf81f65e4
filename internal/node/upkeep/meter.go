package upkeep

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// MeasureEvery is how often leaders measure their shards.
	MeasureEvery = 2 * time.Second
	// A size is found anew once this part of a full shard has been logged, or after a rest for each replica on the node.
	weighsPerShard                      = 64
	weighPerReplica, longestWeighingGap = 100 * time.Millisecond, time.Minute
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
	weighed    weighing
}

// A weighing is a shard's size at some point of its log.
type weighing struct {
	places wire.Range
	bytes  uint64
	after  uint64 // the last entry applied
	at     time.Duration
}

// needsWeighing spares the disk while a shard takes little. Its size also falls by itself, as garbage is freed.
func (r *Replica) needsWeighing(now time.Duration) bool {
	w, log, limit := &r.meter.weighed, r.group.Replica().Log(), r.keeper.cfg.ShardBytes
	every := min(time.Duration(len(r.keeper.replicas))*weighPerReplica, longestWeighingGap)
	if w.places != r.shard.State().Range() || w.bytes > limit || w.after < log.Base() || now-w.at >= every {
		return true
	}
	_, logged := log.Size(w.after, log.Applied())
	return uint64(logged) > limit/weighsPerShard
}

// gauges is the node's rounds of measurement.
type gauges struct {
	at    time.Duration // of the latest
	busy  bool
	fresh []wire.ShardLoad // for the next check-in

	storeBytes uint64 // of all its replicas, as of the latest in which it led
}

// Count takes note of a request that was served, and may ask for its owner's place. It is safe for concurrent use.
func (r *Replica) Count(place func() memory.Hash) {
	m := &r.meter
	r.keeper.served.Add(1)
	if nth := m.count.Add(1); nth%sampleEvery == 0 {
		m.points[nth/sampleEvery%uint64(len(m.points))].Store(place().Point())
	}
}

// Served returns how many requests the replicas have counted. It is safe for concurrent use.
func (k *Keeper) Served() uint64 { return k.served.Load() }

// Divided begins the measurement anew, after a split.
func (r *Replica) Divided() { r.meter.rounds = 0 }

// TakeLoads returns the measurements that have been made since its last call.
func (k *Keeper) TakeLoads() (loads []wire.ShardLoad) {
	loads, k.gauges.fresh = k.gauges.fresh, nil
	return loads
}

// measureIfDue measures the shards that this node leads. Their sizes may take a
// read of the disk, so they are found off the loop.
func (k *Keeper) measureIfDue(now time.Duration) {
	elapsed := now - k.gauges.at
	if k.gauges.busy || elapsed < MeasureEvery {
		return
	}
	var loads []wire.ShardLoad
	var stale []int // of those
	for r := range shardsAmong(k.replicas) {
		load, ok := r.measure(elapsed)
		if !ok {
			continue
		}
		if load.Bytes = r.meter.weighed.bytes; r.needsWeighing(now) {
			r.meter.weighed = weighing{places: load.Range, after: r.group.Replica().Log().Applied(), at: now}
			stale = append(stale, len(loads))
		}
		loads = append(loads, load)
	}
	if k.gauges.at, k.gauges.busy = now, loads != nil; loads == nil {
		return
	}
	k.cfg.Loop.Go(func() {
		for _, i := range stale {
			loads[i].Bytes, loads[i].BytesCut = k.weigh(loads[i].Range)
		}
		storeBytes := k.cfg.Store.Size(wire.Everywhere)
		k.cfg.Loop.Post(func(time.Duration) {
			for _, i := range stale {
				if r := k.replica(loads[i].Shard); r != nil {
					r.meter.weighed.bytes = loads[i].Bytes
				}
			}
			k.gauges.busy, k.gauges.fresh, k.gauges.storeBytes = false, loads, storeBytes
		})
	})
}

// measure reports false until this node has led for a whole round.
func (r *Replica) measure(elapsed time.Duration) (wire.ShardLoad, bool) {
	m, count := &r.meter, r.meter.count.Load()
	rate := float64(count-m.counted) / elapsed.Seconds()
	if m.counted = count; !r.group.Replica().Ready() || !r.shard.State().Founded() {
		m.rounds = 0
		return wire.ShardLoad{}, false
	}
	if m.rounds++; m.rounds == 1 {
		m.busyRounds = 0
		return wire.ShardLoad{}, false
	}
	m.rate += (rate - m.rate) / float64(min(m.rounds-1, rateMemory))
	load := wire.ShardLoad{Shard: r.id, Range: r.shard.State().Range(), Requests: uint64(math.Round(m.rate))}
	if m.busyRounds++; rate < busyRate {
		m.busyRounds = 0
	} else if m.busyRounds >= rateMemory {
		load.RequestsCut = m.cut(load.Range)
	}
	return load, true
}

func (m *meter) cut(places wire.Range) uint32 {
	var points []uint32
	for i := range m.points {
		if point := m.points[i].Load(); max(places.First, 1) <= point && point <= places.Last {
			points = append(points, point)
		}
	}
	if len(points) < len(m.points)/2 {
		return 0
	}
	slices.Sort(points)
	return halve(places, uint64(len(points)), func(point uint32) uint64 {
		below, _ := slices.BinarySearch(points, point)
		return uint64(below)
	})
}

// weigh returns the bytes in a range and, if they are too many, where to cut it.
func (k *Keeper) weigh(places wire.Range) (bytes uint64, cut uint32) {
	upTo := func(last uint32) uint64 {
		return k.cfg.Store.Size(wire.Range{First: places.First, Last: last})
	}
	if bytes = upTo(places.Last); bytes > k.cfg.ShardBytes {
		cut = halve(places, bytes, func(point uint32) uint64 { return upTo(point - 1) })
	}
	return bytes, cut
}

// halve returns the point that divides a range's weight most evenly, given the
// weight below each point. An owner cannot be divided, so it returns zero if one
// is so heavy that a split would take little off it.
func halve(places wire.Range, total uint64, below func(point uint32) uint64) (cut uint32) {
	past := places.First + uint32(sort.Search(int(places.Last-places.First), func(i int) bool { return 2*below(places.First+uint32(i)+1) >= total }))
	// The owner at the middle lies at past, and may go to either side.
	best := total / 5
	for _, point := range []uint32{past, past + 1} {
		if places.First < point && point <= places.Last {
			left := min(below(point), total)
			if lighter := min(left, total-left); lighter > best {
				cut, best = point, lighter
			}
		}
	}
	return cut
}
