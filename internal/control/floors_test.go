package control_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/wire"
)

const app, store = memory.AppFleet, memory.StoreFleet

func TestLeaseLivesThroughItsLastTickAndNeverAfter(t *testing.T) {
	c := newCluster(t)
	token := c.ok(grant("a", 1)).Lease.Token
	want(t, "a repeated grant", c.ok(grant("a", 1)).Lease.Token, token)
	c.ticks(leaseTicks)
	want(t, "renewed until", c.ok(onLease(wire.RenewLease, token.ID)).Lease.Token.LastTick, 2*leaseTicks)
	c.ticks(leaseTicks + 1)
	c.refused(onLease(wire.RenewLease, token.ID), wire.LeaseLapsed, "new one")
	want(t, "the next id", c.ok(grant("a", 1)).Lease.Token.ID, token.ID+1)
}

func TestLongNamesAreCut(t *testing.T) {
	c, call := newCluster(t), grant(strings.Repeat("é", 5000), 1)
	call.Lease.Callers = make([]string, 5000)
	c.ok(call)
	c.ok(call)
	leases := c.ok(wire.Call{Verb: wire.GetStatus}).Status.Leases
	want(t, "leases, name, callers", [3]int{len(leases), len(leases[0].Process), len(leases[0].Callers)}, [3]int{1, lease.MaxNameBytes, lease.MaxCallers})
}

// drainedProof raises the floor past a released, a lapsed and an evicted lease.
func drainedProof(t *testing.T) *wire.DrainProof {
	c := newCluster(t)
	released, stubborn := c.ok(grant("tidy", 1)).Lease.Token.ID, c.ok(grant("stubborn", 1)).Lease.Token.ID
	c.ok(grant("paused", 1))
	want(t, "holdouts", len(c.ok(raise(app, 2, false)).Floor.Holdouts), 3)
	c.refused(grant("late", 1), memory.BelowFloor, "being raised")
	c.refused(raise(app, 3, false), memory.Conflict, "withdraw")
	c.ok(grant("new", 2))
	c.ok(onLease(wire.ReleaseLease, released))
	for range 2 * leaseTicks {
		c.ok(onLease(wire.RenewLease, stubborn))
		c.ticks(1)
	}
	c.wantFloor(app, wire.Draining, `"stubborn" at app version 1, used by summarizer`)

	c.ok(raise(app, 2, true))
	last := c.ok(onLease(wire.RenewLease, stubborn)).Lease.Token.LastTick
	for c.Tick() <= last {
		want(t, "an evicted lease's last tick", c.ok(onLease(wire.RenewLease, stubborn)).Lease.Token.LastTick, last)
		want(t, "the fence while it lives", c.View().Orders.Fences.App, 1)
		c.ticks(1)
	}
	c.refused(wire.Call{Verb: wire.WithdrawRaise, Fleet: app}, memory.Conflict, "cannot be undone")
	c.settle(0, 2)
	c.ticks(100)
	c.wantFloor(app, wire.Fencing, "shard 2")
	c.settle()
	c.refused(grant("late", 1), memory.BelowFloor, "floor of 2")
	want(t, "the floor after a raise to 1", c.ok(raise(app, 1, false)).Floor.Floor, 2)
	want(t, "proofs", len(c.ok(wire.Call{Verb: wire.ListProofs}).Proofs), 1)
	return c.wantFloor(app, wire.Raised, "").Proof
}

func TestRaise(t *testing.T) {
	p := drainedProof(t)
	want(t, "verdict", floor.Verify(p), nil)
	want(t, "endings", [3]wire.Ending{p.Leases[0].Ended, p.Leases[1].Ended, p.Leases[2].Ended}, [3]wire.Ending{wire.Released, wire.Evicted, wire.Lapsed})
}

func throughJSON[T any](t *testing.T, v *T) (copied *T) {
	want(t, "decoding", json.Unmarshal(wire.JSON(v), &copied), nil)
	return copied
}

