package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestEntriesAreKeptOnlyWhileAMemberMayLackThem(t *testing.T) {
	const puts = 1100
	for name, trouble := range map[string]func(c *cluster, m *member){
		"none":   func(*cluster, *member) {},
		"silent": func(_ *cluster, m *member) { m.kill() },
		"behind": func(c *cluster, m *member) {
			c.loses = func(_, to wire.NodeID, letter wire.Letter) bool { return to == m.id && letter.Group == c.target }
		},
	} {
		c := newRoomyCluster(t)
		leader := c.awaitLead()
		follower, third := c.members[leader.id%3], c.members[(leader.id+1)%3]
		trouble(c, third)
		c.offerPuts(time.Microsecond, func(int) int { return puts })
		c.wait(45 * time.Second)
		kept := func(m *member) bool { return m.shard().LogLength >= puts }
		if kept(leader) != (name != "none") || name != "behind" && kept(follower) != (name == "silent") {
			t.Errorf("%s: the leader has %d entries, and a follower %d", name, leader.shard().LogLength, follower.shard().LogLength)
		}

		if c.loses = nil; third.node == nil {
			third.start()
		}
		c.wait(45 * time.Second)
		if state := third.shard(); state.Applied < puts || state.Snapshots > 0 || kept(leader) || kept(follower) || kept(third) {
			t.Errorf("%s: afterwards the third is %+v, and the leader has %d entries", name, state, leader.shard().LogLength)
		}
	}
}

// awayDuring kills node 3 while node 1 takes puts of a megabyte, under so many keys.
func awayDuring(t *testing.T, puts, keys int, configure func(*node.Config)) (c *cluster, away *member) {
	c = newCurrentCluster(t, 3, func(cfg *node.Config) {
		if cfg.LogEntries, cfg.DigestEvery, cfg.CacheBytes = 0, time.Hour, 4<<20; configure != nil {
			configure(cfg)
		}
	})
	c.wait(5 * time.Second)
	c.awaitLead()
	c.members[2].kill()
	c.wait(3 * time.Second)
	c.putMegabytes(puts, keys)
	return c, c.members[2]
}

func (c *cluster) putMegabytes(puts, keys int) {
	for i := range puts {
		c.do(putOfSize(fmt.Sprint(i%keys), 1000_000))
		c.wait(200 * time.Millisecond)
	}
}

func TestAVoterThatWasAwayCatchesUpFromTheLog(t *testing.T) {
	longtest.Mark(t)
	for _, leaderStays := range []bool{true, false} {
		c, away := awayDuring(t, 40, 40, nil)
		if away.start(); !leaderStays {
			c.members[0].kill()
		}
		c.until("it has caught up", func() bool { return away.shard().Applied >= c.members[1].shard().Applied })
		if away.shard().Snapshots > 0 {
			t.Errorf("it has needed a snapshot; its leader stayed: %v", leaderStays)
		}
		if c.wait(5 * time.Second); leaderStays && max(c.members[0].shard().LogLength, c.members[1].shard().LogLength) > 33 {
			t.Error("a log is still long")
		}
	}
}

func TestALongLogEndsWhereItIsOfNoUse(t *testing.T) {
	longtest.Mark(t)
	for name, test := range map[string]struct {
		keys      int
		configure func(*node.Config)
		then      func(*cluster)
	}{
		"the shard is far smaller": {keys: 1},
		"the voter stays away":     {keys: 40, configure: func(cfg *node.Config) { cfg.ReplaceAfter = 10 * time.Second }},
		"a purge is due": {
			keys: 40, configure: func(cfg *node.Config) { cfg.PurgeWithin = time.Minute },
			then: func(c *cluster) { c.wait(40 * time.Second) },
		},
		"the disks fill": {keys: 40, then: func(c *cluster) { c.setFree(100<<20, c.members[:2]...) }},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := awayDuring(t, 40, test.keys, test.configure)
			if test.then != nil {
				test.then(c)
			}
			c.wait(3 * time.Second)
			for _, m := range c.members[:2] {
				log, err := raftlog.Open(m.disk, c.target, wire.Roster{})
				if err != nil {
					t.Fatal(err)
				}
				if _, bytes := log.Size(0, log.Applied()); bytes > 33<<20 {
					t.Errorf("node %d keeps %d MB", m.id, bytes>>20)
				}
			}
		})
	}
}

func TestALeaderSendsAReturningVoterItsEntriesInShortTurns(t *testing.T) {
	const puts = 3000
	c := newSmallCluster(t)
	leader, back := c.members[0], c.members[2]
	back.kill()
	for range puts / 100 {
		for range 100 {
			c.owner = fmt.Sprint("owner", c.requests%100)
			leader.submit(c.request(put("k", time.Hour)))
		}
		c.wait(100 * time.Millisecond)
	}
	sent := map[time.Duration]int{}
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		if m, err := raftlog.ParseMessage(letter.Body); to == back.id && letter.Topic == wire.RaftTopic && err == nil {
			if sent[c.now] += len(m.GetEntries()); sent[c.now] > 512 {
				t.Fatalf("%d entries are read in one turn", sent[c.now])
			}
		}
		return false
	}
	back.start()
	if c.wait(2 * time.Second); back.shard().Applied < puts || back.shard().Snapshots > 0 {
		t.Errorf("it is at %+v", back.shard())
	}
}
