package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// The other two could serve this load, as in TestAFloodOfBulkWritesIsNotRefusedForOneSlowFollower.
func TestASlowLeaderGivesWayBeforeItRefusesForLong(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newSmallCluster(t)
	c.members[0].turnEvery = 300 * time.Millisecond
	var answers []*wire.Response
	for range 15 * time.Second / node.TickEvery {
		frame := c.heavyWrite()
		for _, m := range c.members {
			answers = append(answers, m.submit(frame))
		}
		c.wait(node.TickEvery)
	}
	served := false
	for _, resp := range answers[len(answers)*2/3:] {
		if served = served || resp.Results != nil; resp.Err != nil && resp.Err.Code == memory.Overloaded {
			t.Fatalf("after 10 s, puts are still refused: %v", resp.Err)
		}
	}
	if !served {
		t.Error("no put is served")
	}
}

// The Go client would refuse such a leader's puts itself, and never let the queue grow to where the leader does.
func TestASlowLeaderGivesWayThoughItsCallersHoldBack(t *testing.T) {
	c := newSmallCluster(t)
	slow := c.members[0]
	slow.turnEvery = 200 * time.Millisecond
	c.until("the slow leader has given way", func() bool {
		var resp wire.Response
		if err := codec.Decode(slow.exchange(c.request(putOfSize("k", 128<<10))), &resp); err != nil || resp.Err != nil && resp.Err.Code == memory.Overloaded {
			t.Fatalf("a put gets %v, %v", resp.Err, err)
		}
		return resp.Err != nil
	})
	if c.wait(5 * time.Second); c.leader() == nil || c.leader() == slow {
		t.Error("no other node leads")
	}
}
