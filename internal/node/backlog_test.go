package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAFollowerWorksOffItsBacklogInSmallTurns(t *testing.T) {
	t.Parallel()
	const backlog = 3000
	c := newCluster(t, 3)
	c.logEntries = 2 * backlog
	for _, m := range c.members {
		m.kill()
		m.start()
	}
	c.do(put("first", time.Hour))
	leader := c.leader()
	follower := c.members[leader.id%3]
	follower.kill()
	for i := range backlog {
		c.do(put(fmt.Sprint(i), time.Hour))
	}
	goal := leader.shard().Applied

	// Each turn of a node is one step of the queue, so look at its disk between any two.
	var applied, longest uint64
	follower.start()
	look := func() {
		log, err := raftlog.Open(follower.disk, c.target, wire.Roster{})
		if err != nil {
			t.Fatal(err)
		}
		applied, longest = log.Applied(), max(longest, log.Applied()-applied)
	}
	for deadline := c.now + time.Minute; applied < goal && c.now < deadline; c.now += node.TickEvery {
		for _, m := range c.members {
			m.Post(m.node.Tick)
		}
		for len(c.queue) > 0 {
			next := c.queue[0]
			c.queue = c.queue[1:]
			next()
			look()
		}
	}
	if applied < goal || follower.shard().Snapshots != 0 || longest > backlog/3 {
		t.Errorf("it applied %d entries in one turn, and installed %d snapshots", longest, follower.shard().Snapshots)
	}
}
