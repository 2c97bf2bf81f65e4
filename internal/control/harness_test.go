package control_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	leaseTicks = 4
	newest     = memory.Version(9) // the store version of the binary under test
)

// A cluster is a control machine and shards that obey it when told to.
type cluster struct {
	*control.Machine
	t      testing.TB
	store  *memkv.Store
	log    []*wire.Entry
	time   memory.Time // of new entries
	shards []wire.ShardReport
}

func genesis(nodes, zones, shards int) *wire.Genesis {
	g := &wire.Genesis{Control: []wire.NodeID{1, 2, 3}[:min(nodes, 3)], Shards: shards, LeaseTicks: leaseTicks, StoreVersion: 1}
	for i := range nodes {
		g.Members = append(g.Members, wire.Member{ID: wire.NodeID(i + 1), Address: fmt.Sprint("node", i+1), Zone: fmt.Sprint(i * zones / nodes)})
	}
	return g
}

func load(t testing.TB, store *memkv.Store) *control.Machine {
	t.Helper()
	m, err := control.Load(store.Snapshot(), newest)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func found(t testing.TB, g *wire.Genesis) *cluster {
	c := &cluster{t: t, store: memkv.New()}
	c.Machine = load(t, c.store)
	c.apply(wire.Command{Found: g})
	for _, s := range c.View().Map.Shards {
		first := wire.Fence{Version: 1, Index: 1}
		c.shards = append(c.shards, wire.ShardReport{Shard: s.ID, Range: s.Range, Index: 1, Fences: memory.PerFleet[wire.Fence]{App: first, Store: first}})
	}
	return c
}

func newCluster(t testing.TB) *cluster { return found(t, genesis(3, 3, 3)) }

func (c *cluster) apply(cmd wire.Command) []wire.Reply {
	c.t.Helper()
	c.log = append(c.log, &wire.Entry{Kind: wire.CommandEntry, Time: c.time, Body: wire.JSON(cmd)})
	b, before := c.store.Batch(), c.View()
	replies, err := c.Apply(b, uint64(len(c.log)), c.log[len(c.log)-1])
	if err == nil {
		err = b.Commit()
	}
	if err != nil {
		c.t.Fatal(err)
	}
	if before != nil && before.Map != c.View().Map {
		if after := c.View().Map; !bytes.Equal(wire.JSON(before.Map.With(after.Since(before.Map.Version))), wire.JSON(after)) {
			c.t.Fatalf("a delta misses a change from %s to %s", wire.JSON(before.Map), wire.JSON(after))
		}
	}
	return replies
}

func (c *cluster) call(call wire.Call) wire.Reply {
	if call.Verb.Reads() {
		return c.Query(&call)
	}
	return c.apply(wire.Command{Calls: []wire.Call{call}})[0]
}

func (c *cluster) ok(call wire.Call) wire.Reply {
	c.t.Helper()
	reply := c.call(call)
	if reply.Err != nil {
		c.t.Fatalf("%s: %v", call.Verb, reply.Err)
	}
	return reply
}

func (c *cluster) refused(call wire.Call, code memory.Code, mentions string) {
	c.t.Helper()
	if err := c.call(call).Err; err == nil || err.Code != code || !strings.Contains(err.Message, mentions) {
		c.t.Fatalf("%s: got %v, want %s that mentions %q", wire.JSON(call), err, code, mentions)
	}
}

func (c *cluster) ticks(n int) {
	for range n {
		c.apply(wire.Command{Tick: true})
	}
}

// follow has a shard log its orders and, if finish is set, complete the step.
func (c *cluster) follow(i int, finish bool) *wire.ShardReport {
	s, orders := &c.shards[i], c.View().Orders
	s.Index++
	for _, fleet := range memory.Fleets {
		if version := *orders.Fences.Of(fleet); version > s.Fences.Of(fleet).Version {
			*s.Fences.Of(fleet) = wire.Fence{Version: version, Index: s.Index}
		}
	}
	s.Policies = orders.Policies.Revision
	if o, p := orders.Migration, &s.Migration; o != nil {
		if p.Seq != o.Seq {
			*p = wire.Progress{Seq: o.Seq}
		}
		if p.Step != o.Step {
			p.Step, p.Done, p.Gap = o.Step, false, nil
		}
		if finish && !p.Done && o.Phase == wire.Restore {
			p.Restored = 5
		}
		p.Done = p.Done || finish
	}
	return s
}

func (c *cluster) report(s *wire.ShardReport) {
	c.apply(wire.Command{Reports: []wire.NodeReport{{Node: 1, Leads: []wire.ShardReport{*s}}}})
}

// settle has the given shards, or all, obey until nothing is left to do.
func (c *cluster) settle(shards ...int) {
	for range 5 {
		for i := range c.shards {
			if shards == nil || slices.Contains(shards, i) {
				c.report(c.follow(i, true))
			}
		}
	}
}

func grant(process string, app memory.Version) wire.Call {
	return wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Nonce: 7, Process: process, Versions: memory.Versions{App: app, Store: 1}}}
}

func onLease(verb wire.Verb, id wire.LeaseID) wire.Call {
	return wire.Call{Verb: verb, Lease: &wire.LeaseRequest{ID: id, Callers: []string{"summarizer"}}}
}

func raise(fleet memory.Fleet, version memory.Version, evict bool) wire.Call {
	return wire.Call{Verb: wire.RaiseFloor, Fleet: fleet, Version: version, Evict: evict}
}

func start(name string, version memory.Version) wire.Call {
	return wire.Call{Verb: wire.StartMigration, Migration: &wire.Migration{
		Name: name, Version: version, From: wire.Pattern{Owner: new("{id}")}, To: wire.Pattern{Owner: new(name + ":{id}")},
	}}
}

func named(verb wire.Verb, name string) wire.Call { return wire.Call{Verb: verb, Name: name} }

func policy(verb wire.Verb, seconds int64, version memory.Version) wire.Call {
	return wire.Call{Verb: verb, Policy: &wire.Policy{Namespace: memory.NewNamespace("notes"), MaxTTLSeconds: seconds, Version: version}}
}

func (c *cluster) wantFloor(fleet memory.Fleet, state wire.FloorState, waitsFor string) *wire.FloorStatus {
	c.t.Helper()
	got := c.ok(wire.Call{Verb: wire.GetFloor, Fleet: fleet}).Floor
	if got.State != state || !strings.Contains(strings.Join(got.WaitingFor, "\n"), waitsFor) {
		c.t.Fatalf("got %s, want %s and waiting for %q", wire.JSON(got), state, waitsFor)
	}
	return got
}

func (c *cluster) wantMigration(state wire.MigrationState, waitsFor string) *wire.MigrationStatus {
	c.t.Helper()
	got := c.ok(named(wire.GetMigration, "m")).Migration
	if got.State != state || !strings.Contains(strings.Join(got.WaitingFor, "\n"), waitsFor) {
		c.t.Fatalf("got %s, want %s and waiting for %q", wire.JSON(got), state, waitsFor)
	}
	return got
}

func want[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}
