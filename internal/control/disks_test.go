package control_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// reportDisk logs what a leader would of a node's report, and returns the member.
func (c *cluster) reportDisk(id wire.NodeID, isNew bool) *wire.Member {
	if news := c.News(&wire.NodeReport{Node: id, Disk: 77, NewDisk: isNew}); news != nil {
		c.apply(wire.Command{Reports: []wire.NodeReport{*news}})
	}
	return c.View().Map.Member(id)
}

func (c *cluster) raiseStoreFloorTo(version memory.Version) {
	c.t.Helper()
	c.upgradeNodes()
	c.ok(raise(memory.StoreFleet, version, false))
	c.settle()
	want(c.t, "the store floor", c.StoreFloor(), version)
}

func TestANewDiskInARaisedClusterFollowsAnUnlistedOne(t *testing.T) {
	c := foundAt(t, memory.PlainVersion)
	c.raiseStoreFloorTo(memory.WholeVersion)
	want(t, "the name that floor 6 lists for a new disk", c.reportDisk(3, true).Disk, 0)

	c.raiseStoreFloorTo(memory.UnlistedDisks)
	want(t, "a former disk of the node that kept its store", c.reportDisk(2, false).FormerDisk, false)
	want(t, "a former disk of the node that began empty", c.reportDisk(3, true).FormerDisk, true)
	c.ok(about(wire.DeclareDestroyed, 3))
	want(t, "a former disk after the operator's word", c.reportDisk(3, true).FormerDisk, false)
}

func TestTheFoundersOfANewClusterHaveNoFormerDisks(t *testing.T) {
	for _, floor := range []memory.Version{memory.WholeVersion, memory.UnlistedDisks} {
		founder := foundAt(t, floor).reportDisk(3, true)
		want(t, "its disk's name", founder.Disk, 77)
		want(t, "a former disk", founder.FormerDisk, false)
	}
}
