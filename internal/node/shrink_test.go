package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// Two of five voters are down, and others are drained. Without one of those, four voters would have no majority.
func TestTheControlGroupKeepsItsMajorityAsItShrinks(t *testing.T) {
	for _, tt := range []struct{ down, drained []wire.NodeID }{
		{[]wire.NodeID{4, 5}, []wire.NodeID{3}},
		{[]wire.NodeID{4, 5}, []wire.NodeID{1}},
		{[]wire.NodeID{2, 3}, []wire.NodeID{5}},
		{[]wire.NodeID{4, 5}, []wire.NodeID{2, 3}},
	} {
		t.Run(fmt.Sprint(tt), func(t *testing.T) {
			c := newCurrentCluster(t, 5, nil)
			c.wait(10 * time.Second)
			for _, id := range tt.down {
				c.members[id-1].kill()
			}
			c.wait(10 * time.Second)
			for _, id := range tt.drained {
				c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: id}})
			}
			c.wait(30 * time.Second)
			c.status() // which only a control group with a majority gives
			for _, id := range tt.down {
				c.members[id-1].start()
			}
			c.until("the drained nodes hold nothing", func() bool {
				c.wait(time.Second)
				return !slices.ContainsFunc(tt.drained, func(id wire.NodeID) bool { return c.status().Nodes[id-1].Groups > 0 })
			})
		})
	}
}
