package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// startSlowCopy moves a replica to a node that takes no entry for some time after each
// snapshot, in a cluster that purges every few seconds. It counts the snapshots.
func startSlowCopy(t *testing.T, installTakes time.Duration) (c *cluster, newcomer *member, copies map[uint64]bool) {
	c, copies = newCluster(t, 3), map[uint64]bool{}
	c.purgeWithin = 8 * time.Second
	for _, m := range c.members {
		m.kill()
		m.start()
	}
	leaver := c.members[c.awaitLead().id%3]
	newcomer = c.joinAs(memory.StoreVersion)
	var busyUntil time.Duration
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		if letter.Group == c.target && to == newcomer.id && letter.Topic == wire.ApprovalTopic {
			copies[uint64(c.now/time.Second)], busyUntil = true, c.now+installTakes
		}
		return letter.Group == c.target && letter.Topic == wire.RaftTopic && (to == newcomer.id || from == newcomer.id) && c.now < busyUntil
	}
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: leaver.id}})
	c.until("the copy begins", func() bool { return len(copies) > 0 })
	return c, newcomer, copies
}

func (c *cluster) putAndErase(length time.Duration) {
	for end := c.now + length; c.now < end; c.wait(200 * time.Millisecond) {
		key := fmt.Sprint(c.now)
		c.do(put(key, time.Hour))
		c.do(wire.Op{Kind: wire.EraseKey, Key: key})
	}
}

func TestASlowCopyFinishesThroughPurges(t *testing.T) {
	c, newcomer, copies := startSlowCopy(t, 40*time.Second)
	c.putAndErase(55 * time.Second)
	if state := newcomer.shard(); len(copies) != 1 || !state.Roster.Votes(newcomer.id) {
		t.Errorf("after %d copies the newcomer is %+v", len(copies), state)
	}
	if kept := c.awaitLead().shard().LogLength; kept > 2*8 {
		t.Errorf("the leader still keeps %d entries", kept)
	}
}

func TestNoLogIsKeptForADeadNewcomer(t *testing.T) {
	c, newcomer, _ := startSlowCopy(t, time.Hour)
	newcomer.kill()
	c.putAndErase(10 * time.Second)
	if kept := c.awaitLead().shard().LogLength; kept > 2*8 {
		t.Errorf("the leader keeps %d entries", kept)
	}
}

func TestNoLogIsKeptForANewcomerThatLosesGround(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c, _, _ := startSlowCopy(t, 0)
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return to == 4 && letter.Topic == wire.RaftTopic && len(letter.Body) > 512<<10
	}
	const writes = 100
	for range writes {
		c.do(putOfSize("k", 1000<<10))
		c.wait(100 * time.Millisecond)
	}
	if kept := c.awaitLead().shard().LogLength; kept >= writes {
		t.Errorf("the leader keeps %d entries", kept)
	}
}

// It takes a snapshot into memory and answers every heartbeat, but acknowledges nothing.
func TestNoLogIsKeptForAFollowerWhoseDiskHangs(t *testing.T) {
	for name, hangsAt := range map[string]int{"before it falls behind": 0, "under its snapshot": 1} {
		c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.PurgeWithin = 8 * time.Second })
		hung, chunks := c.members[c.awaitLead().id%3], 0
		hung.stalls = func() bool { return chunks >= hangsAt }
		behindUntil := c.now + 10*time.Second
		c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
			if to == hung.id && letter.Group == c.target && letter.Topic == wire.ApprovalTopic {
				chunks++
			}
			return to == hung.id && letter.Group == c.target && c.now < behindUntil
		}
		c.putAndErase(40 * time.Second)
		if kept := c.awaitLead().shard().LogLength; kept > 2*40 {
			t.Errorf("when it hangs %s, the leader keeps %d entries", name, kept)
		}
		hung.crash()
		hung.start()
		c.until("it has caught up", func() bool { return hung.shard().Applied >= c.awaitLead().shard().Applied })
	}
}
