package node_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// newClusterWithEmptiedFounders has moved all onto three nodes that joined, and started its founders on empty disks.
func newClusterWithEmptiedFounders(t *testing.T, downFor time.Duration) *cluster {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.FoundAfter = node.FoundAfter })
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

func TestEmptiedFoundersThatJoinTakeNoAnswerOfEachOtherForTheClusters(t *testing.T) {
	c := newClusterWithEmptiedFounders(t, time.Second)
	c.wait(5 * time.Second)
	running := c.members[3].ownMap()
	c.configure = func(cfg *node.Config) {
		cfg.Founders, cfg.Contacts, cfg.ClusterID = nil, running.Members, running.ID()
		cfg.Address = running.Member(cfg.ID).Address
	}
	c.severed = cutsOffFounders
	for _, m := range c.members[:3] {
		m.kill()
		m.start()
	}
	c.wait(10 * time.Second)
	for _, m := range c.members[:3] {
		if !m.controlReplica().Rejoining {
			t.Fatalf("node %d takes its empty log of the control group for current", m.id)
		}
	}
	c.severed = nil
	c.until("they have the cluster's map", func() bool { return len(c.members[0].groups()) == 0 })
}

func cutsOffFounders(from, to wire.NodeID) bool { return from <= 3 != (to <= 3) }

func TestFoundersThatAreCutOffFoundNoSecondCluster(t *testing.T) {
	if openbug.Reproduces(t, "serve a second cluster") {
		return
	}
	c := newClusterWithEmptiedFounders(t, time.Second)
	c.severed = cutsOffFounders
	if c.wait(30 * time.Second); c.foundersHaveFounded() {
		t.Error("the founders serve a second cluster")
	}
}

func TestFoundersThatWaitForASurvivorWithOneOfTheirIDsSaySo(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("kept", time.Hour))
	var log strings.Builder
	c.configure = func(cfg *node.Config) {
		cfg.Founders, cfg.FoundAfter = slices.Clone(cfg.Founders), node.FoundAfter
		cfg.Founders[2].Address = "the new node 3"
		cfg.Logger = slog.New(slog.NewTextHandler(&log, nil))
	}
	for _, m := range c.members[:2] {
		m.node, m.disk, m.witness = nil, memkv.New(), nil
		m.start()
	}
	if c.wait(10 * time.Second); strings.Count(log.String(), `--join" join=node3`) != 2 {
		t.Errorf("they have logged: %s", &log)
	}
}
