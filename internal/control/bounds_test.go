package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// escaped is text of which each byte takes six in JSON.
func escaped(bytes int) string { return strings.Repeat("<", bytes) }

// lead takes calls as the leader does, all at once, and returns their replies.
func (c *cluster) lead(calls ...wire.Call) []wire.Reply {
	c.t.Helper()
	var queue control.Queue
	replies := make([]wire.Reply, len(calls))
	for i := range calls {
		replies[i].Err = queue.Add(&calls[i], func(reply wire.Reply) { replies[i] = reply })
	}
	for queue.Len() > 0 {
		var cmd wire.Command
		waiting := queue.Fill(&cmd, c.Machine)
		if size := len(wire.JSON(cmd)); size > 2<<20 {
			c.t.Fatalf("a command has %d bytes", size)
		}
		for i, reply := range c.apply(cmd) {
			waiting[i](reply)
		}
	}
	return replies
}

// fill makes calls, some at a time, until one is refused, and returns how many were not.
func (c *cluster) fill(atOnce int, code memory.Code, call func(i int) wire.Call) (taken int) {
	c.t.Helper()
	for taken < 2*lease.MaxLeases {
		calls := make([]wire.Call, atOnce)
		for i := range calls {
			calls[i] = call(taken + i)
		}
		for _, reply := range c.lead(calls...) {
			if reply.Err != nil {
				want(c.t, reply.Err.Message, reply.Err.Code, code)
				want(c.t, "the refusal says that it is not logged", reply.Unlogged, true)
				return taken
			}
			taken++
		}
	}
	c.t.Fatal("no call was refused")
	return taken
}

func createKey(i int, spec wire.KeySpec) wire.Call {
	return wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: wire.KeyID(fmt.Sprintf("%016x", i)), KeySpec: spec}}
}

// twoAdmins returns a cluster of this store version, with two keys.
func twoAdmins(t *testing.T) (c *cluster, noisy, quiet wire.Actor) {
	g := genesis(3, 3, 3)
	g.StoreVersion = memory.StrictVersion
	c = found(t, g)
	c.time = memory.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	admin := func(i int) wire.Actor {
		return wire.Actor{Key: c.ok(createKey(i, wire.KeySpec{Name: "admin", Roles: wire.Roles})).Key.ID}
	}
	return c, admin(1), admin(2)
}

func by(actor wire.Actor, call wire.Call) wire.Call {
	if call.By = actor; call.Lease != nil {
		call.Lease.Versions.Store = memory.StrictVersion
	}
	return call
}

func TestAFloodOfLongNamesLeavesRoomForOtherKeys(t *testing.T) {
	c, noisy, quiet := twoAdmins(t)
	renewal := by(noisy, wire.Call{Verb: wire.RenewLease, Name: escaped(1 << 20), Lease: &wire.LeaseRequest{
		ID: c.ok(by(noisy, grant("p", 1))).Lease.Token.ID, Process: escaped(1 << 20), Callers: slices.Repeat([]string{escaped(300)}, 100),
	}})
	revoke := by(quiet, wire.Call{Verb: wire.RevokeKey, Key: &wire.Key{ID: noisy.Key}})
	replies := c.lead(append(slices.Repeat([]wire.Call{renewal}, 400), revoke)...)
	want(t, "the refusal of a renewal whose names are too long", replies[0].Err, nil)
	want(t, "the last of the flood", replies[399].Err.Code, memory.Overloaded)
	want(t, "the other key's refusal", replies[400].Err, nil)
}

func TestEveryFieldOfACallIsBounded(t *testing.T) {
	c, long := newCluster(t), escaped(20_000)
	fields := start("m", 2)
	fields.Migration.Fields = map[string]string{long: "b"}
	for _, call := range []wire.Call{
		fields, {Verb: wire.Verb(long[:65])}, {Verb: wire.StopBackups, Name: long}, {Verb: wire.TakeBackup, Fleet: memory.Fleet(long)},
		{Verb: wire.DrainNode, Node: &wire.Member{ID: 1, Zone: long}}, {Verb: wire.SplitShard, Lease: &wire.LeaseRequest{Process: long}},
	} {
		logged := len(c.log)
		if reply := c.lead(call)[0]; reply.Err == nil || len(c.log) > logged {
			t.Errorf("%.80s was logged, and got %v", wire.JSON(call), reply.Err)
		}
	}
}

