package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

// A handoff is a cluster whose target group is about to move from one node to another.
type handoff struct {
	*wreck
	leaver, newcomer *member
	others           []*member // the group's other voters
}

// newShardHandoff has seven nodes, so that the control group outlives any two.
func newShardHandoff(t *testing.T) *handoff {
	h := &handoff{wreck: &wreck{cluster: newCluster(t, 7)}}
	h.wait(5 * time.Second)
	h.do(put("kept", time.Hour))
	h.setTarget()
	h.until("the first backup is complete", func() bool { return len(h.backups()) > 0 && h.backups()[0].Complete })
	h.drainLeader()
	return h
}

func newControlHandoff(t *testing.T) *handoff {
	h := &handoff{wreck: &wreck{cluster: newCluster(t, 3)}}
	h.join()
	h.wait(5 * time.Second)
	h.target = wire.ControlGroup
	h.drainLeader()
	return h
}

func (h *handoff) drainLeader() {
	h.leaver = h.leader()
	for _, id := range wire.Without(h.leaver.shard().Roster.Voters, []wire.NodeID{h.leaver.id}) {
		h.others = append(h.others, h.members[id-1])
	}
	h.losesFetch = func(wire.NodeID, wire.NodeID, *wire.Fetch) bool { return true } // so each newcomer waits for its snapshot
	h.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: h.leaver.id}})
	h.until("a newcomer learns", func() bool { return h.leaver.shard().Roster.Learner != 0 })
	h.newcomer = h.members[h.leaver.shard().Roster.Learner-1]
	h.wait(time.Second)
}

func (h *handoff) sendSnapshot() {
	h.losesFetch = func(_, _ wire.NodeID, fetch *wire.Fetch) bool { return fetch.Group != h.target }
}

// logSwap has the leader log the swap, which the other voters do not get.
func (h *handoff) logSwap() {
	h.sendSnapshot()
	h.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		return letter.Group == h.target && letter.Topic == wire.RaftTopic && from == h.leaver.id && to != h.newcomer.id
	}
	h.until("the newcomer has its snapshot", func() bool { return h.newcomer.shard().Applied > 0 })
	h.wait(500 * time.Millisecond)
}

func (h *handoff) commitSwap() {
	h.sendSnapshot()
	h.until("the swap has begun", func() bool { return len(h.leaver.shard().Roster.Incoming) > 0 })
}

// lose ends two nodes, and reboots the leaver if it is not one of them.
func (h *handoff) lose(a, b *member) {
	a.kill()
	b.kill()
	h.losesFetch = nil
	h.wait(10 * time.Second) // for others to take their seats in the control group
	h.loses, h.lost = nil, []*member{a, b}
	if h.leaver.node != nil {
		h.leaver.reboot()
	}
	h.wait(5 * time.Second)
}

func (h *handoff) mustDeclare(m *member) {
	h.Helper()
	if err := h.declare(m.id, everyNode); err != nil && !errors.Is(err, memory.OutcomeUnknown) {
		h.Fatalf("the loss of node %d is refused: %v", m.id, err)
	}
}

func (h *handoff) mustNotDeclare(m *member) {
	h.Helper()
	if err := h.declare(m.id, everyNode); !errors.Is(err, memory.Conflict) {
		h.wait(10 * time.Second)
		h.Fatalf("the loss of node %d gets %v, and the group is then at %+v", m.id, err, h.others[1].shard())
	}
}

func (h *handoff) awaitService() {
	h.Helper()
	h.wait(10 * time.Second)
	h.until("the group serves", func() bool { return h.leader() != nil })
}

func TestADeclarationSparesTheVotersOfASwapThatIsOnlyLogged(t *testing.T) {
	h := newControlHandoff(t)
	h.logSwap()
	h.lose(h.newcomer, h.others[0])
	h.mustDeclare(h.newcomer)
	h.mustNotDeclare(h.others[0])
	h.others[0].start()
	h.mustDeclare(h.newcomer) // for the node that has missed it
	h.awaitService()
}

