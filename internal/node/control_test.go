package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// Evicted processes ask for a lease at every call, so a command is always in flight.
func TestLeasesLapseWhileRefusedCallersKeepAsking(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.controlLeader()
	c.call(wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Process: "dead", Versions: memory.Versions{App: 1, Store: memory.StoreVersion}}})

	refused := wire.Call{Verb: wire.GrantLease, Cluster: c.id, Lease: &wire.LeaseRequest{Process: "old", Versions: memory.Versions{App: 1, Store: 2}}}
	frame, until := wire.JSONFrame(wire.ControlFrame, refused), c.now+3*time.Second
	var askAgain func([]byte)
	askAgain = func([]byte) {
		if c.now >= until {
			return
		}
		leader.node.Handle(frame, askAgain)
		c.now += node.TickEvery
		for _, m := range c.members {
			m.Post(m.node.Tick)
		}
	}
	askAgain(nil)
	c.until("the callers stop", func() bool { return c.now >= until })

	for _, holder := range c.call(wire.Call{Verb: wire.GetStatus}).Status.Leases {
		if holder.Process == "dead" {
			t.Fatalf("a lease of one second has lasted for three: %+v", holder)
		}
	}
}
