package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func (m *member) reboot() {
	m.crash()
	m.witness = nil
	m.start()
}

func (m *member) controlReplica() wire.GroupState {
	return ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).Groups[0]
}

func (c *cluster) leaderOfControl() *member {
	for _, m := range c.members {
		if m.node != nil && m.controlReplica().Serving {
			return m
		}
	}
	return nil
}

func TestTheControlGroupOutlivesAPowerLossWithOneNodeAway(t *testing.T) {
	for _, version := range []memory.Version{memory.SparingRejoins - 1, memory.SparingRejoins} {
		c := newClusterAt(t, version, version, version, version, version)
		c.wait(time.Second)
		c.members[0].kill()
		for _, m := range c.members[1:] {
			m.reboot()
		}
		c.wait(4 * time.Second)
		if serves := c.leaderOfControl() != nil; serves != (version >= memory.SparingRejoins) {
			t.Errorf("at store floor %d, it serves: %v", version, serves)
		}
	}
}

// The leader hears of the reboot only from a third node, whose acknowledgement would make the majority.
func TestALeaderThatHearsOfARebootDiscountsItsAcknowledgements(t *testing.T) {
	c := newCluster(t, 5)
	c.wait(time.Second)
	leader := c.leaderOfControl()
	rebooted := c.members[int(leader.id)%5]
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		return letter.Topic == wire.RaftTopic && letter.Group == wire.ControlGroup && from == leader.id && to != rebooted.id
	}
	c.wait(time.Second) // lease time goes on, so there are entries
	term := leader.controlReplica().Term
	c.severed = func(from, to wire.NodeID) bool {
		return from == leader.id && to == rebooted.id || from == rebooted.id && to == leader.id
	}
	rebooted.reboot()
	c.wait(250 * time.Millisecond)
	if leader.controlReplica().Term == term {
		t.Fatal("it leads on, with the acknowledgements of a store that may have forgotten them")
	}
}

func TestStatusNamesWhatAStoppedShardWaitsFor(t *testing.T) {
	c := newCluster(t, 5)
	c.wait(time.Second)
	replicas := c.call(wire.Call{Verb: wire.GetStatus}).Status.Shards[0].Replicas
	dead, rebooted := c.members[replicas[0]-1], c.members[replicas[1]-1]
	dead.kill()
	rebooted.reboot()
	c.wait(6 * time.Second)
	finding := c.call(wire.Call{Verb: wire.GetStatus}).Status.Release.Findings[0]
	if !strings.Contains(finding.Fact, "waits for node 1.") || !strings.Contains(finding.Advice, "declare-lost") || dead.id != 1 {
		t.Fatalf("node %d is dead, and the status says: %+v", dead.id, finding)
	}
}
