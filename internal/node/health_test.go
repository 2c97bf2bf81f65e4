package node_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var ailments = map[wire.Resource]func(*member){
	wire.Disk:      func(m *member) { m.syncDelay = 250 * time.Millisecond },
	wire.Processor: func(m *member) { m.turnEvery = 125 * time.Millisecond },
	wire.Network:   func(m *member) { m.mailDelay = 50 * time.Millisecond },
}

func (m *member) cure() { m.syncDelay, m.turnEvery, m.mailDelay = 0, 0, 0 }

// newClusterOfShards has twelve shards, of which each node leads four.
func newClusterOfShards(t *testing.T) *cluster {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.Shards, cfg.LogEntries, cfg.DigestEvery = 12, 0, time.Hour })
	c.wait(5 * time.Second)
	c.aimAt(1)
	return c
}

// busy keeps a few puts coming.
func (c *cluster) busy(d time.Duration) {
	for end := c.now + d; c.now < end; c.wait(100 * time.Millisecond) {
		frame := c.request(put("k", time.Hour))
		for _, m := range c.members {
			m.submit(frame)
		}
	}
}

// terms grows with each election.
func (m *member) terms() (sum uint64) {
	for _, g := range ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).Groups {
		sum += g.Term
	}
	return sum
}

func TestASickNodeGivesUpItsShardsAndTakesThemBackSlowly(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for resource, befall := range ailments {
		t.Run(string(resource), func(t *testing.T) {
			c := newClusterOfShards(t)
			sick := c.members[0]
			led := sick.vitals().Leading
			befall(sick)
			if c.busy(8 * time.Second); led < 4 || sick.vitals().Leading > 0 {
				t.Fatalf("it leads %d of its %d groups", sick.vitals().Leading, led)
			}
			if release := c.status().Release; release.Signal != wire.Wait || !strings.Contains(fmt.Sprint(release), string(resource)+" of node 1") {
				t.Errorf("the status says %v", release)
			}

			terms := sick.terms()
			c.busy(20 * time.Second)
			sick.cure()
			if c.busy(10 * time.Second); sick.terms() != terms {
				t.Error("there has been an election since")
			}
			for leads, end := 0, c.now+15*time.Second; leads < led; {
				c.busy(200 * time.Millisecond)
				before := leads
				if leads = sick.vitals().Leading; leads > before+1 || c.now > end {
					t.Fatalf("it has gone from %d groups to %d", before, leads)
				}
			}
			c.wait(time.Second)
			if release := c.status().Release; release.Signal != wire.Go {
				t.Errorf("in the end the status says %v", release)
			}
		})
	}
}

func TestNoLeaderChangesWhereAllAreSlow(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for resource, befall := range ailments {
		t.Run(string(resource), func(t *testing.T) {
			c := newClusterOfShards(t)
			terms := c.members[0].terms()
			for _, m := range c.members {
				befall(m)
			}
			if c.busy(time.Minute); c.members[0].terms() != terms || c.status().Release.Signal != wire.Go {
				t.Errorf("there have been %d elections, and the status says %v", c.members[0].terms()-terms, c.status().Release)
			}
		})
	}
}

// wantNoneAiling also demands that the first node leads its share.
func (c *cluster) wantNoneAiling(t *testing.T, when string) {
	t.Helper()
	status, leads := c.status(), c.members[0].vitals().Leading
	if status.Release.Signal != wire.Go || status.Nodes[0].Ails() || leads < 4 {
		t.Fatalf("%s node 1 leads %d groups and has %+v, and the status says %v", when, leads, status.Nodes[0].Troubles, status.Release)
	}
}

func TestANodeThatIsFarAwayIsNotSick(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, oneWay := range []time.Duration{15 * time.Millisecond, 60 * time.Millisecond} {
		c := newClusterOfShards(t)
		far := c.members[0]
		for _, m := range c.members {
			m.kill()
		}
		far.mailDelay = oneWay
		for _, m := range c.members {
			m.start()
		}
		c.busy(20 * time.Second)
		c.wantNoneAiling(t, "at first")
		for _, m := range c.members[:2] { // as in a release
			m.kill()
			m.start()
			c.busy(12 * time.Second)
			c.wantNoneAiling(t, "after a restart")
		}
		far.mailDelay = 4 * oneWay
		if c.busy(10 * time.Second); far.vitals().Slow != wire.Network || far.vitals().Leading > 0 {
			t.Errorf("its link has become four times as slow, its %q is slow, and it leads %d groups", far.vitals().Slow, far.vitals().Leading)
		}
	}
}

func TestANodeGivesUpItsShardsHoweverSlowItsLink(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, oneWay := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond} {
		c := newClusterOfShards(t)
		m := c.members[0]
		m.mailDelay = oneWay
		if c.busy(10 * time.Second); m.vitals().Leading > 0 {
			t.Errorf("with round trips of %v it leads %d groups", 2*oneWay, m.vitals().Leading)
		}
	}
}

func TestALinkThatStaysLongerBecomesTheUsualOne(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newClusterOfShards(t)
	ailments[wire.Network](c.members[0])
	if c.wait(50 * time.Second); c.members[0].vitals().Slow != wire.Network {
		t.Error("it is not slow at first")
	}
	for range 4 {
		c.wait(55 * time.Second)
	}
	c.wantNoneAiling(t, "in the end")
}

