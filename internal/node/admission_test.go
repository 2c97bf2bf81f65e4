package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestASmallNodeHoldsFewRequestsAndGivesAllRoomBack(t *testing.T) {
	for most, ops := range map[int][]wire.Op{
		4096: {put("k", time.Hour)},
		8:    {putOfSize("k", 1000<<10)},
		1:    slices.Repeat([]wire.Op{putOfSize("k", 1000<<10)}, 8),
	} {
		c := newSmallCluster(t)
		leader := c.awaitLead()
		c.severed = func(from, to wire.NodeID) bool { return from == leader.id || to == leader.id }
		var answers []*wire.Response
		for i := range most + 2 {
			c.owner = fmt.Sprint("owner", i)
			answers = append(answers, leader.submit(c.request(ops...)))
		}
		c.wait(0)
		if held := len(slices.DeleteFunc(answers, answered)); held == 0 || held > most {
			t.Errorf("it holds %d requests, and may hold %d", held, most)
		}
		c.wait(20 * time.Second)
		for name, gate := range leader.node.Gates {
			if gate.Held != 0 {
				t.Errorf("the former leader's gate %s holds %d", name, gate.Held)
			}
		}
	}
}

func TestTheLargestBatchShutsNobodyOutOfASmallNode(t *testing.T) {
	c := newSmallCluster(t)
	leader := c.awaitLead()
	large := leader.submit(c.request(slices.Repeat([]wire.Op{putOfSize("k", 1000<<10)}, 8)...))
	c.owner = "quiet"
	small := leader.submit(c.request(put("k", time.Hour)))
	if c.wait(5 * time.Second); large.Results == nil || small.Results == nil {
		t.Errorf("the batch gets %v, and the put %v", large.Err, small.Err)
	}
}

func TestABacklogOfTheMajorityRefusesNoneOfManySmallWrites(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newSmallCluster(t)
	leader, earlier := c.members[0], make([][]byte, 100) // by owner, so that none is noisy
	for i := range earlier {
		c.owner = fmt.Sprint("owner", i)
		earlier[i] = c.request(put("k", time.Hour))
		leader.exchange(earlier[i])
	}
	c.members[1].turnEvery, c.members[2].turnEvery = 100*time.Millisecond, 100*time.Millisecond
	answers := map[string][]*wire.Response{}
	for round := range 400 {
		leader.submit(c.heavyWrite())
		c.owner = fmt.Sprint("owner", round%len(earlier))
		send := func(what string, frame []byte) { answers[what] = append(answers[what], leader.submit(frame)) }
		frame := c.request(put(fmt.Sprint(round), time.Hour))
		send("puts", frame)
		send("puts", frame)
		send("repeats", earlier[round%len(earlier)])
		send("touches", c.request(touch("k")))
		send("erases", c.request(eraseKey("other")))
		c.wait(node.TickEvery)
	}
	c.wait(10 * time.Second)
	for what, all := range answers {
		if i := slices.IndexFunc(all, func(r *wire.Response) bool { return r.Results == nil }); i >= 0 {
			t.Errorf("one of the %s gets %v", what, all[i].Err)
		}
	}
}
