package controller

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A largeCluster feeds one real leader with the check-ins of many nodes. It has no network, log or disk.
type largeCluster struct {
	soleVoter
	nodes, shards int
}

func (l *largeCluster) Genesis() *wire.Genesis {
	genesis := &wire.Genesis{Control: []wire.NodeID{1, 2, 3}, Shards: l.shards, LeaseTicks: 10, StoreVersion: memory.StoreVersion}
	for i := range l.nodes {
		genesis.Members = append(genesis.Members, wire.Member{ID: wire.NodeID(i + 1), Zone: fmt.Sprint(i % 3)})
	}
	return genesis
}

// checkIns returns a node's three of one second. One has its report, with a part of its shards, and one may have its loads.
func checkIns(m *wire.Map, id wire.NodeID, reportOneIn int, withLoads bool) [3][]byte {
	in, report := wire.CheckIn{}, wire.NodeReport{Node: id, StoreVersion: memory.StoreVersion}
	var loads []wire.ShardLoad
	for i, s := range m.Shards {
		if s.Replicas[0] != id {
			continue
		}
		in.Leading = append(in.Leading, s.ID)
		if withLoads {
			loads = append(loads, wire.ShardLoad{Shard: s.ID, Range: s.Range, Bytes: 200 << 20, Requests: 12})
		}
		if i%reportOneIn == 0 {
			fence := wire.Fence{Version: memory.StoreVersion, Index: 2}
			fences := memory.PerFleet[wire.Fence]{App: fence, Store: fence}
			report.Leads = append(report.Leads, wire.ShardReport{Shard: s.ID, Range: s.Range, Index: 1000, Fences: fences, Holders: s.Replicas, Unpurged: 1 << 50, Converted: true})
		}
	}
	measured, reporting := in, in
	measured.Loads, reporting.Report = loads, wire.JSON(report)
	return [3][]byte{codec.Append(nil, &in), codec.Append(nil, &measured), codec.Append(nil, &reporting)}
}

// BenchmarkASecondOfALargeCluster gives the leader's time for a second of 300 nodes: with every shard
// in each report, as below store floor 7, and with those alone that are due to be refreshed.
func BenchmarkASecondOfALargeCluster(b *testing.B) {
	for _, size := range []struct{ shards, reportOneIn int }{{27_000, 1}, {27_000, 300}, {3400, 1}, {3400, 300}} {
		b.Run(fmt.Sprintf("%d shards, one in %d reported", size.shards, size.reportOneIn), func(b *testing.B) {
			loop, store, group := schedtest.NewLoop(), memkv.New(), &largeCluster{nodes: 300, shards: size.shards}
			c := New(Config{
				Self: 1, Loop: loop, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 2)),
				StoreVersion: memory.StoreVersion, ReplaceAfter: 5 * time.Minute, ShardBytes: 512 << 20, MeasureEvery: 2 * time.Second,
			}, group)
			if err := c.Load(store.Snapshot()); err != nil {
				b.Fatal(err)
			}
			var index uint64
			lead := func() {
				c.Lead(loop.Now())
				for ; len(group.logged) > 0; group.logged = group.logged[1:] {
					index++
					replies, err := c.Apply(store.Batch(), index, group.logged[0].Entry)
					if err != nil {
						b.Fatal(err)
					}
					group.logged[0].done(replies, true)
					loop.Pass(0)
				}
				loop.Pass(100 * time.Millisecond)
			}
			lead()
			var mail [2][][3][]byte
			for i := range 2 * group.nodes {
				mail[i%2] = append(mail[i%2], checkIns(c.state.View().Map, wire.NodeID(i/2+1), size.reportOneIn, i%2 == 0))
			}
			seconds := 0
			second := func() {
				seconds++
				for tick := range 10 {
					for i, letters := range mail[seconds%2] {
						var in wire.CheckIn
						if turn := (tick + i) % 10; turn%3 == 0 && turn < 9 && codec.Decode(letters[turn/3], &in) == nil {
							c.CheckedIn(wire.NodeID(i+1), &in, loop.Now())
						}
					}
					lead()
				}
			}
			for loop.Now() < warmUpFor+5*time.Second {
				second()
			}
			for b.Loop() {
				second()
			}
		})
	}
}
