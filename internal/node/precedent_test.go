package node_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// Each test here replays a public bug of another store. journal/other-stores-bugs.md lists them.

// outrun writes more than a log keeps, so that a node that is down needs a snapshot.
func (c *cluster) outrun() {
	for i := range 40 {
		c.do(put(fmt.Sprint("filler", i), time.Hour))
	}
	c.wait(time.Second)
}

// awaitLead waits until the preferred leader, which is node 1, has the shard back.
func (c *cluster) awaitLead() *member {
	c.Helper()
	c.until("node 1 leads", func() bool { return c.leader() == c.members[0] })
	return c.members[0]
}

// awaitSameState waits until each node's state hash has matched a peer's afresh.
// One that matches neither stops its node.
func (c *cluster) awaitSameState() {
	c.Helper()
	for _, m := range c.members {
		matched := m.shard().Digests
		c.do(put("change", time.Hour))
		c.until("the state hashes match", func() bool { return m.shard().Digests > matched })
	}
}

// etcd-io/etcd#11689: a newer replica refused an entry that an older leader had logged.
func TestNewerReplicaAppliesAnOlderLeadersErase(t *testing.T) {
	c := newClusterAt(t, oldestFloor, oldestFloor, oldestFloor)
	c.members[1].kill()
	c.members[1].binary = memory.StoreVersion
	c.members[1].start()
	older := c.awaitLead()
	c.do(put("erased", time.Hour))
	c.do(put("kept", time.Hour))
	c.do(wire.Op{Kind: wire.EraseKey, Key: "erased"})
	c.awaitSameState()

	c.until("the newer node leads", func() bool { return older.node.HandOver() && c.leader() == c.members[1] })
	c.expect("erased", 0)
	c.expect("kept", 1)
}

// etcd-io/etcd#20793: an old binary's snapshot was bad, which showed an upgrade later.
func TestSnapshotFromAnOlderBinarySurvivesTheUpgrade(t *testing.T) {
	c := newClusterAt(t, oldestFloor, oldestFloor, oldestFloor)
	newer := c.awaitLead()
	c.do(put("erased", time.Hour))
	c.do(put("kept", time.Hour))
	newer.kill()
	c.do(wire.Op{Kind: wire.EraseKey, Key: "erased"})
	c.outrun()
	newer.binary, newer.disk = memory.StoreVersion, memkv.New()
	newer.start()
	if c.awaitLead(); newer.shard().Snapshots == 0 {
		t.Fatal("the node needed no snapshot")
	}

	for _, m := range c.members {
		m.kill()
		m.binary = memory.StoreVersion
		m.start()
	}
	c.until("the store floor has risen", func() bool {
		return c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.StoreVersion}).Floor.Floor == memory.StoreVersion
	})
	c.awaitLead()
	c.awaitSameState()
	c.expect("erased", 0)
	c.expect("kept", 1)
}

// etcd-io/etcd#20967: an upgrade trusted a stale member list, and removed members returned.
// Here the stale lists are the flags, and a disk from before the loss.
func TestLostNodeStaysLostThroughAnUpgrade(t *testing.T) {
	c := newClusterAt(t, slices.Repeat([]memory.Version{oldestFloor}, 5)...)
	lost, rewound := c.members[4], c.members[3]
	before := rewound.disk.Copy()
	lost.kill()
	if err := c.declare(lost.id, everyNode); err != nil {
		t.Fatal(err)
	}
	c.wait(5 * time.Second)

	for _, m := range c.members[:4] {
		if m.kill(); m == rewound {
			m.disk = before
		}
		m.binary = memory.StoreVersion
		m.start()
	}
	c.wait(5 * time.Second)
	for _, m := range c.members[:4] {
		if known := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).Lost; len(known) != 1 {
			t.Errorf("node %d takes %v for lost", m.id, known)
		}
	}
	lost.binary, lost.mayStop = memory.StoreVersion, true
	lost.start()
	c.until("the lost node is turned away", func() bool { return errors.Is(lost.stopped, node.ErrDeclaredLost) })
	c.do(put("k", time.Hour))
}

