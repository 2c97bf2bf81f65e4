package control_test

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// Proofs and reports are kept for good, each under a key of its own. A snapshot sends
// one key at a time if it must, and each can be asked for alone.
func TestTheLargestProofAndReportFitAFrame(t *testing.T) {
	const many, rows = 9_999_999_999, 999_999_999_999
	whole := wire.Range{First: math.MaxUint32, Last: math.MaxUint32}
	proof := wire.DrainProof{
		OldLeases: slices.Repeat([]wire.LeaseID{many}, lease.MaxLeases),
		Leases: slices.Repeat([]wire.LeaseEnd{{
			Lease: many, Versions: memory.Versions{App: math.MaxUint32, Store: 99}, LastTick: many, Ended: wire.Released, AtTick: many,
		}}, lease.MaxLeases),
		Shards: slices.Repeat([]wire.ShardFence{{Shard: wire.MaxShards, Range: whole, Fence: wire.Fence{Version: math.MaxUint32, Index: rows}}}, wire.MaxShards),
	}
	counts := wire.Counts{ToMove: rows, Collisions: rows, Moved: rows, Restored: rows, MappedBack: rows, LeftOutErased: rows, LeftOutExpired: rows, EpochsAudited: rows}
	report := wire.RollbackReport{
		Shards: slices.Repeat([]wire.ShardRollback{{Shard: wire.MaxShards, Range: whole, AuditedAt: rows, RestoredAt: rows, Counts: counts}}, wire.MaxShards),
	}
	for what, size := range map[string]int{"proof": len(wire.JSON(proof)) + lease.MaxAllNameBytes, "report": len(wire.JSON(report))} {
		if size > wire.MaxEntryBytes {
			t.Errorf("a %s may have %d bytes", what, size)
		}
	}
}

func TestProofsWithLongNamesAreListedOneAtATime(t *testing.T) {
	longtest.Mark(t)
	c := newCluster(t)
	const raises, leases = 5, 6000
	for version := memory.Version(1); version <= raises; version++ {
		var grants, releases wire.Command
		for i := range leases {
			call := grant(escaped(lease.MaxNameBytes), version)
			call.Lease.Nonce = uint64(i + 1)
			grants.Calls = append(grants.Calls, call)
		}
		for i, reply := range c.apply(grants) {
			request := *grants.Calls[i].Lease
			request.ID = reply.Lease.Token.ID
			releases.Calls = append(releases.Calls, wire.Call{Verb: wire.ReleaseLease, Lease: &request})
		}
		c.ok(raise(app, version+1, false))
		c.apply(releases)
		c.settle()
	}
	c.refused(wire.Call{Verb: wire.ListProofs}, memory.TooLarge, "ask for one")
	want(t, "the raises", len(c.ok(wire.Call{Verb: wire.ListProofs, Brief: true}).Raises), raises)
	want(t, "the leases of one", len(c.ok(wire.Call{Verb: wire.ListProofs, Fleet: app, Version: raises}).Proofs[0].Leases), leases)
	if size := len(wire.JSON(c.View())) + len(wire.JSON(c.ok(wire.Call{Verb: wire.GetStatus}))); size > 1<<20 {
		t.Errorf("the view and the status have grown to %d bytes", size)
	}
}
