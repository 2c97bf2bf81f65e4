package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// Every replica keeps up, but hundreds of entries are always under way. Repeats are entries too.
func TestAMoveEndsWhileItsShardIsBusy(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.LogEntries, cfg.DigestEvery = 0, time.Hour })
	c.wait(5 * time.Second)
	leader, repeated := c.awaitLead(), c.request(put("k", time.Hour))
	planner := c.controlLeader()
	newcomer := c.joinAs(leader.binary)
	c.syncTakes = 50 * time.Millisecond
	busy := func(d time.Duration) {
		for end := c.now + d; c.now < end; c.wait(node.TickEvery) {
			for range 80 {
				leader.submit(repeated)
			}
		}
	}
	busy(time.Second)
	drain := wire.Call{Cluster: c.id, Verb: wire.DrainNode, Node: &wire.Member{ID: leader.id%3 + 1}}
	planner.node.Handle(wire.JSONFrame(wire.ControlFrame, drain), func([]byte) {})
	busy(6 * time.Second)
	if state := newcomer.shard(); !slices.Contains(state.Roster.Voters, newcomer.id) {
		t.Errorf("the newcomer is still %+v", state)
	}
}
