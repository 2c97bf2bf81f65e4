package session

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

// largeMap has the shards of 120 billion records on 300 nodes.
func largeMap() *wire.Map {
	const nodes, shards = 300, 27_000
	m := &wire.Map{Version: 30_000, Control: []wire.NodeID{1, 101, 201}}
	for id := range wire.NodeID(nodes) {
		m.Members = append(m.Members, wire.Member{ID: id + 1, Address: "10.0.0.1:7000", Changed: 1})
	}
	for i := range uint64(shards) {
		first, next := i<<32/shards, (i+1)<<32/shards
		node := wire.NodeID(i % (nodes / 3))
		m.Shards = append(m.Shards, wire.Shard{
			ID: wire.GroupID(i + 1), Range: wire.Range{First: uint32(first), Last: uint32(next - 1)},
			Parent: wire.GroupID(i / 2), Replicas: []wire.NodeID{node + 1, node + 101, node + 201}, Changed: i + 1,
		})
	}
	return m
}

func BenchmarkALargeMap(b *testing.B) {
	m := largeMap()
	packed := wire.PackShards(m.Shards)
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			if err := (&wire.MapReply{Delta: new(wire.Map), Packed: packed}).Unpack(); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(packed)), "bytes")
	})
	b.Run("route", func(b *testing.B) {
		for b.Loop() {
			newRoutes(m, nil, nil, nil, 1)
		}
	})
	b.Run("change after every shard was used", func(b *testing.B) {
		old, delta := newRoutes(m, nil, nil, nil, 1), m.Since(26_999)
		for i := range old.shards {
			old.shard(i)
		}
		delta.Version++
		for b.Loop() {
			newRoutes(m.With(delta), nil, nil, old, 1)
		}
	})
}

func TestRoutesFollowAChangeOfTheMap(t *testing.T) {
	m := largeMap()
	old := newRoutes(m, nil, nil, nil, 1)
	for i := range 3 {
		old.shard(i).hint(m.Shards[i].Replicas[2])
	}
	moved, parent := m.Shards[0], m.Shards[1]
	moved.Replicas = []wire.NodeID{7, 201, 101}
	child := parent
	parent.Range.Last = parent.Range.First
	child.ID, child.Range.First = 27_001, parent.Range.First+1
	delta := m.Since(m.Version)
	delta.Version, delta.Shards = m.Version+1, []wire.Shard{moved, parent, child}
	r := newRoutes(m.With(delta), nil, nil, old, 1)

	for i, leader := range []wire.NodeID{201, 202, 202, 203, 4} {
		g := r.shard(i)
		if g.id != r.Shards[i].ID || !slices.Equal(g.nodes, r.Shards[i].Replicas) || g.nodes[g.leader.Load()] != leader {
			t.Errorf("shard %d goes to %v as group %d, first to number %d; want node %d first", r.Shards[i].ID, g.nodes, g.id, g.leader.Load(), leader)
		}
	}

	delta = r.Since(r.Version)
	delta.Version, delta.Members = r.Version+1, []wire.Member{{ID: 203, Address: "10.0.0.2:7000"}}
	if address, _ := newRoutes(r.With(delta), nil, nil, r, 1).shard(3).first(func(string) bool { return true }); address != "10.0.0.2:7000" {
		t.Errorf("a leader with a new address is called at %s", address)
	}
}
