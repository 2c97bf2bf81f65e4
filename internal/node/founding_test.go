package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// newClusterWithEmptiedFounders has moved all onto three nodes that joined, and started its founders on empty disks.
func newClusterWithEmptiedFounders(t *testing.T, downFor time.Duration) *cluster {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.FoundAfter = peers.ListenFor })
	c.do(put("kept", time.Hour))
	founders := c.members[:3]
	for _, m := range founders {
		c.join()
		m.drain()
	}
	c.wait(5 * time.Second)
	for _, m := range founders {
		m.node, m.disk, m.witness = nil, memkv.New(), nil
	}
	c.wait(downFor)
	for _, m := range founders {
		m.start()
	}
	return c
}

func (c *cluster) foundersHaveFounded() bool {
	return slices.ContainsFunc(c.members[:3], func(m *member) bool { return m.shard().Serving })
}

func TestFoundersWithEmptyDisksFoundNoSecondCluster(t *testing.T) {
	for _, downFor := range []time.Duration{0, 100 * time.Millisecond, 700 * time.Millisecond, time.Minute} {
		c := newClusterWithEmptiedFounders(t, downFor)
		if c.wait(30 * time.Second); c.foundersHaveFounded() {
			t.Fatalf("after %s without them, the founders serve a second cluster", downFor)
		}
		c.expect("kept", 1)

		for _, m := range c.members[3:] {
			m.kill()
		}
		c.until("they found one in place of the stopped cluster", c.foundersHaveFounded)
	}
}

func TestFoundersThatAreCutOffFoundNoSecondCluster(t *testing.T) {
	if openbug.Reproduces(t, "serve a second cluster") {
		return
	}
	c := newClusterWithEmptiedFounders(t, time.Second)
	c.severed = func(from, to wire.NodeID) bool { return from <= 3 != (to <= 3) }
	if c.wait(30 * time.Second); c.foundersHaveFounded() {
		t.Error("the founders serve a second cluster")
	}
}
