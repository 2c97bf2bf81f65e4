package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// In these tests shard 1 gives the one owner to its child.
const parent, child wire.GroupID = 1, 2

func (c *cluster) orderSplit() {
	c.call(wire.Call{Verb: wire.SplitShard, At: c.hasher.Owner(c.owner).Point()})
}

func (c *cluster) split() {
	c.orderSplit()
	c.target = child
	c.until("the map shows the child", func() bool {
		leader := c.leader()
		return leader != nil && len(ask[wire.MapReply](leader, wire.MapFrame, wire.MapRequest{}).Delta.Shards) == 2
	})
}

// keepLogs has a node that returns catch up from the log, however long elections take.
func (c *cluster) keepLogs() {
	c.logEntries = 1000
	for _, m := range c.members {
		m.kill()
		m.start()
	}
}

// outrunParent fills the parent's log with the writes of an owner that it has kept.
func (c *cluster) outrunParent() {
	defer func(target wire.GroupID, owner string) { c.target, c.owner = target, owner }(c.target, c.owner)
	given := c.hasher.Owner(c.owner).Point()
	for i := 0; c.hasher.Owner(c.owner).Point() >= given; i++ {
		c.owner = fmt.Sprint("kept", i)
	}
	c.target = parent
	c.outrun()
}

// missSplitAndErase saves two records, and kills the leader before a split and the erase of one.
func (c *cluster) missSplitAndErase() *member {
	away := c.awaitLead()
	c.do(put("erased", time.Hour))
	c.do(put("kept", time.Hour))
	away.kill()
	c.until("another node leads", func() bool { return c.leader() != nil })
	c.split()
	c.do(wire.Op{Kind: wire.EraseKey, Key: "erased"})
	return away
}

func TestSplitWhileAVoterIsDownMovesNoRows(t *testing.T) {
	c := newCluster(t, 3)
	c.keepLogs()
	away := c.awaitLead()
	c.do(put("k", time.Hour))
	away.kill()
	c.until("another node leads", func() bool { return c.leader() != nil })
	c.split()
	c.expect("k", 1)

	away.start()
	c.awaitLead()
	c.expect("k", 1)
	if snapshots := away.shard().Snapshots; snapshots > 0 {
		t.Fatalf("the child needed %d snapshots", snapshots)
	}
}

// The child may have its fence before the parent has.
func TestParentLeavesTheFloorOfAnOwnerThatItGaveAwayToTheChild(t *testing.T) {
	c := newClusterAt(t, 2, 2, 2)
	c.do(put("k", time.Hour))
	c.split()
	for _, m := range c.members {
		m.kill()
		m.binary = memory.StrictVersion
		m.start()
	}
	c.do(get("k"))
	renewing := get("k")
	renewing.Renew = true
	paging := wire.Op{Kind: wire.ListNamespaces, Limit: 1, Cursor: codec.Append(nil, new(memory.NewNamespace("a")))}
	for _, op := range []wire.Op{renewing, paging} {
		for shard, want := range map[wire.GroupID]memory.Code{parent: wire.Misrouted, child: memory.NeedsFloor} {
			c.target = shard
			if got := c.answer(new(wire.Credential), c.owner, op); got != want {
				t.Errorf("shard %d answered %q to %+v, want %s", shard, got, op, want)
			}
		}
	}
}

func TestChildServesWhileTheControlGroupIsDown(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	c.do(put("k", time.Hour))
	split := false
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		split = split || letter.Group == child
		return split && letter.Topic == wire.RaftTopic && letter.Group == wire.ControlGroup
	}
	c.orderSplit()
	c.until("the parent names its child", func() bool {
		var resp wire.Response
		return codec.Decode(leader.exchange(c.request(get("k"))), &resp) == nil && resp.SplitChild == child
	})
	c.target = child
	c.expect("k", 1)
	for _, m := range c.members {
		m.kill()
		m.start()
	}
	c.do(put("later", time.Hour))
	c.expect("k", 1)
	if shards := ask[wire.MapReply](leader, wire.MapFrame, wire.MapRequest{}).Delta.Shards; len(shards) != 1 {
		t.Fatal("the control group has heard of the split")
	}
}

// cockroachdb/cockroach#73462: a snapshot took a replica past a split, and the child's old rows stayed.
// cockroachdb/cockroach#7875: an empty replica of a child could be caught up from a log without its rows.
func TestNodeThatMissedASplitHoldsNoOldRow(t *testing.T) {
	for _, disk := range []string{"its own", "empty"} {
		c := newCluster(t, 3)
		away := c.missSplitAndErase()
		if disk == "empty" {
			away.disk = memkv.New()
		} else {
			c.outrunParent()
		}
		away.start()
		if c.awaitLead(); away.shard().Snapshots == 0 {
			t.Fatalf("with %s disk the child needed no snapshot", disk)
		}
		c.expect("erased", 0)
		c.expect("kept", 1)
		c.awaitSameState()
	}
}

