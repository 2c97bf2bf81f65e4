package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/wire"
)

// In these tests node 3 misses a split, and node 2 is dead by the time it is back.

func (c *cluster) missSplit() (dead, away *member) {
	c.awaitLead()
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	c.members[2].kill()
	c.split()
	return c.members[1], c.members[2]
}

func (m *member) unpacks(group wire.GroupID) bool {
	state := m.disk.Snapshot()
	defer state.Close()
	return state.Get(layout.Arrival(group)) != nil
}

func (m *member) listed(group wire.GroupID) *wire.Shard {
	return ask[wire.MapReply](m, wire.MapFrame, wire.MapRequest{}).Delta.Group(group)
}

func TestChildThatWasMissedNeedsOnlyAMajorityAfterAKill(t *testing.T) {
	c := newCluster(t, 3)
	dead, away := c.missSplit()
	c.outrunParent()
	dead.kill()
	c.afterStep = func() {
		if away.node != nil && away.unpacks(parent) {
			away.kill()
		}
	}
	away.start()
	c.until("it is killed as it unpacks the parent's snapshot", func() bool { return away.node == nil })
	if c.afterStep = nil; !away.unpacks(parent) {
		t.Fatal("the snapshot was unpacked before the kill")
	}
	away.start()
	c.do(put("later", time.Hour))
	c.expect("k", 1)
}

func TestChildThatWasMissedNeedsOnlyAMajorityAfterItsParentHasMoved(t *testing.T) {
	c := newCluster(t, 3)
	leader, dead, away := c.awaitLead(), c.members[1], c.members[2]
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		return from == away.id || to == away.id || letter.Group == child && letter.Topic == wire.OfferTopic
	}
	c.split()
	c.join()
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: away.id}})
	c.until("the parent has moved", func() bool { return !leader.listed(parent).Holds(away.id) })
	dead.kill()
	c.loses = nil
	c.do(put("later", time.Hour))
	c.expect("k", 1)
}

func TestChildThatWasMissedBeforeTheFoundingNeedsOnlyAMajority(t *testing.T) {
	c := newCluster(t, 3)
	dead, away := c.members[1], c.members[2]
	if state := away.shard(); state.Rejoining || state.Applied > 1 {
		t.Fatalf("it should have rejoined, and not yet applied the founding: %+v", state)
	}
	away.kill()
	c.do(put("k", time.Hour))
	c.split()
	c.outrunParent()
	dead.kill()
	away.start()
	c.do(put("later", time.Hour))
	c.expect("k", 1)
}

const grandchild = child + 1

// splitTwice leaves the one owner with the grandchild.
func (c *cluster) splitTwice(leader *member) {
	c.call(wire.Call{Verb: wire.SplitShard, At: c.hasher.Owner(c.owner).Point() - 1})
	c.until("the map shows the child", func() bool { return leader.listed(child) != nil })
	c.orderSplit()
	c.until("the map shows the grandchild", func() bool { return leader.listed(grandchild) != nil })
	c.target = grandchild
}

func TestGrandchildThatWasMissedNeedsOnlyAMajorityAfterTheChildHasMoved(t *testing.T) {
	c := newCluster(t, 3)
	c.keepLogs()
	leader, dead, away := c.awaitLead(), c.members[1], c.members[2]
	c.do(put("k", time.Hour))
	c.wait(time.Second)

	// It hears of the map, but does not apply the first split until the child has left it.
	cutOff := true
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return cutOff && to == away.id && (letter.Group == parent || claims(letter, parent)) ||
			to > away.id && letter.Topic == wire.OfferTopic && (letter.Group == parent || letter.Group == grandchild)
	}
	c.splitTwice(leader)
	c.join()
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: away.id}})
	c.until("the child has moved", func() bool { return !away.listed(child).Holds(away.id) })
	dead.kill()
	cutOff = false
	c.do(put("later", time.Hour))
	c.expect("k", 1)
}

func TestGrandchildThatWasMissedNeedsOnlyAMajority(t *testing.T) {
	c := newCluster(t, 3)
	leader, dead, away := c.awaitLead(), c.members[1], c.members[2]
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	away.kill()
	c.splitTwice(leader)
	c.outrunParent()
	dead.kill()

	// With no news of the map, it learns of each shard from the snapshot of the one before.
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return to == away.id && (letter.Topic == wire.BriefingTopic || letter.Group == wire.ControlGroup && letter.Topic != wire.BeatTopic && letter.Topic != wire.BeatBackTopic)
	}
	away.start()
	c.do(put("later", time.Hour))
	c.expect("k", 1)
}

// The copy knows the child's places as unserved, which they no longer are.
func TestOldDiskThatHadMissedAChildForgetsNoWrite(t *testing.T) {
	c := newCluster(t, 3)
	behind, rewound := c.missSplit()
	leader := c.awaitLead()
	c.outrunParent()
	var image *memkv.Store
	c.afterStep = func() {
		if image == nil && rewound.unpacks(parent) {
			image = rewound.disk.Copy()
		}
	}
	rewound.start()
	c.until("it has the child", func() bool { return rewound.shard().Applied > 0 })
	behind.kill()
	c.do(put("saved", time.Hour))

	leader.kill()
	rewound.kill()
	rewound.disk = image
	rewound.start()
	behind.start()
	if c.wait(5 * time.Second); c.leader() != nil {
		t.Fatal("the two replicas that lack the write have elected one of them")
	}
	leader.start()
	c.expect("saved", 1)
}

// The former directory knows all places as unserved, and the other has served a child in them.
func TestFormerDirectoryDoesNotVouchForAChildThatItMissed(t *testing.T) {
	c := newCluster(t, 3)
	c.awaitLead()
	m := c.members[2]
	m.kill()
	for range 5 * c.logEntries {
		c.do(put("k", time.Hour))
	}
	c.wait(time.Second)
	m.start()
	c.until("it has had a snapshot", func() bool { return m.shard().Snapshots > 0 })
	c.wait(time.Second)
	comeBack := m.leaveDirectory()
	m.start()
	c.split()
	m.awaitRejoin()

	comeBack()
	c.outrunParent()
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		return letter.Group == child && letter.Topic == wire.AnswerTopic
	}
	m.start()
	c.until("it has opened the child", func() bool { return m.shard().Group == child })
	if !m.shard().Rejoining {
		t.Fatal("the empty child may vote, though this node has served it")
	}
}
