package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/longtest"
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
// puts answered, the longest that one took, and the syncs of all nodes.
func (c *cluster) offerPuts(length time.Duration, offer func(unanswered int) int) (answered int, longest time.Duration, syncs int) {
	leader, sent := c.awaitLead(), map[*wire.Response]time.Duration{}
	count := func() (sum uint64) {
		for _, m := range c.members {
			sum += *m.witness
		}
		return sum
	}
	before := count()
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
	return answered, longest, int(count() - before)
}

func newRoomyCluster(t *testing.T) *cluster {
	c := newCluster(t, 3)
	for _, m := range c.members {
		m.kill()
		c.logEntries, c.digestEvery = 100_000, time.Hour
		m.start()
	}
	c.do(put("k", time.Hour))
	c.wait(5 * time.Second)
	return c
}

func oneAtATime(unanswered int) int { return 1 - unanswered }

func TestAPutTakesTwoSyncsAndTwoMessages(t *testing.T) {
	c := newRoomyCluster(t)
	messages := 0
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		if letter.Topic == wire.RaftTopic {
			messages++
		}
		return false
	}
	if puts, _, syncs := c.offerPuts(500*time.Millisecond, oneAtATime); 10*syncs > 21*puts || 10*messages > 21*puts {
		t.Errorf("%d puts took %d syncs and %d messages", puts, syncs, messages)
	}
}

func TestPutsThatArriveTogetherShareSyncs(t *testing.T) {
	if puts, _, syncs := newRoomyCluster(t).offerPuts(20*time.Millisecond, func(int) int { return 50 }); puts < 10*syncs {
		t.Errorf("%d puts took %d syncs", puts, syncs)
	}
}

func TestNoPutWaitsForOthers(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, offer := range []func(int) int{oneAtATime, func(int) int { return 2 }} {
		if _, longest, _ := newRoomyCluster(t).offerPuts(500*time.Millisecond, offer); longest > time.Millisecond {
			t.Errorf("a put waited for %v", longest)
		}
	}
}

func TestASilentFollowerDelaysPutsOnceAndBriefly(t *testing.T) {
	longtest.Mark(t)
	for silent := range wire.NodeID(2) {
		c := newRoomyCluster(t)
		silent = (c.awaitLead().id+silent)%3 + 1
		c.offerPuts(10*time.Millisecond, oneAtATime)
		c.loses = func(_, to wire.NodeID, _ wire.Letter) bool { return to == silent }
		_, first, _ := c.offerPuts(10*time.Millisecond, oneAtATime)
		if _, later, _ := c.offerPuts(500*time.Millisecond, oneAtATime); first > 5*time.Millisecond || later > time.Millisecond {
			t.Errorf("without node %d a put took %v, and a later one %v", silent, first, later)
		}
	}
}
