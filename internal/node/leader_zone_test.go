package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// inZones puts node 1 into zone1 and so on. Each has so little to do that it would gather leaders.
func inZones(cfg *node.Config) {
	cfg.Founders = slices.Clone(cfg.Founders)
	for i := range cfg.Founders {
		cfg.Founders[i].Zone = fmt.Sprint("zone", i+1)
	}
	cfg.CPU, cfg.Cores = func() time.Duration { return 0 }, 4
}

func TestTheLeaderZoneLeadsAgainAfterAnOutage(t *testing.T) {
	c := newCurrentCluster(t, 3, inZones)
	c.awaitLead()
	near := c.members[2]
	c.call(wire.Call{Verb: wire.SetLeaderZone, Name: "zone3"})
	c.until("the zone leads", func() bool { return c.leader() == near })
	if zone := c.call(wire.Call{Verb: wire.GetStatus}).Status.LeaderZone; zone != "zone3" {
		t.Errorf("the status has the zone %q", zone)
	}

	near.kill()
	c.do(put("k", time.Hour))
	near.start()
	c.until("the zone leads again", func() bool { return c.leader() == near })
}

func TestLeadersGatherOnlyWithinTheLeaderZone(t *testing.T) {
	c := newCurrentCluster(t, 3, inZones)
	c.awaitLead()
	for end := c.now + 10*time.Second; c.now < end; c.wait(node.TickEvery) { // until node 1 invites leaders
		for range 10 {
			c.do(get("k"))
		}
	}
	c.call(wire.Call{Verb: wire.SetLeaderZone, Name: "zone3"})
	if c.wait(10 * time.Second); c.leader() != c.members[2] {
		t.Fatal("the shard stays with the node that invites it")
	}
}

func TestALeaderZoneNeedsNodesAndItsFloor(t *testing.T) {
	for floor, zone := range map[memory.Version]string{memory.LeaderZones: "zone4", memory.LeaderZones - 1: "zone3"} {
		c := newClusterWith(t, inZones, floor, floor, floor)
		c.wait(time.Second)
		reply := ask[wire.Reply](c.leaderOfControl(), wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.SetLeaderZone, Name: zone})
		if reply.Err == nil || reply.Err.Code != memory.InvalidRequest {
			t.Errorf("at floor %d, %s gets %v", floor, zone, reply.Err)
		}
	}
}
