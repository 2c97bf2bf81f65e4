package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// Told only that it is overloaded, callers would stay with a node that has given its shards away for that reason.
func TestAFloodedFollowerNamesTheLeaderWithoutItsLoop(t *testing.T) {
	floodFollower(t, memory.NamedBounds-1, time.Second/2)
	floodFollower(t, memory.NamedBounds, 300*time.Millisecond) // a bound and a grace, less the time between heartbeats
}

func floodFollower(t *testing.T, floor memory.Version, leastPromised time.Duration) {
	c := newClusterAt(t, floor, floor, floor)
	c.do(put("k", time.Hour))
	c.wait(5 * time.Second)
	leader := c.leader()
	follower := c.members[int(leader.id)%3]
	for end := c.now + 2*time.Second; c.now < end; c.wait(node.TickEvery) {
		for _, op := range []wire.Op{get("k"), put("k", time.Hour), eraseKey("k")} {
			var resp wire.Response
			decode := func(reply []byte) { _ = codec.Decode(reply, &resp) }
			follower.node.HandleAs(access.Plain, c.timed(time.Second, op), backedUp{decode, 200 * time.Millisecond})
			if resp.Err == nil || resp.Err.Code != wire.NotLeader || resp.Leader != leader.id || resp.Err.RetryAfter < leastPromised {
				t.Fatalf("the answer so far is %+v", resp)
			}
		}
	}
}
