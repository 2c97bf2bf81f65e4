package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// The other two could serve this load, as in TestOneSlowFollowerRefusesNothing.
func TestASlowLeaderGivesWayBeforeItRefusesForLong(t *testing.T) {
	if openbug.Reproduces(t, "puts are still refused") {
		return
	}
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