func TestOneKeyGetsAtMostHalfOfTheLeases(t *testing.T) {
	for name, size := range map[string]struct{ process, callers, least, most int }{
		"short names":  {10, 0, lease.MaxLeases / 2, lease.MaxLeases/2 + 100},
		"long names":   {200, 0, 3000, 4000},
		"long callers": {1, 200, 30_000, lease.MaxLeases/2 + 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, noisy, quiet := twoAdmins(t)
			taken := c.fill(100, memory.Overloaded, func(i int) wire.Call {
				call := by(noisy, grant(escaped(size.process), 1))
				if call.Lease.Nonce = uint64(i + 1); i < 1000 {
					call.Lease.Callers = slices.Repeat([]string{escaped(size.callers)}, min(size.callers, lease.MaxCallers))
				}
				return call
			})
			if taken < size.least || taken > size.most {
				t.Errorf("the key got %d leases, want %d to %d", taken, size.least, size.most)
			}
			c.Machine = load(t, c.store)
			again := c.lead(by(noisy, grant("new", 1)), by(noisy, grant(escaped(size.process), 1)), by(quiet, grant("other", 1)), by(wire.Actor{}, grant("gateway", 1)))
			want(t, "the key's next grant", again[0].Err.Code, memory.Overloaded)
			for _, reply := range again[1:] {
				want(t, "the refusal of a repeat, or of another's grant", reply.Err, nil)
			}
			c.ok(raise(app, 2, false))
			if size := len(wire.JSON(c.ok(wire.Call{Verb: wire.GetStatus}))); size > wire.MaxFrameBytes {
				t.Errorf("the status has %d bytes", size)
			}
		})
	}
}

// With all that callers can add at its limit, a view still fits a frame beside every shard.
func TestAFullViewFitsAFrame(t *testing.T) {
	longtest.Mark(t)
	c := newCluster(t)
	c.ok(createKey(1<<40, wire.KeySpec{Name: "root", Roles: wire.Roles}))
	c.fill(20, memory.TooLarge, func(i int) wire.Call {
		return createKey(i, wire.KeySpec{Name: "k", Roles: []wire.Role{wire.ReadRole}, Owner: escaped(4000)})
	})
	setPolicy := func(i int) wire.Call {
		return wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: memory.NewNamespace(fmt.Sprint(i), escaped(4000)), MaxTTLSeconds: 60, Version: 1}}
	}
	c.fill(1, memory.TooLarge, setPolicy)
	want(t, "the refusal of a policy that is set already", c.lead(setPolicy(0))[0].Err, nil)
	c.fill(20, memory.TooLarge, func(i int) wire.Call {
		return wire.Call{Verb: wire.JoinNode, Version: 1, Node: &wire.Member{Ticket: uint64(i + 1), Address: escaped(300), Zone: escaped(300)}}
	})
	c.fill(1, memory.TooLarge, func(i int) wire.Call {
		c.settle()
		call := start(fmt.Sprint("m", i), 2)
		call.DryRun, call.Migration.From.Owner, call.Migration.To.Owner = true, new("a"+escaped(4000)+"{id}"), new("b"+escaped(4000)+"{id}")
		return call
	})
	shard := wire.Shard{ID: wire.MaxShards, Parent: wire.MaxShards, Range: wire.Range{First: 1 << 31, Last: 1 << 31}, Replicas: []wire.NodeID{9997, 9998, 9999}, Moved: 1 << 30, Changed: 1 << 30}
	const renames = 2 << 20 // had those migrations been real
	if size := len(wire.JSON(c.View())) + len(wire.JSON(c.View().Keys)) + renames + wire.MaxShards*len(wire.JSON(shard)); size > wire.MaxEntryBytes {
		t.Errorf("the view would have %d bytes", size)
	}
}

func TestReportsOfAThousandNodesTakeSeveralCommands(t *testing.T) {
	c := newCluster(t)
	var queue control.Queue
	for node := range wire.NodeID(1000) {
		queue.AddReport(wire.NodeReport{Node: node + 1, Address: escaped(10_000), Leads: make([]wire.ShardReport, 65)})
	}
	for heard := 0; heard < 1000; {
		var cmd wire.Command
		queue.Fill(&cmd, c.Machine)
		if heard += len(cmd.Reports); len(cmd.Reports) == 0 || len(wire.JSON(cmd)) > 2<<20 {
			t.Fatalf("a command has %d reports in %d bytes", len(cmd.Reports), len(wire.JSON(cmd)))
		}
	}
}

func TestOneKeyCannotFillTheRememberedCallsOrFlushTheTrail(t *testing.T) {
	longtest.Mark(t)
	c, noisy, quiet := twoAdmins(t)
	once := func(actor wire.Actor, i int) wire.Call {
		call := by(actor, named(wire.CommitMigration, fmt.Sprint(i)))
		call.ID, call.NotAfter = uint64(i+1), c.time.Add(time.Minute)
		return call
	}
	var flood wire.Command
	for i := range 10_000 {
		flood.Calls = append(flood.Calls, once(noisy, i))
	}
	want(t, "the last of the flood", c.apply(flood)[9999].Err.Code, memory.Overloaded)
	c.Machine = load(t, c.store)
	c.refused(once(quiet, 1<<20), memory.NotFound, "no migration")

	for i := range flood.Calls {
		flood.Calls[i].ID = 0
	}
	c.apply(flood)
	c.apply(flood)
	c.Machine = load(t, c.store)
	oldest := c.ok(wire.Call{Verb: wire.ListAudit}).Audit
	want(t, "the other key's entry is kept", slices.ContainsFunc(oldest, func(e wire.AuditEntry) bool { return e.By == quiet }), true)
}
