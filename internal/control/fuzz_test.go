package control_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// Whatever a stored value decays into, Load returns a machine or an error.
func FuzzStoredValue(f *testing.F) {
	c := newCluster(f)
	for _, call := range []wire.Call{grant("a", 1), start("m", 2), policy(wire.SetPolicy, 1, 1), raise(memory.AppFleet, 2, false)} {
		c.ok(call)
		c.settle()
	}
	var keys [][]byte
	for key, value := range c.store.Snapshot().Scan(kv.Under(kv.In(layout.ControlSpace))) {
		f.Add(uint(len(keys)), bytes.Clone(value))
		f.Add(uint(len(keys)), []byte(`{}`))
		keys = append(keys, bytes.Clone(key))
	}
	f.Fuzz(func(t *testing.T, i uint, value []byte) {
		b := c.store.Copy().Batch()
		b.Set(keys[i%uint(len(keys))], value)
		if m, err := control.Load(b, newest); m == nil && err == nil {
			t.Fatal("neither a machine nor an error")
		}
	})
}

// No file passes for a proof or a report unless its shards hold the first and the last hash.
func FuzzVerify(f *testing.F) {
	f.Add(wire.JSON(wire.DrainProof{
		Fleet: memory.AppFleet, From: 1, Version: 2, FenceTick: 1, RaisedTick: 2, OldLeases: []wire.LeaseID{1},
		Leases: []wire.LeaseEnd{{Lease: 1, Versions: memory.Versions{App: 1}, Ended: wire.Released}},
		Shards: []wire.ShardFence{{Shard: 1, Range: wire.Everywhere, Fence: wire.Fence{Version: 2, Index: 1}}},
	}))
	f.Add(wire.JSON(wire.RollbackReport{
		Version: 2, AppFence: 1, Shards: []wire.ShardRollback{{Shard: 1, Range: wire.Everywhere, AuditedAt: 1, RestoredAt: 2}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof *wire.DrainProof
		var report *wire.RollbackReport
		span := wire.Range{First: wire.Everywhere.Last}
		add := func(r wire.Range) { span = wire.Range{First: min(span.First, r.First), Last: max(span.Last, r.Last)} }
		switch {
		case json.Unmarshal(data, &proof) == nil && floor.Verify(proof) == nil:
			for _, s := range proof.Shards {
				add(s.Range)
			}
		case json.Unmarshal(data, &report) == nil && control.VerifyRollback(report) == nil:
			for _, s := range report.Shards {
				add(s.Range)
			}
		default:
			return
		}
		want(t, "the hashes covered", span, wire.Everywhere)
	})
}
