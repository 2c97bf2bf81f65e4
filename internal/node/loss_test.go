package node_test

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The command of store version 2 asks each node alone, also those outside the shard.
func TestBelowTheFloorANodeJudgesALossForEveryGroup(t *testing.T) {
	c := newCluster(t, 2, 2, 2, 2, 2)
	c.do(get("k"))
	voters := c.leader().shard().Roster.Voters
	first, second := voters[1], voters[2]
	c.members[first-1].kill()
	c.members[second-1].kill()
	for _, m := range c.members {
		if m.node == nil {
			continue
		}
		ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{DeclareLost: first})
		reply := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{DeclareLost: second})
		if reply.Err == nil || reply.Err.Code != memory.Conflict || !slices.Equal(reply.Lost, []wire.NodeID{first}) {
			t.Errorf("node %d answers %v, and takes %v for lost", m.id, reply.Err, reply.Lost)
		}
	}
}

// Its word alone would bar a node that is on no list, so a second declaration could pass.
func TestANodeThatHasNotHeardOfTheFenceRefusesTheOlderCommand(t *testing.T) {
	c := newCluster(t, 3, 3, 3)
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.BriefingTopic }
	newcomer := c.joinAs(3)
	reply := ask[wire.NodeReply](newcomer, wire.NodeFrame, wire.NodeCall{DeclareLost: 3})
	if reply.Err == nil || reply.Err.Code != memory.BelowFloor || len(reply.Lost) > 0 {
		t.Errorf("it answers %v, and takes %v for lost", reply.Err, reply.Lost)
	}
}
