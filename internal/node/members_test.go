package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) join() { c.joinAs(memory.StoreVersion) }

func (c *cluster) joinAs(binary memory.Version) *member {
	m := &member{cluster: c, id: wire.NodeID(len(c.members) + 1), binary: binary, disk: memkv.New()}
	c.members = append(c.members, m)
	c.call(wire.Call{Verb: wire.JoinNode, Node: &wire.Member{Address: fmt.Sprint("node", m.id), Ticket: uint64(m.id)}, Version: binary})
	m.start()
	return m
}

func (m *member) groups() []wire.GroupState {
	return ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).Groups
}

func (m *member) drain() {
	m.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: m.id}})
	m.until("the node holds nothing", func() bool { return len(m.groups()) == 0 })
}

// Two former voters come back as they were, and get no map. Only the third can
// tell them that the groups have gone on, and it has deleted its replicas.
func TestFormerVotersElectNobody(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	former, images := c.members[:2], []*memkv.Store{c.members[0].disk.Copy(), c.members[1].disk.Copy()}
	for _, m := range c.members[:3] {
		c.join()
		m.drain()
	}
	c.do(wire.Op{Kind: wire.EraseKey, Key: "k"})

	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.BriefingTopic && to <= 2 }
	for i, m := range former {
		m.kill()
		m.disk = images[i]
		m.start()
	}
	c.wait(10 * time.Second)
	for _, m := range former {
		if groups := m.groups(); len(groups) != 2 || slices.ContainsFunc(groups, func(g wire.GroupState) bool { return g.Leader != 0 }) {
			t.Fatalf("node %d has %+v", m.id, groups)
		}
	}
	c.expect("k", 0)

	c.loses = nil
	c.until("they have deleted their replicas", func() bool { return len(former[0].groups())+len(former[1].groups()) == 0 })
}

func TestNodeThatVotesNowhereDoesNotTrustItsOwnClock(t *testing.T) {
	c := newCluster(t, 3)
	wild := c.members[0]
	c.join()
	wild.drain()
	wild.kill()

	// As a founder it makes a control replica, learns that it is no voter, and only then gets a map.
	wild.disk, wild.skew = memkv.New(), time.Hour
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return to == wild.id && (letter.Topic == wire.BriefingTopic || letter.Topic == wire.BeatBackTopic)
	}
	wild.start()
	c.wait(3 * time.Second)
	c.loses = nil
	c.until("it gives out the map", func() bool {
		reply := ask[wire.MapReply](wild, wire.MapFrame, wire.MapRequest{})
		if off := reply.Now.Sub(dawn.Add(c.now)); reply.Err == nil && off.Abs() > time.Second {
			t.Fatalf("it tells clients a time that is off by %v", off)
		}
		return reply.Err == nil
	})
}

func TestANodeRefusesTheDirectoryOfAClusterWithOtherFounders(t *testing.T) {
	c := newCurrentCluster(t, 1, nil)
	c.do(put("k", time.Hour))
	m := c.members[0]
	var cfg node.Config
	m.kill()
	m.configure = func(given *node.Config) { cfg = *given }
	m.start()
	m.kill()
	cfg.Founders = append(slices.Clone(cfg.Founders), wire.Member{ID: 2, Address: "two"}, wire.Member{ID: 3, Address: "three"})
	if _, err := node.Open(cfg, m, m.disk, m); err == nil || !strings.Contains(err.Error(), "--peers") {
		t.Errorf("the start ends with %v", err)
	}
}
