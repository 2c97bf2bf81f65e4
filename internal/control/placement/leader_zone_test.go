package placement_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) leadersByZone() map[string]int {
	leaders := map[string]int{}
	for _, s := range c.Shards {
		leaders[c.Member(s.Replicas[0]).Zone]++
	}
	return leaders
}

func TestLeadersGoToTheLeaderZoneAndNoDataMoves(t *testing.T) {
	c := newCluster(t, 30, 3, 300)
	c.skew()
	c.settle()
	c.copies = 0
	for _, zone := range []string{"zone1", "zone0"} {
		c.LeaderZone = zone
		if c.settle(); c.leadersByZone()[zone] != len(c.Shards) {
			t.Fatalf("the leaders are in %v, want %s", c.leadersByZone(), zone)
		}
	}

	c.LeaderZone = ""
	if c.settle(); c.copies > 0 {
		t.Errorf("%d replicas were copied", c.copies)
	}
	c.wantEven()
}

func TestLeadersStayInTheLeaderZoneAsNodesComeAndGo(t *testing.T) {
	c := newCluster(t, 9, 3, 90)
	c.LeaderZone = "zone2"
	c.join(6)
	c.silent[wire.NodeID(3)] = 2 * replaceAfter
	if c.settle(); c.leadersByZone()["zone2"] != len(c.Shards) {
		t.Fatalf("the leaders are in %v", c.leadersByZone())
	}
}
