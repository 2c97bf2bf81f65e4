package node_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

const smallestNodeMB = 64

// newSmallCluster has the caches of the smallest nodes. Node 1 leads.
func newSmallCluster(t *testing.T) *cluster {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.CacheBytes, cfg.LogEntries, cfg.DigestEvery = 4<<20, 0, time.Hour })
	c.wait(5 * time.Second)
	c.awaitLead()
	return c
}

func putOfSize(key string, bytes int) wire.Op {
	op := put(key, time.Hour)
	op.Value = []byte(`"` + strings.Repeat("x", bytes) + `"`)
	return op
}

const floodPutBytes = 8 << 10

// flood has some owners overwrite one row each, until node 1 has taken three times a
// small node's memory, or has had its chance to.
func (c *cluster) flood() {
	leader, op, taken := c.members[0], putOfSize("k", floodPutBytes), 0
	for end := c.now + 20*time.Second; taken < 3*smallestNodeMB<<20 && c.now < end; c.wait(node.TickEvery) {
		for range 128 {
			c.owner = fmt.Sprint("owner", c.requests%200)
			leader.node.Handle(c.request(op), func(reply []byte) {
				if resp := new(wire.Response); codec.Decode(reply, resp) == nil && resp.Err == nil {
					taken += floodPutBytes
				}
			})
		}
	}
	if taken == 0 {
		c.Fatal("no put was taken")
	}
}

// backlogMB is how much of a flood node 1 has applied, and this member has not.
func (m *member) backlogMB() int {
	leader, own := m.members[0].shard(), m.shard()
	return (int(leader.Applied) - int(own.Applied)) * floodPutBytes >> 20
}

func liveMB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

func TestASlowFollowerKeepsWithinItsMemory(t *testing.T) {
	longtest.Mark(t)
	c := newSmallCluster(t)
	slow := c.members[2]
	slow.turnEvery = 100 * time.Millisecond
	c.flood()
	with := liveMB()
	slow.node, c.queue = nil, nil // its disk stays
	if held := with - liveMB(); held > smallestNodeMB {
		t.Errorf("the slow follower holds %d MB", held)
	}
	runtime.KeepAlive(c)
}

func TestNoNodeCanStopBesideAFollowerWithABacklog(t *testing.T) {
	longtest.Mark(t)
	c := newSmallCluster(t)
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return to == 3 && letter.Group == c.target && (letter.Topic == wire.RaftTopic || letter.Topic == wire.OfferTopic)
	}
	const behindMB = smallestNodeMB + 16
	for i := range 2 * behindMB {
		c.do(putOfSize(fmt.Sprint(i), 512<<10))
	}
	c.wait(2 * time.Second)
	accounts := map[wire.NodeID]*wire.NodeReply{}
	for _, m := range c.members {
		accounts[m.id] = new(ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{Map: true}))
	}
	if len(placement.StopHazards(1, accounts[1].Map, accounts)) == 0 {
		t.Errorf("the leader may stop, although a follower has %d MB to apply", behindMB)
	}
	c.loses = nil
	c.until("the leader may stop", func() bool {
		accounts[3] = new(ask[wire.NodeReply](c.members[2], wire.NodeFrame, wire.NodeCall{}))
		return len(placement.StopHazards(1, accounts[1].Map, accounts)) == 0
	})
}

func TestALeaderTakesNoPutsFarAheadOfItsMajority(t *testing.T) {
	longtest.Mark(t)
	c := newSmallCluster(t)
	second, third := c.members[1], c.members[2]
	second.turnEvery, third.turnEvery = 100*time.Millisecond, 100*time.Millisecond
	c.flood()
	if backlog := min(second.backlogMB(), third.backlogMB()); backlog > smallestNodeMB {
		t.Errorf("the leader still takes puts, although each follower has %d MB or more to apply", backlog)
	}
	second.turnEvery, third.turnEvery = 0, 0
	for i := 0; c.hasher.Owner(c.owner).Point() > 1<<24; i++ { // a split of the busy shard leaves this owner in it
		c.owner = fmt.Sprint("later", i)
	}
	c.do(put("later", time.Hour))
}