func TestAVoterAndANewcomerMayBeDeclaredLostBeforeTheirSwapIsLogged(t *testing.T) {
	h := newControlHandoff(t)
	h.lose(h.newcomer, h.others[0])
	h.mustDeclare(h.newcomer)
	h.mustDeclare(h.others[0])
	h.awaitService()
}

func TestALeaverAndItsNewcomerMayBeDeclaredLostAmidTheirSwap(t *testing.T) {
	for _, reach := range []func(*handoff){(*handoff).logSwap, (*handoff).commitSwap} {
		h := newShardHandoff(t)
		reach(h)
		h.lose(h.leaver, h.newcomer)
		h.others[0].reboot()
		h.mustDeclare(h.leaver)
		h.mustDeclare(h.newcomer)
		h.awaitService()
		h.expect("kept", 1)
	}
}

func TestAShardThatLosesEitherSideOfASwapIsRepaired(t *testing.T) {
	for name, lose := range map[string]func(*handoff){
		"logged": func(h *handoff) { h.logSwap(); h.lose(h.newcomer, h.others[0]) },
		"new":    func(h *handoff) { h.commitSwap(); h.lose(h.newcomer, h.others[0]) },
		"former": func(h *handoff) { h.commitSwap(); h.lose(h.leaver, h.others[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newShardHandoff(t)
			lose(h)
			h.mustDeclare(h.lost[0])
			h.mustNotDeclare(h.lost[1])
			if repaired := h.repair(); len(repaired) != 1 {
				t.Fatalf("it repairs %+v", repaired)
			}
			h.awaitThreeReplicas()
			h.expect("kept", 1)
		})
	}
}

// No repair can be ordered until they are declared.
func TestAShardsLoggedSwapHoldsUpNoLossThatTheControlGroupWaitsFor(t *testing.T) {
	h := newShardHandoff(t)
	h.logSwap()
	h.loses, h.losesFetch, h.lost = nil, nil, []*member{h.newcomer, h.others[0]}
	h.newcomer.kill()
	h.others[0].kill()
	h.leaver.reboot()
	h.wait(5 * time.Second)
	h.mustDeclare(h.newcomer)
	h.mustDeclare(h.others[0])
	h.wait(5 * time.Second)
	if repaired := h.repair(); len(repaired) != 1 {
		t.Fatalf("it repairs %+v", repaired)
	}
	h.expect("kept", 1)
}

func TestAShardThatLosesALeaverAndItsNewcomerAmidTheirSwapNeedsNoRepair(t *testing.T) {
	h := newShardHandoff(t)
	h.commitSwap()
	h.lose(h.leaver, h.newcomer)
	if _, err := h.survey(); err == nil || !strings.Contains(err.Error(), "none needs a repair") {
		t.Errorf("the survey gets %v", err)
	}
	h.expect("kept", 1)
}

func TestNoVoterOfASwapMayStopBesideASilentOne(t *testing.T) {
	h := newShardHandoff(t)
	h.commitSwap()
	h.loses = func(from, _ wire.NodeID, letter wire.Letter) bool { // so the leader cannot hand over, and the swap lasts
		return letter.Group == h.target && letter.Topic == wire.RaftTopic && from == h.leaver.id
	}
	hazards := func(m *member) []string {
		accounts := map[wire.NodeID]*wire.NodeReply{}
		for _, m := range h.members {
			if m.node != nil {
				accounts[m.id] = new(m.state())
			}
		}
		shardOnly := *ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{Map: true}).Map
		shardOnly.Control, shardOnly.ControlChanges = nil, wire.ControlChanges{}
		return placement.StopHazards(m.id, &shardOnly, accounts)
	}
	for _, m := range append(h.others, h.leaver, h.newcomer) {
		if said := hazards(m); len(said) > 0 {
			t.Errorf("with all voters up, node %d may not stop: %v", m.id, said)
		}
	}
	h.newcomer.kill()
	for _, m := range append(h.others, h.leaver) {
		if said := hazards(m); len(said) == 0 || len(h.leaver.shard().Roster.Incoming) == 0 {
			t.Errorf("without the newcomer, node %d has the hazards %v at %+v", m.id, said, h.leaver.shard().Roster)
		}
	}
}