func TestTamperedProofFails(t *testing.T) {
	proof := drainedProof(t)
	for name, tamper := range map[string]func(*wire.DrainProof){
		"no fleet":            func(p *wire.DrainProof) { p.Fleet = "" },
		"higher version":      func(p *wire.DrainProof) { p.Version++ },
		"no raise":            func(p *wire.DrainProof) { p.From = p.Version },
		"raised before fence": func(p *wire.DrainProof) { p.RaisedTick = p.FenceTick - 1 },
		"fence before drain":  func(p *wire.DrainProof) { p.FenceTick-- },
		"lease left out":      func(p *wire.DrainProof) { p.Leases = p.Leases[1:] },
		"lease twice":         func(p *wire.DrainProof) { p.Leases = append(p.Leases, p.Leases[0]) },
		"lease still good":    func(p *wire.DrainProof) { p.Leases[1].LastTick++ },
		"lease not old":       func(p *wire.DrainProof) { p.Leases[1].Versions.App++ },
		"lease not ended":     func(p *wire.DrainProof) { p.Leases[1].Ended = "" },
		"middle shard silent": func(p *wire.DrainProof) { p.Shards = append(p.Shards[:1], p.Shards[2]) },
		"last hash left out":  func(p *wire.DrainProof) { p.Shards[2].Range.Last-- },
		"shard twice":         func(p *wire.DrainProof) { p.Shards[1].Shard = p.Shards[0].Shard },
		"fence too low":       func(p *wire.DrainProof) { p.Shards[1].Version-- },
		"fence not logged":    func(p *wire.DrainProof) { p.Shards[1].Index = 0 },
	} {
		p := throughJSON(t, proof)
		want(t, "verdict on a copy", floor.Verify(p), nil)
		if tamper(p); floor.Verify(p) == nil {
			t.Errorf("%s: the proof still holds", name)
		}
	}
}

func TestWithdrawOpensTheDoorAndEndsEviction(t *testing.T) {
	c := newCluster(t)
	token := c.ok(grant("a", 1)).Lease.Token
	c.ok(raise(app, 2, true))
	c.ticks(1)
	want(t, "state", c.ok(wire.Call{Verb: wire.WithdrawRaise, Fleet: app}).Floor.State, wire.Raised)
	want(t, "renewed until", c.ok(onLease(wire.RenewLease, token.ID)).Lease.Token.LastTick, token.LastTick+1)
	c.ok(grant("b", 1))
}

func TestLateCopyOfACallChangesNothing(t *testing.T) {
	c, first := newCluster(t), raise(app, 2, false)
	first.ID, first.NotAfter = 1, 1000
	c.refused(first, memory.Unavailable, "clocks")
	c.time = 1
	c.ok(grant("a", 1))
	c.ok(first)
	c.ok(wire.Call{Verb: wire.WithdrawRaise, Fleet: app})
	c.time, c.Machine = 1000, load(t, c.store)
	want(t, "the target after a copy", c.ok(first).Floor.Target, 1)
	c.time = c.time.Add(time.Minute)
	c.refused(first, wire.TooLate, "again")
}

func TestStoreFloorWaitsForNodes(t *testing.T) {
	c := newCluster(t)
	upgrade := func(id wire.NodeID) { c.apply(wire.Command{Reports: []wire.NodeReport{{Node: id, StoreVersion: 2}}}) }
	upgrade(1)
	c.refused(raise(store, 2, true), memory.Conflict, "upgrade nodes [2 3]")
	upgrade(2)
	want(t, "the holdout", c.ok(raise(store, 2, false)).Floor.Holdouts[0].Node, 3)
	c.settle()
	c.wantFloor(store, wire.Draining, "node 3")

	old, err := control.Load(c.store.Snapshot(), 1)
	want(t, "an old binary before the fence", err, nil)
	want(t, "state", c.ok(raise(store, 2, true)).Floor.State, wire.Fencing)
	if _, err := old.Apply(c.store.Batch(), 1, c.log[len(c.log)-1]); err == nil {
		t.Fatal("an old binary went on past the fence")
	}
	if _, err := control.Load(c.store.Snapshot(), 1); err == nil {
		t.Fatal("an old binary opened a fenced store")
	}
	c.settle()
	want(t, "verdict", floor.Verify(c.wantFloor(store, wire.Raised, "").Proof), nil)
}

func TestPolicyWaitsForFloorAndShards(t *testing.T) {
	c := newCluster(t)
	inForce := func() int64 { return c.View().Orders.Policies.Active[0].MaxTTLSeconds }
	c.ok(policy(wire.SetPolicy, 60, 1))
	c.settle(0, 1)
	want(t, "with a shard silent", c.ok(policy(wire.SetPolicy, 60, 1)).Policy.State, wire.PolicyWaiting)
	c.settle()
	want(t, "logged", c.ok(policy(wire.SetPolicy, 60, 1)).Policy.State, wire.PolicyActive)

	c.ok(policy(wire.SetPolicy, 10, 2))
	c.settle()
	want(t, "below its floor", c.ok(policy(wire.SetPolicy, 10, 2)).Policy.State, wire.PolicyWaiting)
	c.ok(raise(app, 2, false))
	want(t, "the cap while fencing", inForce(), 60)
	c.settle()
	want(t, "the cap at its floor", inForce(), 10)

	want(t, "deleting", c.ok(policy(wire.DeletePolicy, 0, 0)).Policy.State, wire.PolicyWaiting)
	c.settle()
	want(t, "deleted", c.ok(policy(wire.DeletePolicy, 0, 0)).Policy.State, wire.PolicyDeleted)
	want(t, "policies", len(c.View().Orders.Policies.Active), 0)
}
