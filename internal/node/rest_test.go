package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnIdleLeaderBeatsSeldomAndKeepsItsLease(t *testing.T) {
	c := newCluster(t, 3)
	for _, m := range c.members {
		m.kill()
		m.digestEvery = time.Hour
		m.start()
	}
	c.do(put("a", time.Hour))
	c.wait(10 * time.Second)
	leader, term := c.leader(), c.leader().shard().Term
	wakes := map[time.Duration]bool{}
	for range time.Second / node.TickEvery {
		c.wait(node.TickEvery)
		wakes[leader.node.NextTick()] = true
	}
	if len(wakes) > 11 {
		t.Errorf("an idle node asks for %d ticks in a second", len(wakes))
	}

	beats, lose := 0, false
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		if letter.Topic != wire.BeatTopic || from != leader.id {
			return letter.Topic == wire.HealthTopic // or it would find itself sick, and hand over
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

	lose = false
	c.expect("a", 1)
	beats = 0
	if c.wait(time.Second); beats < 2*8 {
		t.Errorf("a node that has just served a read still rests: %d heartbeats in 1 s", beats)
	}
}

func TestAnIdleClusterTicksFourTimesASecondAndCampaignsOnTime(t *testing.T) {
	c := newRoomyCluster(t)
	leader, ticks := c.leader(), 0
	run := func(length time.Duration) {
		for end := c.now + length; c.now < end; c.now += time.Millisecond {
			ticks += c.tickThoseDue()
		}
	}
	if run(5 * time.Second); ticks > 3*21 || c.leader() != leader {
		t.Errorf("three idle nodes took %d ticks in 5 s", ticks)
	}
	leader.kill()
	campaigned := false
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		campaigned = campaigned || letter.Topic == wire.RaftTopic && letter.Group == c.target
		return false
	}
	if run(1500 * time.Millisecond); !campaigned { // the promise, the spread and two ticks
		t.Error("no follower has campaigned")
	}
}