// etcd-io/etcd#9888: each election restarted lifetimes.
func TestElectionsRenewNoLifetime(t *testing.T) {
	c := newCluster(t, 3)
	deadline := c.do(put("k", 20*time.Second)).ExpiresAt.Sub(dawn)
	for c.now < deadline-5*time.Second {
		c.expect("k", 1)
		leader := c.leader()
		leader.kill()
		c.until("another node leads", func() bool { return c.leader() != nil })
		leader.start()
	}
	c.wait(deadline - c.now)
	c.expect("k", 0)
}

// weaviate/weaviate#6068: a node missed a delete, returned, and served the object.
func TestNodeThatMissedAnEraseNeverServesTheRecord(t *testing.T) {
	for _, bySnapshot := range []bool{false, true} {
		c := newCluster(t, 3)
		away := c.awaitLead()
		c.do(put("k", time.Hour))
		c.expect("k", 1)
		away.kill()
		if c.do(wire.Op{Kind: wire.EraseKey, Key: "k"}); bySnapshot {
			c.outrun()
		}
		for restarts := range 2 { // the second replays the log over what the first installed
			away.start()
			c.until("the node serves again", func() bool {
				result, served := away.try(get("k"))
				if result.Records.Len() > 0 {
					t.Fatalf("it served the erased record (by snapshot: %v)", bySnapshot)
				}
				return served
			})
			if got := away.shard().Snapshots > 0; restarts == 0 && got != bySnapshot {
				t.Fatalf("caught up by snapshot: %v, want %v", got, bySnapshot)
			}
			away.kill()
			away.disk = away.disk.PowerLoss(0)
		}
	}
}

// scylladb/scylladb#24415: a replay reported success though its batches had failed.
func TestFailedReplayStopsTheNodeAndRevivesNothing(t *testing.T) {
	c := newCluster(t, 3)
	away := c.awaitLead()
	away.kill()
	c.do(put("k", time.Hour))
	c.do(wire.Op{Kind: wire.EraseKey, Key: "k"})

	errDisk := errors.New("injected")
	away.mayStop = true
	away.start()
	away.disk.Fail(memkv.Commits, errDisk)
	c.until("the node stops", func() bool { return errors.Is(away.stopped, errDisk) })

	away.mayStop = false
	away.start()
	c.awaitLead()
	c.awaitSameState()
	c.expect("k", 0)
}

// drain moves the shard off a node, which must delete its copy, and lets it return.
func (c *cluster) drain(m *member) {
	c.Helper()
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: m.id}})
	c.until("the shard has left", func() bool { return m.shard().Group == 0 })
	c.call(wire.Call{Verb: wire.UndrainNode, Node: &wire.Member{ID: m.id}})
}

// scylladb/scylladb#14823: a range left a node and came back, and the old log revived a key.
// scylladb/scylladb#21090: in a move, a tombstone was dropped before its row arrived.
func TestShardThatLeavesANodeAndReturnsRevivesNothing(t *testing.T) {
	c := newCluster(t, 4)
	home := c.awaitLead()
	c.do(put("erased", time.Hour))
	c.do(put("kept", time.Hour))
	withRecord := home.disk.Copy()
	c.drain(home)
	c.do(wire.Op{Kind: wire.EraseKey, Key: "erased"})
	c.drain(c.members[1])

	for _, disk := range []*memkv.Store{nil, withRecord} {
		for _, m := range c.members { // which also ends any hand-over
			if m.kill(); m == home {
				m.disk = cmp.Or(disk, m.disk.PowerLoss(0))
			}
			m.start()
		}
		c.until("the first node serves again", func() bool {
			result, served := home.try(get("erased"))
			if result.Records.Len() > 0 {
				t.Fatal("it served the erased record")
			}
			if leader := c.leader(); !served && leader != nil && leader != home && home.shard().Applied == leader.shard().Applied {
				leader.node.HandOver()
			}
			return served
		})
		c.expect("kept", 1)
	}
}