func TestEmptyParentDoesNotReplayOverItsChild(t *testing.T) {
	c := newCluster(t, 3)
	c.keepLogs()
	away := c.missSplitAndErase()

	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool { return to == away.id && letter.Group == parent }
	away.disk = memkv.New()
	away.start()
	c.until("the child has come first", func() bool { return away.shard().Snapshots > 0 })
	c.loses, c.target = nil, parent
	c.until("the parent has come too", func() bool { return away.shard().Applied > 0 })
	if away.shard().Snapshots == 0 {
		t.Fatal("the parent began with its log")
	}
	c.target = child
	c.awaitLead()
	c.expect("erased", 0)
	c.expect("kept", 1)
	c.awaitSameState()
}

func TestParentWhoseOtherReplicasAreEmptyGoesOn(t *testing.T) {
	c := newCluster(t, 3)
	c.keepLogs()
	first, second := c.awaitLead(), c.members[1]
	c.do(put("k", time.Hour))
	c.members[2].kill()
	c.split()
	c.wait(time.Second)

	// The second has never led, so its log is whole.
	first.kill()
	first.disk, c.members[2].disk, c.target = memkv.New(), memkv.New(), parent
	first.start()
	c.members[2].start()
	c.until("all have the parent's state", func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.shard().Applied < second.shard().Applied })
	})
	c.target = child
	c.expect("k", 1)
}

// cockroachdb/cockroach#16749: applying a split overwrote what the child's replica had voted.
func TestOldDiskThatReplaysASplitForgetsNoWrite(t *testing.T) {
	c := newCluster(t, 3)
	c.keepLogs()
	c.rewindPastSplit(func() {})
}

func TestOldDiskThatSkipsASplitForgetsNoWrite(t *testing.T) {
	c := newCluster(t, 3)
	c.rewindPastSplit(c.outrunParent)
}

// rewindPastSplit has a child acknowledge a write on two nodes. One of them comes
// back from before the split, and the other dies.
func (c *cluster) rewindPastSplit(meanwhile func()) {
	leader, rewound, behind := c.awaitLead(), c.members[1], c.members[2]
	c.wait(2 * time.Second)
	image := rewound.disk.Copy()
	c.split()
	meanwhile()
	behind.kill()
	c.do(put("k", time.Hour))

	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool { return from == leader.id && letter.Group == child }
	rewound.kill()
	rewound.disk = image
	rewound.start()
	behind.start()
	c.until("the old disk has the child again", func() bool { return rewound.shard().Group == child })
	leader.kill()
	if c.wait(5 * time.Second); c.leader() != nil {
		c.Fatal("the two replicas that lack the write have elected one of them")
	}
	c.loses = nil
	leader.start()
	c.expect("k", 1)
}

func TestReplicaThatCommittedASplitDoesNotSkipIt(t *testing.T) {
	c := newCluster(t, 3)
	leader, witness, away := c.awaitLead(), c.members[1], c.members[2]
	away.kill()
	c.do(put("k", time.Hour))
	c.outrun()

	// The witness acknowledges the split, and does not learn that it is committed.
	logged, cut := false, true
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		if (letter.Group == parent || letter.Topic == wire.BeatTopic) && to == witness.id && cut {
			if logged {
				return true
			}
			logged = bytes.Contains(letter.Body, fmt.Appendf(nil, `"child":%d`, child))
		}
		return letter.Group == child
	}
	c.orderSplit()
	c.until("the split is logged", func() bool { return logged })
	away.start()
	c.outrunParent()
	leader.kill() // and with it what it knew of the witness's log
	leader.start()
	c.outrunParent()
	cut = false
	c.until("all have the parent's state", func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.shard().Applied < 80 })
	})

	leader.kill()
	leader.disk, c.loses, c.target = memkv.New(), nil, child
	leader.start()
	c.expect("k", 1)
}

func TestChildThatWasMissedNeedsOnlyAMajority(t *testing.T) {
	c := newCluster(t, 3)
	c.awaitLead()
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	dead, away := c.members[1], c.members[2]
	away.kill()
	c.split()
	c.outrunParent()
	dead.kill()
	away.start()
	c.do(put("later", time.Hour))
	c.expect("k", 1)
}

func TestASplitWaitsForAVoterUntilTheShardIsTwiceTooLarge(t *testing.T) {
	const limit = 64 << 10
	for _, returns := range []bool{true, false} {
		c := newClusterWith(t, func(cfg *node.Config) { cfg.ShardBytes = limit }, slices.Repeat([]memory.Version{memory.StoreVersion}, 3)...)
		c.awaitLead()
		away := c.members[2]
		away.kill()
		c.wait(5 * time.Second)
		hasSplit := func() bool { return len(c.call(wire.Call{Verb: wire.GetStatus}).Status.Shards) > 1 }
		owners := 0
		grow := func(bytes int) {
			for range bytes / 1000 {
				owners++
				op := put("k", time.Hour)
				c.owner, op.Value = fmt.Sprint("owner", owners), fmt.Appendf(nil, `"%0900d"`, owners)
				c.do(op)
			}
		}
		grow(limit * 3 / 2)
		if c.wait(10 * time.Second); hasSplit() {
			t.Fatal("the shard splits without one of its voters")
		}
		if returns {
			away.start()
		} else {
			grow(limit)
		}
		c.until("the shard splits", hasSplit)
	}
}
