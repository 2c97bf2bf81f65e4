package controller

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/wire"
)

// threeNodes is a soleVoter with a shard of three replicas.
type threeNodes struct{ soleVoter }

func (v *threeNodes) Genesis() *wire.Genesis {
	genesis := v.soleVoter.Genesis()
	genesis.Members = []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	return genesis
}

func TestAFormerLeadersLateReportLeavesNoBackupProblem(t *testing.T) {
	loop, store, group := schedtest.NewLoop(), memkv.New(), new(threeNodes)
	c := New(Config{Self: 1, Loop: loop, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 2)), StoreVersion: memory.StoreVersion}, group)
	if err := c.Load(store.Snapshot()); err != nil {
		t.Fatal(err)
	}
	applied := 0
	commit := func() {
		for ; applied < len(group.logged); applied++ {
			replies, err := c.Apply(store.Batch(), uint64(applied+1), group.logged[applied].Entry)
			if err != nil {
				t.Fatal(err)
			}
			group.logged[applied].done(replies, true)
			loop.Pass(0)
		}
	}
	// report returns whether the node will send it again.
	report := func(from wire.NodeID, index uint64, problem string, now time.Duration) (owed bool) {
		shard := wire.ShardReport{Shard: 1, Range: wire.Everywhere, Index: index}
		shard.Backup.Problem = problem
		in := &wire.CheckIn{Leading: []wire.GroupID{1}, Report: wire.JSON(wire.NodeReport{Node: from, Serial: 1, Leads: []wire.ShardReport{shard}})}
		noted := c.CheckedIn(from, in, now)
		commit()
		return len(noted.Except) > 0
	}
	problems := func() []string { return c.State().Query(&wire.Call{Verb: wire.GetBackups}).Backups.WaitingFor }
	c.Lead(0)
	commit()

	report(2, 10, "", 0)
	if report(3, 30, "", time.Second) {
		t.Fatal("the next leader's report is news")
	}
	if report(2, 20, "the target is away", time.Second); len(problems()) > 0 {
		t.Fatalf("the status says %q", problems())
	}
	if !report(3, 31, "the target is full", 2*time.Second) {
		t.Error("a problem that is held back counts as heard")
	}
	if report(3, 31, "the target is full", 4*time.Second); len(problems()) != 1 {
		t.Errorf("once the former leader is silent, the status says %q", problems())
	}
}
