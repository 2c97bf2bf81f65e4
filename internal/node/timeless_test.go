package node_test

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// restartWithoutATime leaves the shard's preferred leader with one peer, and no clock that agrees with its own.
func restartWithoutATime(t *testing.T, standing access.Standing) (c *cluster, timeless, sound *member) {
	c = newCurrentCluster(t, 3, nil)
	c.wait(5 * time.Second)
	timeless, sound = c.awaitLead(), c.members[1]
	c.do(put("k", time.Hour))
	c.members[2].kill()
	timeless.kill()
	timeless.skew, timeless.standing = yearsAhead, standing
	timeless.start()
	return c, timeless, sound
}

func (m *member) expectServesFor(d time.Duration) {
	m.Helper()
	for end := m.now + d; m.now < end; m.wait(100 * time.Millisecond) {
		if _, served := m.try(put("k", time.Hour)); !served {
			m.Fatalf("after %v, node %d does not serve", m.now, m.id)
		}
	}
}

func TestANodeWithoutATimeKeepsNoShardFromOneThatHasIt(t *testing.T) {
	c, timeless, sound := restartWithoutATime(t, access.Node)
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool { return from == sound.id && asksForVotes(letter) }
	c.until("the node without a time is elected", func() bool { return c.leader() == timeless })
	c.loses = nil
	c.wait(3 * time.Second)
	sound.expectServesFor(30 * time.Second)

	timeless.skew = 0
	c.awaitLead().expectServesFor(time.Second)
}

func asksForVotes(letter wire.Letter) bool {
	m, err := raftlog.ParseMessage(letter.Body)
	return letter.Topic == wire.RaftTopic && err == nil && m.GetType() == raftpb.MsgPreVote
}

func TestANodeWhoseClockIsPastTheCertificatesCountsAsDown(t *testing.T) {
	for name, mend := range map[string]func(c *cluster, wild *member){
		"the dead node returns": func(c *cluster, _ *member) { c.members[2].start() },
		"the clock is set":      func(_ *cluster, wild *member) { wild.skew, wild.standing = 0, access.Node },
	} {
		t.Run(name, func(t *testing.T) {
			c, wild, sound := restartWithoutATime(t, access.Undated)
			c.wait(10 * time.Second)
			if _, served := sound.try(get("k")); served {
				t.Error("one sound node of three serves")
			}
			if err := wild.submit(c.request(get("k"))).Err; err == nil || !strings.Contains(err.Message, "agrees on the time") {
				t.Errorf("the node with the wrong clock answers %v", err)
			}
			mend(c, wild)
			c.expect("k", 1)
			c.do(put("next", time.Hour))
		})
	}
}
