package control_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestPlacement(t *testing.T) {
	for _, size := range []struct{ nodes, zones, shards int }{{1, 1, 1}, {2, 1, 4}, {3, 3, 12}, {5, 1, 10}, {6, 2, 24}, {300, 3, 3000}} {
		m := found(t, genesis(size.nodes, size.zones, size.shards)).View().Map
		var ranges []wire.Range
		leads, peers := map[wire.NodeID]int{}, map[wire.NodeID]map[wire.NodeID]bool{}
		for _, member := range m.Members {
			peers[member.ID] = map[wire.NodeID]bool{}
		}
		for _, s := range m.Shards {
			ranges, leads[s.Replicas[0]] = append(ranges, s.Range), leads[s.Replicas[0]]+1
			zones, nodes := map[string]bool{}, map[wire.NodeID]bool{}
			for _, id := range s.Replicas {
				zones[m.Member(id).Zone], nodes[id] = true, true
				for _, peer := range s.Replicas {
					peers[id][peer] = true
				}
			}
			want(t, fmt.Sprint(size, " nodes and zones of a shard"), [2]int{len(nodes), len(zones)}, [2]int{min(size.nodes, 3), size.zones})
		}
		want(t, "cover", floor.Cover(ranges), nil)
		for id, some := range peers {
			want(t, fmt.Sprint(size, " shards led"), leads[id], size.shards/size.nodes)
			want(t, fmt.Sprint(size, " few peers"), len(some) <= 13, true)
		}
	}
}

func TestNews(t *testing.T) {
	c := newCluster(t)
	report := &wire.NodeReport{Node: 1, Address: "elsewhere", StoreVersion: 1, Lost: []wire.NodeID{3, 99}, Leads: slices.Clone(c.shards)}
	before := c.View()
	c.apply(wire.Command{Reports: []wire.NodeReport{*c.News(report)}})
	want(t, "the old view", before.Map.Member(1).Address, "node1")
	delta := c.View().Map.Since(before.Map.Version).Members
	want(t, "the delta", len(delta) == 2 && delta[0].Address == "elsewhere" && delta[1].Lost, true)

	report.Leads[0].Index++
	want(t, "news in an index", c.News(report), nil)
	want(t, "news from a lost node", c.News(&wire.NodeReport{Node: 3, Lost: []wire.NodeID{1}}), nil)
	report.Leads[1].Policies++
	want(t, "shards with news", len(c.News(report).Leads), 1)
}

func TestBadCallsChangeNothing(t *testing.T) {
	c := newCluster(t)
	before, tooSlow, identity := contents(c.store), start("m", 2), start("m", 2)
	tooSlow.RowsPerSecond, identity.Migration.To = new(-2), identity.Migration.From
	for _, call := range []wire.Call{
		{}, {Verb: wire.GrantLease}, {Verb: wire.RenewLease}, {Verb: wire.ReleaseLease}, grant("a", 0),
		raise("navy", 2, false), raise(app, 0, false), {Verb: wire.WithdrawRaise}, {Verb: wire.GetFloor}, {Verb: wire.ListProofs, Fleet: "navy"},
		{Verb: wire.StartMigration}, start("", 2), start("m", 0), tooSlow, identity, {Verb: wire.CommitMigration},
		{Verb: wire.DeletePolicy}, policy(wire.SetPolicy, 0, 1), policy(wire.SetPolicy, 1<<62, 1), policy(wire.SetPolicy, 1, 0),
		{Verb: wire.SetPolicy, Policy: &wire.Policy{MaxTTLSeconds: 1, Version: 1}},
	} {
		c.refused(call, memory.InvalidRequest, "")
	}
	want(t, "the store", contents(c.store), before)
}

func contents(s *memkv.Store) string {
	var all bytes.Buffer
	for key, value := range s.Snapshot().Scan(kv.Under([]byte{layout.ControlSpace})) {
		fmt.Fprintf(&all, "%x %s\n", key, value)
	}
	return all.String()
}

func FuzzCall(f *testing.F) {
	for _, call := range []wire.Call{grant("a", 1), raise(store, 2, true), start("m", 2), rollBack, policy(wire.SetPolicy, 1, 1)} {
		f.Add(wire.JSON(call))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var call wire.Call
		if json.Unmarshal(data, &call) == nil {
			c := moved(t)
			c.call(call)
			want(t, "the view after a restart", string(wire.JSON(load(t, c.store).View())), string(wire.JSON(c.View())))
		}
	})
}

// TestRandomHistories mixes calls with reports that come late, twice or never.
// A second replica restarts before every entry and must stay identical.
func TestRandomHistories(t *testing.T) {
	longtest.Mark(t)
	seen := map[wire.MigrationState]bool{}
	for seed := range uint64(40) {
		h := &history{cluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 0)), tokens: map[wire.LeaseID]wire.Token{}}
		twin := memkv.New()
		for range 400 {
			before, restarted, b := h.View(), load(t, twin), twin.Batch()
			if restarted.View() == nil {
				_, _ = restarted.Apply(b, 1, h.log[0])
			}
			replies := h.apply(h.draw())
			twinReplies, err := restarted.Apply(b, uint64(len(h.log)), h.log[len(h.log)-1])
			want(t, "applying", err, nil)
			want(t, "committing", b.Commit(), nil)
			want(t, "the twin's replies and view", string(wire.JSON([]any{twinReplies, restarted.View()})), string(wire.JSON([]any{replies, h.View()})))
			want(t, "a new view only with new content", before == h.View(), bytes.Equal(wire.JSON(before), wire.JSON(h.View())))
			h.judge(replies, before, seen)
		}
		want(t, "the twin's store", contents(twin), contents(h.store))
	}
	want(t, fmt.Sprint("states seen of ", seen), len(seen), 9)
}

