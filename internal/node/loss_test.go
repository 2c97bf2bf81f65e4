package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/wire"
)

// Its word alone would bar a node that is on no list, so a second declaration could pass.
func TestANodeThatHasNotHeardOfTheFenceRefusesTheOlderCommand(t *testing.T) {
	c := newCluster(t, 3)
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.BriefingTopic }
	newcomer := c.joinAs(memory.StoreVersion)
	reply := ask[wire.NodeReply](newcomer, wire.NodeFrame, wire.NodeCall{DeclareLost: 3})
	if reply.Err == nil || reply.Err.Code != memory.BelowFloor || len(reply.Lost) > 0 {
		t.Errorf("it answers %v, and takes %v for lost", reply.Err, reply.Lost)
	}
}

// declare runs the command, as an operator who reaches the running nodes that the function allows.
func (c *cluster) declare(id wire.NodeID, reaches func(*member, wire.NodeCall) bool) error {
	d, err := loss.Survey(c.founders, id, func(nodes []wire.Member, call wire.NodeCall) (answers []loss.Answer) {
		for _, node := range nodes {
			a := loss.Answer{Node: node, Err: memory.Unavailable}
			if m := c.members[node.ID-1]; m.node != nil && reaches(m, call) {
				if reply := ask[wire.NodeReply](m, wire.NodeFrame, call); reply.Err == nil {
					a.Reply, a.Err = &reply, nil
				}
			}
			answers = append(answers, a)
		}
		return answers
	})
	if err == nil {
		_, err = d.Carry()
	}
	return err
}

func everyNode(*member, wire.NodeCall) bool { return true }

func (m *member) state() wire.NodeReply {
	return ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{})
}

// forceLoss goes through the steps of a declaration with one node alone, as a revoked key
// can with a node that has missed the news. It returns the last step's refusal.
func (m *member) forceLoss(id wire.NodeID) *memory.Error {
	ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{Loss: &wire.LossCall{Ballot: 1, Nodes: []wire.NodeID{id}}})
	return ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{DeclareLost: id, Loss: &wire.LossCall{Ballot: 1}}).Err
}

func TestANodeThatOnlyTheOperatorCannotReachIsNotLost(t *testing.T) {
	for _, version := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		c := newClusterAt(t, version, version, version)
		c.wait(5 * time.Second)
		subject := c.leader()
		if version == memory.StoreVersion {
			subject = c.members[subject.id%3] // which shows even of a follower
		}
		err := c.declare(subject.id, func(m *member, _ wire.NodeCall) bool { return m != subject })
		if !errors.Is(err, memory.Conflict) || !strings.Contains(err.Error(), "still hears") {
			t.Fatalf("at version %d, got %v", version, err)
		}
		if subject.kill(); version < memory.StoreVersion {
			c.wait(2 * time.Second)
		}
		if err := c.declare(subject.id, everyNode); err != nil {
			t.Fatalf("at version %d, once it is dead, got %v", version, err)
		}
		subject.mayStop = true
		subject.start()
		c.until("it is turned away", func() bool { return subject.stopped != nil })
	}
}

func TestANodeThatHasJustStartedBarsNoHealthyPeer(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		c := newCluster(t, 3)
		away := c.members[2]
		away.kill()
		c.wait(30 * time.Second)
		for _, m := range c.members[:2] {
			if cutOff {
				m.kill()
			}
		}
		away.start()
		if err := away.forceLoss(1); err == nil || len(away.state().Lost) > 0 {
			t.Errorf("cut off: %v; it answers %v", cutOff, err)
		}
	}
}

func TestOneNodesBarDoesNotSpread(t *testing.T) {
	c := newCluster(t, 3)
	subject := c.members[0]
	subject.kill()
	c.wait(5 * time.Second)
	if err := ask[wire.NodeReply](c.members[2], wire.NodeFrame, wire.NodeCall{DeclareLost: 1, Loss: &wire.LossCall{}}).Err; err == nil {
		t.Fatal("a node bars another without having voted for it")
	}
	if err := c.members[2].forceLoss(1); err != nil {
		t.Fatal(err)
	}
	c.wait(5 * time.Second)
	subject.start()
	c.wait(10 * time.Second)
	if lost := c.members[1].state().Lost; len(lost) > 0 {
		t.Errorf("node 2 takes %v for lost", lost)
	}
}

// leaveUnfinished has a declaration of node 2 list it at node 1 alone, and then has node 2 return.
func leaveUnfinished(t *testing.T) *cluster {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	c.members[1].kill()
	cut := false
	err := c.declare(2, func(m *member, call wire.NodeCall) bool {
		cut = cut || call.Loss.Accepts()
		return m.id == 1 || !cut
	})
	c.members[1].start()
	c.wait(30 * time.Second)
	if unfinished := c.members[0].state().Unfinished; !errors.Is(err, memory.OutcomeUnknown) || !slices.Equal(unfinished, []wire.NodeID{2}) {
		t.Fatalf("got %v, and node 1 shows %v as unfinished", err, unfinished)
	}
	return c
}

func TestAnUnfinishedDeclarationOfANodeThatReturnedBlocksNoOther(t *testing.T) {
	c := leaveUnfinished(t)
	c.members[2].kill()
	c.members[0].witness = nil
	c.members[0].restart()
	if err := c.declare(3, everyNode); err != nil {
		t.Fatal(err)
	}
	c.expect("k", 1)
}

func TestARepeatWithdrawsTheDeclarationOfANodeThatReturned(t *testing.T) {
	c := leaveUnfinished(t)
	one := c.members[0]
	err := c.declare(2, func(m *member, _ wire.NodeCall) bool { return m.id != 3 })
	if !errors.Is(err, memory.Conflict) || len(one.state().Unfinished) == 0 {
		t.Fatalf("while a node that may have barred it is silent, got %v", err)
	}
	err = c.declare(2, everyNode)
	if !errors.Is(err, memory.Conflict) || !strings.Contains(err.Error(), "withdrawn") || len(one.state().Unfinished) > 0 {
		t.Fatalf("got %v, and node 1 shows %v as unfinished", err, one.state().Unfinished)
	}
}
