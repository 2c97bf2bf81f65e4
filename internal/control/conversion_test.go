package control_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A small shard finishes before the floor has risen, and then logs nothing more.
func TestTheStatusLearnsOfAConversionsEarlyEnd(t *testing.T) {
	floor := memory.MendedVersion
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
