package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestEntriesAreKeptOnlyWhileAMemberMayLackThem(t *testing.T) {
	const puts = 1100
	for name, trouble := range map[string]func(c *cluster, m *member){
		"none":   func(*cluster, *member) {},
		"silent": func(_ *cluster, m *member) { m.kill() },
		"behind": func(c *cluster, m *member) {
			c.loses = func(_, to wire.NodeID, letter wire.Letter) bool { return to == m.id && letter.Group == c.target }
		},
	} {
		c := newRoomyCluster(t)
		leader := c.awaitLead()
		follower, third := c.members[leader.id%3], c.members[(leader.id+1)%3]
		trouble(c, third)
		c.offerPuts(time.Microsecond, func(int) int { return puts })
		c.wait(45 * time.Second)
		kept := func(m *member) bool { return m.shard().LogLength >= puts }
		if kept(leader) != (name != "none") || name != "behind" && kept(follower) != (name == "silent") {
			t.Errorf("%s: the leader has %d entries, and a follower %d", name, leader.shard().LogLength, follower.shard().LogLength)
		}

		if c.loses = nil; third.node == nil {
			third.start()
		}
		c.wait(45 * time.Second)
		if state := third.shard(); state.Applied < puts || state.Snapshots > 0 || kept(leader) || kept(follower) || kept(third) {
			t.Errorf("%s: afterwards the third is %+v, and the leader has %d entries", name, state, leader.shard().LogLength)
		}
	}
}
