package control_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// convertsBeforeTheFloorRises has a small shard finish at once, and then log nothing more.
func convertsBeforeTheFloorRises(t *testing.T, floor memory.Version) {
	g := genesis(3, 3, 1)
	g.StoreVersion = memory.DerivedVersion
	c := found(t, g)
	for _, member := range g.Members {
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: member.ID, StoreVersion: memory.StoreVersion}}})
	}
	c.ok(raise(store, floor, false))
	shard := c.follow(0, true)
	shard.Converted = true
	c.report(shard)
	c.report(shard)
	status := c.ok(wire.Call{Verb: wire.GetStatus}).Status
	want(t, "the floor", c.ok(raise(store, floor, false)).Floor.Floor, floor)
	want(t, "still converting", status.Shards[0].Converting, false)
}

func TestTheStatusLearnsOfAConversionsEarlyEnd(t *testing.T) {
	convertsBeforeTheFloorRises(t, memory.MendedVersion)
}

func TestTheStatusLearnsOfAConversionsEarlyEndAtFloor3(t *testing.T) {
	if openbug.Reproduces(t, "still converting") {
		return
	}
	convertsBeforeTheFloorRises(t, memory.StrictVersion)
}
