package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// lagOfABusyFollower writes to one owner after another, while a follower's turns are long.
func lagOfABusyFollower(t *testing.T, owners int) uint64 {
	c := newSmallCluster(t)
	leader, busy := c.members[0], c.members[2]
	c.owner = "owner0"
	c.do(put("kept", time.Hour))
	c.wait(time.Second)
	busy.turnEvery = 100 * time.Millisecond
	for range 10 * time.Second / node.TickEvery {
		for range 8 {
			c.owner = fmt.Sprint("owner", c.requests%uint64(owners))
			leader.submit(c.request(put("k", time.Hour)))
		}
		c.wait(node.TickEvery)
	}
	return leader.shard().Applied - busy.shard().Applied
}

func TestABusyFollowerKeepsUpWithWritesToColdOwners(t *testing.T) {
	longtest.Mark(t)
	if warm, cold := lagOfABusyFollower(t, 1), lagOfABusyFollower(t, 1e6); cold > 2*warm+500 {
		t.Fatalf("with cold owners it lacks %d entries, and with a warm one %d", cold, warm)
	}
}

// Its peers cannot be stopped unless all three replicas stay level for a while.
func TestAStarvedFollowerIsReplacedUnderLoad(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newCurrentCluster(t, 3, func(cfg *node.Config) {
		cfg.CacheBytes, cfg.LogEntries, cfg.DigestEvery, cfg.ReplaceAfter = 4<<20, 0, time.Hour, 20*time.Second
	})
	c.wait(5 * time.Second)
	leader, starved, spare := c.awaitLead(), c.members[2], c.joinAs(memory.StoreVersion)
	starved.turnEvery = 400 * time.Millisecond
	for began, behindAt := c.now, c.now; c.now-behindAt < 15*time.Second; c.wait(node.TickEvery) {
		for range 12 {
			c.owner = fmt.Sprint("owner", c.requests%100)
			leader.submit(c.request(put("k", time.Hour)))
		}
		if voters := leader.shard().Roster.Voters; len(voters) != 3 || slices.ContainsFunc(voters, func(id wire.NodeID) bool { return c.members[id-1].shard().Behind }) {
			behindAt = c.now
		}
		if behindAt-began > time.Minute {
			t.Fatalf("after a minute a replica is still behind: %+v", leader.shard().Roster)
		}
	}
	if !slices.Contains(leader.shard().Roster.Voters, spare.id) {
		t.Error("the follower was never starved")
	}
}

// Its peers cannot be stopped unless it stays level for a while.
func TestAStarvedFollowerCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "it is still behind") {
		return
	}
	c := newSmallCluster(t)
	leader, starved := c.members[0], c.members[2]
	starved.turnEvery = 400 * time.Millisecond
	for began, behindAt := c.now, c.now; c.now-behindAt < 15*time.Second; c.wait(node.TickEvery) {
		for range 12 {
			c.owner = fmt.Sprint("owner", c.requests%100)
			leader.submit(c.request(put("k", time.Hour)))
		}
		if starved.shard().Behind {
			behindAt = c.now
		}
		if behindAt-began > time.Minute {
			t.Fatalf("after a minute it is still behind, by %d entries", leader.shard().Applied-starved.shard().Applied)
		}
	}
}
