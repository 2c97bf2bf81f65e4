package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/wire"
)

const yearsAhead = 5 * 365 * 24 * time.Hour

func (m *member) ownMap() *wire.Map {
	return ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{Map: true}).Map
}

func TestAnUndatedPeerGetsNoMap(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	m := c.members[2]
	m.standing = access.Undated
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		if from == m.id && letter.Topic == wire.BriefingTopic {
			t.Fatal("the node has answered a check-in")
		}
		return false
	}
	c.cutPower(func() {})
	c.wait(10 * time.Second)
}

func TestAnUndatedPeerChangesNoMap(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	m := c.members[2]
	m.kill()
	c.joinAs(memory.StoreVersion)
	m.standing = access.Undated
	m.start()
	if c.wait(5 * time.Second); len(m.ownMap().Members) != 3 {
		t.Fatal("the node has taken a map")
	}
	m.standing = access.Node
	c.until("it takes one", func() bool { return len(m.ownMap().Members) == 4 })
}

func TestAnUndatedPeerStopsNoNode(t *testing.T) {
	c := newClusterOfFive(t)
	m := c.members[4]
	m.kill()
	m.remove()
	m.standing = access.Undated
	m.start()
	if c.wait(5 * time.Second); m.node == nil {
		t.Fatalf("the node has stopped: %v", m.stopped)
	}
	m.standing = access.Node
	c.until("it stops", func() bool { return m.node == nil })
}

func TestAWildClockFindsTheTimeWithoutAMap(t *testing.T) {
	for name, story := range map[string]func(c *cluster) *member{
		"on an empty disk": func(c *cluster) *member {
			m := c.joinAs(memory.StoreVersion)
			m.kill()
			m.disk = memkv.New()
			return m
		},
		"after all its peers were replaced": func(c *cluster) *member {
			c.members[0].kill()
			for range 3 {
				c.joinAs(memory.StoreVersion)
			}
			c.members[1].remove()
			c.members[2].remove()
			return c.members[0]
		},
		"holding nothing, after all its peers were replaced": func(c *cluster) *member {
			m := c.joinAs(memory.StoreVersion)
			m.drain()
			c.wait(time.Second)
			m.kill()
			for _, founder := range c.members[:3] {
				c.joinAs(memory.StoreVersion)
				founder.remove()
			}
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCurrentCluster(t, 3, nil)
			c.do(put("k", time.Hour))
			c.wait(time.Second)
			m := story(c)
			m.witness, m.skew, m.standing = nil, yearsAhead, access.Undated
			m.start()
			c.until("the node has a time", func() bool { return m.node.Present() != 0 })
			if off := m.node.Present().Sub(dawn.Add(c.now)); off.Abs() > time.Second {
				t.Fatalf("it is off by %v", off)
			}
			m.standing = access.Node
			c.wait(5 * time.Second)
			if m.node.Present() == 0 || len(m.ownMap().Members) != len(c.members) {
				t.Fatalf("it has the time %v, and the map %+v", m.node.Present(), m.ownMap())
			}
		})
	}
}

func TestAWildClockBesideOneUndatedPeerHasNoTime(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	m := c.members[2]
	c.members[1].kill()
	m.kill()
	m.skew, m.standing = yearsAhead, access.Undated
	m.start()
	for range 200 {
		if c.wait(50 * time.Millisecond); m.node.Present() != 0 {
			t.Fatalf("it takes %v for the present", m.node.Present())
		}
	}
}
