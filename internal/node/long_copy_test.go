package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// drainsWithALongCopy reports whether a drain whose snapshot takes about 6 minutes ends within 16.
// The shard's preferred leader is slow, and if there is load it comes whenever that node leads.
func drainsWithALongCopy(t *testing.T, load bool) bool {
	const blocks, blockEvery = 120, 3 * time.Second
	c := newCurrentCluster(t, 4, func(cfg *node.Config) { cfg.CacheBytes, cfg.LogEntries, cfg.DigestEvery = 128<<10, 0, time.Hour })
	c.wait(10 * time.Second)
	for i := range blocks {
		c.do(putOfSize(fmt.Sprint(i), 64<<10))
	}
	var nextFetchAt time.Duration
	c.losesFetch = func(_, _ wire.NodeID, fetch *wire.Fetch) bool {
		if fetch.Group != c.target {
			return false
		}
		early := c.now < nextFetchAt
		if !early {
			nextFetchAt = c.now + blockEvery
		}
		return early
	}
	slow := c.leader()
	leaving := slices.Max(slices.DeleteFunc(c.status().Shards[0].Replicas, func(id wire.NodeID) bool { return id == slow.id }))
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: leaving}})
	slow.turnEvery = 200 * time.Millisecond
	for end := c.now + 16*time.Minute; c.now < end; c.wait(time.Second) {
		for load && c.now < end && slow.shard().Serving {
			if err := slow.refusalOf(c.request(putOfSize("k", 128<<10))); err != nil && err.Code == wire.NotLeader {
				c.wait(node.TickEvery) // it is handing over, and such refusals take no time
			}
		}
		if !slices.Contains(c.status().Shards[0].Replicas, leaving) {
			return true
		}
	}
	return false
}

// A slow leader gives its shard away and gets it back every 5 minutes, which is less than the copy takes.
func TestALongCopyEndsThoughItsLeaderIsSlow(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	if !drainsWithALongCopy(t, false) {
		t.Fatal("the drain does not end even without load")
	}
	if !drainsWithALongCopy(t, true) {
		t.Error("under load the drain does not end")
	}
}
