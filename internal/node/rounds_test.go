package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// tickThoseDue ticks only the nodes that ask for it, and returns how many did.
func (c *cluster) tickThoseDue() (ticks int) {
	for _, m := range c.members {
		if m.node != nil && m.node.NextTick() <= c.now {
			m.Post(m.node.Tick)
			ticks++
		}
	}
	c.until("the nodes are done", func() bool { return true })
	return ticks
}

// offerPuts gives the leader a burst of puts every 100 µs for which offer asks, and
// runs each node when it says. offer is told how many are unanswered. It returns the
// puts answered, the longest that one took, and the leader's syncs.
func (c *cluster) offerPuts(length time.Duration, offer func(unanswered int) int) (answered int, longest time.Duration, syncs int) {
	leader, sent := c.awaitLead(), map[*wire.Response]time.Duration{}
	before := *leader.witness
	for end := c.now + length; c.now < end || len(sent) > 0; c.now += 100 * time.Microsecond {
		if c.now > end+time.Second {
			c.Fatalf("%d puts were never answered", len(sent))
		}
		for i := offer(len(sent)); i > 0 && c.now < end; i-- {
			sent[leader.submit(c.request(put("k", time.Hour)))] = c.now
		}
		c.tickThoseDue()
		for resp, at := range sent {
			if resp.Settled {
				answered, longest = answered+1, max(longest, c.now-at)
				delete(sent, resp)
			}
		}
	}
	return answered, longest, int(*leader.witness - before)
}

func newRoomyCluster(t *testing.T) *cluster {
	c := newCluster(t, 2, 2, 2)
	for _, m := range c.members {
		m.kill()
		c.logEntries, c.digestEvery = 100_000, time.Hour
		m.start()
	}
	c.do(put("k", time.Hour))
	c.wait(5 * time.Second)
	return c
}

func TestOverlappingWritesShareRounds(t *testing.T) {
	c := newRoomyCluster(t)
	two := func(int) int { return 2 }
	c.offerPuts(200*time.Millisecond, two)
	if puts, longest, syncs := c.offerPuts(300*time.Millisecond, two); puts < 10*syncs || longest > 2*node.RoundEvery {
		t.Errorf("%d puts took %d syncs, and one waited for %v", puts, syncs, longest)
	}
}

func TestALoneCallerNeverWaitsForARound(t *testing.T) {
	c := newRoomyCluster(t)
	if _, longest, _ := c.offerPuts(500*time.Millisecond, func(unanswered int) int { return 1 - unanswered }); longest > time.Millisecond {
		t.Errorf("a put waited for %v", longest)
	}
}

func TestRoundsStopIfTheySlowAFewCallers(t *testing.T) {
	c := newRoomyCluster(t)
	const callers, length = 2, time.Second
	puts, _, _ := c.offerPuts(length, func(unanswered int) int { return callers - unanswered })
	if byRounds := callers * int(length/node.RoundEvery); puts < 4*byRounds {
		t.Errorf("%d puts, where rounds throughout would allow %d", puts, byRounds)
	}
}
