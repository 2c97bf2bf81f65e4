package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A gateway holds a place for each call until it ends, and refuses every owner once one key has so many.
func TestCallsToADeadShardDoNotFillAGateway(t *testing.T) {
	if openbug.Reproduces(t, "calls wait for the dead shard") {
		return
	}
	const placesOfAKey, callsPerSecond = 4096 * 8 / 9, 450
	w := newWorld(t)
	point := w.shardMap.Hasher.Owner("ada").Point()
	w.shardMap.Shards = []wire.Shard{
		{ID: 1, Range: wire.Range{Last: point - 1}, Replicas: []wire.NodeID{3}, Changed: 1},
		{ID: 2, Range: wire.Range{First: point, Last: point}, Replicas: []wire.NodeID{1}, Changed: 1},
		{ID: 3, Range: wire.Range{First: point + 1, Last: wire.Everywhere.Last}, Replicas: []wire.NodeID{3}, Changed: 1},
	}
	w.down["n3"] = refusedDial
	r := request(wire.Get)
	var waiting []*Call
	for second := range 20 {
		for i := range callsPerSecond {
			r.Owner = fmt.Sprint("owner", i)
			waiting = append(waiting, w.start(r))
			w.runFor(time.Second / callsPerSecond)
		}
		r.Owner = "ada"
		w.expect(r, "")
		if waiting = slices.DeleteFunc(waiting, func(c *Call) bool { return c.done }); len(waiting) > placesOfAKey {
			t.Fatalf("after %d s, %d calls wait for the dead shard, and leave no place for others", second+1, len(waiting))
		}
	}
}
