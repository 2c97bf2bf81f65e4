package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// remove takes a node out of the cluster, and switches it off.
func (m *member) remove() {
	m.Helper()
	m.mayStop = true
	m.until("the node is removed", func() bool { return m.call(wire.Call{Verb: wire.RemoveNode, Node: &wire.Member{ID: m.id}}).Node.Lost })
	m.kill()
}

// cutPower reboots all nodes that run, and calls meanwhile while they are down.
func (c *cluster) cutPower(meanwhile func()) {
	running := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.node == nil })
	for _, m := range running {
		m.crash()
		m.witness = nil
	}
	meanwhile()
	for _, m := range running {
		m.start()
	}
}

// eraseOwner returns a function that asks for the receipt.
func (c *cluster) eraseOwner() (receipt func() wire.Purge) {
	c.Helper()
	epoch := c.do(wire.Op{Kind: wire.EraseOwner}).Epoch
	op := c.leader().guessReceipt(epoch)
	return func() (purge wire.Purge) {
		defer func(owner string) { c.owner = owner }(c.owner)
		c.owner = ""
		if err := codec.Decode(c.do(op).Report, &purge); err != nil {
			c.Fatal(err)
		}
		return purge
	}
}

func TestANodeWhosePeersWereAllReplacedReturnsAndPurges(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.ReplaceAfter, cfg.PurgeWithin = 5*time.Second, 10*time.Second })
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	away := c.members[0]
	away.kill()
	for range 3 {
		c.joinAs(memory.StoreVersion)
	}
	c.members[1].remove()
	c.members[2].remove()
	receipt := c.eraseOwner()
	purged := func() bool {
		return !slices.ContainsFunc(receipt().Replicas, func(r wire.ReplicaPurge) bool { return r.Node == away.id && r.At == 0 })
	}
	c.wait(20 * time.Second)
	if purged() {
		t.Fatal("the receipt does not wait for the node that is away")
	}
	away.start()
	c.until("the node that returned has purged", purged)
}

func TestAnOldDiskWhosePeersWereAllReplacedCatchesUp(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("before", time.Hour))
	c.wait(time.Second)
	stale := c.members[0]
	image := stale.disk.Copy()
	c.joinAs(memory.StoreVersion)
	c.joinAs(memory.StoreVersion)
	c.members[1].remove()
	c.members[2].remove()
	c.do(put("after", time.Hour))
	goal := c.leader().shard().Applied

	stale.kill()
	stale.disk = image
	stale.start()
	c.until("the old disk has caught up", func() bool { return stale.shard().Applied >= goal && !stale.shard().Rejoining })
	c.cutPower(func() {})
	c.expect("after", 1)
}

func TestANewAddressAfterAPowerLossStopsNothing(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.joinAs(memory.StoreVersion)
	mover := c.joinAs(memory.StoreVersion)
	c.until("the control group has five voters", func() bool { return len(c.controlState().Roster.Voters) == 5 })
	c.wait(5 * time.Second)

	c.cutPower(func() { mover.movedTo = "elsewhere" })
	c.until("the control group has a leader again", func() bool { return c.controlState().Serving })
	c.expect("k", 1)
}

// controlState returns the control group as its leader has it, which is zero if it has none.
func (c *cluster) controlState() wire.GroupState {
	for _, m := range c.members {
		for _, g := range m.groups() {
			if g.Group == wire.ControlGroup && g.Serving {
				return g
			}
		}
	}
	return wire.GroupState{}
}