func TestANodeWhoseLinkKeepsStoppingGivesUpItsShards(t *testing.T) {
	c := newClusterOfShards(t)
	m := c.members[0]
	for stops := 1; stops <= 6; stops++ {
		c.severed = func(from, to wire.NodeID) bool { return from == m.id || to == m.id }
		c.busy(200 * time.Millisecond)
		c.severed = nil
		if c.busy(4 * time.Second); stops <= 3 && m.vitals().Leading < 4 || stops == 6 && m.vitals().Leading > 0 {
			t.Fatalf("after %d stops it leads %d groups", stops, m.vitals().Leading)
		}
	}
}

func TestNoRestartOrCutMakesANodeSlow(t *testing.T) {
	longtest.Mark(t)
	c := newClusterOfShards(t)
	m := c.members[1]
	for _, away := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 15 * time.Second} {
		for _, restarts := range []bool{true, false} {
			c.severed = func(from, to wire.NodeID) bool { return from == m.id || to == m.id }
			if c.busy(away); restarts {
				m.kill()
				m.start()
			}
			c.severed = nil
			if c.busy(8 * time.Second); m.vitals().Slow != "" || m.vitals().Leading < 4 {
				t.Fatalf("after %v away its %q is slow, and it leads %d groups", away, m.vitals().Slow, m.vitals().Leading)
			}
			c.wait(10 * time.Second)
		}
	}
}

func TestOneSlowSyncChangesNoLeader(t *testing.T) {
	c := newClusterOfShards(t)
	m, terms := c.members[0], c.members[0].terms()
	m.syncDelay = 700 * time.Millisecond
	c.busy(100 * time.Millisecond)
	m.cure()
	if c.busy(10 * time.Second); m.terms() != terms {
		t.Error("there has been an election")
	}
}

func TestAShardThatSlowsAnyLeaderChangesHandsEverMoreSeldom(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newSmallCluster(t)
	elections := func(d time.Duration) uint64 {
		term := c.members[0].shard().Term
		for end := c.now + d; c.now < end; c.busy(500 * time.Millisecond) {
			for _, m := range c.members {
				if m.cure(); m.shard().Serving {
					ailments[wire.Processor](m)
				}
			}
		}
		return c.members[0].shard().Term - term
	}
	if first, next, later := elections(time.Minute), elections(4*time.Minute), elections(4*time.Minute); first < 2 || first > 4 || next != 0 || later > 4 {
		t.Errorf("there have been %d elections in the first minute, %d in the next four, and %d in four more", first, next, later)
	}
}

func TestANodeThatIsBehindInOneShardLeadsNoOther(t *testing.T) {
	c := newClusterOfShards(t)
	behind := c.members[c.leader().id%3]
	c.strand(behind)
	c.wait(5 * time.Second)
	status := c.status()
	if behind.vitals().Leading > 0 || status.Release.Signal != wire.Wait {
		t.Errorf("it leads %d groups, and the status says %v", behind.vitals().Leading, status.Release)
	}
	for _, shard := range status.Shards {
		if got, want := fmt.Sprint(shard.NotCurrent), fmt.Sprint([]wire.NodeID{behind.id}); (got == want) != (shard.ID == c.target) {
			t.Errorf("in shard %d, nodes %s are not current", shard.ID, got)
		}
	}
	c.loses = nil
	if c.wait(10 * time.Second); behind.vitals().Leading > 0 || c.status().Release.Signal != wire.Go {
		t.Errorf("just after it has caught up it leads %d groups, and the status says %v", behind.vitals().Leading, c.status().Release)
	}
	if !c.status().Nodes[behind.id-1].Ails() {
		t.Error("the planner would not wait for it")
	}
	c.until("it leads again", func() bool { return behind.vitals().Leading >= 4 && !c.status().Nodes[behind.id-1].Ails() })
}

func TestABusyNodeGivesUpOnlyWhatItCannotCarry(t *testing.T) {
	longtest.Mark(t)
	for _, carries := range []int{6, 0} {
		var c *cluster
		c = newCurrentCluster(t, 3, func(cfg *node.Config) {
			cfg.Shards, cfg.LogEntries, cfg.DigestEvery = 24, 0, time.Hour
			cfg.CPU = func() time.Duration { return cmp.Or(c, new(cluster)).now }
		})
		c.wait(5 * time.Second)
		c.aimAt(1)
		m := c.members[1]
		for range 60 {
			if m.cure(); m.vitals().Leading > carries {
				m.mailDelay = 100 * time.Millisecond
			}
			c.busy(100 * time.Millisecond)
		}
		if leads := m.vitals().Leading; leads != carries {
			t.Errorf("it can carry %d of its 8 shards, and leads %d", carries, leads)
		}
	}
}

func TestTheControlGroupStaysWithAStandInThatHasRecovered(t *testing.T) {
	c := newCurrentCluster(t, 5, func(cfg *node.Config) { cfg.Shards = 10 })
	c.wait(5 * time.Second)
	standIn := c.members[1]
	ailments[wire.Disk](standIn)
	c.busy(5 * time.Second)
	standIn.cure()
	c.busy(20 * time.Second)

	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool { // so that only it can win
		m, err := raftlog.ParseMessage(letter.Body)
		return letter.Topic == wire.RaftTopic && err == nil && m.GetType() == raftpb.MsgPreVote && from != standIn.id
	}
	c.members[0].kill()
	c.wait(5 * time.Second)
	if c.leaderOfControl() != standIn {
		t.Fatal("it is well, and has passed the group on")
	}
}
