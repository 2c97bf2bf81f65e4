package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// keepBusy has the leader serve for a while.
func (c *cluster) keepBusy(d time.Duration) {
	for end := c.now + d; c.now < end; c.wait(node.TickEvery) {
		c.do(get("k"))
	}
}

// killWithResets returns the others.
func (m *member) killWithResets() (others []*member) {
	m.kill()
	for _, other := range m.members {
		if other != m {
			other.node.ConnectionEnded(func(id wire.NodeID, _ string) bool { return id == m.id })
			others = append(others, other)
		}
	}
	m.wait(0)
	return others
}

// watchPledges keeps the last that any claim has asked for.
func (c *cluster) watchPledges() *wire.Pledge {
	last := new(wire.Pledge)
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		var beat wire.Beat
		if letter.Topic == wire.BeatTopic && codec.Decode(letter.Body, &beat) == nil && len(beat.Claims) > 0 {
			*last = beat.Claims[0].Pledge
		}
		return false
	}
	return last
}

func TestAFollowerHoldsACallUntilTheElectionIsOver(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	c.keepBusy(2 * time.Second)
	killedAt, named := c.now, map[wire.NodeID]int{}
	for _, m := range leader.killWithResets() {
		m.node.Handle(c.request(get("k")), func(reply []byte) {
			var resp wire.Response
			if codec.Decode(reply, &resp) != nil || resp.Err == nil || resp.Err.Code != wire.NotLeader {
				t.Errorf("node %d answers %+v", m.id, resp)
			}
			named[resp.Leader]++
		})
	}
	c.until("both have answered", func() bool { return named[0]+named[1]+named[2]+named[3] == 2 })
	if winner := c.leader(); winner == nil || named[winner.id] != 2 || c.now-killedAt > 250*time.Millisecond {
		t.Fatalf("after %v, they name the leaders %v", c.now-killedAt, named)
	}
}

// Otherwise a write that no node has logged would end as unknown, and calls would pile up in a long outage.
func TestACallIsHeldOnlyWhileThatCanHelp(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	c.keepBusy(2 * time.Second)
	others := leader.killWithResets()
	others[0].kill()
	heldFor := func(frame []byte) time.Duration {
		sent := c.now
		others[1].exchange(frame)
		return c.now - sent
	}
	if held := heldFor(c.timed(400*time.Millisecond, put("k", time.Hour))); held < 100*time.Millisecond || held >= 400*time.Millisecond {
		t.Errorf("a call with 400 ms was held for %v", held)
	}
	if held := heldFor(c.request(get("k"))); held > time.Second {
		t.Errorf("with no majority, a call was held for %v", held)
	}
	if held := heldFor(c.request(get("k"))); held > time.Millisecond {
		t.Errorf("a later call was held for %v", held)
	}
}

func TestAPatientCallIsHeldUntilALeaderCanBeNamed(t *testing.T) {
	for _, survivor := range []string{"leader", "follower"} {
		t.Run(survivor, func(t *testing.T) {
			c := newCluster(t, 3)
			left := c.awaitLead()
			if c.keepBusy(2 * time.Second); survivor == "follower" {
				left = c.members[int(left.id)%3]
			}
			dead := []*member{c.members[int(left.id)%3], c.members[int(left.id+1)%3]}
			dead[0].kill()
			dead[1].kill()
			since := c.now
			c.until("it knows of no leader", func() bool { return c.now-since > 2*time.Second })
			ask := func(timeout time.Duration) (held time.Duration, named wire.NodeID) {
				sent, frame := c.now, c.timed(timeout, get("k"))
				frame[0] = byte(wire.PatientFrame)
				var resp wire.Response
				if codec.Decode(left.exchange(frame), &resp) != nil || resp.Err == nil || resp.Err.Code != wire.NotLeader {
					t.Fatalf("it answers %+v", resp)
				}
				return c.now - sent, resp.Leader
			}
			if held, named := ask(time.Minute); named != 0 || held < wire.PatientHold || held > wire.PatientHold+200*time.Millisecond {
				t.Errorf("with no majority, it named %d after %v", named, held)
			}
			if held, _ := ask(time.Second); held >= time.Second {
				t.Errorf("a call with a second was held for %v", held)
			}
			dead[0].start()
			if held, named := ask(time.Minute); named == 0 || held >= wire.PatientHold {
				t.Errorf("with a majority, it named %d after %v", named, held)
			}
		})
	}
}

func TestBelowItsFloorNoClaimNamesABound(t *testing.T) {
	const old = memory.NamedBounds - 1
	c := newClusterAt(t, old, old, old)
	for _, m := range c.members[:2] {
		m.kill()
		m.binary = memory.NamedBounds
		m.start()
	}
	leader := c.awaitLead()
	pledge := c.watchPledges()
	if c.keepBusy(2 * time.Second); *pledge != (wire.Pledge{}) {
		t.Fatalf("a claim asks for %+v", *pledge)
	}
	killedAt := c.now
	leader.killWithResets()
	if c.until("another leads", func() bool { return c.leader() != nil }); c.now-killedAt < 900*time.Millisecond {
		t.Fatalf("another leads after %v", c.now-killedAt)
	}
}

// A read that finds no lease waits for a heartbeat on the node's loop.
func TestALeaderKeepsItsLeaseAtRestAndAtWork(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	for rest := time.Duration(0); rest < 4*time.Second; rest += 7 * node.TickEvery {
		c.wait(rest)
		answered := false
		if leader.node.Handle(c.request(get("k")), func([]byte) { answered = true }); !answered {
			t.Fatalf("after %v without a call, a read waits", rest)
		}
	}
}

func TestALinkThatHasBeenLateGetsMoreTimeForAWhile(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	pledge := c.watchPledges()
	c.keepBusy(3 * time.Second)
	usual := *pledge
	c.now += 200 * time.Millisecond // all nodes stall
	if c.keepBusy(300 * time.Millisecond); pledge.Bound <= usual.Bound || pledge.Grace < 2*usual.Grace {
		t.Errorf("after a stall it asks for %+v, against %+v", *pledge, usual)
	}
	if c.keepBusy(40 * time.Second); pledge.Bound > usual.Bound+30*time.Millisecond || pledge.Grace != usual.Grace || c.leader() != leader {
		t.Errorf("long after, it asks for %+v, against %+v", *pledge, usual)
	}
}

// The followers wake first, and find the leader's heartbeat overdue.
func TestAStallOfAllNodesElectsNobody(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	c.keepBusy(3 * time.Second)
	term := leader.shard().Term
	c.now += 800 * time.Millisecond
	for _, m := range c.members[1:] {
		m.Post(m.node.Tick)
	}
	c.wait(time.Second)
	if state := leader.shard(); !state.Serving || state.Term != term {
		t.Fatalf("term %d has ended: %+v", term, state)
	}
}

func TestANewLeaderHoldsAWriteUntilItsFirstEntryHasApplied(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	c.keepBusy(2 * time.Second)
	c.syncTakes = 60 * time.Millisecond
	var winner *member
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		if claims(letter, c.target) {
			winner = c.members[from-1]
		}
		return false
	}
	leader.killWithResets()
	winner = nil
	c.until("another node claims the shard", func() bool { return winner != nil })
	if err := winner.refusalOf(c.request(put("k", time.Hour))); err != nil {
		t.Fatal(err)
	}
}