type history struct {
	*cluster
	random *rand.Rand
	sent   []wire.ShardReport
	tokens map[wire.LeaseID]wire.Token // as their holders know them
}

func (h *history) draw() wire.Command {
	n, status := h.random.IntN, h.ok(wire.Call{Verb: wire.GetStatus}).Status
	version, name, id := status.Floors.App+memory.Version(n(3)), "m", wire.LeaseID(len(h.tokens)-n(3))
	if last := len(status.Migrations) - 1; last >= 0 {
		name = status.Migrations[last].Name
	}
	next := start(fmt.Sprint("m", len(h.log)), status.Floors.App+1)
	next.DryRun = n(5) == 0
	calls := []wire.Call{
		grant(fmt.Sprint(n(4)), version), grant(fmt.Sprint(n(4)), version), onLease(wire.RenewLease, id), onLease(wire.ReleaseLease, id),
		raise(app, version, n(2) == 0), {Verb: wire.WithdrawRaise, Fleet: app},
		next, named(wire.CommitMigration, name), {Verb: wire.RollBackMigration, Name: name, Evict: n(2) == 0},
		policy(wire.SetPolicy, int64(1+n(2)), version), policy(wire.DeletePolicy, 0, 0),
	}
	cmd := wire.Command{Tick: n(3) == 0}
	if i := n(3 * len(calls)); i < len(calls) {
		cmd.Calls = calls[i : i+1]
	}
	s := h.follow(n(len(h.shards)), false)
	if o := h.View().Orders.Migration; o != nil && !s.Migration.Done {
		switch rare := n(12) == 0; {
		case rare && o.Phase == wire.Check:
			s.Migration.Collision = &wire.Collision{}
		case rare && o.Phase == wire.Audit:
			s.Migration.Gap = &wire.Gap{}
		}
		s.Migration.Done = n(4) > 0
	}
	h.sent = append(h.sent, *s)
	cmd.Reports = []wire.NodeReport{{Node: 1, Leads: []wire.ShardReport{h.sent[max(0, len(h.sent)-1-n(3))], h.sent[n(len(h.sent))]}}}
	return cmd
}

// judge holds the machine to what the shards have really logged and holders were really told.
func (h *history) judge(replies []wire.Reply, before *wire.View, seen map[wire.MigrationState]bool) {
	t, orders, status := h.t, h.View().Orders, h.ok(wire.Call{Verb: wire.GetStatus}).Status
	var cmd wire.Command
	want(t, "decoding", h.log[len(h.log)-1].JSONBody(&cmd), nil)
	for i, reply := range replies {
		if reply.Lease != nil {
			token := reply.Lease.Token
			want(t, "a lease never shrinks", token.LastTick >= h.tokens[token.ID].LastTick, true)
			h.tokens[token.ID] = token
		} else if call := cmd.Calls[i]; call.Verb == wire.ReleaseLease && h.tokens[call.Lease.ID].ID != 0 {
			h.tokens[call.Lease.ID] = wire.Token{}
		}
	}
	want(t, "a fence never falls", orders.Fences.App >= before.Orders.Fences.App, true)
	for _, token := range h.tokens {
		want(t, "a good lease below the fence", token.LastTick >= max(h.Tick(), 1) && token.Versions.App < orders.Fences.App, false)
	}
	for _, proof := range h.ok(wire.Call{Verb: wire.ListProofs}).Proofs {
		want(t, "verdict", floor.Verify(&proof), nil)
	}
	for _, g := range status.Migrations {
		if seen[g.State] = true; g.Report != nil {
			want(t, "verdict", control.VerifyRollback(g.Report), nil)
		}
		want(t, "a fence over a rollback", g.State == wire.RollingBack && !g.DryRun && orders.Fences.App >= g.Version, false)
	}
	for _, s := range h.shards {
		want(t, "a shard below the floor", s.Fences.App.Version < status.Floors.App, false)
		if o, p := orders.Migration, s.Migration; o != nil && (o.Phase == wire.Commit || o.Phase == wire.Restore || o.Phase == wire.Check) {
			want(t, "a step before the last was done", p.Step == o.Step || p.Step == o.Step-1 && p.Gap == nil && (p.Done || p.Step == 0), true)
			want(t, "a commit below the floor", o.Phase == wire.Commit && status.Floors.App < o.Version, false)
		}
	}
}

// tally counts the keys that an entry writes.
type tally struct {
	kv.Batch
	writes int
}

func (b *tally) Set(_, _ []byte) { b.writes++ }

func (b *tally) Delete([]byte) { b.writes++ }

func TestTickWritesOnlyWhatChanged(t *testing.T) {
	g := genesis(3, 3, 3)
	g.LeaseTicks = 40
	c := found(t, g)
	var cmd wire.Command
	for i := range 10_000 {
		cmd.Calls = append(cmd.Calls, grant(fmt.Sprint(i), 1))
	}
	c.apply(cmd)
	c.ok(raise(app, 2, false))
	b, tick := &tally{}, wire.JSONEntry(wire.CommandEntry, wire.Command{Tick: true})
	allocations := testing.AllocsPerRun(9, func() { _, _ = c.Apply(b, 0, tick) })
	want(t, "keys written by ten ticks", b.writes, 10)
	want(t, fmt.Sprint(allocations, " allocations are few"), allocations < 30, true)
}
