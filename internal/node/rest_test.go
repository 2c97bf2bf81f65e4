package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnIdleLeaderBeatsSeldomAndKeepsItsLease(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	for _, m := range c.members {
		m.kill()
		m.digestEvery = time.Hour
		m.start()
	}
	c.do(put("a", time.Hour))
	c.wait(10 * time.Second)
	leader, term := c.leader(), c.leader().shard().Term
	if leader.node.TickPeriod() == node.TickEvery {
		t.Error("an idle node asks for every tick")
	}

	beats, lose := 0, false
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		if letter.Topic != wire.BeatTopic || from != leader.id {
			return false
		}
		beats++
		return lose && beats/2%4 != 0
	}
	if c.wait(3 * time.Second); beats > 2*11 {
		t.Errorf("%d heartbeats to two followers in 3 s", beats)
	}
	lose = true
	if c.wait(10 * time.Second); c.leader() != leader || leader.shard().Term != term {
		t.Error("the leader changed although every fourth heartbeat arrived")
	}

	c.loses = nil
	c.expect("a", 1)
	if c.wait(200 * time.Millisecond); leader.node.TickPeriod() != node.TickEvery {
		t.Error("a node that has just served a read still rests")
	}
}
